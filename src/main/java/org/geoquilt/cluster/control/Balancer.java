package org.geoquilt.cluster.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Catalog;
import org.geoquilt.catalog.Member;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.tiling.Drift;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Placement;
import org.geoquilt.tiling.Sample;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the layout should change, and changes it. One thread only. */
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

  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  /** All that the wanted layout depends on. */
  private record Situation(List<Part> parts, Roster roster, boolean loading, int minTiles) {}

  private final Catalog catalog;
  private final Fleet fleet;
  private final Mover mover;
  private final Scales scales;
  private final ControlSettings settings;
  private final LongSupplier nanos;
  private final Map<String, Long> downSince = new HashMap<>();
  private Situation settled;
  private Roster lastRoster;
  private long nextLookAt;

  Balancer(
      Catalog catalog,
      Fleet fleet,
      Mover mover,
      Scales scales,
      ControlSettings settings,
      LongSupplier nanos) {
    this.catalog = catalog;
    this.fleet = fleet;
    this.mover = mover;
    this.scales = scales;
    this.settings = settings;
    this.nanos = nanos;
    nextLookAt = nanos.getAsLong();
  }

  /** Rebalances if the workers or the rows have changed enough. It is cheap when they have not. */
  void watch() {
    Snapshot snapshot = look();
    Roster roster = roster(snapshot, awaited());
    long started = nanos.getAsLong();
    if (!roster.equals(lastRoster)) {
      lastRoster = roster;
      nextLookAt = started + (snapshot.parts().isEmpty() ? 0 : PAUSE.toNanos());
    }
    Situation situation =
        new Situation(
            snapshot.parts(), roster, scales.anyAnnounced(), settings.minTiles().getAsInt());
    if (situation.equals(settled) || roster.hosts().isEmpty() || started - nextLookAt < 0) {
      return;
    }
    if (snapshot.layout().workers().equals(roster.hosts().keySet())
        && Reservation.standing(catalog).isPresent()) {
      return;
    }
    boolean done = weigh(snapshot).map(rows -> correct(snapshot, rows, situation)).orElse(false);
    settled = done ? situation : null;
    long ended = nanos.getAsLong();
    nextLookAt =
        ended + Math.clamp(REST_RATIO * (ended - started), PAUSE.toNanos(), LONGEST_REST.toNanos());
  }

  private boolean correct(Snapshot snapshot, Sample rows, Situation situation) {
    Layout layout = snapshot.layout();
    Roster roster = situation.roster;
    Pace pace = Pace.throttled(catalog, Math.max(2, roster.hosts().size() / WORKERS_PER_FETCHER));
    return switch (Drift.of(layout, rows, roster.hosts(), settings.minTiles().getAsInt())) {
      case NONE -> true;
      case WEIGHTS -> situation.loading || mover.move(layout.reweighed(rows), pace);
      case PLACEMENT -> {
        // Mere imbalance can wait until a worker that is down has come back, or been given up.
        boolean waits = !roster.whole() && layout.workers().equals(roster.hosts().keySet());
        yield waits || place(layout, rows, Sample.NONE, roster, pace);
      }
    };
  }

  /** Makes room for rows that loads are about to write, if they would upset the layout. */
  void prepare(List<Announcement> announcements) {
    Snapshot snapshot = look();
    Roster roster = roster(snapshot, awaited());
    Optional<Sample> stored = weigh(snapshot);
    announcements.forEach(load -> scales.announce(load.load(), load.rows()));
    if (stored.isPresent() && !roster.hosts().isEmpty()) {
      Sample incoming = Sample.merge(announcements.stream().map(Announcement::rows).toList());
      Sample all = Sample.merge(List.of(stored.get(), incoming));
      Drift drift =
          Drift.of(snapshot.layout(), all, roster.hosts(), settings.minTiles().getAsInt());
      if (drift == Drift.PLACEMENT) {
        place(snapshot.layout(), stored.get(), incoming, roster, Pace.UNLIMITED);
      }
    }
    settled = null;
  }

  /** Places the tiles on the workers that are up now, and says whether all of them got there. */
  boolean rebalance() {
    catalog.pin().close();
    catalog.members().doubt();
    Snapshot snapshot = look();
    Roster roster = roster(snapshot, Set.of());
    Pace pace = Pace.throttled(catalog, Math.max(2, roster.hosts().size() / 2));
    return !roster.hosts().isEmpty()
        && weigh(snapshot)
            .map(rows -> place(snapshot.layout(), rows, Sample.NONE, roster, pace))
            .orElse(false);
  }

  private boolean place(Layout current, Sample stored, Sample incoming, Roster roster, Pace pace) {
    Layout target =
        Placement.plan(current, stored, incoming, roster.hosts(), settings.minTiles().getAsInt());
    long started = nanos.getAsLong();
    boolean done = target.equals(current) || mover.move(target, pace);
    LOG.info(
        "{} {} tiles of weight {} on {} workers in {} ms",
        done ? "placed" : "partly placed",
        target.tiles().size(),
        Math.round(target.weight()),
        roster.hosts().size(),
        Duration.ofNanos(nanos.getAsLong() - started).toMillis());
    return done;
  }

  /** The latest snapshot. A load that commits just then is counted twice, but none is missed. */
  private Snapshot look() {
    if (scales.anyAnnounced()) {
      scales.keepOnly(catalog.openWrites());
    }
    return catalog.latest();
  }

  private Optional<Sample> weigh(Snapshot snapshot) {
    return scales.weigh(snapshot, fleet.census(snapshot.version()));
  }

  private Roster roster(Snapshot snapshot, Set<String> awaited) {
    return Roster.of(catalog.members().workers(), snapshot.layout().workers(), awaited);
  }

  private Set<String> awaited() {
    long now = nanos.getAsLong();
    for (Member worker : catalog.members().workers()) {
      if (worker.up()) {
        downSince.remove(worker.name());
      } else {
        downSince.putIfAbsent(worker.name(), now);
      }
    }
    return downSince.keySet().stream()
        .filter(worker -> now - downSince.get(worker) < settings.patience().toNanos())
        .collect(Collectors.toSet());
  }
}
