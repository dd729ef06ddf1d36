package org.geoquilt.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.geoquilt.cluster.write.committer.SimulatedCommitters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Feeds that are dense enough for most epochs to begin on a forecast. The referee compares every
 * version with the loads that it has seen.
 */
class ForecastEpochsTest {
  private static final int LOADS = 100;

  private World world = new World(1);
  private SimulatedCommitters committers;

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @Test
  void testMostEpochsOfASteadyFeedBeginWithoutARead() {
    Map<String, Long> counts = feed(_ -> {});

    assertThat(counts).containsEntry("loads acknowledged", (long) LOADS);
    assertThat(counts.get("epochs with a forecast")).isGreaterThan(epochs() * 2 / 3);
  }

  /** Each repeat that reaches a forecast's epoch takes the other loads of that epoch with it. */
  @Test
  void testClientThatKeepsRepeatingALabelFailsNoOtherLoad() {
    Map<String, Long> counts = feed(_ -> client().add(Set.of(0L)));

    assertThat(counts)
        .containsEntry("loads acknowledged", (long) LOADS)
        .containsEntry("loads repeated", (long) LOADS)
        .doesNotContainKey("verdicts Declined");
    assertThat(counts.getOrDefault("epochs with a forecast", 0L)).isLessThan(epochs() / 4);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void testForecastsChangeNoVerdict(long seed) {
    world = new World(seed);
    Map<String, Long> counts =
        feed(
            load -> {
              long recent = Math.max(0, load - world.random().nextInt(8));
              switch (world.random().nextInt(40)) {
                case 0 -> client().add(Set.of(recent));
                case 1 -> client().addSlowly(Set.of(-1 - load), () -> {});
                case 2 -> client().deleteEvenRowsSlowly(0);
                case 3, 4, 5 -> client().add(true);
                default -> {}
              }
            });

    assertThat(counts.get("loads acknowledged")).isGreaterThanOrEqualTo(LOADS);
    assertThat(counts).doesNotContainKeys("loads failed with 58000", "loads failed with 08007");
  }

  private Client client() {
    return new Client(world, committers);
  }

  private long epochs() {
    return world.referee().head().version() - 1;
  }

  /** Sends each load from a client of its own, and something else beside it. */
  private Map<String, Long> feed(LongConsumer beside) {
    world.healNetwork();
    Timeline time = world.time();
    time.spawn(
        () -> {
          world.begin(empty -> Client.withTable(empty).withLayout(world.shuffled(empty.layout())));
          committers = new SimulatedCommitters(world, true, world.referee()::count);
          committers.beOrderly();
          for (long next = 0; next < LOADS; next++) {
            long load = next;
            time.spawn(() -> client().add(Set.of(load)));
            time.spawn(() -> beside.accept(load));
            time.sleep(40);
          }
          time.sleep(20_000);
          assertThat(client().query()).isTrue();
          time.end();
        });
    assertThat(time.run()).isEmpty();
    return world.referee().counts();
  }
}
