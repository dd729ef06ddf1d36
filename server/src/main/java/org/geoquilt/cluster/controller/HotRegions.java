package org.geoquilt.cluster.controller;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.cluster.health.WorkReport;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.placement.MeasuredWork;
import org.geoquilt.tiling.sampling.WorkProfile;

/**
 * Change detection by cumulative sums (CUSUM): decides from the workers' reports when a region has
 * been too busy for long enough to be worth a move.
 *
 * <p>A set of replicas runs up a debt while its workers are busier than the others, and pays it off
 * while they are not. Shards move when a debt reaches a price, but only off replicas that have also
 * been saturated for minutes: a move costs a busy cluster more than any imbalance that its workers
 * can bear. Heat that a large merge explains does not count. Each attempt doubles the price for a
 * while, so traffic that wanders cannot keep the shards moving. Thread-safe. See
 * journal/measured-work.md and journal/moves-only-for-saturation.md.
 */
final class HotRegions {
  /** Replicas run up a debt above this multiple of the mean utilisation. */
  private static final double MOST_LOAD = 1.15;

  /** In seconds of each core. It is about what a move costs its workers in copies and indexes. */
  private static final double PRICE = 8;

  /** Tracing begins at these parts of the time and the price. Only sets that far give shards. */
  private static final double TRACED_TIME = 5.0 / 6;

  private static final double TRACED_DEBT = 0.4;

  /** An operator sees replicas as hot from this debt on. */
  private static final double NOTABLE_DEBT = 1;

  /** From this utilisation on, a set of replicas cannot catch up after a burst. */
  private static final double SATURATED = 0.85;

  /** The heat that follows a load or a move has been seen to last for 100 s. */
  private static final Duration LEAST_HOT = Duration.ofSeconds(150);

  /** A set that has given shards must be saturated for this long again before it gives more. */
  private static final Duration LEAST_HOT_AGAIN = Duration.ofSeconds(60);

  /** For this long after a large merge, tasks still derive what went with its sources. */
  private static final Duration AFTER_MERGE = Duration.ofSeconds(30);

  private static final Duration LEAST_TRACED = Duration.ofSeconds(8);

  /** After a move, workers build what they derive from their new rows. That is no lasting work. */
  private static final Duration SETTLING = Duration.ofSeconds(10);

  private static final Duration HALF_LIFE_OF_PROFILES = Duration.ofSeconds(30);
  private static final Duration HALF_LIFE_OF_ATTEMPTS = Duration.ofMinutes(10);

  /** A report of a longer period comes after a gap in the controller's watch. */
  private static final Duration LONGEST_REPORT = Duration.ofMinutes(1);

  private final LongSupplier nanos;
  private final Map<String, WorkProfile> profiles = new HashMap<>();
  private final Map<List<String>, Double> debts = new HashMap<>();
  private Map<String, Double> utilisations = Map.of();
  private Map<String, ?> holdings = Map.of();
  private Map<String, WorkerHeat.Action> underWay = Map.of();
  private Set<String> stuck = Set.of();
  private long heardAt;
  private long settledAt;
  private double tracedSeconds;

  /** For each set, this rises while it is saturated, and falls twice as fast otherwise. */
  private final Map<List<String>, Double> hotSeconds = new HashMap<>();

  /** For each worker that was seen in a large merge of late, this is when. */
  private final Map<String, Long> mergingAt = new HashMap<>();

  private double attempts;
  private boolean wasTypical = true;

  HotRegions(LongSupplier nanos) {
    this.nanos = nanos;
    heardAt = nanos.getAsLong();
    settledAt = heardAt;
  }

  /** Whether the workers should trace their tasks, since a move may soon be due. */
  synchronized boolean wantsTraces() {
    return !hotFor(TRACED_TIME, TRACED_DEBT).isEmpty();
  }

  /** Returns the workers whose merges matter, because they have been saturated of late. */
  synchronized List<String> saturatedWorkers() {
    return hotSeconds.keySet().stream()
        .filter(set -> hotSeconds.get(set) > 0)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Notes the workers that are in a large merge now. */
  synchronized void noteMerging(Set<String> workers) {
    long now = nanos.getAsLong();
    mergingAt.values().removeIf(seen -> now - seen >= AFTER_MERGE.toNanos());
    workers.forEach(worker -> mergingAt.put(worker, now));
  }

  /** Takes the reports that were asked for under this layout. */
  synchronized void hear(Layout layout, Map<String, WorkReport> reports) {
    long now = nanos.getAsLong();
    double seconds = (now - heardAt) / 1e9;
    heardAt = now;
    attempts *= kept(seconds, HALF_LIFE_OF_ATTEMPTS);
    utilisations = Map.copyOf(Maps.transformValues(reports, one -> one.profile().utilisation()));
    if (!layout.rangesByWorker().equals(holdings) || !underWay.isEmpty()) {
      holdings = layout.rangesByWorker();
      settledAt = now + SETTLING.toNanos();
    }
    boolean hadTypical = wasTypical;
    wasTypical = areTypical(layout, reports);
    if (now - settledAt < 0
        || seconds > (double) LONGEST_REPORT.toSeconds()
        || !(wasTypical || hadTypical)) {
      forget();
      return;
    } else if (!wasTypical) {
      // Among hundreds of workers, one report is often late.
      return;
    }
    double kept = kept(seconds, HALF_LIFE_OF_PROFILES);
    reports.forEach(
        (worker, report) ->
            profiles.merge(worker, report.profile(), (old, next) -> old.followedBy(next, kept)));
    tracedSeconds = wantsTraces() ? tracedSeconds + seconds : 0;
    double mean = utilisation(layout.workers());
    double limit = Math.max(WorkProfile.EASY_UTILISATION, MOST_LOAD * mean);
    Set<List<String>> sets =
        layout.replicaSets().stream().map(ReplicaSet::replicas).collect(Collectors.toSet());
    debts.keySet().retainAll(sets);
    hotSeconds.keySet().retainAll(sets);
    for (ReplicaSet set : layout.replicaSets()) {
      double excess = utilisation(set.replicas()) - limit;
      add(debts, set, seconds * excess, 2 * price());
      if (excess <= 0 || !isSaturated(set.replicas(), reports)) {
        add(hotSeconds, set, -2 * seconds, 1.5 * LEAST_HOT.toSeconds());
      } else if (set.replicas().stream().noneMatch(mergingAt::containsKey)) {
        add(hotSeconds, set, seconds, 1.5 * LEAST_HOT.toSeconds());
      }
    }
  }

  /** Workers that lose their cores to others have a crowd of tasks at a lower utilisation. */
  private boolean isSaturated(List<String> replicas, Map<String, WorkReport> reports) {
    return utilisation(replicas) >= SATURATED
        || replicas.stream()
            .allMatch(one -> reports.get(one).profile().crowd() > WorkProfile.MOST_CROWD);
  }

  private static void add(
      Map<List<String>, Double> sums, ReplicaSet set, double more, double most) {
    sums.put(set.replicas(), Math.clamp(sums.getOrDefault(set.replicas(), 0.0) + more, 0, most));
  }

  /** Returns the workers of the sets that have reached these parts of the time and of the price. */
  private Set<String> hotFor(double partOfTime, double partOfPrice) {
    return debts.keySet().stream()
        .filter(set -> debts.get(set) >= partOfPrice * price())
        .filter(set -> hotSeconds.get(set) >= partOfTime * LEAST_HOT.toSeconds())
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  /** The mirrors of a worker that is away or cold do its work too, which no move should follow. */
  private static boolean areTypical(Layout layout, Map<String, WorkReport> reports) {
    return !layout.workers().isEmpty()
        && layout.workers().stream()
            .map(reports::get)
            .allMatch(
                report ->
                    report != null
                        && !report.cold()
                        && report.profile().seconds() <= (double) LONGEST_REPORT.toSeconds());
  }

  private static double kept(double seconds, Duration halfLife) {
    return Math.pow(0.5, seconds / (double) halfLife.toSeconds());
  }

  private double utilisation(Collection<String> workers) {
    double used = 0;
    double cores = 0;
    for (String worker : workers) {
      used += utilisations.get(worker) * profiles.get(worker).cores();
      cores += profiles.get(worker).cores();
    }
    return used / cores;
  }

  private double price() {
    return PRICE * Math.pow(2, attempts);
  }

  private void forget() {
    profiles.clear();
    debts.clear();
    tracedSeconds = 0;
  }

  /** Returns the work under this layout if a move is due. */
  synchronized Optional<MeasuredWork> due(Layout layout) {
    return wasTypical
            && !hotFor(1, 1).isEmpty()
            && tracedSeconds >= (double) LEAST_TRACED.toSeconds()
            && nanos.getAsLong() - heardAt <= LONGEST_REPORT.toNanos()
            && layout.rangesByWorker().equals(holdings)
        ? Optional.of(new MeasuredWork(profiles, hotFor(TRACED_TIME, TRACED_DEBT)))
        : Optional.empty();
  }

  /** Notes that the move which was due has been planned. An equal target means that none helps. */
  synchronized void begin(Layout current, Layout target) {
    stuck = target.equals(current) ? hotWorkers() : Set.of();
    underWay = WorkerHeat.Action.between(current, target);
    attempts++;
    double most = (double) LEAST_HOT.minus(LEAST_HOT_AGAIN).toSeconds();
    hotSeconds.replaceAll((_, seconds) -> Math.min(seconds, most));
    forget();
  }

  /** Notes that the move has ended, in whatever way. */
  synchronized void end() {
    underWay = Map.of();
  }

  private Set<String> hotWorkers() {
    return debts.keySet().stream()
        .filter(replicas -> debts.get(replicas) > NOTABLE_DEBT)
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  /** Returns what an operator is shown. */
  synchronized WorkerHeat heat() {
    Map<String, WorkerHeat.Action> actions = new HashMap<>(underWay);
    for (String worker : hotWorkers()) {
      actions.put(
          worker, stuck.contains(worker) ? WorkerHeat.Action.STUCK : WorkerHeat.Action.WATCHING);
    }
    return new WorkerHeat(utilisations, actions);
  }
}
