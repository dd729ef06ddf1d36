package org.geoquilt.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.geoquilt.cluster.write.committer.SimulatedCommitters;
import org.junit.jupiter.api.Test;

class OverlappingEpochsTest {
  private static final int LOADS = 100;

  private final World world = new World(1);

  /** The first few open their leases, and later ones find a lease that a commit has opened. */
  @Test
  void testEachWritesTheCatalogOnce() {
    Map<String, Long> counts = feedAndThen(_ -> {});

    long epochs = world.referee().head().version() - 1;
    assertThat(counts).containsEntry("loads acknowledged", (long) LOADS);
    assertThat(counts.get("overlapping epochs")).isGreaterThan(epochs / 3);
    assertThat(counts.get("transactions of committers")).isLessThanOrEqualTo(epochs + 4);
  }

  @Test
  void testSpareLeasesThatEndedWithTheirSessionFailNoLoad() {
    Map<String, Long> counts =
        feedAndThen(
            client -> {
              world.links().forEach(Link::expire);
              client.add(Set.of(-1L));
            });

    assertThat(counts)
        .containsEntry("loads acknowledged", LOADS + 1L)
        .doesNotContainKey("loads failed with 58000");
  }

  private Map<String, Long> feedAndThen(Consumer<Client> last) {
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
          last.accept(new Client(world, committers));
          time.end();
        });
    assertThat(time.run()).isEmpty();
    return world.referee().counts();
  }
}
