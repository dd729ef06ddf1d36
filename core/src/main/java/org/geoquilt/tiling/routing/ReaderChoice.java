package org.geoquilt.tiling.routing;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.routing.ReplicaSelector.Terms;

/**
 * The worker that reads one {@link ReadCopy} for one query. The copy's keys are always a task of
 * their own, because workers keep totals for the ranges that they are asked for. See
 * journal/read-copies.md.
 */
public record ReaderChoice(String worker, KeyRanges keys, TaskEstimate estimate) {
  /** A cheaper region is mostly the fixed cost of its task, which its mirrors would still pay. */
  private static final double LEAST_MILLIS_OF_REGION = 2 * MirrorAssignment.TASK_MILLIS;

  /** The mirrors take their keys back while the readers' queues are so many times their own. */
  private static final double MOST_CROWD_OF_READERS = 2;

  /**
   * Chooses the holder that should finish first. It is empty where the mirrors had better read the
   * keys with the rest of their region: no task waits for them, far more wait for the readers, or
   * this kind of plan is cheap.
   *
   * @param ranges all the keys of the query
   * @param millisPerShare what this kind of plan has lately cost at the copy's keys, or NaN
   */
  public static Optional<ReaderChoice> of(
      Layout layout,
      ReadCopy copy,
      KeyRanges ranges,
      Predicate<String> isUsable,
      Terms terms,
      double millisPerShare) {
    KeyRanges keys = copy.keys().intersection(ranges);
    List<String> mirrors = copy.replicas().stream().filter(isUsable).toList();
    List<String> readers = copy.readers().stream().filter(isUsable).toList();
    if (keys.isEmpty()
        || readers.isEmpty()
        || crowd(readers, terms) >= MOST_CROWD_OF_READERS * crowd(mirrors, terms)) {
      return Optional.empty();
    }
    double ofMirrors =
        mirrors.stream()
            .mapToDouble(terms.millisPerShare())
            .filter(Double::isFinite)
            .average()
            .orElse(Double.NaN);
    double shares = ReplicaSelector.sharesIn(layout, keys);
    TaskEstimate estimate =
        TaskEstimate.of(shares, Double.isFinite(millisPerShare) ? millisPerShare : ofMirrors);
    double regionMillis =
        estimate.millis()
            + TaskEstimate.of(Math.max(0, Placement.REPLICAS - shares), ofMirrors).millis();
    if (regionMillis < LEAST_MILLIS_OF_REGION) {
      return Optional.empty();
    }
    // The mirrors alone can read the rest of the region, so their time is worth more.
    Comparator<String> byFinish =
        Comparator.comparingDouble(
            worker ->
                terms
                    .loads()
                    .apply(worker)
                    .finishOf(estimate.millis() + (mirrors.contains(worker) ? regionMillis : 0)));
    return Stream.concat(readers.stream(), mirrors.stream())
        .min(byFinish)
        .map(worker -> new ReaderChoice(worker, keys, estimate));
  }

  private static double crowd(List<String> workers, Terms terms) {
    return workers.stream().map(terms.loads()).mapToDouble(ReplicaLoad::crowd).average().orElse(0);
  }
}
