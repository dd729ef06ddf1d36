package org.geoquilt.cluster.controller;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Retention;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;

/**
 * What open transactions would lose with the workers that a layout leaves out: the rows of dropped
 * or truncated tables that pinned snapshots still read, and parts that are not committed yet. Such
 * rows usually stay where they are. These go to the layout's replicas, where queries and commits
 * look for them too.
 *
 * @param logs they name those rows, and are good only for planning copies
 * @param leaving the workers outside the layout that are draining, and so may soon be stopped
 */
record Handover(Layout layout, List<ChangeLog> logs, Set<String> leaving) {
  static Handover to(
      Layout layout, List<Member> workers, ReplicaReports reports, Retention retention) {
    Set<String> staying = layout.workers();
    Set<String> leaving =
        workers.stream()
            .filter(worker -> worker.draining() && !staying.contains(worker.name()))
            .map(Member::name)
            .collect(Collectors.toSet());
    List<ChangeLog> logs = new ArrayList<>(pinned(retention, staying));
    new TreeMap<>(pending(retention, reports, leaving))
        .forEach(
            (part, keys) -> logs.add(ChangeLog.ofPending(List.of(new PartRef(part, false, keys)))));
    return new Handover(layout, logs, leaving);
  }

  private static List<ChangeLog> pinned(Retention retention, Set<String> staying) {
    Set<List<Long>> named = new HashSet<>();
    retention
        .snapshots()
        .getLast()
        .keptLogs()
        .forEach(log -> named.add(List.of(log.storage(), log.floor())));
    return retention.eras().stream()
        .filter(era -> !staying.containsAll(era.layout().workers()))
        .flatMap(era -> era.logs().stream())
        .filter(log -> named.add(List.of(log.storage(), log.floor())))
        .toList();
  }

  /** The catalog knows nothing of these, so they are whatever the disks hold under open ids. */
  private static Map<Long, KeyRanges> pending(
      Retention retention, ReplicaReports reports, Set<String> leaving) {
    Map<Long, KeyRanges> keys = new HashMap<>();
    Map<String, Inventory> disks = new HashMap<>(reports.inventories());
    disks.keySet().retainAll(leaving);
    for (Inventory disk : disks.values()) {
      disk.coverage().forEach((part, held) -> keys.merge(part, held, KeyRanges::union));
    }
    keys.entrySet()
        .removeIf(part -> part.getKey() < retention.firstOpenId() || part.getValue().isEmpty());
    disks.values().forEach(disk -> keys.keySet().removeAll(disk.layers().usedParts()));
    retention.logs().flatMap(ChangeLog::listedParts).forEach(part -> keys.remove(part.id()));
    return keys;
  }

  /** Whether a quorum of the layout's replicas has all of it that the leaving workers have. */
  boolean isDone(ReplicaReports reports) {
    for (ChangeLog log : logs) {
      KeyRanges held =
          leaving.stream()
              .map(worker -> reports.held(worker, log))
              .reduce(KeyRanges.NONE, KeyRanges::union);
      if (!Cutover.admits(layout, log, held.intersection(log.keys()), reports)) {
        return false;
      }
    }
    return true;
  }
}
