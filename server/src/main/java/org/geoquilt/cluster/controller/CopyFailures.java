package org.geoquilt.cluster.controller;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.cluster.replication.Replicas.Copy;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.member.Member;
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

  /** How many of a worker's orders have failed, and the last of them. */
  private record Failures(int count, List<Copy> lastOrder) {}

  private final Map<Incarnation, Failures> failed = new ConcurrentHashMap<>();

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
      Failures all =
          failed.merge(
              fetcher,
              new Failures(1, order),
              (before, _) -> new Failures(before.count + 1, order));
      if (all.count == FAILED_ORDERS) {
        LOG.warn("{} counts as absent, since it fails to fetch rows; its log says why", worker);
      }
    }
  }

  /** It is so until it restarts or is forgiven. */
  boolean isFailing(Member worker) {
    Failures all = failed.get(new Incarnation(worker.name(), worker.incarnation()));
    return all != null && all.count >= FAILED_ORDERS;
  }

  /** Forgives the workers that have since got all the rows of their last failed order. */
  void review(ReplicaReports reports) {
    failed
        .entrySet()
        .removeIf(
            each ->
                each.getValue().lastOrder.stream()
                    .allMatch(
                        copy ->
                            reports
                                .held(each.getKey().worker, copy.log())
                                .contains(copy.ranges())));
  }

  void forgive(String worker) {
    failed.keySet().removeIf(fetcher -> fetcher.worker.equals(worker));
  }

  void forgiveAll() {
    failed.clear();
  }
}
