package org.geoquilt.tiling.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Test;

class DenseAreasTest {
  private static final int WORKERS = 60;
  private static final Box CITY = new Box(3, 3, 3.25, 3.25);

  /** The city has a quarter of the rows. */
  private static final Sample ROWS =
      Sample.merge(List.of(Clouds.square(0, 0, 10, 3e7), Clouds.square(3, 3, 0.25, 1e7)));

  @Test
  void testNoRegionIsMostlyCity() {
    Layout layout = Clouds.placed(ROWS, WORKERS);

    assertThat(mostCityInOneRegion(layout)).isLessThan(0.45);
    assertThat(LayoutFigures.busiestReader(layout)).isLessThan(1.04);
  }

  @Test
  void testCityStaysWholeUnderLargeShapes() {
    List<Sample.Shape> shapes =
        IntStream.range(0, 100).mapToObj(_ -> new Sample.Shape(CITY, 100, 1)).toList();

    Layout layout = Clouds.placed(new Sample(ROWS.keys(), ROWS.weights(), shapes), WORKERS);

    assertThat(layout.replicaSets())
        .anyMatch(set -> layout.touching(set.keys()).stream().allMatch(DenseAreasTest::isInCity));
  }

  @Test
  void testLossOfWorkersDoesNotGatherTheCity() {
    Layout before = Clouds.placed(ROWS, WORKERS);

    Layout after = Placement.plan(before, ROWS, Sample.NONE, Clouds.hosts(WORKERS - 1, 1), 0);

    double share = Placement.REPLICAS * before.rowWeight() / WORKERS;
    assertThat(after.weightCopiedFrom(before) / share).isLessThan(2);
    assertThat(mostCityInOneRegion(after)).isLessThan(0.6);
  }

  @Test
  void testGrowthDoesNotGatherTheCity() {
    Layout before = Clouds.placed(ROWS, WORKERS);

    Layout after = Placement.plan(before, ROWS, Sample.NONE, Clouds.hosts(WORKERS + 15, 1), 0);

    assertThat(mostCityInOneRegion(after)).isLessThan(0.7);
  }

  private static boolean isInCity(Tile tile) {
    return tile.cell().box().intersects(CITY);
  }

  /** As a part of the mean region's weight. */
  private static double mostCityInOneRegion(Layout layout) {
    Map<List<String>, Double> weights =
        Arrays.stream(layout.touching(CITY))
            .mapToObj(layout.tiles()::get)
            .collect(Collectors.groupingBy(Tile::replicas, Collectors.summingDouble(Tile::weight)));
    int regions = layout.workers().size() / Placement.REPLICAS;
    return Collections.max(weights.values()) * regions / layout.weight();
  }
}
