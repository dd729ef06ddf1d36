package org.geoquilt.tiling.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;
import static org.geoquilt.tiling.placement.LayoutFigures.assertSound;
import static org.geoquilt.tiling.placement.LayoutFigures.busiestReader;
import static org.geoquilt.tiling.placement.LayoutFigures.fewestDomains;
import static org.geoquilt.tiling.placement.LayoutFigures.fullestWorker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.KnownBug;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private static final Sample SKEWED = Clouds.skewed();

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,1", "4,4", "5,5", "8,8", "9,3", "32,22", "400,140"})
  void testAnyNumberOfWorkersIsEven(int workers, int mostSets) {
    Layout layout = Clouds.placed(SKEWED, workers);

    assertSound(layout, Clouds.hosts(workers, 1));
    assertThat(busiestReader(layout)).isLessThan(1.035);
    assertThat(fullestWorker(layout)).isLessThan(workers == 32 ? 1.1 : 1.07);
    assertThat(layout.replicaSets()).hasSizeLessThanOrEqualTo(mostSets);
    assertThat(LayoutDrift.of(layout, SKEWED, Clouds.hosts(workers, 1), 0))
        .isEqualTo(LayoutDrift.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "4 4 4,3",
    "3 3 2,3",
    "2 2 1,3",
    "2 1 1,3",
    "5 2 2 2 1,3",
    "4 4,2",
    "4 4 1,2",
    "8 1,1"
  })
  void testReplicasAreSpreadAsFarAsCapacityAllows(String sizes, int leastDomains) {
    Map<String, String> hosts = new HashMap<>();
    for (String size : sizes.split(" ", -1)) {
      String domain = "h" + hosts.size();
      IntStream.range(0, Integer.parseInt(size))
          .forEach(_ -> hosts.put("w" + hosts.size(), domain));
    }

    Layout layout = Placement.plan(Layout.UNPLACED, Sample.NONE, SKEWED, hosts, 0);

    assertSound(layout, hosts);
    assertThat(fewestDomains(layout, hosts)).isEqualTo(leastDomains);
    assertThat(fullestWorker(layout)).isLessThan(leastDomains == 3 ? 1.7 : 1.1);
    assertThat(busiestReader(layout)).isLessThan(1.05);
  }

  @Test
  void oneHotCoordinateIsSlicedAmongRegions() {
    Layout layout =
        Clouds.placed(
            Sample.merge(List.of(Clouds.square(0, 0, 10, 2e6), Clouds.square(5, 5, 0, 1e6))), 48);
    List<Tile> slices =
        layout.tiles().stream().filter(tile -> tile.cell().level() > Grid.SPATIAL_LEVELS).toList();
    assertThat(slices.stream().collect(Collectors.groupingBy(Tile::replicas)).values())
        .hasSize(16)
        .allSatisfy(read -> assertThat(read).hasSize(slices.size() / 16));
    assertThat(busiestReader(layout)).isLessThan(1.1);
  }

  @Test
  void replicasStayApartThroughAnyChangeOfWorkersAndRows() {
    SplittableRandom random = new SplittableRandom(1);
    Layout layout = Layout.UNPLACED;
    Sample stored = Sample.NONE;
    for (int round = 0; round < briefOrFull(8, 100); round++) {
      Map<String, String> hosts = new HashMap<>();
      random
          .ints(1 + random.nextInt(12), 0, 12)
          .forEach(worker -> hosts.put("w" + worker, "h" + Math.min(worker, 3)));
      double side = random.nextBoolean() ? 0 : random.nextDouble(50);
      Sample incoming =
          round % 5 == 0
              ? Sample.NONE
              : Clouds.square(
                  random.nextDouble(-100, 1e3), 0, side, Math.pow(10, random.nextDouble(7)));
      layout =
          Placement.plan(layout, stored, incoming.thinned(500), hosts, random.nextInt(2) * 300);
      assertSound(layout, hosts);
      stored = round % 8 == 7 ? Sample.NONE : Sample.merge(List.of(stored, incoming.thinned(500)));
    }
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,2", "3,1", "8,2", "8,3", "9,9"})
  void anEmptyClusterHasTilesOnEveryWorker(int workers, int hostCount) {
    Map<String, String> hosts = Clouds.hosts(workers, hostCount);
    Layout layout = Placement.plan(Layout.UNPLACED, Sample.NONE, Sample.NONE, hosts, 500);
    assertSound(layout, hosts);
    assertThat(layout.touching(new Box(-180, -90, 180, 90)).length).isGreaterThan(400);
    assertThat(LayoutDrift.of(layout, Sample.NONE, hosts, 500)).isEqualTo(LayoutDrift.NONE);
  }

  @Test
  void placingAgainMovesAlmostNothing() {
    Layout old = Clouds.placed(SKEWED, 8);
    Layout again = Placement.plan(old, SKEWED, Sample.NONE, Clouds.hosts(8, 1), 0);
    assertThat(again.weightCopiedFrom(old)).isLessThan(0.03 * 3 * old.weight());
  }

  @Test
  void aHotSpotThatMovesIsFollowedAndItsOldTilesMerge() {
    Sample country = Clouds.square(0, 0, 10, 6e6);
    Layout layout = Clouds.placed(country, 32);
    for (int spot = 1; spot <= 4; spot++) {
      Sample city = Clouds.square(2 * spot, 9 - 2 * spot, 0.3, 4e6);
      Sample all = Sample.merge(List.of(country, city));
      assertThat(LayoutDrift.of(layout, all, Clouds.hosts(32, 1), 0))
          .isEqualTo(LayoutDrift.PLACEMENT);
      layout = Placement.plan(layout, country, city, Clouds.hosts(32, 1), 0);
      assertThat(busiestReader(layout)).isLessThan(1.05);
      assertThat(layout.tiles().size()).isLessThan(32 * 4 * TileSplitter.TILES_PER_WORKER);
    }
  }

  @Test
  void replicasThatShareAHostAreNoticed() {
    assertThat(LayoutDrift.of(Clouds.placed(SKEWED, 8), SKEWED, Clouds.hosts(8, 3), 0))
        .isEqualTo(LayoutDrift.PLACEMENT);
  }

  @Test
  void testSamplingNoiseDoesNotChangeTheWeights() {
    Layout layout = Clouds.placed(Clouds.square(0, 0, 8, 1e7), 24);
    Sample drawnAgain = Clouds.square(1e-9, 0, 8, 1e7);

    assertThat(LayoutDrift.of(layout, drawnAgain, Clouds.hosts(24, 1), 0))
        .isEqualTo(LayoutDrift.NONE);
  }

  @Test
  void moreOfTheSameRowsOnlyChangesTheWeights() {
    Layout layout = Clouds.placed(SKEWED, 8);
    Sample doubled = Sample.merge(List.of(SKEWED, SKEWED));
    assertThat(LayoutDrift.of(layout, doubled, Clouds.hosts(8, 1), 0))
        .isEqualTo(LayoutDrift.WEIGHTS);
    assertThat(LayoutDrift.of(layout.reweighed(doubled), doubled, Clouds.hosts(8, 1), 0))
        .isEqualTo(LayoutDrift.NONE);
  }

  @Test
  void rowsUnderManyShapesAreDearBeforeAnyQuery() {
    Sample points = Clouds.square(0, 0, 10, 1e6);
    Sample.Shape pile = new Sample.Shape(new Box(2, 2, 3, 3), 1000, 20);
    Layout layout = Clouds.placed(new Sample(points.keys(), points.weights(), List.of(pile)), 4);
    Tile under = layout.tiles().get(layout.indexOf(Grid.key(2.5, 2.5)));
    Tile clear = layout.tiles().get(layout.indexOf(Grid.key(7.5, 7.5)));
    assertThat(under.dearness() / clear.dearness()).isBetween(4.0, 8.0);
    assertThat(busiestReader(layout)).isLessThan(1.05);
  }

  /** Each border makes remote probes, and a production share once had four regions. */
  @Test
  void aLargeShareIsAsCompactAsASmallOne() {
    assertThat(runsOfOneReader(4e9)).isLessThan(1.2 * runsOfOneReader(4e6));
  }

  /** Along lines across the map. */
  private static double runsOfOneReader(double rows) {
    Layout layout = Clouds.placed(Clouds.square(0, 0, 10, rows), 16);
    int runs = 0;
    for (int y = 0; y < 100; y++) {
      String last = "";
      for (int x = 0; x < 100; x++) {
        long key = Grid.key(0.05 + x / 10.0, 0.05 + y / 10.0);
        String reader = layout.tiles().get(layout.indexOf(key)).replicas().getFirst();
        runs += reader.equals(last) ? 0 : 1;
        last = reader;
      }
    }
    return runs;
  }

  @Test
  @KnownBug(name = "work-is-not-equal", failsWith = "to be less than")
  void testThirtyTwoWorkersAreAsEvenAsOthers() {
    assertThat(fullestWorker(Clouds.placed(SKEWED, 32))).isLessThan(1.07);
  }
}
