package org.geoquilt.tiling.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement of even points beside heaps of shapes, which lie at random. */
class EquitableSplitTest {
  private static final int REGIONS = 16;
  private static final Sample POINTS = Clouds.square(0, 0, 10, 1e8);

  private static Sample with(List<Sample.Shape> shapes) {
    return new Sample(POINTS.keys(), POINTS.weights(), shapes);
  }

  private static Sample.Shape square(double x, double y, double side, double count) {
    return new Sample.Shape(new Box(x, y, x + side, y + side), 40 * count, count);
  }

  private static List<Sample.Shape> heaps(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Sample.Shape> shapes = new ArrayList<>();
    for (int heap = 0; heap < 6 * REGIONS; heap++) {
      double x = random.nextDouble(9.9);
      double y = random.nextDouble(9.9);
      for (int shape = 0; shape < 40; shape++) {
        shapes.add(square(x + random.nextDouble(0.05), y + random.nextDouble(0.05), 0.03, 5));
      }
    }
    return shapes;
  }

  private static double fullestOverMean(Layout layout, Sample measure) {
    double[] byTile = measure.weigh(layout.cells());
    DoubleSummaryStatistics regions =
        IntStream.range(0, byTile.length)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    tile -> layout.tiles().get(tile).replicas(),
                    Collectors.summingDouble(tile -> byTile[tile])))
            .values()
            .stream()
            .collect(Collectors.summarizingDouble(Double::doubleValue));
    return regions.getMax() / regions.getAverage();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void testRegionsHaveEvenRowsAndEvenOverlaps(long seed) {
    Sample rows = with(heaps(seed));
    Sample pairs = Overlaps.of(rows);

    Layout layout = Clouds.placed(rows, Placement.REPLICAS * REGIONS);

    assertThat(fullestOverMean(layout, pairs)).isLessThan(1.4);
    assertThat(fullestOverMean(layout, POINTS)).isLessThan(1.15);
    assertThat(fullestOverMean(Clouds.placed(POINTS, Placement.REPLICAS * REGIONS), pairs))
        .as("placed without regard to the shapes")
        .isGreaterThan(1.4);
  }

  @Test
  void testParcelsUnderAGiantMakeNoPairs() {
    List<Sample.Shape> shapes = new ArrayList<>(List.of(square(0, 0, 10, 1)));
    IntStream.range(0, 10_000)
        .forEach(at -> shapes.add(square(at % 100 * 0.1, Math.floor(at / 100.0) * 0.1, 0.11, 50)));

    assertThat(Overlaps.of(with(shapes)).weight())
        .as("only the giant's own centre")
        .isLessThan(1e-3);
  }

  @Test
  void testShapesBeyondAnyMapAreStillPlaced() {
    double most = Double.MAX_VALUE;
    double endless = Double.POSITIVE_INFINITY;
    List<Sample.Shape> shapes = heaps(4);
    for (Box box :
        List.of(
            new Box(most / 2, most / 2, most, most),
            new Box(-endless, -endless, endless, endless),
            new Box(0, 0, endless, 1),
            new Box(5e6, 5e6, 5e6, 5e6))) {
      shapes.add(new Sample.Shape(box, 40, 1));
    }

    Layout layout = Clouds.placed(with(shapes), Placement.REPLICAS * REGIONS);

    assertThat(fullestOverMean(layout, POINTS)).isLessThan(1.15);
    assertThat(Overlaps.of(with(shapes)).weight())
        .isCloseTo(Overlaps.of(with(heaps(4))).weight(), withinPercentage(5));
  }

  /** There are far more pairs than it visits. */
  @Test
  void testDeepHeapsAreEstimatedFromSomeOfTheirShapes() {
    List<Sample.Shape> shapes = new ArrayList<>();
    for (int heap = 0; heap < 40; heap++) {
      shapes.addAll(Collections.nCopies(1024, square(heap * 0.2, 1, 0.1, 1)));
    }

    double[] weights = Overlaps.of(with(shapes)).weights();

    assertThat(weights).hasSize(40);
    assertThat(Arrays.stream(weights).boxed())
        .allSatisfy(weight -> assertThat(weight).isCloseTo(0.976 / 40, withinPercentage(1)));
  }
}
