package org.geoquilt.operator.memory;

import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.disk.ScratchFile;

/** Numbered streams of batches in one {@link ScratchFile}, for any number of threads. */
public final class SpillFile implements AutoCloseable {
  private static final RecordCodec<Batch> CODEC = RecordCodec.of(Batch.class);

  private final ScratchFile file;
  private final List<IntArrayList> blocksOfStream = new ArrayList<>();

  public SpillFile(MemoryBudget budget) {
    file = budget.newScratchFile();
  }

  /**
   * It waits for a stalled disk at a checkpoint, so that a cancelled task gives its memory back.
   */
  public void append(int stream, Batch batch) {
    while (file.isStalled()) {
      Checkpoint.pass();
      Uninterruptibles.sleepUninterruptibly(ScratchFile.STALL_PAUSE);
    }
    if (batch.size() > 0) {
      int entry = file.append(CODEC.encode(batch));
      synchronized (this) {
        blocks(stream).add(entry);
      }
    }
  }

  /** The batches that a stream has now, in order. */
  public synchronized BatchSource read(int stream) {
    int[] entries = blocks(stream).toIntArray();
    return BatchSource.inSlices(
        entries.length, 1, (block, _) -> CODEC.decode(file.read(entries[block])));
  }

  private IntArrayList blocks(int stream) {
    while (blocksOfStream.size() <= stream) {
      blocksOfStream.add(new IntArrayList());
    }
    return blocksOfStream.get(stream);
  }

  /** The size on disk. */
  public long bytes() {
    return file.bytes();
  }

  @Override
  public void close() {
    file.close();
  }
}
