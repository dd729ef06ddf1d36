package org.geoquilt.tiling.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.routing.ReplicaSelector.Division;
import org.geoquilt.tiling.routing.ReplicaSelector.Terms;
import org.geoquilt.tiling.sampling.Clouds;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest {
  private static final Layout LAYOUT = Clouds.placed(Clouds.skewed(), 16);
  private static final Map<String, KeyRanges> HELD = LAYOUT.rangesByWorker();

  private static KeyRanges window(SplittableRandom random) {
    double x = random.nextDouble(10);
    double y = random.nextDouble(10);
    double side = Math.pow(10, random.nextDouble(-3, 1));
    return cellsAround(x, y, side);
  }

  /** The cells, of about this side, at the corners of a square. */
  private static KeyRanges cellsAround(double x, double y, double side) {
    int level = Cell.around(new Box(0, 0, side, side)).level();
    return KeyRanges.of(
        IntStream.range(0, 4)
            .mapToObj(
                corner ->
                    Cell.around(Grid.key(x + (corner & 1) * side, y + (corner >> 1) * side), level))
            .toList());
  }

  private static double busiest(Division division) {
    return division.shares().values().stream()
        .mapToDouble(share -> LAYOUT.touching(share).stream().mapToDouble(Tile::weight).sum())
        .max()
        .orElseThrow();
  }

  @Test
  void everyKeyGoesToOneReplicaThatMayReadItUnlessThereIsNone() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      Set<String> usable = new HashSet<>(HELD.keySet());
      random.ints(random.nextInt(8), 0, 16).forEach(worker -> usable.remove("w" + worker));
      Map<String, KeyRanges> excluded = new HashMap<>();
      random
          .ints(random.nextInt(8), 0, 16)
          .forEach(worker -> excluded.put("w" + worker, window(random)));
      KeyRanges asked = round % 10 == 0 ? KeyRanges.ALL : window(random).union(window(random));
      Division division = ReplicaSelector.divide(LAYOUT, asked, usable, excluded);

      KeyRanges left = asked;
      KeyRanges unreadable = asked;
      for (String worker : usable) {
        KeyRanges readable = HELD.get(worker).minus(excluded.getOrDefault(worker, KeyRanges.NONE));
        KeyRanges share = division.shares().getOrDefault(worker, KeyRanges.NONE);
        assertThat(readable.intersection(left).contains(share)).isTrue();
        left = left.minus(share);
        unreadable = unreadable.minus(readable);
      }
      assertThat(usable).containsAll(division.shares().keySet());
      assertThat(left).isEqualTo(unreadable);
      assertThat(division.stranded())
          .isEqualTo(LAYOUT.touching(unreadable))
          .hasSize(LAYOUT.countTouching(unreadable));
    }
  }

  @Test
  void aQueryOverEverythingReadsThePreferredReplicas() {
    Division division = ReplicaSelector.divide(LAYOUT, KeyRanges.ALL, HELD.keySet(), Map.of());
    assertThat(LAYOUT.tiles())
        .allMatch(tile -> division.shares().get(tile.replicas().getFirst()).contains(tile.cell()));
  }

  @Test
  void aDeadWorkersTilesAreShared() {
    for (String dead : HELD.keySet()) {
      Set<String> alive = new HashSet<>(HELD.keySet());
      alive.remove(dead);
      Division division = ReplicaSelector.divide(LAYOUT, KeyRanges.ALL, alive, Map.of());
      assertThat(busiest(division)).isLessThan(1.1 * LAYOUT.weight() / alive.size());
    }
  }

  @Test
  void aHeavyWindowIsSharedAndALightOneIsNot() {
    KeyRanges heavy =
        KeyRanges.of(
            LAYOUT.tiles().stream()
                .filter(tile -> tile.replicas().getFirst().equals("w3"))
                .map(Tile::cell)
                .toList());
    assertThat(busiest(ReplicaSelector.divide(LAYOUT, heavy, HELD.keySet(), Map.of())))
        .isLessThan(LAYOUT.weight() / 16 / 3);
    int tasks = 0;
    for (int step = 0; step < 100; step++) {
      KeyRanges light = cellsAround(step * 0.09, 8, 0.1);
      tasks += ReplicaSelector.divide(LAYOUT, light, HELD.keySet(), Map.of()).shares().size();
    }
    assertThat(tasks).isLessThan(105);
  }

  /** The same tiles with 20 million points a worker, where borders cost little. */
  private static final Layout LARGE = LAYOUT.reweighed(Clouds.skewed().times(32));

  @Test
  void amongSmallSharesOnlyALongBacklogMovesPatches() {
    for (double backlog : new double[] {3, 20}) {
      Terms terms = new Terms(worker -> worker.equals("w3") ? backlog : 0, 0);
      Division division =
          ReplicaSelector.divide(LAYOUT, KeyRanges.ALL, HELD.keySet(), Map.of(), terms);
      KeyRanges kept = division.shares().getOrDefault("w3", KeyRanges.NONE);
      assertThat(ReplicaSelector.sharesIn(LAYOUT, kept) > 0.9).isEqualTo(backlog == 3);
    }
  }

  private static Division behind(double backlog) {
    Terms terms = new Terms(worker -> worker.equals("w3") ? 10 + backlog : 10, 0);
    return ReplicaSelector.divide(LARGE, KeyRanges.ALL, HELD.keySet(), Map.of(), terms);
  }

  @Test
  void aWorkerGivesAwayMoreTheFurtherBehindItIs() {
    double[] kept =
        DoubleStream.of(0, 3, 6, 20)
            .mapToObj(backlog -> behind(backlog).shares().getOrDefault("w3", KeyRanges.NONE))
            .mapToDouble(share -> ReplicaSelector.sharesIn(LARGE, share))
            .toArray();
    assertThat(kept[0]).isBetween(0.9, 1.1);
    assertThat(kept[1]).isBetween(0.65, 0.9);
    assertThat(kept[2]).isBetween(0.35, 0.65);
    assertThat(kept[3]).isZero();
    assertThat(busiest(behind(20))).isLessThan(1.2 * LARGE.weight() / 16);
  }

  /** Each query is bound by the backlogs that those before it left, as at a gateway. */
  @Test
  void workersOfUnequalSpeedAllKeepUpWithNineTenthsOfTheirCapacity() {
    Map<String, Double> speeds = new HashMap<>();
    HELD.keySet().forEach(worker -> speeds.put(worker, speeds.size() % 2 == 0 ? 0.74 : 1.48));
    Map<String, Double> backlogs = new HashMap<>();
    Terms terms = new Terms(worker -> backlogs.getOrDefault(worker, 0.0), 0);
    for (int query = 0; query < 500; query++) {
      Map<String, KeyRanges> shares =
          ReplicaSelector.divide(LARGE, KeyRanges.ALL, HELD.keySet(), Map.of(), terms).shares();
      assertThat(shares)
          .allSatisfy((worker, keys) -> assertThat(HELD.get(worker).contains(keys)).isTrue());
      shares.forEach(
          (worker, keys) ->
              backlogs.merge(worker, ReplicaSelector.sharesIn(LARGE, keys), Double::sum));
      backlogs.replaceAll((worker, backlog) -> Math.max(0, backlog - speeds.get(worker)));
    }
    assertThat(backlogs.values()).allMatch(backlog -> backlog < 10);
  }
}
