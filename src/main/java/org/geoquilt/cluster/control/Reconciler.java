package org.geoquilt.cluster.control;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.geoquilt.catalog.Catalog;
import org.geoquilt.catalog.Lease;
import org.geoquilt.catalog.Retention;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.tiling.Sample;

/**
 * One controller's term. Moves and the decisions of clean-up take turns on its one thread, and a
 * move voids the orders before it, so nothing is thrown away between being copied and being counted
 * on. No move waits for those orders to be carried out.
 */
final class Reconciler {
  private final Catalog catalog;
  private final Lease term;
  private final Fleet fleet;
  private final Mover mover;
  private final Balancer balancer;
  private final Routine routine;
  private final Chores discarding;

  Reconciler(
      Catalog catalog,
      Lease term,
      Fleet fleet,
      BiFunction<String, Survey.Request, Sample> surveys,
      Attendance attendance,
      IntSupplier minTiles,
      Executor background,
      LongSupplier nanos) {
    this.catalog = catalog;
    this.term = term;
    this.fleet = fleet;
    routine = new Routine(nanos);
    discarding = new Chores(background);
    mover = new Mover(catalog, term, fleet);
    balancer =
        new Balancer(
            catalog, fleet, mover, new Scales(fleet, surveys), attendance, minTiles, nanos);
  }

  /** Does whatever is due. */
  void step() {
    if (routine.isDue(catalog.members().workers().size())) {
      RightOfWay.release(catalog);
      cleanUp();
    }
    balancer.watch();
  }

  void prepare(List<Announcement> announcements) {
    balancer.prepare(announcements);
  }

  /** Whether every tile is now where it should be. */
  boolean rebalance() {
    boolean done = balancer.rebalance();
    Snapshot moved = catalog.latest();
    mover.fill(moved.layout(), moved, Pace.UNLIMITED);
    return done;
  }

  private void cleanUp() {
    Census census = fleet.census();
    Retention retention = catalog.retention();
    // If the term outlasted that read, any successor moves at a later version, which voids this.
    if (term.isHeld()) {
      CleanUp.discards(retention, census)
          .forEach((worker, order) -> discarding.start(worker, () -> fleet.discard(worker, order)));
      catalog.trim();
    }
  }
}
