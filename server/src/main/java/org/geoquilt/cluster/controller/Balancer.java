package org.geoquilt.cluster.controller;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.placement.LayoutDrift;
import org.geoquilt.tiling.placement.MeasuredWork;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.placement.UrgentRepair;
import org.geoquilt.tiling.sampling.Sample;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebalancing: decides when the layout should change, and changes it. One thread only. */
final class Balancer {
  /**
   * Between unasked looks at the weights, and for workers that start together to finish joining.
   */
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** An unasked look is followed by a rest this many times as long, up to {@link #LONGEST_REST}. */
  private static final int REST_RATIO = 20;

  private static final Duration LONGEST_REST = Duration.ofSeconds(10);

  /** In a move that nobody waits for, one worker in this many fetches at a time. */
  private static final int WORKERS_PER_FETCHER = 4;

  /** The mirrors of a new group fetch together, since its cutover needs them all. */
  private static final int LEAST_FETCHERS = Placement.REPLICAS;

  /** Of the rows of one worker. So few are not worth asking every worker for its weights. */
  private static final double NEGLIGIBLE = 0.001;

  /**
   * So few points cannot upset a region, but as many large shapes might. They are weighed after
   * {@link #SLIGHT_PAUSE}, since each survey takes about a tenth of a second from every worker.
   */
  private static final double SLIGHT = 0.1;

  private static final Duration SLIGHT_PAUSE = Duration.ofMinutes(1);

  /**
   * The catalog's note that is 0 while an administrator forbids moves and copies by measured work.
   */
  static final String FOLLOWS_WORK = "follow-work";

  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  /** How much has been written to a table. */
  private record Written(long rows, long everAdded, long giants) {
    static final Written NONE = new Written(0, 0, 0);

    static Map<Long, Written> toTables(Snapshot snapshot) {
      return snapshot.tables().stream()
          .collect(
              Collectors.toMap(
                  Table::id,
                  table ->
                      new Written(
                          table.rows(), table.committed().everAdded(), table.geometry().giants())));
    }
  }

  /** All that the wanted layout depends on. */
  private record Inputs(
      Map<Long, Written> tables, EligibleWorkers eligible, boolean loading, int minTiles) {
    /** Whether only rows came or went, and fewer than this part of one worker's. */
    boolean differLittleFrom(Inputs earlier, double part) {
      if (earlier == null
          || !equals(new Inputs(tables, earlier.eligible, earlier.loading, earlier.minTiles))) {
        return false;
      }
      double changed = 0;
      for (long table : Sets.union(tables.keySet(), earlier.tables.keySet())) {
        Written now = tables.getOrDefault(table, Written.NONE);
        Written before = earlier.tables.getOrDefault(table, Written.NONE);
        if (now.giants != before.giants) {
          return false;
        }
        changed +=
            (double) Math.max(Math.abs(now.rows - before.rows), now.everAdded - before.everAdded);
      }
      double rows = tables.values().stream().mapToDouble(Written::rows).sum();
      return changed == 0 || changed * eligible.hosts().size() < part * rows;
    }
  }

  private final Catalog catalog;
  private final WorkerFanOut fanOut;
  private final TileMover mover;
  private final TileWeights weights;
  private final FailureDetector detector;
  private final IntSupplier minTiles;
  private final LongSupplier nanos;

  private Inputs settled;
  private long settledAt;
  private EligibleWorkers lastEligible;
  private long nextLookAt;
  private long nextUrgentRepairAt;

  Balancer(
      Catalog catalog,
      WorkerFanOut fanOut,
      TileMover mover,
      TileWeights weights,
      FailureDetector detector,
      IntSupplier minTiles,
      LongSupplier nanos) {
    this.catalog = catalog;
    this.fanOut = fanOut;
    this.mover = mover;
    this.weights = weights;
    this.detector = detector;
    this.minTiles = minTiles;
    this.nanos = nanos;
    nextLookAt = nanos.getAsLong();
    nextUrgentRepairAt = nextLookAt;
  }

  /** Rebalances if the workers or the rows have changed enough. It is cheap when they have not. */
  void watch() {
    repairUrgently();
    Snapshot snapshot = look();
    EligibleWorkers eligible = detector.eligibleWithinGrace(snapshot.layout());
    long started = nanos.getAsLong();
    if (!eligible.equals(lastEligible)) {
      lastEligible = eligible;
      nextLookAt = started + (snapshot.logs().isEmpty() ? 0 : PAUSE.toNanos());
    }
    Inputs inputs =
        new Inputs(
            Written.toTables(snapshot), eligible, weights.anyAnnounced(), minTiles.getAsInt());
    double ignored = started - settledAt < SLIGHT_PAUSE.toNanos() ? SLIGHT : NEGLIGIBLE;
    if (inputs.differLittleFrom(settled, ignored)
        || eligible.hosts().isEmpty()
        || started - nextLookAt < 0) {
      return;
    }
    if (snapshot.layout().workers().equals(eligible.hosts().keySet())
        && LayoutReservation.active(catalog).isPresent()) {
      return;
    }
    settled = correct(snapshot, weigh(snapshot), inputs) ? inputs : null;
    long ended = nanos.getAsLong();
    settledAt = ended;
    nextLookAt =
        ended + Math.clamp(REST_RATIO * (ended - started), PAUSE.toNanos(), LONGEST_REST.toNanos());
  }

  static boolean followsWork(Catalog catalog) {
    return catalog.note(FOLLOWS_WORK).orElse(1L) != 0;
  }

  /** Moves shards off the regions that have been hot, unless anything else is going on. */
  void follow(HotRegions hotRegions) {
    Optional<MeasuredWork> work = hotRegions.due(catalog.layout());
    if (work.isEmpty() || !followsWork(catalog)) {
      return;
    }
    Snapshot snapshot = look();
    Layout current = snapshot.layout();
    EligibleWorkers eligible = detector.eligibleWithinGrace(current);
    if (!eligible.whole()
        || !inStep(current, eligible)
        || hotRegions.due(current).isEmpty()
        || !isCalm()) {
      return;
    }
    Layout target = current;
    try {
      Sample rows = weigh(snapshot);
      int leastTiles = minTiles.getAsInt();
      if (LayoutDrift.of(current, rows, eligible.hosts(), leastTiles) != LayoutDrift.PLACEMENT) {
        target =
            Placement.follow(current, rows, work.get(), eligible.hosts(), leastTiles)
                .withReadersOf(current);
      }
    } finally {
      hotRegions.begin(current, target);
    }
    try {
      moveByWork(current, target, unhurried(eligible));
    } finally {
      hotRegions.end();
    }
  }

  /** Whether no load has announced rows that may change the layout. */
  boolean isCalm() {
    return !weights.anyAnnounced() && LayoutReservation.active(catalog).isEmpty();
  }

  private void moveByWork(Layout current, Layout target, CopyRate rate) {
    if (target.equals(current)) {
      LOG.info("a region is hot, but no move would help");
      return;
    }
    long started = nanos.getAsLong();
    settled = null;
    LOG.info(
        "{} {}% of the rows off hot regions in {} ms",
        mover.move(target, rate) ? "moved" : "partly moved",
        Math.round(
            100 * target.weightCopiedFrom(current) / Placement.REPLICAS / target.rowWeight()),
        Duration.ofNanos(nanos.getAsLong() - started).toMillis());
  }

  /** Gives a second replica to the tiles that are on their last, at full speed. */
  private void repairUrgently() {
    Layout layout = catalog.latest().layout();
    Set<String> missed = detector.urgentlyMissed(layout);
    long started = nanos.getAsLong();
    if (started - nextUrgentRepairAt < 0) {
      return;
    }
    mover.noteUrgentRepair(missed);
    if (missed.isEmpty()) {
      return;
    }
    settled = null;
    Layout target = UrgentRepair.plan(layout, missed, detector.takers());
    if (!target.equals(layout) && mover.move(target, CopyRate.UNLIMITED)) {
      LOG.info(
          "gave a second replica to the tiles that {} had left with one, in {} ms",
          missed,
          Duration.ofNanos(nanos.getAsLong() - started).toMillis());
    } else {
      nextUrgentRepairAt = nanos.getAsLong() + PAUSE.toNanos();
    }
  }

  private static boolean inStep(Layout layout, EligibleWorkers eligible) {
    return layout.workers().equals(eligible.hosts().keySet());
  }

  private CopyRate unhurried(EligibleWorkers eligible) {
    return CopyRate.throttled(
        catalog, Math.max(LEAST_FETCHERS, eligible.hosts().size() / WORKERS_PER_FETCHER));
  }

  private boolean correct(Snapshot snapshot, Sample rows, Inputs inputs) {
    Layout layout = snapshot.layout();
    EligibleWorkers eligible = inputs.eligible;
    CopyRate rate = unhurried(eligible);
    return switch (LayoutDrift.of(layout, rows, eligible.hosts(), minTiles.getAsInt())) {
      case NONE -> true;
      case WEIGHTS -> inputs.loading || mover.move(layout.reweighed(rows), rate);
      case PLACEMENT -> {
        // Mere imbalance can wait until a worker that is down has come back, or been given up.
        boolean waits = !eligible.whole() && inStep(layout, eligible);
        yield waits || place(layout, rows, Sample.NONE, eligible, rate);
      }
    };
  }

  /** Makes room for rows that loads are about to write, if they would upset the layout. */
  void prepare(List<LoadAnnouncement> announcements) {
    Snapshot snapshot = look();
    EligibleWorkers eligible = detector.eligibleWithinGrace(snapshot.layout());
    Sample stored = weigh(snapshot);
    announcements.forEach(load -> weights.announce(load.load(), load.rows()));
    if (!eligible.hosts().isEmpty()) {
      Sample incoming = Sample.merge(announcements.stream().map(LoadAnnouncement::rows).toList());
      Sample all = Sample.merge(List.of(stored, incoming));
      LayoutDrift drift =
          LayoutDrift.of(snapshot.layout(), all, eligible.hosts(), minTiles.getAsInt());
      if (drift == LayoutDrift.PLACEMENT) {
        place(snapshot.layout(), stored, incoming, eligible, CopyRate.UNLIMITED);
      }
    }
    settled = null;
  }

  /** Places the tiles on the workers that answer now, and says whether all of them got there. */
  boolean rebalance() {
    catalog.pin().close();
    Snapshot snapshot = look();
    EligibleWorkers eligible = detector.eligibleNow(snapshot.layout());
    CopyRate rate =
        CopyRate.throttled(catalog, Math.max(LEAST_FETCHERS, eligible.hosts().size() / 2));
    return !eligible.hosts().isEmpty()
        && place(snapshot.layout(), weigh(snapshot), Sample.NONE, eligible, rate);
  }

  private boolean place(
      Layout current, Sample stored, Sample incoming, EligibleWorkers eligible, CopyRate rate) {
    Layout target =
        Placement.plan(current, stored, incoming, eligible.hosts(), minTiles.getAsInt())
            .withReadersOf(current);
    long started = nanos.getAsLong();
    boolean done = target.equals(current) || mover.move(target, rate);
    LOG.info(
        "{} {} tiles of weight {} on {} workers in {} ms",
        done ? "placed" : "partly placed",
        target.tiles().size(),
        Math.round(target.weight()),
        eligible.hosts().size(),
        Duration.ofNanos(nanos.getAsLong() - started).toMillis());
    return done;
  }

  /** The latest snapshot. A load that commits just then is counted twice, but none is missed. */
  private Snapshot look() {
    if (weights.anyAnnounced()) {
      weights.keepOnly(catalog.openWrites());
    }
    return catalog.latest();
  }

  private Sample weigh(Snapshot snapshot) {
    return weights.weigh(snapshot, fanOut.reports());
  }
}
