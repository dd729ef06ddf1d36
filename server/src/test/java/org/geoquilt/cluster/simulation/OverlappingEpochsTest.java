package org.geoquilt.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.geoquilt.cluster.write.SimulatedCommitters;
import org.junit.jupiter.api.Test;

class OverlappingEpochsTest {
  private static final int LOADS = 100;

  /** The first few open their leases, and later ones find a lease that a commit has opened. */
  @Test
  void testEachWritesTheCatalogOnce() {
    World world = new World(1);
    world.healNetwork();
    Timeline time = world.time();
    time.spawn(
        () -> {
          world.begin(empty -> Client.withTable(empty).withLayout(world.shuffled(empty.layout())));
          var committers = new SimulatedCommitters(world, true, world.referee()::count);
          committers.beOrderly();
          committers.delayTransactions(25);
          for (long load = 0; load < LOADS; load++) {
            Set<Long> values = Set.of(load);
            time.spawn(() -> new Client(world, committers).add(values));
            time.sleep(30);
          }
          time.sleep(2000);
          time.end();
        });
    assertThat(time.run()).isEmpty();

    Map<String, Long> counts = world.referee().counts();
    long epochs = world.referee().head().version() - 1;
    assertThat(counts).containsEntry("loads acknowledged", (long) LOADS);
    assertThat(counts.get("overlapping epochs")).isGreaterThan(epochs / 3);
    assertThat(counts.get("transactions of committers")).isLessThanOrEqualTo(epochs + 4);
  }
}
