package org.geoquilt.cluster.replication;

import java.util.Map;
import java.util.function.BooleanSupplier;
import org.geoquilt.storage.store.SegmentStore;

/**
 * Defragmentation on a worker: a repair or a move leaves a part in one segment for each peer that
 * it came from, and a join sends remote probes for each segment, at each of its levels. So a part
 * that has stopped gaining segments is rewritten as one, giving way to queries. For one thread.
 */
public final class Consolidator {
  private final SegmentStore store;
  private final BooleanSupplier coresAreBusy;
  private Map<Long, Long> lastSeen = Map.of();

  public Consolidator(SegmentStore store, BooleanSupplier coresAreBusy) {
    this.store = store;
    this.coresAreBusy = coresAreBusy;
  }

  /** Rewrites the parts that are as scattered as they were at the last step. */
  public void step() {
    Map<Long, Long> before = lastSeen;
    lastSeen = store.scattered();
    lastSeen.forEach(
        (part, segments) -> {
          if (segments.equals(before.get(part))) {
            store.consolidate(part, new BackgroundThrottle(coresAreBusy));
          }
        });
  }
}
