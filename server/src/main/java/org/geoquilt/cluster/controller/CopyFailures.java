package org.geoquilt.cluster.controller;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.cluster.replication.Replicas.Copy;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Member;
import org.geoquilt.storage.store.Inventory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the workers that answer, but do not get the rows that they are told to fetch, whatever the
 * reason: reads that fail, no link to any peer, a disk that is too small. It judges by outcomes
 * alone, and blames nobody for rows that no peer has. Thread-safe.
 */
final class CopyFailures {
  /** One order may fail for a restart of either end. */
  private static final int FAILED_ORDERS = 2;

  private static final Logger LOG = LoggerFactory.getLogger(CopyFailures.class);

  private record Incarnation(String worker, long number) {}

  private final Map<Incarnation, Integer> failed = new ConcurrentHashMap<>();

  /** Whether a worker that has answered still lacks some of these rows, and a peer has them. */
  static boolean areOutstanding(String worker, List<Copy> copies, ReplicaReports reports) {
    Inventory own = reports.inventories().get(worker);
    return own != null
        && copies.stream()
            .anyMatch(copy -> isOffered(copy, copy.ranges().minus(own.held(copy.log())), reports));
  }

  private static boolean isOffered(Copy copy, KeyRanges keys, ReplicaReports reports) {
    return copy.peers().stream().anyMatch(peer -> reports.held(peer, copy.log()).intersects(keys));
  }

  /** Counts an order that has failed, by reports that were asked for after it had ended. */
  void judge(String worker, List<Copy> order, ReplicaReports after) {
    if (areOutstanding(worker, order, after)) {
      Incarnation fetcher = new Incarnation(worker, after.inventories().get(worker).incarnation());
      if (failed.merge(fetcher, 1, Integer::sum) == FAILED_ORDERS) {
        LOG.warn("{} counts as absent, since it fails to fetch rows; its log says why", worker);
      }
    }
  }

  /** It is so until it restarts or is forgiven. */
  boolean isFailing(Member worker) {
    return failed.getOrDefault(new Incarnation(worker.name(), worker.incarnation()), 0)
        >= FAILED_ORDERS;
  }

  void forgive(String worker) {
    failed.keySet().removeIf(fetcher -> fetcher.worker.equals(worker));
  }

  void forgiveAll() {
    failed.clear();
  }
}
