package org.geoquilt.tiling.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.tiling.placement.LayoutFigures.assertSound;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement by measured work, in a model of the workers. */
class MeasuredWorkTest {
  private static final Sample ROWS =
      Sample.merge(List.of(Clouds.square(0, 0, 10, 6e6), Clouds.square(3, 3, 0.3, 4e6)));

  private final SplittableRandom random = new SplittableRandom(1);
  private Map<String, String> hosts;

  private Layout fresh(int workers) {
    hosts = Clouds.hosts(workers, 3);
    return Placement.plan(Layout.UNPLACED, Sample.NONE, ROWS, hosts, 0);
  }

  private static Sample priced(LongToDoubleFunction dearness) {
    double[] work = new double[ROWS.keys().length];
    Arrays.setAll(work, at -> ROWS.weights()[at] * dearness.applyAsDouble(ROWS.keys()[at]));
    return new Sample(ROWS.keys(), work, List.of());
  }

  private static SimulatedWork hotRegion(Layout layout, double dearness) {
    KeyRanges hot = layout.rangesByWorker().get("w0");
    return new SimulatedWork(priced(key -> hot.contains(key) ? dearness : 1), _ -> 1);
  }

  private Layout follow(Layout layout, SimulatedWork work, int rounds) {
    for (int round = 0; round < rounds; round++) {
      layout = Placement.follow(layout, ROWS, work.measure(layout, random), hosts, 0);
      assertSound(layout, hosts);
      assertThat(LayoutDrift.of(layout, ROWS, hosts, 0)).isEqualTo(LayoutDrift.NONE);
    }
    return layout;
  }

  private static double partCopied(Layout before, Layout after) {
    return after.weightCopiedFrom(before) / Placement.REPLICAS / after.rowWeight();
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 24, 32})
  void testHotRegionIsSpreadAndThenStays(int workers) {
    Layout before = fresh(workers);
    SimulatedWork work = hotRegion(before, 100);

    Layout spread = follow(before, work, 3);

    assertThat(work.busiest(before)).isGreaterThan(2.5);
    assertThat(work.busiest(spread)).isLessThan(1.12);
    assertThat(partCopied(before, spread)).isLessThan(1.2 * Placement.REPLICAS / workers);
    assertThat(partCopied(spread, follow(spread, work, 3))).isLessThan(0.02);
  }

  @Test
  void testEvenWorkMovesNothing() {
    Layout before = fresh(24);

    assertThat(follow(before, hotRegion(before, 1), 3)).isEqualTo(before);
  }

  @Test
  void testSlowGroupGetsLess() {
    Layout before = fresh(24);
    List<String> slow = before.replicaSets().getFirst().replicas();
    SimulatedWork work = new SimulatedWork(ROWS, worker -> slow.contains(worker) ? 0.5 : 1);

    assertThat(work.busiest(before)).isGreaterThan(1.7);
    assertThat(work.busiest(follow(before, work, 1))).isLessThan(1.1);
  }

  @Test
  void testGroupWhoseCoresAreTakenAwayGetsLess() {
    Layout before = fresh(24);
    List<String> robbed = before.replicaSets().getFirst().replicas();
    SimulatedWork work = new SimulatedWork(ROWS, _ -> 1);
    MeasuredWork measured =
        work.measure(before, random, 0.55, worker -> robbed.contains(worker) ? 2 : 1);

    Layout after = Placement.follow(before, ROWS, measured, hosts, 0);

    assertThat(work.loads(after).get(robbed.getFirst())).isBetween(0.45, 0.65);
  }

  @Test
  void testWithTimeToSpareOnlyTheHottestRegionGivesAndLessMoves() {
    Layout before = fresh(24);
    SimulatedWork work = hotRegion(before, 2.5);

    Layout busy = follow(before, work, 1);
    Layout easy =
        Placement.follow(before, ROWS, work.measure(before, random, 0.3, _ -> 1), hosts, 0);

    assertThat(work.busiest(easy)).isBetween(1.2, 1.45);
    assertThat(partCopied(before, easy)).isLessThan(0.75 * partCopied(before, busy));
  }

  /** The others look idle only because the overloaded group holds up every query. */
  @Test
  void testOverloadedRegionGivesAsIfThereWereNoTimeToSpare() {
    Layout before = fresh(24);
    SimulatedWork work = hotRegion(before, 2.5);
    MeasuredWork measured = work.overloaded().measure(before, random, 0.3, _ -> 1);

    assertThat(work.busiest(Placement.follow(before, ROWS, measured, hosts, 0))).isLessThan(1.15);
  }

  /** Tiles that were cut fine while they were hot must not merge across borders afterwards. */
  @Test
  void testNoRowsMoveBetweenRegionsThatAreNotHot() {
    Layout first = fresh(48);
    KeyRanges earlier = first.rangesByWorker().get("w9");
    Layout before =
        follow(first, new SimulatedWork(priced(key -> earlier.contains(key) ? 100 : 1), _ -> 1), 1);
    KeyRanges hot = before.rangesByWorker().get("w0");
    SimulatedWork work = hotRegion(before, 3);
    MeasuredWork measured = work.measure(before, random, 0.3, _ -> 1, "w0"::equals);

    Layout after = Placement.follow(before, ROWS, measured, hosts, 0);

    assertThat(after).isNotEqualTo(before);
    assertThat(after.rangesByWorker())
        .allSatisfy(
            (worker, keys) ->
                assertThat(keys.minus(hot).minus(before.rangesByWorker().get(worker)))
                    .isEqualTo(KeyRanges.NONE));
  }

  @Test
  void testRegionThatIsBusyOnlyNowKeepsItsShards() {
    Layout before = fresh(24);
    KeyRanges lasting = before.rangesByWorker().get("w0");
    KeyRanges passing = before.rangesByWorker().get("w9");
    SimulatedWork work =
        new SimulatedWork(
            priced(key -> lasting.contains(key) || passing.contains(key) ? 2 : 1), _ -> 1);
    MeasuredWork measured = work.measure(before, random, 0.55, _ -> 1, "w0"::equals);

    Layout after = Placement.follow(before, ROWS, measured, hosts, 0);

    assertThat(work.loads(after).get("w0")).isLessThan(1.15);
    assertThat(after.rangesByWorker()).containsEntry("w9", passing);
  }

  /** One region is idle, so it would take nearly a region's rows more if it could. */
  @Test
  void testNoRegionTakesTooManyRows() {
    Layout before = fresh(24);

    Layout after = follow(before, hotRegion(before, 0), 3);

    assertThat(after).isNotEqualTo(before);
    assertThat(after.replicaSets())
        .allSatisfy(
            set ->
                assertThat(
                        after.touching(set.keys()).stream()
                            .mapToDouble(tile -> tile.rowWeight())
                            .sum())
                    .isLessThanOrEqualTo(WorkLeveller.MOST_ROWS * after.rowWeight() / 8));
  }

  /** The key is either one of the sampled rows, or lies between two of them. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void testOneHotKeyIsNotPassedAround(boolean sampled) {
    long key = sampled ? ROWS.keys()[1000] : (ROWS.keys()[1000] + ROWS.keys()[1001]) / 2;
    Sample hot = new Sample(new long[] {key}, new double[] {1000 * ROWS.weight()}, List.of());
    Layout before = fresh(24);
    SimulatedWork work = new SimulatedWork(Sample.merge(List.of(ROWS, hot)), _ -> 1);

    // Its tile's other rows may leave it, since only a finer tile shows that they are idle.
    Layout isolated = follow(before, work, 4);

    assertThat(partCopied(before, isolated)).as("under a quarter of a region").isLessThan(1.0 / 32);
    assertThat(follow(isolated, work, 3)).isEqualTo(isolated);
  }

  /**
   * The region that keeps a hot key gives away nearly all its rows, and takes idle ones instead.
   */
  @Test
  void testFewHotKeysOfOneRegionAreParted() {
    Layout before = fresh(24);
    KeyRanges hot = before.rangesByWorker().get("w0");
    long[] own = Arrays.stream(ROWS.keys()).filter(hot::contains).toArray();
    List<Long> keys =
        List.of(own[9], own[own.length / 3], own[own.length / 2], own[own.length - 9]);
    SimulatedWork work =
        new SimulatedWork(
            priced(key -> keys.contains(key) ? 1e5 : hot.contains(key) ? 30 : 1), _ -> 1);

    assertThat(work.busiest(follow(before, work, 2))).isLessThan(0.4 * work.busiest(before));
  }

  @Test
  void testLossOfAWorkerKeepsWhatWasSpread() {
    Layout before = fresh(24);
    SimulatedWork work = hotRegion(before, 100);
    Layout spread = follow(before, work, 2);
    Map<String, String> fewer = new HashMap<>(hosts);
    fewer.remove("w7");

    Layout repaired = Placement.plan(spread, ROWS, Sample.NONE, fewer, 0);

    assertThat(partCopied(spread, repaired)).isLessThan(2.5 / 24);
    assertThat(work.busiest(repaired)).isLessThan(1.3);
  }
}
