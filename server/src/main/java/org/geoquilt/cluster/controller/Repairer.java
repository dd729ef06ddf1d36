package org.geoquilt.cluster.controller;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Member;

/**
 * Anti-entropy repair: has replicas fetch what they lack, after a missed load, a lost disk or a
 * damaged block. It only adds copies, so it waits for no move, and one worker's long rebuild holds
 * up no other worker.
 */
final class Repairer {
  private record Observation(long version, List<Member> workers) {}

  private final Catalog catalog;
  private final WorkerFanOut fanOut;
  private final BackgroundJobs fetching;
  private final PollInterval pollInterval;

  private Observation handled = new Observation(0, List.of());

  Repairer(Catalog catalog, WorkerFanOut fanOut, Executor background, LongSupplier nanos) {
    this.catalog = catalog;
    this.fanOut = fanOut;
    fetching = new BackgroundJobs(background);
    pollInterval = new PollInterval(nanos);
  }

  /**
   * Starts the repairs that are needed, and does not wait for them. Older snapshots are dearer to
   * read, so a commit alone does not bring them up.
   */
  void step() {
    Snapshot snapshot = catalog.latest();
    Observation observed = new Observation(snapshot.version(), catalog.members().workers());
    if (pollInterval.isDue(observed.workers.size()) || !observed.workers.equals(handled.workers)) {
      RepairPlan.copies(catalog.retention(), fanOut.reports()).forEach(this::start);
    } else if (observed.version != handled.version) {
      RepairPlan.copies(snapshot.layout(), snapshot.parts(), fanOut.reports()).forEach(this::start);
    }
    handled = observed;
  }

  private void start(String worker, List<Replicas.Copy> copies) {
    fetching.start(worker, () -> fanOut.copy(Map.of(worker, copies), CopyRate.UNLIMITED));
  }
}
