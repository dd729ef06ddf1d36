package org.geoquilt.cluster.controller;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.cluster.health.WorkReport;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.placement.ReadCopyPlanner;
import org.geoquilt.tiling.sampling.WorkProfile;

/**
 * Hysteresis: decides from the workers' reports which mirrors need readers, and which no longer do.
 * Readers come within seconds and go after minutes, so heat that wanders finds them there.
 * Thread-safe. See journal/read-copies.md.
 */
final class ReadCopyDemand {
  /**
   * Mirrors get readers once they have been hot for so much longer than they have not. A copy takes
   * half a minute to make and costs every wide query a task, so briefer heat is not worth one.
   */
  static final Duration LEAST_HOT = Duration.ofSeconds(20);

  /** From this utilisation on a queue grows, and each second counts several times. */
  static final double SATURATED = 0.85;

  private static final int WEIGHT_OF_SATURATION = 5;

  /** The mirrors of a new copy derive the totals of their other keys anew, which is no heat. */
  static final Duration SETTLING = Duration.ofSeconds(10);

  static final Duration LEAST_IDLE = Duration.ofMinutes(5);
  private static final double HALF_LIFE_SECONDS = 6;

  /** After a longer gap in the controller's watch, what it knew says nothing. */
  private static final double LONGEST_GAP_SECONDS = 30;

  /**
   * What one round of reports asks for.
   *
   * @param hot the sets of replicas that should get readers
   * @param idle those whose readers should go
   * @param cold the workers that have too much to derive to take more rows
   */
  record Verdict(
      Map<String, WorkProfile> profiles,
      Set<List<String>> hot,
      Set<List<String>> idle,
      Set<String> cold) {}

  private final LongSupplier nanos;
  private final Map<String, WorkProfile> profiles = new HashMap<>();

  /**
   * For each set, this rises while it is hot and falls otherwise. It is negative while it rests.
   */
  private final Map<List<String>, Double> hotSeconds = new HashMap<>();

  private final Map<List<String>, Double> idleSeconds = new HashMap<>();
  private Set<String> traced = Set.of();
  private Optional<Verdict> latest = Optional.empty();
  private long heardAt;

  ReadCopyDemand(LongSupplier nanos) {
    this.nanos = nanos;
    heardAt = nanos.getAsLong();
  }

  /** Whether a worker's traces may soon be needed, to choose a copy or to judge one. */
  synchronized boolean wantsTraces(String worker) {
    return traced.contains(worker);
  }

  /** Takes the reports that were asked for under this layout. */
  synchronized void hear(Layout layout, Map<String, WorkReport> reports) {
    long now = nanos.getAsLong();
    double seconds = (now - heardAt) / 1e9;
    heardAt = now;
    if (seconds > LONGEST_GAP_SECONDS) {
      profiles.clear();
      hotSeconds.clear();
      latest = Optional.empty();
      return;
    }
    Map<String, WorkProfile> fresh = Map.copyOf(Maps.transformValues(reports, WorkReport::profile));
    double kept = Math.pow(0.5, seconds / HALF_LIFE_SECONDS);
    profiles.keySet().retainAll(fresh.keySet());
    fresh.forEach(
        (worker, one) -> profiles.merge(worker, one, (old, next) -> old.followedBy(next, kept)));
    Set<String> cold = Set.copyOf(Maps.filterValues(reports, WorkReport::cold).keySet());
    countHeat(
        layout, new ReadCopyPlanner(layout, fresh), Sets.difference(fresh.keySet(), cold), seconds);
    countIdleness(layout, new ReadCopyPlanner(layout, profiles), seconds);
    traced = new HashSet<>();
    Maps.filterValues(hotSeconds, heat -> heat > 0).keySet().forEach(traced::addAll);
    layout.readCopies().forEach(copy -> traced.addAll(copy.readers()));
    latest =
        Optional.of(
            new Verdict(
                Map.copyOf(profiles),
                reaching(hotSeconds, LEAST_HOT),
                reaching(idleSeconds, LEAST_IDLE),
                cold));
  }

  /**
   * Heat passes by itself where all mirrors are cold. It also does where one is cold or away, so
   * the others are helped only if they cannot keep up.
   */
  private void countHeat(Layout layout, ReadCopyPlanner now, Set<String> warm, double seconds) {
    Set<List<String>> sets =
        layout.replicaSets().stream().map(ReplicaSet::replicas).collect(Collectors.toSet());
    hotSeconds.keySet().retainAll(sets);
    for (List<String> set : sets) {
      double heat = hotSeconds.getOrDefault(set, 0.0);
      double utilisation = now.utilisation(set);
      boolean isLasting = warm.containsAll(set) || utilisation >= SATURATED;
      if (set.stream().noneMatch(warm::contains)) {
        heat = (double) -SETTLING.toSeconds();
      } else if (heat < 0) {
        heat = Math.min(0, heat + seconds);
      } else if (isLasting && utilisation > now.hotLimit()) {
        double more = utilisation >= SATURATED ? WEIGHT_OF_SATURATION * seconds : seconds;
        // One report is never enough, since the tasks are traced only after it.
        heat += heat > 0 ? more : Math.min(more, LEAST_HOT.toSeconds() / 2.0);
      } else {
        heat = Math.max(0, heat - seconds);
      }
      hotSeconds.put(set, Math.min(heat, (double) LEAST_HOT.toSeconds()));
    }
  }

  private void countIdleness(Layout layout, ReadCopyPlanner lately, double seconds) {
    Set<List<String>> lenders =
        layout.readCopies().stream().map(ReadCopy::replicas).collect(Collectors.toSet());
    idleSeconds.keySet().retainAll(lenders);
    for (List<String> set : lenders) {
      double idle = idleSeconds.getOrDefault(set, 0.0);
      idleSeconds.put(set, lately.canSpareReaders(set) ? idle + seconds : idle / 2);
    }
  }

  private static Set<List<String>> reaching(Map<List<String>, Double> seconds, Duration least) {
    return Set.copyOf(Maps.filterValues(seconds, sum -> sum >= least.toSeconds()).keySet());
  }

  /** Returns the latest round's verdict, once. */
  synchronized Optional<Verdict> take() {
    Optional<Verdict> verdict = latest;
    latest = Optional.empty();
    return verdict;
  }

  /** Forgets the heat of every set with one of these workers, whose work has just changed. */
  synchronized void rest(Set<String> workers) {
    hotSeconds.replaceAll(
        (set, heat) ->
            set.stream().anyMatch(workers::contains) ? (double) -SETTLING.toSeconds() : heat);
    latest = Optional.empty();
  }
}
