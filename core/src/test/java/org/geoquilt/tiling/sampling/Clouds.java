package org.geoquilt.tiling.sampling;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.placement.Placement;

/** Samples and workers for tests. */
public final class Clouds {
  private Clouds() {}

  /** Rows spread evenly over a square, or all on one coordinate if its side is zero. */
  public static Sample square(double x, double y, double side, double weight) {
    SplittableRandom random = new SplittableRandom(Double.hashCode(x + side));
    Sampler sampler = new Sampler(16);
    int rows = 20_000;
    for (int row = 0; row < rows; row++) {
      sampler.add(
          point(x + side * random.nextDouble(), y + side * random.nextDouble(), row),
          1,
          weight / rows);
    }
    return sampler.sample();
  }

  static Presence point(double x, double y, long rowId) {
    return new Presence(
        SpatialForm.POINT, Grid.key(x, y, rowId), new Box(x, y, x, y), List.of(), KeyRanges.NONE);
  }

  /** A country, a city with two fifths of the rows, and one coordinate with a tenth. */
  public static Sample skewed() {
    return Sample.merge(
        List.of(square(0, 0, 10, 5e6), square(3, 3, 0.3, 4e6), square(7.1, 2.2, 0, 1e6)));
  }

  /** Workers dealt out to hosts in turn. */
  public static Map<String, String> hosts(int workers, int hosts) {
    Map<String, String> placed = new TreeMap<>();
    IntStream.range(0, workers).forEach(worker -> placed.put("w" + worker, "h" + worker % hosts));
    return placed;
  }

  public static Layout placed(Sample rows, int workers) {
    return Placement.plan(Layout.UNPLACED, Sample.NONE, rows, hosts(workers, 1), 0);
  }
}
