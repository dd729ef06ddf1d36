package org.geoquilt.cluster.health;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Outlier detection: which workers to give work to, judged against the median worker. When all are
 * equally busy none lags, so hedging adds no load at peak.
 *
 * @param usable those that are alive and not suspect
 * @param speeds for the usable ones that should get less than a full share, that part of one
 * @param lagging the usable ones that are so far behind that their tasks are worth hedging
 */
public record ClusterHealth(Set<String> usable, Map<String, Double> speeds, Set<String> lagging) {
  /** Differences up to this factor are noise, and leave the division of keys as it is. */
  private static final double TOLERANCE = 1.2;

  private static final double LAGGING_FACTOR = 3;

  /**
   * Queues of a few tasks come and go, and must not move work about, since a key costs more on a
   * replica that seldom reads it. Among many workers, longer ones come and go.
   */
  private static final double LEAST_SLACK = 8;

  private static final double MOST_SLACK = 32;

  /** From the load on some of the usable workers, and what to assume of the others. */
  public static ClusterHealth of(
      Set<String> usable, Map<String, WorkerLoad> loads, WorkerLoad assumed) {
    int others = usable.size() - loads.size();
    WorkerLoad median =
        others > loads.size()
            ? assumed
            : WorkerLoad.median(
                Stream.concat(
                        loads.values().stream(), Collections.nCopies(others, assumed).stream())
                    .toList());
    double slack = Math.clamp(usable.size() / 2.0, LEAST_SLACK, MOST_SLACK);
    Map<String, Double> speeds = new HashMap<>();
    Set<String> lagging = new HashSet<>();
    loads.forEach(
        (worker, load) -> {
          double overMedian = load.over(median, slack);
          if (overMedian > TOLERANCE) {
            speeds.put(worker, TOLERANCE / overMedian);
          }
          if (overMedian > LAGGING_FACTOR) {
            lagging.add(worker);
          }
        });
    return new ClusterHealth(usable, speeds, lagging);
  }

  /** With only the workers that are a class above this one: usable if it is not, else healthy. */
  public ClusterHealth betterThan(String worker) {
    return usable.contains(worker)
        ? new ClusterHealth(Sets.difference(usable, lagging), speeds, Set.of())
        : this;
  }

  public ClusterHealth without(Set<String> workers) {
    return new ClusterHealth(Sets.difference(usable, workers), speeds, lagging);
  }

  public boolean isHealthy(String worker) {
    return usable.contains(worker) && !lagging.contains(worker);
  }
}
