package org.geoquilt.cluster.controller;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Retention;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Sample;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reconciliation loop: one controller's term. Moves and the decisions of garbage collection share
 * its one thread. A move voids the orders before it, and those that are decided while it waits
 * spare its target, so nothing is thrown away between being copied and being counted on. No move
 * waits for those orders to be carried out.
 */
final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

  private final Catalog catalog;
  private final Lease term;
  private final WorkerFanOut fanOut;
  private final TileMover mover;
  private final Balancer balancer;
  private final ReadCopyKeeper readCopies;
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
    readCopies = new ReadCopyKeeper(catalog, term, fanOut, background, nanos);
    mover = new TileMover(catalog, term, fanOut, detector, this::duringMove);
    balancer =
        new Balancer(
            catalog, fanOut, mover, new TileWeights(fanOut, surveys), detector, minTiles, nanos);
  }

  /** Does whatever is due. */
  void step() {
    mover.unshare();
    if (pollInterval.isDue(catalog.members().workers().size())) {
      catalog.priority().release();
      collectGarbage(Layout.UNPLACED);
    }
    balancer.watch();
  }

  /** Moves shards by measured work, if that is due. */
  void follow(HotRegions hotRegions) {
    balancer.follow(hotRegions);
  }

  /** Gives readers to hot mirrors, and takes them from those that have cooled. */
  void follow(ReadCopyDemand demand) {
    readCopies.step(demand, balancer::isCalm);
  }

  void prepare(List<LoadAnnouncement> announcements) {
    mover.unshare();
    balancer.prepare(announcements);
  }

  /** Whether every tile is now where it should be. */
  boolean rebalance() {
    mover.unshare();
    boolean done = balancer.rebalance();
    return mover.complete(CopyRate.throttled(catalog, Integer.MAX_VALUE)) && done;
  }

  /** Only for the thread that takes the steps. */
  TileMover mover() {
    return mover;
  }

  /** A catalog that is away for a moment need not cost the move its copies. */
  private void duringMove(Layout target) {
    boolean deposed = false;
    try {
      if (pollInterval.isDue(catalog.members().workers().size())) {
        deposed = !collectGarbage(target);
      }
    } catch (SqlException e) {
      LOG.warn("garbage will be collected later: {}", e.getMessage());
    }
    if (deposed) {
      throw new SqlException(SqlState.UNAVAILABLE, "the term ended during a move");
    }
  }

  /** A part in a layer was committed, though the log may no longer list it. */
  private void resolveDoubts(Retention retention, ReplicaReports reports) {
    if (!retention.skippedIds().isEmpty()) {
      catalog
          .partsInDoubt()
          .resolve(
              Stream.concat(
                      retention.logs().flatMap(ChangeLog::listedParts).map(PartRef::id),
                      reports.inventories().values().stream()
                          .flatMap(disk -> disk.layers().usedParts().stream()))
                  .filter(retention.skippedIds()::contains)
                  .collect(Collectors.toSet()));
    }
  }

  /** Returns false if the term has ended. */
  private boolean collectGarbage(Layout target) {
    Snapshot before = catalog.latest();
    ReplicaReports reports = fanOut.reports();
    Retention retention = catalog.retention();
    @SuppressWarnings("ReferenceEquality") // An equal layout may have come back after another.
    long reportedAt =
        retention.snapshots().getLast().layout() == before.layout()
            ? before.version()
            : Long.MAX_VALUE;
    resolveDoubts(retention, reports);
    readCopies.noteSpace(reports);
    Layout spared =
        readCopies.withFetches(target.equals(Layout.UNPLACED) ? before.layout() : target);
    // If the term outlasted that read, any successor moves at a later version, which voids this.
    boolean held = term.isHeld();
    if (held) {
      GarbageCollection.discards(retention, reports, reportedAt, spared)
          .forEach(
              (worker, order) -> discarding.start(worker, () -> fanOut.discard(worker, order)));
    }
    return held;
  }
}
