package org.geoquilt.cluster.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Retention;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.TableCheckpoint;
import org.geoquilt.storage.layer.VersionHorizon;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Keeps the tables' change logs short. It has each worker take the listed changes into synced
 * layers, and at a later step has the catalog forget those that the replicas report to have there.
 * With each order it also tells the worker which deleted rows no snapshot reads any more.
 */
final class LogTrimmer {
  /** A log that still grows is left as it is until it lists more parts than this. */
  private static final int SHORT_LOG_PARTS = 32;

  /**
   * Up to so many changes wait for a replica that is away. After that it must copy them from a
   * peer, even those that it had.
   */
  private static final int PATIENT_CHANGES = 512;

  /** They also wait for so many steps, since a checkpoint on a busy worker may take several. */
  private static final int PATIENT_STEPS = 4;

  private final Catalog catalog;
  private final WorkerFanOut fanOut;
  private final BackgroundJobs ordering;
  private final PollInterval pollInterval;
  private final int shortLogParts;
  private final int patientChanges;
  private boolean shortOfSpace;

  /** The version of each storage at the last steps, the latest first. */
  private final List<Map<Long, Long>> ordered = new ArrayList<>(List.of(Map.of()));

  LogTrimmer(Catalog catalog, WorkerFanOut fanOut, Executor background, LongSupplier nanos) {
    this(catalog, fanOut, background, nanos, SHORT_LOG_PARTS, PATIENT_CHANGES);
  }

  LogTrimmer(
      Catalog catalog,
      WorkerFanOut fanOut,
      Executor background,
      LongSupplier nanos,
      int shortLogParts,
      int patientChanges) {
    this.catalog = catalog;
    this.fanOut = fanOut;
    this.shortLogParts = shortLogParts;
    this.patientChanges = patientChanges;
    ordering = new BackgroundJobs(background);
    pollInterval = new PollInterval(nanos);
  }

  /** Does whatever is due, and does not wait for the workers' checkpoints. */
  void step() {
    if (!pollInterval.isDue(catalog.members().workers().size())
        || catalog.latest().keptLogs().isEmpty()) {
      return;
    }
    ReplicaReports reports = fanOut.reports();
    shortOfSpace = reports.lackSpaceForQuorum(catalog.latest().layout());
    if (catalog.latest().keptLogs().stream().anyMatch(this::isDue)) {
      trim(new TrimFindings(reports));
    }
    order(catalog.retention(), reports);
  }

  /** Whether a step since the last call has found too many workers short of space. */
  boolean takeShortage() {
    boolean found = shortOfSpace;
    shortOfSpace = false;
    return found;
  }

  private boolean isDue(ChangeLog log) {
    long through = ordered.getFirst().getOrDefault(log.storage(), 0L);
    int parts = log.changes().stream().mapToInt(change -> change.parts().size()).sum();
    return through > log.base()
        && (parts > shortLogParts || (through >= log.version() && !log.abridged().equals(log)));
  }

  /**
   * Looks at all the tiles before it races for the head. A slow attempt would lose to every epoch
   * of a feed, and then stop the feed by claiming priority.
   */
  private void trim(TrimFindings findings) {
    Snapshot seen = catalog.latest();
    if (!trimmed(seen, findings).next().equals(seen)) {
      try (Lease lease = catalog.openWrite()) {
        catalog.update(lease, head -> trimmed(head, findings));
      }
    }
  }

  private CatalogChange trimmed(Snapshot head, TrimFindings findings) {
    List<Member> reporters = findings.judgeBy(head.layout(), catalog.members().workers());
    Function<ChangeLog, Optional<ChangeLog>> shorten =
        log -> isDue(log) ? shortest(log, findings) : Optional.empty();
    Snapshot next = head.withHistory(head.history().mapLogs(log -> shorten.apply(log).orElse(log)));
    for (Table table : head.tables()) {
      Optional<ChangeLog> shorter = shorten.apply(table.log());
      if (shorter.isPresent()) {
        next = next.withTable(table.withCommitted(table.committed().withLog(shorter.get())));
      }
    }
    return new CatalogChange(next, reporters);
  }

  /**
   * The log without the changes that all replicas have in layers, or that have waited long enough.
   */
  private Optional<ChangeLog> shortest(ChangeLog log, TrimFindings findings) {
    for (int age = 0; age < ordered.size(); age++) {
      ChangeLog shorter = log.trimmed(ordered.get(age).getOrDefault(log.storage(), 0L));
      int replicas =
          age == PATIENT_STEPS && log.changes().size() > patientChanges
              ? Cutover.QUORUM
              : Integer.MAX_VALUE;
      if (shorter.base() > log.base() && findings.mayTrim(shorter, replicas)) {
        return Optional.of(shorter);
      }
    }
    return Optional.empty();
  }

  /**
   * Whether so many replicas of each tile, or all that it has, can do without the changes that the
   * shorter log no longer lists.
   */
  static boolean mayTrim(Layout layout, ChangeLog shorter, ReplicaReports reports, int replicas) {
    int[] healthy = reports.healthyReplicas(layout, List.of(shorter.asOf(shorter.base())));
    for (int position = 0; position < healthy.length; position++) {
      Tile tile = layout.tiles().get(position);
      int needed =
          Cutover.isShared(tile) ? Math.max(replicas, tile.replicas().size() - 1) : replicas;
      if (shorter.baseFootprint().intersects(tile.cell())
          && healthy[position] < Math.min(needed, tile.replicas().size())) {
        return false;
      }
    }
    return true;
  }

  private void order(Retention retention, ReplicaReports reports) {
    Snapshot latest = retention.snapshots().getLast();
    Map<Long, VersionHorizon> horizons = retention.horizons();
    // While a bulk load has reserved the layout, merging its tables would only repeat work.
    long reserved = LayoutReservation.active(catalog).orElse(Long.MAX_VALUE);
    List<ChangeLog> logs =
        latest.keptLogs().stream()
            .filter(log -> log.storage() < reserved || log.changes().size() > PATIENT_CHANGES)
            .toList();
    new TreeMap<>(reports.inventories())
        .forEach(
            (worker, inventory) -> {
              KeyRanges keys =
                  latest.layout().rangesByWorker().getOrDefault(worker, KeyRanges.NONE);
              List<TableCheckpoint> tables =
                  logs.stream()
                      .filter(log -> isNews(log, horizons.get(log.storage()), inventory, keys))
                      .map(log -> new TableCheckpoint(log.abridged(), horizons.get(log.storage())))
                      .toList();
              if (!tables.isEmpty()) {
                ordering.start(
                    worker,
                    () -> fanOut.checkpoint(worker, new Replicas.Checkpoints(tables, keys, false)));
              }
            });
    ordered.addFirst(
        logs.stream().collect(Collectors.toMap(ChangeLog::storage, ChangeLog::version, Math::max)));
    if (ordered.size() > PATIENT_STEPS + 1) {
      ordered.removeLast();
    }
  }

  private static boolean isNews(
      ChangeLog log, VersionHorizon horizon, Inventory worker, KeyRanges keys) {
    return !worker.unlayered(log, keys).isEmpty()
        || (!worker.layers().of(log.storage()).isEmpty()
            && !horizon.equals(worker.layers().horizons().get(log.storage())));
  }
}
