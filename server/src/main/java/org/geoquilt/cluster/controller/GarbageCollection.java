package org.geoquilt.cluster.controller;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas.Discard;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Retention;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Garbage collection by reachability from the snapshots: decides what workers may throw away.
 *
 * <p>A whole part goes when no snapshot that may be pinned has it and no write in progress can
 * commit it: it was compacted, dropped or aborted. A part is cut down where its tiles moved away,
 * but not while an older layout may be pinned, and never in a tile with a replica that is down or
 * behind, since the spare copy may be the last good one.
 */
final class GarbageCollection {
  private GarbageCollection() {}

  /** For each worker that has something to throw away, its order. */
  static Map<String, Discard> discards(Retention retention, ReplicaReports reports) {
    return discards(retention, reports, Layout.UNPLACED);
  }

  /** The same during a move, which counts on all that its target gives to a worker. */
  static Map<String, Discard> discards(Retention retention, ReplicaReports reports, Layout target) {
    Snapshot latest = retention.snapshots().getLast();
    Set<Long> needed =
        retention.snapshots().stream()
            .flatMap(snapshot -> snapshot.parts().stream())
            .map(Part::id)
            .collect(Collectors.toSet());
    Map<String, KeyRanges> assigned = everAssigned(retention);
    target
        .rangesByWorker()
        .forEach((worker, keys) -> assigned.merge(worker, keys, KeyRanges::union));
    KeyRanges endangered = endangered(latest.layout(), latest.parts(), reports);
    Map<String, Discard> discards = new TreeMap<>();
    for (Map.Entry<String, Inventory> worker : reports.inventories().entrySet()) {
      Map<Long, KeyRanges> coverage = worker.getValue().coverage();
      Set<Long> deleted = new HashSet<>(coverage.keySet());
      deleted.removeIf(part -> part >= retention.firstOpenId() || needed.contains(part));
      deleted.removeIf(retention.skippedIds()::contains);
      KeyRanges kept = assigned.getOrDefault(worker.getKey(), KeyRanges.NONE).union(endangered);
      deleted.addAll(Sets.intersection(coverage.keySet(), retention.superseded()));
      Set<Long> trimmed = excess(latest.parts(), coverage, kept);
      Set<String> mended = mended(worker.getValue(), latest, reports);
      if (!deleted.isEmpty() || !trimmed.isEmpty() || !mended.isEmpty()) {
        discards.put(
            worker.getKey(), new Discard(latest.version(), deleted, trimmed, kept, mended));
      }
    }
    return discards;
  }

  /** A corrupt file may be the last copy until its part has all its replicas again. */
  private static Set<String> mended(Inventory worker, Snapshot latest, ReplicaReports reports) {
    Set<Long> whole =
        latest.parts().stream()
            .filter(part -> worker.damaged().containsValue(part.id()))
            .filter(
                part ->
                    !endangered(latest.layout(), List.of(part), reports)
                        .intersects(part.footprint()))
            .map(Part::id)
            .collect(Collectors.toSet());
    return Set.copyOf(Maps.filterValues(worker.damaged(), whole::contains).keySet());
  }

  private static Set<Long> excess(List<Part> parts, Map<Long, KeyRanges> coverage, KeyRanges kept) {
    return parts.stream()
        .filter(
            part ->
                coverage
                    .getOrDefault(part.id(), KeyRanges.NONE)
                    .minus(kept)
                    .intersects(part.footprint()))
        .map(Part::id)
        .collect(Collectors.toSet());
  }

  private static Map<String, KeyRanges> everAssigned(Retention retention) {
    Map<String, KeyRanges> assigned = new HashMap<>();
    for (Retention.Era era : retention.eras()) {
      era.layout()
          .rangesByWorker()
          .forEach((worker, ranges) -> assigned.merge(worker, ranges, KeyRanges::union));
    }
    return assigned;
  }

  private static KeyRanges endangered(Layout layout, List<Part> parts, ReplicaReports reports) {
    int[] healthy = reports.healthyReplicas(layout, parts);
    List<Cell> cells = new ArrayList<>();
    for (int position = 0; position < healthy.length; position++) {
      Tile tile = layout.tiles().get(position);
      if (healthy[position] < Math.max(1, tile.replicas().size())) {
        cells.add(tile.cell());
      }
    }
    return KeyRanges.of(cells);
  }
}
