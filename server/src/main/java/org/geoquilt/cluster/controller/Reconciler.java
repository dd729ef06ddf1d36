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
 * A reconciliation loop: one controller's term. Moves and the decisions of garbage collection take
 * turns on its one thread, and a move voids the orders before it, so nothing is thrown away between
 * being copied and being counted on. No move waits for those orders to be carried out.
 */
final class Reconciler {
  private final Catalog catalog;
  private final Lease term;
  private final WorkerFanOut fanOut;
  private final TileMover mover;
  private final Balancer balancer;
  private final PollInterval pollInterval;
  private final BackgroundJobs discarding;

  Reconciler(
      Catalog catalog,
      Lease term,
      WorkerFanOut fanOut,
      BiFunction<String, WeightSurvey.Request, Sample> surveys,
      FailureDetector detector,
      IntSupplier minTiles,
      Executor background,
      LongSupplier nanos) {
    this.catalog = catalog;
    this.term = term;
    this.fanOut = fanOut;
    pollInterval = new PollInterval(nanos);
    discarding = new BackgroundJobs(background);
    mover = new TileMover(catalog, term, fanOut);
    balancer =
        new Balancer(
            catalog, fanOut, mover, new TileWeights(fanOut, surveys), detector, minTiles, nanos);
  }

  /** Does whatever is due. */
  void step() {
    if (pollInterval.isDue(catalog.members().workers().size())) {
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
    ReplicaReports reports = fanOut.reports();
    Retention retention = catalog.retention();
    // If the term outlasted that read, any successor moves at a later version, which voids this.
    if (term.isHeld()) {
      GarbageCollection.discards(retention, reports)
          .forEach(
              (worker, order) -> discarding.start(worker, () -> fanOut.discard(worker, order)));
      catalog.trim();
    }
  }
}
