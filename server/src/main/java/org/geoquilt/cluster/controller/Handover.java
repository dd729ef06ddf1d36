package org.geoquilt.cluster.controller;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Part;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Member;
import org.geoquilt.metadata.Retention;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;

/**
 * What open transactions would lose with the workers that a layout leaves out: parts that only
 * pinned snapshots have, and parts that are not committed yet. Such parts usually stay where they
 * are. These go to the layout's replicas, where queries and commits look for them too.
 *
 * @param parts each with just the keys concerned as its footprint; good only for planning copies
 * @param leaving the workers outside the layout that are draining, and so may soon be stopped
 */
record Handover(Layout layout, List<Part> parts, Set<String> leaving) {
  static Handover to(
      Layout layout, List<Member> workers, ReplicaReports reports, Retention retention) {
    Set<String> staying = layout.workers();
    Set<String> leaving =
        workers.stream()
            .filter(worker -> worker.draining() && !staying.contains(worker.name()))
            .map(Member::name)
            .collect(Collectors.toSet());
    Map<Long, KeyRanges> keys = new TreeMap<>(pinned(retention, staying));
    pending(retention, reports, leaving).forEach(keys::putIfAbsent);
    retention.snapshots().getLast().parts().forEach(part -> keys.remove(part.id()));
    keys.values().removeIf(KeyRanges::isEmpty);
    return new Handover(
        layout,
        keys.entrySet().stream().map(part -> standIn(part.getKey(), part.getValue())).toList(),
        leaving);
  }

  private static Map<Long, KeyRanges> pinned(Retention retention, Set<String> staying) {
    Map<Long, KeyRanges> keys = new HashMap<>();
    for (Retention.Era era : retention.eras()) {
      Map<String, KeyRanges> gone = new HashMap<>(era.layout().rangesByWorker());
      gone.keySet().removeAll(staying);
      KeyRanges vacated = gone.values().stream().reduce(KeyRanges.NONE, KeyRanges::union);
      for (Part part : era.parts()) {
        keys.merge(part.id(), part.footprint().intersection(vacated), KeyRanges::union);
      }
    }
    return keys;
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
    keys.keySet()
        .removeIf(part -> part < retention.firstOpenId() || retention.superseded().contains(part));
    return keys;
  }

  private static Part standIn(long id, KeyRanges keys) {
    return new Part(id, false, 0, keys, GeometrySummary.NONE);
  }

  /** Whether a quorum of the layout's replicas has all of it that the leaving workers have. */
  boolean isDone(ReplicaReports reports) {
    for (Part part : parts) {
      KeyRanges held =
          leaving.stream()
              .map(worker -> reports.held(worker, part.id()))
              .reduce(KeyRanges.NONE, KeyRanges::union)
              .intersection(part.footprint());
      if (!Cutover.admits(layout, standIn(part.id(), held), reports)) {
        return false;
      }
    }
    return true;
  }
}
