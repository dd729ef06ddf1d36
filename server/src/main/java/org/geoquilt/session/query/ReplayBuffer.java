package org.geoquilt.session.query;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.error.SqlException;
import org.geoquilt.session.state.SessionMemory;

/**
 * All that a cursor's query has given, for going back to; or nothing, once that is too much. The
 * query cannot be run again instead, since its rows might come in another order.
 */
final class ReplayBuffer implements AutoCloseable {
  private static final long MAX_BYTES = 16 << 20;

  private final List<Batch> kept = new ArrayList<>();

  /** Null once it keeps nothing. */
  private SessionMemory memory;

  private int next;

  ReplayBuffer(SessionMemory memory) {
    this.memory = memory;
  }

  /** The query's next batch, once {@link #next} has no more. It never fails for lack of room. */
  void add(Batch batch) {
    if (memory == null) {
      return;
    }
    kept.add(batch.flat());
    next++;
    long bytes = memory.bytesOf(this) + HeapSize.retainedBy(kept.getLast());
    if (bytes > MAX_BYTES || !memory.resizeIfAmple(this, bytes)) {
      close();
    }
  }

  /** Null unless it has been rewound, and has not caught up since. */
  Batch next() {
    return next < kept.size() ? kept.get(next++) : null;
  }

  /** Goes back to the first batch. */
  void rewind() {
    if (memory == null) {
      throw SqlException.unsupported(
          "moving a cursor back to a row that it has not kept",
          "Without NO SCROLL it keeps its rows until it has read %d MiB, if the gateway has room."
              .formatted(MAX_BYTES >> 20));
    }
    next = 0;
  }

  @Override
  public void close() {
    kept.clear();
    if (memory != null) {
      memory.release(this);
      memory = null;
    }
  }
}
