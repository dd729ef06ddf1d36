package org.geoquilt.cluster.dispatch;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.geoquilt.cluster.health.PeerMonitor;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.routing.ReaderChoice;
import org.geoquilt.tiling.routing.ReplicaLoad;
import org.geoquilt.tiling.routing.ReplicaSelector;
import org.geoquilt.tiling.routing.ReplicaSelector.Division;
import org.geoquilt.tiling.routing.ReplicaSelector.Terms;
import org.geoquilt.tiling.routing.TaskEstimate;
import org.geoquilt.tiling.routing.TileRuns;

/**
 * Replica failover: where the keys of one dispatch may still go, given what has failed. Not
 * thread-safe.
 */
final class KeyRouting {
  /** A smaller piece of a share, by its time or its points, gains less than its task costs. */
  private static final double LEAST_MILLIS_FOR_A_CORE = 4;

  private static final double LEAST_WEIGHT_FOR_A_CORE = 2e6;

  /** For each worker, the keys at which it has failed. */
  private final Map<String, KeyRanges> failed = new HashMap<>();

  private final Map<String, String> reasons = new HashMap<>();

  /** For the keys of each task on a read-only copy, the name under which its costs are kept. */
  private final Map<KeyRanges, String> copyNames = new HashMap<>();

  private final double compactWeight;
  private final PeerMonitor peers;
  private Layout layout;
  private boolean steady;
  private boolean sharesEvenly;
  private double longestDelayMillis;
  private PlanCosts.OfKind costs = new PlanCosts.OfKind();

  KeyRouting(Layout layout, double compactWeight, PeerMonitor peers) {
    this.peers = peers;
    this.compactWeight = compactWeight;
    this.layout = layout;
  }

  void follow(Layout newer) {
    layout = newer;
  }

  /** Chooses by these times from now on, and adds to them. */
  void learnIn(PlanCosts.OfKind shared) {
    costs = shared;
  }

  /** A window's cost depends so much on its place that it says nothing of its worker's pace. */
  void completed(TaskAttempt attempt, boolean narrow) {
    TaskEstimate estimate = attempt.estimate();
    String copy = copyNames.isEmpty() ? null : copyNames.get(attempt.ranges);
    costs.add(copy == null ? attempt.worker : copy, attempt.cpuMillis() / estimate.shares());
    longestDelayMillis =
        Math.max(longestDelayMillis, attempt.durationNanos() / 1e6 - attempt.cpuMillis());
    if (estimate.isMeasured() && !narrow && copy == null) {
      peers.took(attempt.worker, attempt.cpuMillis(), estimate.millis());
    }
  }

  /** Says that every key has been answered. */
  void allCompleted() {
    costs.addDelay(longestDelayMillis);
  }

  /** Divides the same keys alike from now on, however busy the workers are. */
  void ignoreLoad() {
    steady = true;
  }

  /** The same, and a mirror keeps its keys until it has failed, though it may be suspect. */
  void shareEvenly() {
    steady = true;
    sharesEvenly = true;
  }

  boolean sharesEvenly() {
    return sharesEvenly;
  }

  /** Whether a gateway picks the mirrors by their load, so that one is as good as another. */
  boolean choosesFreely() {
    return !steady && compactWeight < Double.POSITIVE_INFINITY;
  }

  void exclude(String worker, KeyRanges ranges, String reason) {
    failed.merge(worker, ranges, KeyRanges::union);
    reasons.put(worker, reason);
  }

  /** Gives every replica another chance. */
  void clearFailures() {
    failed.clear();
  }

  /** Among the usable workers, or among all if the shares are even. */
  Division divide(KeyRanges ranges) {
    if (sharesEvenly) {
      boolean isQuestion = compactWeight == Double.POSITIVE_INFINITY;
      Terms even = isQuestion ? new Terms(_ -> ReplicaLoad.IDLE, compactWeight) : Terms.USUAL;
      return ReplicaSelector.divide(layout, ranges, layout.workers(), failed, even);
    }
    return ReplicaSelector.divide(
        layout, ranges, peers.health().usable(), failed, steady ? Terms.USUAL : termsByLoad());
  }

  private Terms termsByLoad() {
    return new Terms(
        peers.loads(choosesFreely()), compactWeight, costs::millisPerShare, costs.delayMillis());
  }

  /** Returns the copies that a first attempt may read. Retries and hedges go to the replicas. */
  List<ReadCopy> readCopies() {
    return choosesFreely() ? layout.readCopies() : List.of();
  }

  /** Returns who should read a copy's part of the ranges, unless it stays with its region. */
  Optional<ReaderChoice> chooseReader(ReadCopy copy, KeyRanges ranges) {
    String name = "the copy at " + copy.keys().firstKey(0);
    Set<String> usable = peers.health().usable();
    Optional<ReaderChoice> choice =
        ReaderChoice.of(
            layout,
            copy,
            ranges,
            worker -> usable.contains(worker) && !peers.hasJustLackedRows(worker),
            termsByLoad(),
            costs.millisPerShare(name));
    choice.ifPresent(chosen -> copyNames.put(chosen.keys(), name));
    return choice;
  }

  /** Among all usable mirrors, busy or not, for work that is known to be large. */
  Division spread(KeyRanges ranges) {
    if (steady) {
      return divide(ranges);
    }
    Function<String, ReplicaLoad> loads =
        peers.loads(choosesFreely()).andThen(load -> new ReplicaLoad(0, load.handicap(), 0));
    return ReplicaSelector.divide(
        layout, ranges, peers.health().usable(), failed, new Terms(loads, compactWeight));
  }

  /**
   * Cuts a worker's share into a task for each of its idle cores, as far as it is large enough. A
   * task runs on one core, so a lone query would otherwise leave most of a large machine idle.
   */
  List<KeyRanges> amongCores(String worker, KeyRanges share, TaskEstimate estimate) {
    int count = choosesFreely() ? peers.idleCores(worker) : 1;
    count = Math.min(count, (int) (estimate.millis() / LEAST_MILLIS_FOR_A_CORE));
    if (count > 1) {
      double weight = layout.replicaSets(share).stream().mapToDouble(ReplicaSet::weight).sum();
      count = Math.min(count, (int) (weight / LEAST_WEIGHT_FOR_A_CORE));
    }
    // Workers keep totals for each range, so the counts are few: 2, 3, 4, 6, 8, 12 and so on.
    int power = Integer.highestOneBit(count);
    count &= power | power >> 1;
    return count <= 1
        ? List.of(share)
        : TileRuns.cut(layout, share, Collections.nCopies(count, 1.0)).stream()
            .filter(piece -> !piece.isEmpty())
            .toList();
  }

  /** Among as few of some workers as can read the keys. */
  Division divideAmong(Set<String> workers, KeyRanges ranges) {
    return ReplicaSelector.divide(
        layout,
        ranges,
        workers,
        failed,
        new Terms(peers.loads(false), Double.POSITIVE_INFINITY, costs::millisPerShare));
  }

  /** Returns those of the workers that should be through their backlogs within this time. */
  Set<String> withRoom(Set<String> workers, long nanos) {
    Function<String, ReplicaLoad> loads = peers.loads(false);
    return Sets.filter(workers, worker -> loads.apply(worker).finishOf(0) * 1e6 <= nanos);
  }

  /** The keys that are in no share of their division. */
  static KeyRanges rest(KeyRanges ranges, Division division) {
    return division.stranded().isEmpty()
        ? KeyRanges.NONE
        : division.shares().values().stream().reduce(ranges, KeyRanges::minus);
  }

  /** Among all replicas. One that is thought to be down may be back, or reachable from here. */
  Division divideAmongAll(KeyRanges ranges) {
    return divideAmongAll(ranges, layout);
  }

  /** The same, by another layout than the one that it follows. */
  Division divideAmongAll(KeyRanges ranges, Layout other) {
    return ReplicaSelector.divide(other, ranges, other.workers(), failed);
  }

  Set<String> everyReplica() {
    return layout.workers();
  }

  /** The error for a tile that no replica could answer for. */
  SqlException unavailable(Tile tile, String tables) {
    String message =
        "tile %s of %s has no reachable, up-to-date replica".formatted(tile.cell(), tables);
    if (tile.replicas().isEmpty()) {
      return new SqlException(
          SqlState.UNAVAILABLE, message, "Start a worker, then run the query again.", null);
    }
    String hint =
        ("Restart or reconnect one of %s, then run the query again."
                + " If their disks are gone for good, DROP or TRUNCATE the table.%s")
            .formatted(
                String.join(", ", tile.replicas()),
                tile.replicas().stream()
                    .filter(reasons::containsKey)
                    .map(worker -> "\n" + worker + ": " + reasons.get(worker))
                    .collect(Collectors.joining()));
    return new SqlException(SqlState.UNAVAILABLE, message, hint, null);
  }
}
