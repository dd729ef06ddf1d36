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
 * Has replicas fetch what they lack, after a missed load, a lost disk or a damaged block. It only
 * adds copies, so it waits for no move, and one worker's long rebuild holds up no other worker.
 */
final class Repairer {
  private record News(long version, List<Member> workers) {}

  private final Catalog catalog;
  private final WorkerFanOut fleet;
  private final BackgroundJobs fetching;
  private final PollInterval routine;

  private News handled = new News(0, List.of());

  Repairer(Catalog catalog, WorkerFanOut fleet, Executor background, LongSupplier nanos) {
    this.catalog = catalog;
    this.fleet = fleet;
    fetching = new BackgroundJobs(background);
    routine = new PollInterval(nanos);
  }

  /**
   * Starts the repairs that are needed, and does not wait for them. Older snapshots are dearer to
   * read, so a commit alone does not bring them up.
   */
  void step() {
    Snapshot snapshot = catalog.latest();
    News news = new News(snapshot.version(), catalog.members().workers());
    if (routine.isDue(news.workers.size()) || !news.workers.equals(handled.workers)) {
      RepairPlan.copies(catalog.retention(), fleet.reports()).forEach(this::start);
    } else if (news.version != handled.version) {
      RepairPlan.copies(snapshot.layout(), snapshot.parts(), fleet.reports()).forEach(this::start);
    }
    handled = news;
  }

  private void start(String worker, List<Replicas.Copy> copies) {
    fetching.start(worker, () -> fleet.copy(Map.of(worker, copies), CopyRate.UNLIMITED));
  }
}
