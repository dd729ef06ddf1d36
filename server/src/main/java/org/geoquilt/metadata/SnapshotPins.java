package org.geoquilt.metadata;

import com.google.common.collect.TreeMultiset;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.proto.CatalogProto;

/**
 * A low-water mark, like PostgreSQL's xmin horizon: one node's pins, which the metadata store sees
 * as a single <em>floor</em>: no pin here is older.
 *
 * <p>Pinning writes the floor and then reads the head. The write makes the read linearizable, and
 * the order makes garbage collection safe: whoever reads the head and then the floors either sees
 * this floor, or saw a head no newer than the one pinned. All who arrive during one such round
 * share the next.
 */
final class SnapshotPins {
  private static final long NONE = Long.MAX_VALUE;

  private final CatalogEntries entries;
  private final VersionReader versions;
  private final String path = CatalogEntries.path(CatalogEntries.PINS, UUID.randomUUID());

  /** Held for a whole round. Fair, so that nobody waits for more than two. */
  private final ReentrantLock writing = new ReentrantLock(true);

  private final TreeMultiset<Long> held = TreeMultiset.create();
  private Round next = new Round();
  private Published published = new Published(NONE, 0);

  private record Published(long floor, long session) {}

  private static final class Round {
    int waiting;
    Snapshot snapshot;
    RuntimeException failure;
  }

  SnapshotPins(CatalogEntries entries, VersionReader versions) {
    this.entries = entries;
    this.versions = versions;
  }

  SnapshotPin pin() {
    Round round = join();
    writing.lock();
    try {
      if (round.snapshot == null && round.failure == null) {
        run(round);
      }
    } finally {
      writing.unlock();
    }
    if (round.failure != null) {
      throw round.failure;
    }
    return new SnapshotPin(round.snapshot, () -> release(round.snapshot.version()));
  }

  private synchronized Round join() {
    next.waiting++;
    return next;
  }

  private void run(Round round) {
    synchronized (this) {
      next = new Round();
    }
    try {
      publish(Math.min(oldestHeld(), versions.highestSeen()));
      round.snapshot = versions.load(versions.head().value()).snapshot();
      synchronized (this) {
        held.add(round.snapshot.version(), round.waiting);
      }
    } catch (RuntimeException e) {
      round.failure = e;
    }
  }

  private synchronized void release(long version) {
    held.remove(version);
  }

  private synchronized long oldestHeld() {
    return held.isEmpty() ? NONE : held.firstEntry().getElement();
  }

  private void publish(long floor) {
    // Until the write is known to be done, the metadata store may hold either floor.
    published = null;
    entries.put(path, CatalogEntries.scalar(floor), true);
    published = new Published(floor, entries.store().session());
  }

  /** Raises the floor after pins were closed, and restores it after a session was lost. */
  void maintain() {
    if (!writing.tryLock()) {
      return;
    }
    try {
      long floor = oldestHeld();
      if (published == null
          || published.floor != floor
          || (floor != NONE && published.session != entries.store().session())) {
        publish(floor);
      }
    } finally {
      writing.unlock();
    }
  }

  /** The oldest version that any node has pinned or will pin, given a head that was read before. */
  long oldestAnywhere(long head) {
    return entries.values(CatalogEntries.PINS, CatalogProto.Scalar.parser()).stream()
        .mapToLong(CatalogProto.Scalar::getValue)
        .reduce(head, Math::min);
  }
}
