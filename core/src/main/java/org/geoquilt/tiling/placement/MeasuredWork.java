package org.geoquilt.tiling.placement;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.WorkProfile;

/**
 * What the workers' profiles say of a layout: the work of each tile, and how much of it each worker
 * can do. The unit of both is a core of the median speed, so that a slow machine is not taken for a
 * dear place.
 *
 * <p>A worker's total is exact. Its traces only divide that total among its tiles, and what they
 * leave open is divided by the tiles' recorded weights.
 */
public final class MeasuredWork {
  /** No worker counts as more than so many times faster or slower than the median one. */
  private static final double MOST_SPEED = 2;

  /**
   * The same for the part of a core that its tasks get. An overloaded worker loses much of that to
   * its own queue and calls, and has it back once it is relieved.
   */
  private static final double MOST_YIELD = 2.5;

  /**
   * So much time is added to a worker's as a task at full speed, since an idle one tells little.
   */
  private static final double PRIOR_OF_YIELD_SECONDS = 0.1;

  /** The recorded weights count as much as traces of this many seconds do. */
  private static final double PRIOR_SECONDS = 0.01;

  private static final double TRACED_ROW_WEIGHT = 1e-3;

  private final Map<String, WorkProfile> profiles;
  private final Set<String> hot;
  private final double medianCalibration;
  private final double medianYield;

  /**
   * There must be a profile of every worker that holds tiles.
   *
   * @param hot the workers that have been too busy for long. Any other's excess is taken to pass
   */
  public MeasuredWork(Map<String, WorkProfile> profiles, Set<String> hot) {
    this.hot = Set.copyOf(hot);
    this.profiles = Map.copyOf(profiles);
    double[] calibrations =
        profiles.values().stream()
            .mapToDouble(WorkProfile::calibrationNanos)
            .filter(nanos -> nanos > 0)
            .sorted()
            .toArray();
    medianCalibration = calibrations.length == 0 ? 0 : calibrations[calibrations.length / 2];
    medianYield =
        Quantiles.median().compute(profiles.values().stream().map(MeasuredWork::yieldOf).toList());
  }

  /** Returns the CPU time that a task gets for each second that it holds a core. */
  private static double yieldOf(WorkProfile profile) {
    return (profile.cpuSeconds() + PRIOR_OF_YIELD_SECONDS)
        / (profile.busySeconds() + PRIOR_OF_YIELD_SECONDS);
  }

  private double speed(WorkProfile profile) {
    return profile.calibrationNanos() > 0
        ? Math.clamp(medianCalibration / profile.calibrationNanos(), 1 / MOST_SPEED, MOST_SPEED)
        : 1;
  }

  /** Returns the work that these workers can do between them. */
  double capacity(List<String> workers) {
    return workers.stream().map(profiles::get).mapToDouble(this::capacity).sum();
  }

  private double capacity(WorkProfile profile) {
    return profile.cores()
        * speed(profile)
        * Math.clamp(yieldOf(profile) / medianYield, 1 / MOST_YIELD, MOST_YIELD);
  }

  /** Whether these mirrors should give shards away. A spare may be hot in place of one of them. */
  boolean areHot(List<String> mirrors) {
    return mirrors.stream().anyMatch(hot::contains);
  }

  /**
   * Returns how many times the mean work a region can have before its tasks wait notably. There is
   * none while a hot worker is overloaded. The others are then idle only because it holds up the
   * queries, and will have more to do as soon as it is relieved.
   */
  double headroom() {
    if (hot.stream().map(profiles::get).anyMatch(one -> one.crowd() > WorkProfile.MOST_CROWD)) {
      return 1;
    }
    return WorkProfile.EASY_UTILISATION
        / profiles.values().stream().mapToDouble(WorkProfile::utilisation).average().orElseThrow();
  }

  /**
   * Adds a row of next to no weight at each traced key. The survey of rows misses most keys, and
   * the work of a tile in which it found none could not be moved.
   */
  Sample withTracedKeys(Sample rows) {
    List<Sample> samples = new ArrayList<>(List.of(rows));
    for (WorkProfile profile : profiles.values()) {
      double[] weights = new double[profile.places().keys().length];
      Arrays.fill(weights, TRACED_ROW_WEIGHT);
      samples.add(new Sample(profile.places().keys(), weights, List.of()));
    }
    return Sample.merge(samples);
  }

  /** Returns the work of each tile. One without rows has none, since moving it would move none. */
  double[] byTile(Layout layout) {
    double[] work = new double[layout.tiles().size()];
    Maps.filterKeys(layout.rangesByWorker(), profiles::containsKey)
        .forEach((name, keys) -> add(profiles.get(name), keys, layout, work));
    return work;
  }

  private void add(WorkProfile profile, KeyRanges held, Layout layout, double[] work) {
    List<Tile> tiles = layout.touching(held).stream().filter(tile -> tile.weight() > 0).toList();
    Sample places = profile.places();
    double[] traced = new double[tiles.size()];
    Arrays.setAll(
        traced,
        at ->
            IntStream.range(
                    places.firstFrom(tiles.get(at).cell().firstKey()),
                    places.firstFrom(tiles.get(at).cell().endKey()))
                .mapToDouble(entry -> places.weights()[entry])
                .sum());
    double placed = Arrays.stream(traced).sum();
    double open = Math.max(0, profile.tracedSeconds() - placed) + PRIOR_SECONDS;
    double weight = tiles.stream().mapToDouble(Tile::weight).sum();
    double total =
        profile.seconds() > 0 ? profile.cpuSeconds() / profile.seconds() * speed(profile) : 0;
    for (int at = 0; at < traced.length; at++) {
      Tile tile = tiles.get(at);
      work[layout.indexOf(tile.cell().firstKey())] +=
          total * (traced[at] + open * tile.weight() / weight) / (placed + open);
    }
  }
}
