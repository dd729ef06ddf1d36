package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.Member;
import org.geoquilt.tiling.Layout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Carries out {@link Compaction}s, one at a time. Each is a write like a load, under its own lease
 * and with the same quorum, except that every worker makes its segment from what it already has.
 */
final class Compactor {
  private static final Duration LEAST_REST = Duration.ofSeconds(2);

  private static final Duration LONGEST_REST = Duration.ofMinutes(10);

  /** A small merge that took long was kept waiting, and its like are what new loads need. */
  private static final Duration LONGEST_SMALL_REST = Duration.ofSeconds(30);

  /** A compaction that found no quorum wasted a merge, so its like rest ten times as long. */
  private static final int REST_RATIO = 10;

  /** A merge is not like one that failed if it has less than this part of its rows. */
  private static final int SMALLER_RATIO = 4;

  /** How often a merged part follows tiles that move under it. */
  private static final int ROUNDS = 4;

  private static final long NOTABLE_ROWS = 1_000_000;
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  private record TableState(List<Part> parts, long since) {}

  /**
   * After a failure, only much smaller merges are tried, until this time or until the workers are
   * not as they were when the merge began.
   */
  private record Rest(long table, long mostRows, long until, List<Member> workers) {}

  private final Catalog catalog;
  private final WorkerFanOut fanOut;
  private final LongSupplier nanos;
  private final Map<Long, TableState> tables = new HashMap<>();
  private final List<Rest> rests = new ArrayList<>();

  Compactor(Catalog catalog, WorkerFanOut fanOut, LongSupplier nanos) {
    this.catalog = catalog;
    this.fanOut = fanOut;
    this.nanos = nanos;
  }

  /** Compacts each table once, if it needs it. */
  void step() {
    Snapshot snapshot = catalog.latest();
    tables.keySet().removeIf(id -> snapshot.table(id).isEmpty());
    for (Table table : snapshot.tables()) {
      long now = nanos.getAsLong();
      List<Member> workers = catalog.members().workers();
      rests.removeIf(rest -> now - rest.until >= 0 || !rest.workers.equals(workers));
      TableState seen = tables.compute(table.id(), (_, before) -> seen(table, before, now));
      Optional<Compaction> needed =
          Compaction.choose(
              table,
              Duration.ofNanos(now - seen.since),
              Math.max(1, workers.size()),
              mostRows(table));
      if (needed.isPresent()
          && table.id() < LayoutReservation.active(catalog).orElse(Long.MAX_VALUE)
          && !catalog.isFrozen(table.id())
          && !compact(needed.get())) {
        long failedAt = nanos.getAsLong();
        Duration longest = needed.get().rows() < NOTABLE_ROWS ? LONGEST_SMALL_REST : LONGEST_REST;
        long rest =
            Math.clamp(REST_RATIO * (failedAt - now), LEAST_REST.toNanos(), longest.toNanos());
        long most = Math.floorDiv(needed.get().rows() - 1, SMALLER_RATIO);
        rests.add(new Rest(table.id(), most, failedAt + rest, workers));
      }
    }
  }

  private long mostRows(Table table) {
    return rests.stream()
        .filter(rest -> rest.table == table.id())
        .mapToLong(Rest::mostRows)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static TableState seen(Table table, TableState before, long now) {
    return before != null && before.parts.equals(table.parts())
        ? before
        : new TableState(table.parts(), now);
  }

  private boolean compact(Compaction compaction) {
    try (Lease write = catalog.openWrite()) {
      Part merged = compaction.merged(write.id());
      Layout layout = catalog.latest().layout();
      ReplicaReports reports = merge(compaction, merged, layout);
      for (int round = 0; round < ROUNDS; round++) {
        Snapshot before = catalog.latest();
        if (!before.layout().equals(layout)) {
          layout = before.layout();
          reports = fanOut.reports();
        }
        Map<String, List<Replicas.Copy>> copies =
            RepairPlan.copies(before.layout(), List.of(merged), reports);
        if (!copies.isEmpty()) {
          fanOut.copy(copies, CopyRate.UNLIMITED);
          reports = fanOut.reports();
        }
        Snapshot after = commit(write, compaction, merged, reports);
        if (after.parts().contains(merged)) {
          LOG.atLevel(merged.rows() < NOTABLE_ROWS ? Level.DEBUG : Level.INFO)
              .log("merged {} rows from {} parts", merged.rows(), compaction.sources().size());
          return true;
        } else if (after.layout().equals(before.layout())) {
          break;
        }
      }
      LOG.info(
          "gave up merging {} parts of table {}", compaction.sources().size(), compaction.table());
      return false;
    }
  }

  /** Asks those replicas of the parts' tiles that answer. */
  private ReplicaReports merge(Compaction compaction, Part merged, Layout layout) {
    Map<String, KeyRanges> assigned = layout.rangesByWorker();
    Map<String, Replicas.Merge> merges = new TreeMap<>();
    for (String worker : fanOut.reportsAt(layout, merged.footprint()).inventories().keySet()) {
      KeyRanges ranges =
          assigned.getOrDefault(worker, KeyRanges.NONE).intersection(merged.footprint());
      merges.put(worker, new Replicas.Merge(compaction.sources(), merged.id(), ranges));
    }
    return fanOut.merge(merges);
  }

  private Snapshot commit(Lease write, Compaction compaction, Part merged, ReplicaReports reports) {
    CutoverPriority.respect(catalog);
    return CutoverPriority.update(
        catalog,
        write,
        base -> {
          List<Member> reporters = reports.reporters(catalog.members().workers());
          return compaction
              .applied(base, merged)
              .filter(_ -> !catalog.isFrozen(compaction.table()))
              .filter(_ -> Cutover.admits(base.layout(), merged, reports.of(reporters)))
              .map(next -> new CatalogChange(next, reporters))
              .orElseGet(() -> new CatalogChange(base));
        });
  }
}
