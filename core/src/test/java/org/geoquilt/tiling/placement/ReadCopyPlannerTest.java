package org.geoquilt.tiling.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Collectors;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Shard;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Read-only copies in a model of the workers, whose mean utilisation is 0.4. */
class ReadCopyPlannerTest {
  private static final Sample ROWS =
      Sample.merge(List.of(Clouds.square(0, 0, 10, 6e6), Clouds.square(3, 3, 0.3, 4e6)));

  private final Map<String, String> hosts = Clouds.hosts(48, 3);
  private final Layout fresh = Placement.plan(Layout.UNPLACED, Sample.NONE, ROWS, hosts, 0);
  private final List<String> mirrors = fresh.replicaSets().getFirst().replicas();
  private final KeyRanges region = fresh.replicaSets().getFirst().keys();
  private SplittableRandom random = new SplittableRandom(1);

  private static SimulatedWork priced(LongToDoubleFunction dearness) {
    double[] work = new double[ROWS.keys().length];
    Arrays.setAll(work, at -> ROWS.weights()[at] * dearness.applyAsDouble(ROWS.keys()[at]));
    return new SimulatedWork(new Sample(ROWS.keys(), work, List.of()), _ -> 1);
  }

  private ReadCopyPlanner planner(Layout layout, SimulatedWork work) {
    return new ReadCopyPlanner(layout, work.profiles(layout, random, 0.4, _ -> 1));
  }

  private Layout follow(Layout layout, SimulatedWork work, int rounds) {
    Set<List<String>> sets =
        layout.replicaSets().stream().map(ReplicaSet::replicas).collect(Collectors.toSet());
    for (int round = 0; round < rounds; round++) {
      for (ReadCopy copy : planner(layout, work).plan(sets, hosts.keySet(), KeyRanges.NONE)) {
        assertThat(copy.readers()).doesNotContainAnyElementsOf(copy.replicas());
        for (String reader : copy.readers()) {
          layout = layout.withReader(reader, copy.keys());
        }
      }
    }
    assertThat(layout.keepingReaders((_, _) -> false)).isEqualTo(fresh);
    return layout;
  }

  private double rowsOf(Layout layout, String worker) {
    return layout.touching(layout.rangesByWorker().get(worker)).stream()
        .mapToDouble(tile -> tile.rowWeight())
        .sum();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void testDearShardsAndSlowMachinesAreEvenedOut(long seed) {
    random = new SplittableRandom(seed);
    Map<Shard, Double> dearness =
        Maps.toMap(fresh.shards(), _ -> random.nextInt(30) == 0 ? random.nextDouble(5, 25) : 1);
    double[] ofTile = new double[fresh.tiles().size()];
    dearness.forEach(
        (shard, dear) ->
            fresh
                .touching(shard.keys())
                .forEach(tile -> ofTile[fresh.indexOf(tile.cell().firstKey())] = dear));
    Map<String, Double> speeds = Maps.toMap(hosts.keySet(), _ -> random.nextDouble(0.6, 1.2));
    SimulatedWork work =
        new SimulatedWork(priced(key -> ofTile[fresh.indexOf(key)]).truth(), speeds::get);

    Layout shared = follow(fresh, work, 3);

    System.out.printf(
        "seed %d: %.2f, then %.2f and %.2f, with %d copies of %.1f%% of the stored rows%n",
        seed,
        work.busiest(fresh),
        work.busiest(follow(fresh, work, 1)),
        work.busiest(shared),
        shared.readCopies().size(),
        100
            * (hosts.keySet().stream().mapToDouble(worker -> rowsOf(shared, worker)).sum()
                    / Placement.REPLICAS
                    / fresh.rowWeight()
                - 1));
    assertThat(work.busiest(fresh)).isGreaterThan(1.5);
    assertThat(work.busiest(shared)).isLessThan(1.25);
    double mostMore = ReadCopyPlanner.MOST_ROWS_OF_READER * fresh.rowWeight() / 16;
    for (String worker : hosts.keySet()) {
      assertThat(rowsOf(shared, worker) - rowsOf(fresh, worker)).isLessThanOrEqualTo(mostMore + 1);
    }
  }

  @Test
  void testEvenWorkGetsNoCopies() {
    assertThat(follow(fresh, priced(_ -> 1), 3)).isEqualTo(fresh);
  }

  @Test
  void testOneHotKeyIsShared() {
    long hot = ROWS.keys()[ROWS.firstFrom(region.firstKey(0))];
    double weight = ROWS.weights()[ROWS.firstFrom(hot)];
    SimulatedWork work = priced(key -> key == hot ? 0.1 * ROWS.weight() / weight : 1);

    Layout shared = follow(fresh, work, 3);

    assertThat(work.busiest(fresh)).isGreaterThan(2);
    assertThat(work.busiest(shared)).isLessThan(1.25);
  }

  @Test
  void testReadersAreSparedOnlyOnceTheRegionHasCooled() {
    SimulatedWork hot = priced(key -> region.contains(key) ? 2 : 1);
    SimulatedWork cooled = priced(key -> region.contains(key) ? 0.5 : 1);
    Layout shared = follow(fresh, hot, 2);

    assertThat(planner(shared, hot).canSpareReaders(mirrors)).isFalse();
    assertThat(planner(shared, cooled).canSpareReaders(mirrors)).isTrue();
  }

  @Test
  void testCopiesOutlastTheLossOfAMirrorOrOfAReader() {
    Layout shared = follow(fresh, priced(key -> region.contains(key) ? 2 : 1), 1);
    ReadCopy copy = shared.readCopies().getFirst();

    for (String lost : List.of(mirrors.getFirst(), copy.readers().getFirst())) {
      Map<String, String> others = Maps.filterKeys(hosts, worker -> !worker.equals(lost));
      Layout repaired = Placement.plan(shared, ROWS, Sample.NONE, others, 0).withReadersOf(shared);

      assertThat(repaired.workers()).containsExactlyInAnyOrderElementsOf(others.keySet());
      assertThat(repaired.readCopies()).isNotEmpty();
    }
    assertThat(shared.withReadersOf(shared)).isEqualTo(shared);
    assertThat(LayoutDrift.of(shared, ROWS, hosts, 0)).isEqualTo(LayoutDrift.NONE);
  }
}
