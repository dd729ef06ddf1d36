package org.geoquilt.cluster.controller;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.Retention;
import org.geoquilt.tiling.sampling.Sample;

/**
 * One controller's term. Moves and the decisions of clean-up take turns on its one thread, and a
 * move voids the orders before it, so nothing is thrown away between being copied and being counted
 * on. No move waits for those orders to be carried out.
 */
final class Reconciler {
  private final Catalog catalog;
  private final Lease term;
  private final WorkerFanOut fleet;
  private final TileMover mover;
  private final Balancer balancer;
  private final PollInterval routine;
  private final BackgroundJobs discarding;

  Reconciler(
      Catalog catalog,
      Lease term,
      WorkerFanOut fleet,
      BiFunction<String, WeightSurvey.Request, Sample> surveys,
      FailureDetector detector,
      IntSupplier minTiles,
      Executor background,
      LongSupplier nanos) {
    this.catalog = catalog;
    this.term = term;
    this.fleet = fleet;
    routine = new PollInterval(nanos);
    discarding = new BackgroundJobs(background);
    mover = new TileMover(catalog, term, fleet);
    balancer =
        new Balancer(
            catalog, fleet, mover, new TileWeights(fleet, surveys), detector, minTiles, nanos);
  }

  /** Does whatever is due. */
  void step() {
    if (routine.isDue(catalog.members().workers().size())) {
      CutoverPriority.release(catalog);
      collectGarbage();
    }
    balancer.watch();
  }

  void prepare(List<LoadAnnouncement> announcements) {
    balancer.prepare(announcements);
  }

  /** Whether every tile is now where it should be. */
  boolean rebalance() {
    boolean done = balancer.rebalance();
    Snapshot moved = catalog.latest();
    mover.fill(moved.layout(), moved, CopyRate.UNLIMITED);
    return done;
  }

  private void collectGarbage() {
    ReplicaReports reports = fleet.reports();
    Retention retention = catalog.retention();
    // If the term outlasted that read, any successor moves at a later version, which voids this.
    if (term.isHeld()) {
      GarbageCollection.discards(retention, reports)
          .forEach((worker, order) -> discarding.start(worker, () -> fleet.discard(worker, order)));
      catalog.trim();
    }
  }
}
