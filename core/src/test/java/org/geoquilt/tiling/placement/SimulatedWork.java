package org.geoquilt.tiling.placement;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.WorkProfile;

/**
 * A model of one-core workers under wide queries, each of which reads every set of replicas on its
 * least busy worker.
 *
 * @param truth where the work really lies
 * @param speeds of each worker
 * @param crowd how many tasks wait at a worker that has over one and a half times the mean work
 */
public record SimulatedWork(Sample truth, ToDoubleFunction<String> speeds, double crowd) {
  public SimulatedWork(Sample truth, ToDoubleFunction<String> speeds) {
    this(truth, speeds, 0);
  }

  /** Returns the same work, for which many tasks wait at the busiest workers. */
  SimulatedWork overloaded() {
    return new SimulatedWork(truth, speeds, 2 * WorkProfile.MOST_CROWD);
  }

  private static final int QUERIES = 300;

  /** The keys that a worker's traces find in half a minute. */
  private static final int TRACED_KEYS = 500;

  /** Returns each worker's CPU time over the mean. */
  public Map<String, Double> loads(Layout layout) {
    Map<String, Double> cpu = new HashMap<>();
    layout.workers().forEach(worker -> cpu.put(worker, 0.0));
    List<ReplicaSet> sets = holderSets(layout);
    double[] work = sets.stream().mapToDouble(set -> within(set).weight()).toArray();
    for (int query = 0; query < QUERIES; query++) {
      for (int set = 0; set < work.length; set++) {
        String idlest =
            sets.get(set).replicas().stream()
                .min((left, right) -> Double.compare(cpu.get(left), cpu.get(right)))
                .orElseThrow();
        cpu.merge(idlest, work[set] / speeds.applyAsDouble(idlest), Double::sum);
      }
    }
    double mean = cpu.values().stream().mapToDouble(Double::doubleValue).average().orElseThrow();
    cpu.replaceAll((_, used) -> used / mean);
    return cpu;
  }

  private static List<ReplicaSet> holderSets(Layout layout) {
    KeyRanges unshared = KeyRanges.ALL;
    List<ReplicaSet> shared = new ArrayList<>();
    for (ReadCopy copy : layout.readCopies()) {
      List<String> holders =
          Stream.concat(copy.readers().stream(), copy.replicas().stream()).toList();
      shared.add(new ReplicaSet(holders, copy.keys(), 0));
      unshared = unshared.minus(copy.keys());
    }
    return Stream.concat(shared.stream(), layout.replicaSets(unshared).stream()).toList();
  }

  /** Returns the busiest worker's CPU time over the mean. */
  public double busiest(Layout layout) {
    return loads(layout).values().stream().mapToDouble(Double::doubleValue).max().orElseThrow();
  }

  /**
   * Returns what the workers would report, with the chance of sampling and a twentieth of error.
   */
  public MeasuredWork measure(Layout layout, SplittableRandom random) {
    return measure(layout, random, 0.55, _ -> 1);
  }

  /**
   * The same at some mean utilisation, where a task holds its core for so many times its CPU time.
   */
  MeasuredWork measure(
      Layout layout,
      SplittableRandom random,
      double utilisation,
      ToDoubleFunction<String> stretch) {
    return measure(layout, random, utilisation, stretch, _ -> true);
  }

  /** The same, where only some workers have been hot for long. */
  MeasuredWork measure(
      Layout layout,
      SplittableRandom random,
      double utilisation,
      ToDoubleFunction<String> stretch,
      Predicate<String> isHot) {
    return new MeasuredWork(
        profiles(layout, random, utilisation, stretch), Sets.filter(layout.workers(), isHot::test));
  }

  /** Returns the reports themselves. */
  public Map<String, WorkProfile> profiles(
      Layout layout,
      SplittableRandom random,
      double utilisation,
      ToDoubleFunction<String> stretch) {
    Map<String, WorkProfile> profiles = new HashMap<>();
    Map<String, Double> loads = loads(layout);
    layout
        .rangesByWorker()
        .forEach(
            (worker, keys) -> {
              double cpu = loads.get(worker) * random.nextDouble(0.95, 1.05);
              Sample places = draw(within(new ReplicaSet(List.of(), keys, 0)), random);
              double calibration = random.nextDouble(0.95, 1.05) / speeds.applyAsDouble(worker);
              double busy = cpu * stretch.applyAsDouble(worker);
              profiles.put(
                  worker,
                  new WorkProfile(
                      100,
                      100 * utilisation * cpu,
                      100 * utilisation * busy,
                      cpu > 1.5 ? 100 * crowd : 0,
                      1,
                      places,
                      1,
                      calibration));
            });
    return profiles;
  }

  private Sample within(ReplicaSet set) {
    int[] entries =
        IntStream.range(0, set.keys().size())
            .flatMap(
                range ->
                    IntStream.range(
                        truth.firstFrom(set.keys().firstKey(range)),
                        truth.firstFrom(set.keys().endKey(range))))
            .toArray();
    return new Sample(
        Arrays.stream(entries).mapToLong(entry -> truth.keys()[entry]).toArray(),
        Arrays.stream(entries).mapToDouble(entry -> truth.weights()[entry]).toArray(),
        List.of());
  }

  private static Sample draw(Sample work, SplittableRandom random) {
    if (work.weight() == 0) {
      return Sample.NONE;
    }
    double[] sums = work.weights().clone();
    Arrays.parallelPrefix(sums, Double::sum);
    long[] keys =
        random
            .doubles(TRACED_KEYS, 0, sums[sums.length - 1])
            .mapToLong(at -> work.keys()[Math.abs(Arrays.binarySearch(sums, at) + 1)])
            .toArray();
    double[] seconds = new double[TRACED_KEYS];
    Arrays.fill(seconds, 1.0 / TRACED_KEYS);
    return Sample.sorting(keys, seconds, List.of());
  }
}
