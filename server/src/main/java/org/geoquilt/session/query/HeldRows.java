package org.geoquilt.session.query;

import java.util.ArrayDeque;
import java.util.Queue;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.state.SessionMemory;

/**
 * The materialised rest of a cursor. If that could not all be read or kept, the error comes in
 * place of the rows that are missing, so that a cursor does not cost its transaction the commit.
 */
final class HeldRows implements BatchSource {
  private static final long MAX_BYTES = 16 << 20;

  private final Queue<Batch> rows = new ArrayDeque<>();
  private final SessionMemory memory;
  private SqlException failure;

  HeldRows(SessionMemory memory) {
    this.memory = memory;
  }

  /** Throws if the checkpoint does, or if the query fails as it would in PostgreSQL. */
  void fill(BatchSource source, Runnable checkpoint) {
    try {
      for (Batch batch = source.next(); batch != null; batch = source.next()) {
        keep(new Batch(batch.size(), batch.columns().stream().map(Vector::flat).toList()));
        checkpoint.run();
      }
    } catch (SqlException e) {
      if (e.blamesStatement()) {
        throw e;
      }
      checkpoint.run();
      failure = e;
    }
  }

  private void keep(Batch batch) {
    long bytes = memory.bytesOf(this);
    if (bytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "a cursor that was declared after a write keeps only %d MiB past the commit"
              .formatted(MAX_BYTES >> 20),
          "Fetch its rows before the commit, or declare it afterwards.",
          null);
    }
    memory.keep(this, HeapSize.retainedBy(batch));
    rows.add(batch);
  }

  @Override
  public Batch next() {
    if (rows.isEmpty() && failure != null) {
      throw failure;
    }
    return rows.poll();
  }

  @Override
  public void close() {
    memory.release(this);
  }
}
