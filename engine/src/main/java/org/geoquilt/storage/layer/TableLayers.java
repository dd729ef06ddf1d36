package org.geoquilt.storage.layer;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/**
 * What a worker has and knows of one storage. Its {@link LayerStore} replaces the lists under its
 * locks, and anybody may read them.
 */
final class TableLayers {
  final long storage;
  final KnownChanges changes = new KnownChanges();

  /** Held while changes are fetched, so that many tasks ask once. */
  final ReentrantLock fetching = new ReentrantLock();

  /** Those of the manifest, the newest first. */
  volatile List<Layer> synced = List.of();

  /** The history that the manifest names; null without one. */
  volatile Timelines history;

  /** Merges of recent changes, the newest first. The changes' own parts keep the rows durable. */
  volatile List<Layer> inMemory = List.of();

  /** The latest order; null until one has come. */
  volatile TableCheckpoint checkpoint;

  /** While a checkpoint runs, the last version that it takes, and otherwise 0. */
  volatile long absorbingThrough;

  // On the store's clock.
  volatile long changedAt;
  volatile long copiedAt;
  volatile Duration consolidationDelay = MergePolicy.SETTLED;

  /** Until this time, no large segment is rewritten to be rid of rows that have moved away. */
  volatile long keepsSurplusUntil;

  /** Whether an append has given its rows to another table, which merges them from then on. */
  volatile boolean isHandedOn;

  /** Whether no merge on disk will be due until something changes. */
  volatile boolean settled;

  TableLayers(long storage, long now) {
    this.storage = storage;
    changedAt = now;
    copiedAt = now;
    keepsSurplusUntil = now;
  }
}
