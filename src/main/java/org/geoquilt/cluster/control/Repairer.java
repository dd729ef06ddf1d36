package org.geoquilt.cluster.control;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  private final Executor background;
  private final Routine routine;
  private final Set<String> fetching = ConcurrentHashMap.newKeySet();
  private News handled;

  Repairer(Catalog catalog, Fleet fleet, Executor background, LongSupplier nanos) {
    this.catalog = catalog;
    this.fleet = fleet;
    this.background = background;
    routine = new Routine(nanos);
  }

  /** Starts the repairs that are needed, and does not wait for them. */
  void step() {
    Snapshot snapshot = catalog.latest();
    News news = new News(snapshot.version(), catalog.members().workers());
    if (routine.isDue(news.workers.size()) || !news.equals(handled)) {
      Repair.copies(snapshot.layout(), snapshot.parts(), fleet.census()).forEach(this::start);
      handled = news;
    }
  }

  private void start(String worker, List<Replicas.Copy> copies) {
    if (fetching.add(worker)) {
      background.execute(
          () -> {
            try {
              fleet.copy(Map.of(worker, copies), Pace.UNLIMITED);
            } finally {
              fetching.remove(worker);
            }
          });
    }
  }
}
