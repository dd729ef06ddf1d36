package org.geoquilt.metadata;

import java.util.concurrent.atomic.AtomicBoolean;
import org.geoquilt.catalog.Snapshot;

/**
 * A snapshot whose segments are kept until this is closed. If its node is cut off for long, they
 * may be deleted anyway; workers then say that they are missing, so the query fails and is not
 * wrong.
 */
public final class SnapshotPin implements AutoCloseable {
  private final Snapshot snapshot;
  private final Runnable release;
  private final AtomicBoolean closed = new AtomicBoolean();

  SnapshotPin(Snapshot snapshot, Runnable release) {
    this.snapshot = snapshot;
    this.release = release;
  }

  public Snapshot snapshot() {
    return snapshot;
  }

  /** Does not wait, and may be called more than once. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      release.run();
    }
  }
}
