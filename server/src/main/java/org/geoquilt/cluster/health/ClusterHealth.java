package org.geoquilt.cluster.health;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;

/**
 * Outlier detection: which workers to give work to, judged against the median worker. When all are
 * equally slow none lags, so hedging adds no load at peak.
 *
 * @param usable those that are alive and not suspect
 * @param lagging the usable ones that are far slower or colder than the median
 * @param isolated the usable ones that cannot reach several other usable ones, or that a gateway
 *     cannot reach
 */
public record ClusterHealth(Set<String> usable, Set<String> lagging, Set<String> isolated) {
  /** A worker gets round one dead link by itself, and the far end of that link reports it too. */
  private static final int DEAD_LINKS = 2;

  /** A worker's {@link SlowStart} handicap is then about three times another's. */
  private static final long MUCH_COLDER_NANOS = SlowStart.RAMP_NANOS * 2 / 5;

  /** Workers that share a machine differ by less than this from moment to moment. */
  private static final double LAGGING_FACTOR = 3;

  /** From the load on some of the usable workers, and what to assume of the others. */
  public static ClusterHealth of(
      Set<String> usable, Map<String, WorkerLoad> loads, WorkerLoad assumed) {
    int others = usable.size() - loads.size();
    double median =
        others > loads.size() || loads.isEmpty()
            ? assumed.slowness()
            : median(
                DoubleStream.concat(
                    loads.values().stream().mapToDouble(WorkerLoad::slowness),
                    DoubleStream.generate(assumed::slowness).limit(others)));
    double medianCold =
        loads.isEmpty() ? 0 : median(loads.values().stream().mapToDouble(WorkerLoad::coldNanos));
    Set<String> lagging = new HashSet<>();
    Set<String> isolated = new HashSet<>();
    loads.forEach(
        (worker, load) -> {
          if (load.slowness() > LAGGING_FACTOR * median
              || load.coldNanos() > medianCold + MUCH_COLDER_NANOS) {
            lagging.add(worker);
          }
          if (Sets.intersection(load.unreached(), usable).size() >= DEAD_LINKS) {
            isolated.add(worker);
          }
        });
    return new ClusterHealth(usable, lagging, isolated);
  }

  private static double median(DoubleStream values) {
    double[] sorted = values.toArray();
    Arrays.sort(sorted);
    return sorted[(sorted.length - 1) / 2];
  }

  ClusterHealth isolating(Set<String> more) {
    Set<String> all = new HashSet<>(isolated);
    all.addAll(more);
    return new ClusterHealth(usable, lagging, all);
  }

  public boolean isHealthy(String worker) {
    return usable.contains(worker) && !lagging.contains(worker) && !isolated.contains(worker);
  }
}
