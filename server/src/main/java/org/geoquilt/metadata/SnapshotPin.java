package org.geoquilt.metadata;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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

  /** How many of the pins that share the snapshot are open. */
  private final AtomicInteger holders;

  SnapshotPin(Snapshot snapshot, Runnable release) {
    this(snapshot, release, new AtomicInteger());
  }

  private SnapshotPin(Snapshot snapshot, Runnable release, AtomicInteger holders) {
    this.holders = holders;
    holders.incrementAndGet();
    this.snapshot = snapshot;
    this.release = release;
  }

  public Snapshot snapshot() {
    return snapshot;
  }

  /** Another pin of the same snapshot, which may outlive this one. This one must be open. */
  public SnapshotPin share() {
    return new SnapshotPin(snapshot, release, holders);
  }

  /** Does not wait, and may be called more than once. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true) && holders.decrementAndGet() == 0) {
      release.run();
    }
  }
}
