package org.geoquilt.tiling.routing;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;

/**
 * Replica selection: decides which replica reads which keys. It finds, for each set of replicas,
 * those that are usable and have not called the keys missing, and a {@link MirrorAssignment}
 * chooses among them. Each worker gets at most one share.
 */
public final class ReplicaSelector {
  /**
   * Disjoint shares which, with the keys in the stranded tiles, add up to the ranges asked for.
   *
   * @param shares never an empty one
   * @param estimates the expected cost of each share
   * @param stranded the tiles in which some of the keys have no replica left
   */
  public record Division(
      Map<String, KeyRanges> shares, Map<String, TaskEstimate> estimates, List<Tile> stranded) {}

  /**
   * What a caller knows beyond the layout.
   *
   * @param loads asked once for each worker that could read some of the keys
   * @param compactWeight keys of no more weight than this go to as few workers as can read them
   * @param millisPerShare what this kind of plan takes a worker for an even share of all keys, or
   *     NaN
   * @param delayMillis how long the slowest task of such a query usually waits, beside its CPU time
   */
  public record Terms(
      Function<String, ReplicaLoad> loads,
      double compactWeight,
      ToDoubleFunction<String> millisPerShare,
      double delayMillis) {
    /** This work, in points, costs about as much as starting one more task. */
    private static final double TASK_WEIGHT = 100_000;

    public static final Terms USUAL = new Terms(_ -> ReplicaLoad.IDLE, TASK_WEIGHT);

    public Terms(Function<String, ReplicaLoad> loads, double compactWeight) {
      this(loads, compactWeight, _ -> Double.NaN);
    }

    public Terms(
        Function<String, ReplicaLoad> loads,
        double compactWeight,
        ToDoubleFunction<String> millisPerShare) {
      this(loads, compactWeight, millisPerShare, 0);
    }
  }

  private ReplicaSelector() {}

  /**
   * Divides keys among idle workers, in the same way each time.
   *
   * @param excluded for some workers, keys that they must not be given
   */
  public static Division divide(
      Layout layout, KeyRanges ranges, Set<String> usable, Map<String, KeyRanges> excluded) {
    return divide(layout, ranges, usable, excluded, Terms.USUAL);
  }

  /** The same, by other terms than the usual ones. */
  public static Division divide(
      Layout layout,
      KeyRanges ranges,
      Set<String> usable,
      Map<String, KeyRanges> excluded,
      Terms terms) {
    MirrorAssignment assignment = new MirrorAssignment(layout, evenWeight(layout), terms);
    KeyRanges stranded = KeyRanges.NONE;
    for (ReplicaSet set : layout.replicaSets(ranges)) {
      for (ReplicaSet piece : allowed(set, usable, excluded)) {
        if (piece.replicas().isEmpty()) {
          stranded = stranded.union(piece.keys());
        } else {
          assignment.add(piece);
        }
      }
    }
    return assignment.divide(layout.touching(stranded));
  }

  /** Cuts a set into pieces that name only the replicas which may read them. */
  private static List<ReplicaSet> allowed(
      ReplicaSet set, Set<String> usable, Map<String, KeyRanges> excluded) {
    List<ReplicaSet> pieces = List.of(set);
    for (String worker : set.replicas()) {
      KeyRanges barred = usable.contains(worker) ? excluded.get(worker) : KeyRanges.ALL;
      if (barred != null) {
        pieces = pieces.stream().flatMap(piece -> without(piece, worker, barred)).toList();
      }
    }
    return pieces;
  }

  /** Failures are rare, so the two pieces are simply taken to weigh the same. */
  private static Stream<ReplicaSet> without(ReplicaSet set, String worker, KeyRanges barred) {
    if (!set.keys().intersects(barred)) {
      return Stream.of(set);
    }
    List<String> others = set.replicas().stream().filter(name -> !name.equals(worker)).toList();
    KeyRanges free = set.keys().minus(barred);
    return free.isEmpty()
        ? Stream.of(new ReplicaSet(others, set.keys(), set.weight()))
        : Stream.of(
            new ReplicaSet(others, set.keys().minus(free), set.weight() / 2),
            new ReplicaSet(set.replicas(), free, set.weight() / 2));
  }

  /** The work of the keys, in even shares of all keys. */
  public static double sharesIn(Layout layout, KeyRanges ranges) {
    return weightOf(layout.replicaSets(ranges)) / evenWeight(layout);
  }

  private static double evenWeight(Layout layout) {
    return Math.max(1, weightOf(layout.replicaSets())) / Math.max(1, layout.workers().size());
  }

  private static double weightOf(List<ReplicaSet> sets) {
    return sets.stream().mapToDouble(ReplicaSet::weight).sum();
  }

  /** The workers that have any replica. */
  public static Set<String> workersOf(Layout layout) {
    return layout.workers();
  }
}
