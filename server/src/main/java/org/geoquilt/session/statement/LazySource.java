package org.geoquilt.session.statement;

import java.util.function.Supplier;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;

/** Rows of work that is not begun until the first is read, so that describing them does nothing. */
public final class LazySource implements BatchSource {
  private final Supplier<BatchSource> work;
  private final Runnable onClose;
  private BatchSource rows;

  public LazySource(Supplier<BatchSource> work, Runnable onClose) {
    this.work = work;
    this.onClose = onClose;
  }

  @Override
  public Batch next() {
    if (rows == null) {
      rows = work.get();
    }
    return rows.next();
  }

  @Override
  public void close() {
    try (BatchSource _ = rows) {
      onClose.run();
    }
  }
}
