package org.geoquilt.cluster.controller;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas.Discard;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Retention;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.Change;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.VersionSpan;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Garbage collection by reachability from the snapshots: decides what workers may throw away.
 *
 * <ul>
 *   <li>A load's part goes once the worker's layers have its rows, or when no snapshot that may be
 *       pinned lists it and no write in progress can commit it.
 *   <li>A storage's changes go when no such snapshot reads them, and they lie below the floor that
 *       a truncation recorded or the storage was dropped. Such an order stays right however late it
 *       runs.
 *   <li>Keys go where their tiles moved away, but not while an older layout may be pinned, and
 *       never in a tile with a replica that is down or behind, since the spare copy may be the last
 *       good one.
 * </ul>
 */
final class GarbageCollection {
  /** A part that a log lists, and the change that brought it. */
  private record ListedPart(long storage, long version, KeyRanges footprint) {}

  private final Retention retention;
  private final Snapshot latest;
  private final Map<Long, ListedPart> listed = new HashMap<>();

  /**
   * For each storage, the versions that some snapshot reads, or that its next changes will cover.
   */
  private final Map<Long, RangeSet<Long>> read = new HashMap<>();

  /**
   * These parts are named by a version from before an upgrade, from which a forced recovery may go
   * on.
   */
  private final Set<Long> notUpgraded = new HashSet<>();

  private final Map<String, KeyRanges> assigned;
  private final KeyRanges endangered;

  private GarbageCollection(
      Retention retention, ReplicaReports reports, long reportedAt, Layout target) {
    this.retention = retention;
    latest = retention.snapshots().getLast();
    retention.logs().flatMap(ChangeLog::withAttached).forEach(this::note);
    // A table's next change begins at its last one, however old that is, and even if it is empty.
    latest.tables().forEach(table -> noteRead(table.id(), Range.greaterThan(table.log().floor())));
    assigned = new HashMap<>(target.rangesByWorker());
    for (Retention.Era era : retention.eras()) {
      era.layout()
          .rangesByWorker()
          .forEach((worker, keys) -> assigned.merge(worker, keys, KeyRanges::union));
    }
    endangered =
        endangered(
            latest.layout(),
            reports.requiredLogs(latest).stream().map(log -> log.asOf(reportedAt)).toList(),
            reports);
  }

  private void noteRead(long storage, Range<Long> versions) {
    read.computeIfAbsent(storage, _ -> TreeRangeSet.create()).add(versions);
  }

  private void note(ChangeLog log) {
    noteRead(log.storage(), Range.openClosed(log.floor(), log.version()));
    log.pending().forEach(part -> notUpgraded.add(part.id()));
    for (Change change : log.changes()) {
      for (PartRef part : change.parts()) {
        listed.computeIfAbsent(
            part.id(), _ -> new ListedPart(log.storage(), change.version(), part.footprint()));
      }
    }
  }

  /** For each worker that has something to throw away, its order. */
  static Map<String, Discard> discards(Retention retention, ReplicaReports reports) {
    return discards(retention, reports, Long.MAX_VALUE, Layout.UNPLACED);
  }

  /**
   * The same during a move, which counts on all that its target gives to a worker.
   *
   * @param reportedAt a version with the latest layout, before the workers were asked. They are not
   *     behind for lacking later changes, each of which a quorum of that layout has synced
   */
  static Map<String, Discard> discards(
      Retention retention, ReplicaReports reports, long reportedAt, Layout target) {
    GarbageCollection garbage = new GarbageCollection(retention, reports, reportedAt, target);
    Map<String, Discard> discards = new TreeMap<>();
    reports
        .inventories()
        .forEach((worker, inventory) -> discards.put(worker, garbage.discard(worker, inventory)));
    discards.values().removeIf(Discard::isEmpty);
    return discards;
  }

  private Discard discard(String worker, Inventory inventory) {
    KeyRanges kept = assigned.getOrDefault(worker, KeyRanges.NONE).union(endangered);
    Map<Long, List<Layer>> layers = new TreeMap<>(inventory.layers().synced());
    Map<Boolean, List<VersionSpan>> endsAtFloor =
        layers.keySet().stream()
            .flatMap(storage -> unread(storage, layers.get(storage)))
            .collect(Collectors.partitioningBy(this::endsAtFloor));
    return new Discard(
        latest.version(),
        new TreeSet<>(
            Sets.filter(inventory.coverage().keySet(), part -> isGarbage(part, inventory, kept))),
        new TreeSet<>(
            Sets.filter(layers.keySet(), storage -> inventory.layers().exceeds(storage, kept))),
        kept,
        Set.copyOf(
            Maps.filterValues(inventory.damaged(), part -> isMended(part, worker, inventory))
                .keySet()),
        endsAtFloor.get(false),
        endsAtFloor.get(true));
  }

  private boolean endsAtFloor(VersionSpan span) {
    return read.containsKey(span.storage())
        && read.get(span.storage()).contains(span.through() + 1);
  }

  private boolean isGarbage(long part, Inventory worker, KeyRanges kept) {
    ListedPart change = listed.get(part);
    if (worker.layers().usedParts().contains(part) || notUpgraded.contains(part)) {
      return false;
    } else if (retention.superseded().contains(part)) {
      return true;
    } else if (change == null) {
      return part < retention.firstOpenId() && !retention.skippedIds().contains(part);
    }
    KeyRanges had =
        worker.damaged().containsValue(part) ? KeyRanges.ALL : worker.coverage().get(part);
    return worker
        .layers()
        .keysOf(change.storage, change.version)
        .contains(had.intersection(kept).intersection(change.footprint));
  }

  /** A corrupt file may be the last copy until its rows have all their replicas again. */
  private boolean isMended(long part, String worker, Inventory inventory) {
    KeyRanges keys = listed.containsKey(part) ? listed.get(part).footprint : KeyRanges.ALL;
    for (Retention.Era era : retention.eras()) {
      KeyRanges own =
          era.layout().rangesByWorker().getOrDefault(worker, KeyRanges.NONE).intersection(keys);
      if (!era.logs().stream().allMatch(log -> inventory.held(log).contains(own))) {
        return false;
      }
    }
    return !endangered.intersects(keys);
  }

  /**
   * Returns the spans of versions that nobody reads, and in which one of the layers begins. A
   * worker that reports no layer may still have the changes in memory.
   */
  private Stream<VersionSpan> unread(long storage, List<Layer> layers) {
    if (!read.containsKey(storage)) {
      return Stream.of(new VersionSpan(storage, 0, latest.version()));
    }
    return read
        .get(storage)
        .complement()
        .subRangeSet(Range.openClosed(0L, latest.version()))
        .asRanges()
        .stream()
        .map(range -> new VersionSpan(storage, range.lowerEndpoint(), range.upperEndpoint()))
        .filter(
            span ->
                layers.isEmpty()
                    || layers.stream()
                        .anyMatch(
                            layer -> span.from() <= layer.from() && layer.from() < span.through()));
  }

  private static KeyRanges endangered(Layout layout, List<ChangeLog> logs, ReplicaReports reports) {
    int[] healthy = reports.healthyReplicas(layout, logs);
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
