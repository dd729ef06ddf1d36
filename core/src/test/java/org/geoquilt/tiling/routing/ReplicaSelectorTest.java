package org.geoquilt.tiling.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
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

  private static final double CROWDED = 10;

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

  /** Five regions with three mirrors each, whatever placement does. */
  private static final Layout MIRRORED = mirrored(5);

  private static Layout mirrored(int regions) {
    List<Tile> tiles = new ArrayList<>();
    List<Cell> cells = List.of(Cell.ROOT);
    for (int level = 0; level < 5; level++) {
      cells = cells.stream().flatMap(cell -> cell.children().stream()).toList();
    }
    for (Cell cell : cells) {
      int first = 3 * (tiles.size() * regions / cells.size());
      tiles.add(new Tile(cell, 1e5, List.of("w" + first, "w" + (first + 1), "w" + (first + 2))));
    }
    return new Layout(tiles);
  }

  private static Division divideAll(Function<String, ReplicaLoad> loads) {
    return ReplicaSelector.divide(
        MIRRORED, KeyRanges.ALL, MIRRORED.workers(), Map.of(), new Terms(loads, 0));
  }

  @Test
  void testLoneQueryIsSpreadEvenlyOverEveryWorker() {
    Division division = ReplicaSelector.divide(LAYOUT, KeyRanges.ALL, HELD.keySet(), Map.of());
    assertThat(division.shares()).hasSize(16);
    assertThat(busiest(division)).isLessThan(1.1 * LAYOUT.weight() / 16);
  }

  @Test
  void testCrowdedRegionGoesWholeToTheMirrorWithTheShortestBacklog() {
    Set<String> least = Set.of("w0", "w4", "w8", "w9", "w13");
    Division division =
        divideAll(worker -> new ReplicaLoad(least.contains(worker) ? 20 : 50, 1, CROWDED));
    assertThat(division.shares().keySet()).isEqualTo(least);
    assertThat(division.estimates().values())
        .allMatch(task -> Math.abs(task.shares() - 3.1) < 0.02);
  }

  @Test
  void testColdMirrorGetsWorkOnlyWhenTheOthersAreFarBehind() {
    BiFunction<Double, Double, Set<String>> readers =
        (backlog, crowd) ->
            divideAll(
                    worker ->
                        worker.equals("w0")
                            ? new ReplicaLoad(0, 4, 0)
                            : new ReplicaLoad(backlog, 1, crowd))
                .shares()
                .keySet();
    assertThat(readers.apply(0.0, 0.0)).hasSize(14).doesNotContain("w0");
    assertThat(readers.apply(300.0, CROWDED)).doesNotContain("w0");
    assertThat(readers.apply(600.0, CROWDED)).contains("w0");
  }

  /** A busy machine makes mirrors look a few times slower by chance. */
  @Test
  void testPiecesFollowTheSpeedsOfMirrors() {
    Map<String, TaskEstimate> tasks =
        divideAll(worker -> new ReplicaLoad(0, worker.equals("w0") ? 1 : 3, 0)).estimates();
    assertThat(tasks).hasSize(15);
    assertThat(tasks.get("w0").shares()).isBetween(1.55, 1.65);
    assertThat(tasks.get("w1").shares()).isBetween(0.8, 0.9);
  }

  @Test
  void testSmallDifferencesDoNotMoveTheCuts() {
    Division flickering =
        divideAll(worker -> worker.equals("w1") ? new ReplicaLoad(9, 1.5, 0) : ReplicaLoad.IDLE);
    assertThat(flickering.shares()).isEqualTo(divideAll(_ -> ReplicaLoad.IDLE).shares());
  }

  @Test
  void testRecurringPlansAreCutAtFewPlaces() {
    Set<KeyRanges> pieces = new HashSet<>();
    for (int speeds = 0; speeds < 27; speeds++) {
      int[] slowness = {1 << (speeds % 3), 1 << (speeds / 3 % 3), 1 << (speeds / 9)};
      Terms terms =
          new Terms(
              worker -> new ReplicaLoad(0, slowness[Integer.parseInt(worker.substring(1)) % 3], 0),
              0,
              _ -> 100);
      Division division =
          ReplicaSelector.divide(MIRRORED, KeyRanges.ALL, MIRRORED.workers(), Map.of(), terms);
      pieces.add(division.shares().getOrDefault("w0", KeyRanges.NONE));
    }
    assertThat(pieces).hasSizeBetween(3, 6);
  }

  @Test
  void testAmongManyRegionsOnlyTheSlowOnesAreCut() {
    Set<String> city = Set.of("w3", "w4", "w5");
    ToDoubleFunction<String> skewed = worker -> city.contains(worker) ? 100 : 5;

    assertThat(readersOfMany(0, skewed)).hasSize(34).containsAll(city);
    assertThat(readersOfMany(3, skewed)).hasSize(34).containsAll(city);
    assertThat(readersOfMany(0, _ -> 1)).hasSize(32);
    assertThat(readersOfMany(0, _ -> 100)).hasSize(96);
    assertThat(readersOfMany(CROWDED, _ -> 100)).hasSize(32);
    assertThat(readersOfMany(0, _ -> Double.NaN)).hasSize(96);
  }

  @Test
  void testAtHalfLoadADearQueryIsCutAndACheapOneIsNot() {
    assertThat(readersOfMany(1, _ -> 20)).hasSize(96);
    assertThat(readersOfMany(1, _ -> 2)).hasSize(32);
  }

  @Test
  void testNoRegionIsCutThatEndsBeforeTheUsualStraggler() {
    assertThat(readersOfMany(0, _ -> 5, 2)).hasSize(96);
    assertThat(readersOfMany(0, _ -> 5, 60)).hasSize(32);
    assertThat(readersOfMany(0, worker -> worker.matches("w[345]") ? 24 : 5, 60)).hasSize(34);
  }

  private static Set<String> readersOfMany(double crowd, ToDoubleFunction<String> millisPerShare) {
    return readersOfMany(crowd, millisPerShare, 0);
  }

  private static Set<String> readersOfMany(
      double crowd, ToDoubleFunction<String> millisPerShare, double delayMillis) {
    Layout layout = mirrored(32);
    Terms terms = new Terms(_ -> new ReplicaLoad(0, 1, crowd), 0, millisPerShare, delayMillis);
    return ReplicaSelector.divide(layout, KeyRanges.ALL, layout.workers(), Map.of(), terms)
        .shares()
        .keySet();
  }

  @Test
  void testLightWindowGoesToOneWorker() {
    KeyRanges window = KeyRanges.of(MIRRORED.tiles().get(7).cell().children().subList(0, 3));
    assertThat(ReplicaSelector.divide(MIRRORED, window, MIRRORED.workers(), Map.of()).shares())
        .hasSize(1);
  }

  /** Each query is bound by the backlogs that those before it left, as at a gateway. */
  @Test
  void testMirrorsOfUnequalSpeedKeepUpWithNineTenthsOfTheirCapacity() {
    Map<String, Double> backlogs = new HashMap<>();
    MIRRORED.workers().forEach(worker -> backlogs.put(worker, 0.0));
    for (int query = 0; query < 500; query++) {
      divideAll(worker -> new ReplicaLoad(backlogs.get(worker), 1, CROWDED))
          .estimates()
          .forEach((worker, task) -> backlogs.merge(worker, task.millis(), Double::sum));
      backlogs.replaceAll(
          (worker, backlog) ->
              Math.max(0, backlog - 28.7 * (1 + Integer.parseInt(worker.substring(1)) % 3)));
    }
    assertThat(backlogs.values()).allMatch(backlog -> backlog < 2 * 155);
  }
}
