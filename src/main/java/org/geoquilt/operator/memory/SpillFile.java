package org.geoquilt.operator.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.data.RecordCodec;

/** Numbered streams of batches in one {@link ScratchFile}, for any number of threads. */
public final class SpillFile implements AutoCloseable {
  private static final RecordCodec<Batch> CODEC = RecordCodec.of(Batch.class);

  private final ScratchFile file;
  private final List<LongArrayList> blocksOfStream = new ArrayList<>();

  public SpillFile(MemoryBudget budget) {
    file = new ScratchFile(budget);
  }

  public void append(int stream, Batch batch) {
    if (batch.size() > 0) {
      long position = file.append(CODEC.encode(batch));
      synchronized (this) {
        blocks(stream).add(position);
      }
    }
  }

  /** The batches that a stream has now, in order. */
  public synchronized BatchSource read(int stream) {
    long[] positions = blocks(stream).toLongArray();
    return BatchSource.inSlices(
        positions.length, 1, (block, _) -> CODEC.decode(file.read(positions[block])));
  }

  private LongArrayList blocks(int stream) {
    while (blocksOfStream.size() <= stream) {
      blocksOfStream.add(new LongArrayList());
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
