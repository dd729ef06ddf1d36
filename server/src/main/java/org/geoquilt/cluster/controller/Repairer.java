package org.geoquilt.cluster.controller;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Retention;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Layout;

/**
 * Anti-entropy repair: has replicas fetch what they lack, after a missed load, a lost disk or a
 * damaged block. It only adds copies, so it waits for no move, and one worker's long rebuild holds
 * up no other worker.
 */
final class Repairer {
  /**
   * A feed reaches every worker several times a second. After more workers than this were asked
   * about new commits, the next commits wait for {@link #REST_PER_WORKER} for each further one.
   */
  private static final int WORKERS_WITHOUT_REST = 32;

  private static final Duration REST_PER_WORKER = Duration.ofMillis(5);

  private record Observation(Layout layout, List<ChangeLog> logs, List<Member> workers) {}

  private final Catalog catalog;
  private final WorkerFanOut fanOut;
  private final BackgroundJobs fetching;
  private final PollInterval pollInterval;
  private final LongSupplier nanos;

  /** The orders that have ended, and have yet to be judged. */
  private final Map<String, List<Replicas.Copy>> ended = new ConcurrentHashMap<>();

  private Observation handled = new Observation(Layout.UNPLACED, List.of(), List.of());
  private long restsUntil;

  Repairer(Catalog catalog, WorkerFanOut fanOut, Executor background, LongSupplier nanos) {
    this.catalog = catalog;
    this.fanOut = fanOut;
    fetching = new BackgroundJobs(background);
    pollInterval = new PollInterval(nanos);
    this.nanos = nanos;
    restsUntil = nanos.getAsLong();
  }

  /**
   * Starts the repairs that are needed, and does not wait for them. Older snapshots are dearer to
   * read, so a commit alone does not bring them up; and only the workers that it wrote to are
   * asked.
   */
  void step() {
    Snapshot snapshot = catalog.latest();
    Observation observed =
        new Observation(snapshot.layout(), snapshot.logs(), catalog.members().workers());
    if (pollInterval.isDue(observed.workers.size()) || !observed.workers.equals(handled.workers)) {
      repairAll(observed.layout);
    } else if (!observed.layout.equals(handled.layout)) {
      ReplicaReports reports = fanOut.reports();
      start(RepairPlan.copies(observed.layout, observed.logs, reports), reports);
    } else if (!observed.logs.equals(handled.logs)) {
      if (nanos.getAsLong() - restsUntil < 0) {
        return;
      }
      repairNew(observed);
    }
    handled = observed;
  }

  private void repairAll(Layout layout) {
    Map<String, List<Replicas.Copy>> orders = new TreeMap<>();
    Set.copyOf(ended.keySet()).forEach(worker -> orders.put(worker, ended.remove(worker)));
    Retention retention = catalog.retention();
    ReplicaReports reports = fanOut.reports();
    Map<String, List<Replicas.Copy>> copies = RepairPlan.copies(retention, reports);
    orders.forEach((worker, order) -> fanOut.failures().judge(worker, order, reports));
    for (String worker : Sets.intersection(layout.workers(), reports.inventories().keySet())) {
      if (!CopyFailures.areOutstanding(worker, copies.getOrDefault(worker, List.of()), reports)) {
        fanOut.failures().forgive(worker);
      }
    }
    start(copies, reports);
  }

  private void repairNew(Observation observed) {
    Map<Long, Long> known =
        handled.logs.stream().collect(Collectors.toMap(ChangeLog::storage, ChangeLog::version));
    List<ChangeLog> added =
        observed.logs.stream()
            .filter(log -> log.version() > known.getOrDefault(log.storage(), 0L))
            .toList();
    KeyRanges keys =
        added.stream()
            .map(log -> log.after(known.getOrDefault(log.storage(), 0L)).footprint())
            .reduce(KeyRanges.NONE, KeyRanges::union);
    ReplicaReports reports = fanOut.reportsAt(observed.layout, keys);
    start(RepairPlan.copies(observed.layout, added, reports), reports);
    int further = Math.max(0, reports.inventories().size() - WORKERS_WITHOUT_REST);
    restsUntil = nanos.getAsLong() + further * REST_PER_WORKER.toNanos();
  }

  private void start(Map<String, List<Replicas.Copy>> orders, ReplicaReports reports) {
    orders.forEach((worker, copies) -> start(worker, RepairPlan.withUrgency(copies, reports)));
  }

  private void start(String worker, List<Replicas.Copy> copies) {
    fetching.start(
        worker,
        () -> {
          fanOut.copy(Map.of(worker, copies), CopyRate.UNLIMITED);
          ended.putIfAbsent(worker, copies);
        });
  }
}
