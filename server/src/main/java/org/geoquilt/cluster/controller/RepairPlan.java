package org.geoquilt.cluster.controller;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas.Copy;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Retention;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;

/**
 * Anti-entropy, planned: decides what workers must fetch to hold what a layout gives them. For the
 * present layout that is a repair, and for a future one a move.
 */
final class RepairPlan {
  private RepairPlan() {}

  /** For all that may be pinned, the latest first. A query looks where its own layout says. */
  static Map<String, List<Copy>> copies(Retention retention, ReplicaReports reports) {
    Map<String, List<Copy>> copies = new TreeMap<>();
    Snapshot latest = retention.snapshots().getLast();
    for (Retention.Era era : retention.eras()) {
      List<ChangeLog> logs = new ArrayList<>(era.logs());
      if (era.layout().equals(latest.layout())) {
        logs.addAll(reports.namedVersions(latest));
      }
      copies(era.layout(), logs, reports)
          .forEach((worker, more) -> copies.merge(worker, more, RepairPlan::extended));
    }
    return copies;
  }

  /**
   * A worker makes several copies at once, so a second copy of one table waits for a later look.
   */
  private static List<Copy> extended(List<Copy> first, List<Copy> more) {
    Set<Long> tables = first.stream().map(copy -> copy.log().storage()).collect(Collectors.toSet());
    return Stream.concat(
            first.stream(), more.stream().filter(copy -> !tables.contains(copy.log().storage())))
        .toList();
  }

  /** For each worker that has something to fetch and somewhere to fetch it from, its copies. */
  static Map<String, List<Copy>> copies(
      Layout layout, List<ChangeLog> logs, ReplicaReports reports) {
    Map<String, List<Copy>> copies = new TreeMap<>();
    for (Map.Entry<String, KeyRanges> assigned : layout.rangesByWorker().entrySet()) {
      String worker = assigned.getKey();
      Inventory inventory = reports.inventories().get(worker);
      if (inventory == null) {
        continue;
      }
      for (ChangeLog log : logs) {
        KeyRanges wanted = assigned.getValue().minus(inventory.held(log));
        if (wanted.isEmpty()) {
          continue;
        }
        List<String> peers = peers(worker, log, wanted, reports);
        boolean salvages = !inventory.damaged().isEmpty();
        if (salvages) {
          peers = Stream.concat(peers.stream(), damagedPeers(worker, reports)).distinct().toList();
        }
        if (salvages || !peers.isEmpty()) {
          copies.computeIfAbsent(worker, _ -> new ArrayList<>()).add(new Copy(log, wanted, peers));
        }
      }
    }
    return copies;
  }

  /**
   * Marks the repairs that can wait, because a quorum of other workers holds each of their keys.
   * Those workers carry the queries of the missing one too, and have little time to spare.
   */
  static List<Copy> withUrgency(List<Copy> repairs, ReplicaReports reports) {
    return repairs.stream()
        .map(copy -> new Copy(copy.log(), copy.ranges(), copy.peers(), isHeldTwice(copy, reports)))
        .toList();
  }

  private static boolean isHeldTwice(Copy copy, ReplicaReports reports) {
    KeyRanges once = KeyRanges.NONE;
    KeyRanges twice = KeyRanges.NONE;
    for (String peer : copy.peers()) {
      KeyRanges held = reports.held(peer, copy.log()).intersection(copy.ranges());
      twice = twice.union(once.intersection(held));
      once = once.union(held);
    }
    return twice.contains(copy.ranges());
  }

  /** They may have spares for the bad blocks of the worker's own corrupt file. */
  private static Stream<String> damagedPeers(String worker, ReplicaReports reports) {
    return reports.inventories().keySet().stream()
        .filter(peer -> !reports.inventories().get(peer).damaged().isEmpty())
        .filter(peer -> !peer.equals(worker))
        .sorted();
  }

  /**
   * Whoever has any of it, a replica or not. Those that have all of it come first, since one source
   * makes one segment; otherwise each worker has its own order, which spreads the reading.
   */
  private static List<String> peers(
      String worker, ChangeLog log, KeyRanges wanted, ReplicaReports reports) {
    Map<String, Boolean> isPartial = new HashMap<>();
    reports
        .inventories()
        .forEach(
            (peer, inventory) -> {
              if (!peer.equals(worker) && inventory.hasAny(log, wanted)) {
                isPartial.put(peer, !inventory.held(log).contains(wanted));
              }
            });
    return isPartial.keySet().stream()
        .sorted(
            Comparator.<String, Boolean>comparing(isPartial::get)
                .thenComparingInt(peer -> peer.hashCode() ^ worker.hashCode()))
        .toList();
  }
}
