package org.geoquilt.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.geoquilt.cluster.write.committer.SimulatedCommitters;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed goes on while two of the three replicas of one small tile are out of reach. */
class StalledRegionTest {
  private static final int LOADS = 40;
  private static final long MILLIS_BETWEEN_LOADS = 50;

  /** A value's lowest five bits choose one of sixteen places. This one lies in the stalled tile. */
  private static final long STALLED_PLACE = 10;

  private World world;
  private final List<Long> clearWaits = new ArrayList<>();
  private final List<Boolean> stalledOutcomes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void testOnlyTheLoadsThatTouchItWait(long seed) {
    Map<String, Long> counts = feed(seed, 6000);

    assertThat(clearWaits).hasSize(LOADS * 3 / 4).allMatch(millis -> millis < 3000);
    assertThat(stalledOutcomes).hasSize(LOADS / 4).containsOnly(true);
    assertThat(counts).containsKey("epochs of held loads").doesNotContainKey("verdicts Declined");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void testOnlyTheLoadsThatTouchItAreRefused(long seed) {
    Map<String, Long> counts = feed(seed, 100_000);

    assertThat(clearWaits).hasSize(LOADS * 3 / 4).allMatch(millis -> millis < 3000);
    assertThat(stalledOutcomes).hasSize(LOADS / 4).containsOnly(false);
    assertThat(counts)
        .containsKey("loads failed with 58000")
        .doesNotContainKey("verdicts Declined");
  }

  /** Times are simulated. Returns how often each kind of thing has happened. */
  private Map<String, Long> feed(long seed, long stallMillis) {
    world = new World(seed);
    world.healNetwork();
    Timeline time = world.time();
    time.spawn(
        () -> {
          world.begin(empty -> Client.withTable(empty).withLayout(layout()));
          var committers = new SimulatedCommitters(world, true, world.referee()::count);
          List.of("w0", "w1").forEach(name -> world.worker(name).setReachable(false));
          time.after(stallMillis, () -> world.worker("w0").setReachable(true));
          for (long load = 0; load < LOADS; load++) {
            Client client = new Client(world, committers);
            long number = load;
            time.spawn(() -> write(client, number));
            time.sleep(MILLIS_BETWEEN_LOADS);
          }
          time.sleep(60_000);
          time.end();
        });
    assertThat(time.run()).isEmpty();
    return world.referee().counts();
  }

  /** A clear load lies on all sides of the stalled tile, so its few ranges would include that. */
  private void write(Client client, long number) {
    long began = world.time().now();
    Set<Long> values = new TreeSet<>();
    if (number % 4 == 0) {
      values.add(32 * number + STALLED_PLACE);
      stalledOutcomes.add(client.add(values));
    } else {
      LongStream.range(0, 16)
          .filter(place -> 2 * place != STALLED_PLACE)
          .forEach(place -> values.add(32 * number + 2 * place));
      assertThat(client.add(values)).isTrue();
      clearWaits.add(world.time().now() - began);
    }
  }

  private static Layout layout() {
    long key = Client.keyOf(STALLED_PLACE, 0);
    List<Tile> tiles = new ArrayList<>();
    split(Cell.ROOT, key, tiles);
    return new Layout(tiles);
  }

  /** Splits around the key until its cell has no other of the sixteen places. */
  private static void split(Cell cell, long key, List<Tile> tiles) {
    KeyRanges keys = KeyRanges.of(cell);
    if (!keys.contains(key)) {
      tiles.add(new Tile(cell, 1, List.of("w2", "w3", "w4")));
    } else if (LongStream.range(0, 16)
            .filter(place -> keys.contains(Client.keyOf(2 * place, 0)))
            .count()
        == 1) {
      tiles.add(new Tile(cell, 1, List.of("w0", "w1", "w2")));
    } else {
      cell.children().forEach(child -> split(child, key, tiles));
    }
  }
}
