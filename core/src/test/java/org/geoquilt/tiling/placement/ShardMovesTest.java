package org.geoquilt.tiling.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.tiling.placement.LayoutFigures.assertSound;
import static org.geoquilt.tiling.placement.LayoutFigures.borders;
import static org.geoquilt.tiling.placement.LayoutFigures.busiestReader;
import static org.geoquilt.tiling.placement.LayoutFigures.fewestDomains;
import static org.geoquilt.tiling.placement.LayoutFigures.holdings;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.KnownBug;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Shard;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a change of workers copies, and how compact it leaves the layout. */
class ShardMovesTest {
  private static final Sample ROWS = Clouds.skewed();

  private static Layout fresh(Map<String, String> hosts) {
    return Placement.plan(Layout.UNPLACED, Sample.NONE, ROWS, hosts, 0);
  }

  private static Layout moved(Layout layout, Map<String, String> hosts) {
    Layout next = Placement.plan(layout, ROWS, Sample.NONE, hosts, 0);
    assertSound(next, hosts);
    return next;
  }

  @ParameterizedTest
  @CsvSource({"1,w3,w17", "1,w0,w1", "1,w9,w25", "3,w3,w16", "3,w4,w20", "3,w2,w29", "32,w5,w12"})
  @Tag("slow")
  void testLosingOrDrainingTwoOfThirtyTwo(int domains, String first, String second) {
    Map<String, String> hosts = Clouds.hosts(32, domains);
    Layout before = fresh(hosts);
    double held = holdings(before).get(first) + holdings(before).get(second);

    hosts.remove(first);
    Layout halfDrained = moved(before, hosts);
    hosts.remove(second);
    Layout drained = moved(halfDrained, hosts);
    Layout repaired = moved(before, hosts);

    assertThat(repaired.weightCopiedFrom(before) / held).isLessThan(2);
    assertThat(
            (halfDrained.weightCopiedFrom(before) + drained.weightCopiedFrom(halfDrained)) / held)
        .isLessThan(2);
    assertAsGoodAsFresh(repaired, hosts);
    assertAsGoodAsFresh(drained, hosts);
  }

  @ParameterizedTest
  @CsvSource({"4,5,1", "8,10,1", "12,15,3", "32,40,1", "32,40,3", "96,120,3"})
  @Tag("slow")
  void testGrowthByAQuarterCopiesNearTheLeast(int from, int to, int domains) {
    Layout before = fresh(Clouds.hosts(from, domains));

    Layout grown = moved(before, Clouds.hosts(to, domains));

    double least = 3 * grown.weight() * (to - from) / to;
    assertThat(grown.weightCopiedFrom(before) / least).isLessThan(1.5);
    assertAsGoodAsFresh(grown, Clouds.hosts(to, domains));
  }

  @Test
  void testShardsOutlastGrowth() {
    Layout before = fresh(Clouds.hosts(32, 3));

    Layout grown = moved(before, Clouds.hosts(40, 3));

    Map<Integer, KeyRanges> keys =
        grown.shards().stream().collect(Collectors.toMap(Shard::id, Shard::keys));
    assertThat(
            before.shards().stream()
                .filter(shard -> !shard.keys().equals(keys.get(shard.id())))
                .count())
        .isLessThan(before.shards().size() / 4);
  }

  @ParameterizedTest
  @CsvSource({"8,1", "8,3", "8,9", "3,1", "9,1"})
  void testOneWorkerComesOrGoesForAtMostTwiceItsShare(int workers, int domains) {
    Layout small = fresh(Clouds.hosts(workers, domains));
    Layout large = fresh(Clouds.hosts(workers + 1, domains));
    double share = 3 * large.weight() / (workers + 1);

    Layout grown = moved(small, Clouds.hosts(workers + 1, domains));
    Layout shrunk = moved(large, Clouds.hosts(workers, domains));

    assertThat(grown.weightCopiedFrom(small) / share).isLessThan(2);
    assertThat(holdings(grown).get("w" + workers) / share).isGreaterThan(0.7);
    assertThat(shrunk.weightCopiedFrom(large) / share).isLessThan(2);
    assertThat(busiestReader(grown)).isLessThan(1.08);
    assertThat(busiestReader(shrunk)).isLessThan(1.05);
  }

  /** The third worker completes a group, so its step is the dearest by far. */
  @Test
  void testGrowthByOneWorkerAtATime() {
    Layout layout = fresh(Clouds.hosts(30, 3));
    double shares = 0;
    for (int workers = 31; workers <= 36; workers++) {
      Layout grown = moved(layout, Clouds.hosts(workers, 3));
      shares += grown.weightCopiedFrom(layout) / (3 * grown.weight() / workers);
      layout = grown;
    }
    assertThat(shares / 6).isLessThan(2.5);
  }

  @Test
  void testLossInOneOfEqualZonesCopiesOneShareAndItsReturnRestoresTheLayout() {
    Map<String, String> all = Clouds.hosts(33, 3);
    Map<String, String> fewer = new HashMap<>(all);
    fewer.remove("w7");
    Layout before = fresh(all);

    Layout repaired = moved(before, fewer);

    assertThat(repaired.weightCopiedFrom(before) / holdings(before).get("w7")).isLessThan(1.01);
    assertThat(fewestDomains(repaired, fewer)).isEqualTo(3);
    assertThat(LayoutDrift.of(repaired, ROWS, fewer, 0)).isEqualTo(LayoutDrift.NONE);
    assertThat(busiestReader(repaired)).isLessThan(1.08);
    assertThat(LayoutFigures.fullestWorker(repaired)).isLessThan(1.35);
    assertThat(moved(repaired, all).rangesByWorker()).isEqualTo(before.rangesByWorker());
  }

  @Test
  void testReplacedWorkerIsTheOnlyOneThatCopies() {
    Map<String, String> hosts = Clouds.hosts(33, 3);
    Layout before = fresh(hosts);
    hosts.put("new", hosts.remove("w7"));

    Map<String, KeyRanges> expected = new HashMap<>(before.rangesByWorker());
    expected.put("new", expected.remove("w7"));
    assertThat(moved(before, hosts).rangesByWorker()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  @Tag("slow")
  void testManyStepsDoNotWearTheLayoutOut(int domains) {
    SplittableRandom random = new SplittableRandom(domains);
    Map<String, String> hosts = Clouds.hosts(33, domains);
    Layout layout = fresh(hosts);
    List<String> vacancies = new ArrayList<>();
    for (int step = 1; step <= 60; step++) {
      if (vacancies.isEmpty() || (vacancies.size() < 6 && random.nextBoolean())) {
        vacancies.add(hosts.remove(List.copyOf(hosts.keySet()).get(random.nextInt(hosts.size()))));
      } else {
        hosts.put("new" + step, vacancies.remove(random.nextInt(vacancies.size())));
      }
      layout = moved(layout, hosts);
      if (LayoutDrift.of(layout, ROWS, hosts, 0) == LayoutDrift.PLACEMENT) {
        // Two spares can outweigh the mirrors beside them, and are then taken for the mirrors.
        layout = moved(layout, hosts);
      }
      assertThat(fewestDomains(layout, hosts)).isEqualTo(domains);
      assertThat(LayoutDrift.of(layout, ROWS, hosts, 0))
          .as("step %d", step)
          .isEqualTo(LayoutDrift.NONE);
      if (step % 20 == 0) {
        Layout fresh = fresh(hosts);
        assertThat(layout.replicaSets()).hasSizeLessThanOrEqualTo(fresh.replicaSets().size() + 2);
        assertThat(borders(layout) / borders(fresh)).isLessThan(1.5);
        assertThat(busiestReader(layout)).isLessThan(1.15);
      }
    }
  }

  @Test
  void testMirrorsAreRestoredAfterAnUrgentRepair() {
    Map<String, String> hosts = Clouds.hosts(33, 3);
    Layout before = fresh(hosts);
    Set<String> dead = Set.copyOf(before.tiles().getFirst().replicas().subList(0, 2));
    Map<String, String> alive = new HashMap<>(hosts);
    alive.keySet().removeAll(dead);

    Layout repaired = UrgentRepair.plan(before, dead, alive);

    assertThat(repaired.replicaSets()).noneMatch(set -> set.replicas().containsAll(dead));
    assertThat(LayoutFigures.fullestWorker(repaired)).isLessThan(1.35);
    assertThat(moved(repaired, hosts).rangesByWorker()).isEqualTo(before.rangesByWorker());
  }

  @Test
  void testLayoutWithoutShardsIsMovedToMirrors() {
    Map<String, String> hosts = Clouds.hosts(9, 1);
    List<Tile> tiles = new ArrayList<>();
    List<Tile> cut = fresh(hosts).tiles();
    for (Tile tile : cut) {
      int reader = 9 * tiles.size() / cut.size();
      List<String> replicas =
          IntStream.range(reader, reader + 3).mapToObj(at -> "w" + at % 9).toList();
      tiles.add(new Tile(tile.cell(), tile.weight(), replicas));
    }
    Layout earlier = new Layout(tiles);

    assertThat(LayoutDrift.of(earlier, ROWS, hosts, 0)).isEqualTo(LayoutDrift.PLACEMENT);
    assertThat(moved(earlier, hosts).replicaSets()).hasSize(3);
  }

  private static void assertAsGoodAsFresh(Layout layout, Map<String, String> hosts) {
    Layout fresh = fresh(hosts);
    assertThat(layout.replicaSets().size())
        .as("sets")
        .isLessThanOrEqualTo(fresh.replicaSets().size() + 2);
    assertThat(borders(layout) / borders(fresh)).as("borders").isLessThan(1.35);
    assertThat(busiestReader(layout)).as("the busiest reader").isLessThan(1.08);
  }

  @ParameterizedTest
  @CsvSource({"8,1", "8,3", "8,9", "3,1", "32,1"})
  void testNewWorkerLeavesTheLoadWithinATwentieth(int workers, int domains) {
    Layout grown = moved(fresh(Clouds.hosts(workers, domains)), Clouds.hosts(workers + 1, domains));

    assertThat(busiestReader(grown)).isLessThan(1.05);
    assertThat(LayoutFigures.fullestWorker(grown)).isLessThanOrEqualTo(1.05);
  }

  /** The new worker completes a group of mirrors. */
  @Test
  @KnownBug(name = "growth-copies-too-much", failsWith = "to be less than")
  void testThirtyThirdWorkerCostsAtMostTwiceItsShare() {
    testOneWorkerComesOrGoesForAtMostTwiceItsShare(32, 1);
  }
}
