package org.geoquilt.session.dml;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.data.format.copy.CopyPipeline;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.session.state.SessionMemory;

/**
 * Memory accounting for a COPY's data, which the gateway keeps until it has a whole batch, however
 * slowly that comes. It counts the most that was ever kept at once, since the buffers do not
 * shrink.
 */
final class CountedInput extends FilterInputStream {
  private static final long STEP_BYTES = 1 << 18;

  private final SessionMemory memory;
  private final Runnable checkpoint;
  private long kept;
  private long counted;

  CountedInput(InputStream data, SessionMemory memory, Runnable checkpoint) {
    super(data);
    this.checkpoint = checkpoint;
    this.memory = memory;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int read;
    try (WriteStep.Span _ = WriteStep.CLIENT.begin()) {
      read = in.read(target, offset, length);
    }
    // It may have waited, and so lost its turn.
    checkpoint.run();
    kept += Math.max(0, read);
    if (kept >= counted + STEP_BYTES) {
      counted = kept;
      memory.keepInPassing(this, counted);
    }
    return read;
  }

  /** Takes the next batch of a source that reads this input. */
  Batch nextOf(BatchSource batches) {
    Batch batch =
        batches instanceof CopyPipeline pipeline ? pipeline.next(memory::isAmple) : batches.next();
    kept = batches instanceof CopyPipeline pipeline ? pipeline.pendingBytes() : 0;
    return batch;
  }

  /** The client's stream stays open. */
  @Override
  public void close() {
    memory.release(this);
  }
}
