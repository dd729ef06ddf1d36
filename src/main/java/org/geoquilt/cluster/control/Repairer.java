package org.geoquilt.cluster.control;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.geoquilt.catalog.Catalog;
import org.geoquilt.catalog.Member;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.load.Replicas;

/**
 * Has replicas fetch what they lack, after a missed load, a lost disk or a damaged block. It only
 * adds copies, so it waits for no move, and one worker's long rebuild holds up no other worker.
 */
final class Repairer {
  private record News(long version, List<Member> workers) {}

  private final Catalog catalog;
  private final Fleet fleet;
  private final Chores fetching;
  private final Routine routine;

  private News handled = new News(0, List.of());

  Repairer(Catalog catalog, Fleet fleet, Executor background, LongSupplier nanos) {
    this.catalog = catalog;
    this.fleet = fleet;
    fetching = new Chores(background);
    routine = new Routine(nanos);
  }

  /**
   * Starts the repairs that are needed, and does not wait for them. Older snapshots are dearer to
   * read, so a commit alone does not bring them up.
   */
  void step() {
    Snapshot snapshot = catalog.latest();
    News news = new News(snapshot.version(), catalog.members().workers());
    if (routine.isDue(news.workers.size()) || !news.workers.equals(handled.workers)) {
      Repair.copies(catalog.retention(), fleet.census()).forEach(this::start);
    } else if (news.version != handled.version) {
      Repair.copies(snapshot.layout(), snapshot.parts(), fleet.census()).forEach(this::start);
    }
    handled = news;
  }

  private void start(String worker, List<Replicas.Copy> copies) {
    fetching.start(worker, () -> fleet.copy(Map.of(worker, copies), Pace.UNLIMITED));
  }
}
