package org.geoquilt.cluster.health;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;

/**
 * Outlier detection: which workers to give work to, judged against the median worker. When all are
 * equally slow none lags, so hedging adds no load at peak.
 *
 * @param usable those that are alive and not suspect
 * @param lagging for the usable ones whose cores are far slower than the median's, how many times
 */
public record ClusterHealth(Set<String> usable, Map<String, Double> lagging) {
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
    Map<String, Double> lagging = new HashMap<>();
    loads.forEach(
        (worker, load) -> {
          if (load.slowness() > LAGGING_FACTOR * median) {
            lagging.put(worker, load.slowness() / median);
          }
        });
    return new ClusterHealth(usable, lagging);
  }

  private static double median(DoubleStream values) {
    double[] sorted = values.toArray();
    Arrays.sort(sorted);
    return sorted[(sorted.length - 1) / 2];
  }

  public boolean isHealthy(String worker) {
    return usable.contains(worker) && !lagging.containsKey(worker);
  }
}
