package org.geoquilt.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.geoquilt.cluster.write.committer.SimulatedCommitters;
import org.junit.jupiter.api.Test;

/**
 * Large loads beside a feed on their table. All times are simulated milliseconds, and a load alone
 * takes up to about 500 of them.
 */
class TurnsTest {
  private static final long SEED = Long.getLong("simulation.first", 1);
  private static final long FEED_MILLIS = 9000;
  private static final long MILLIS_BETWEEN_LOADS = 100;
  private static final long SEARCH = 1500;

  /** The feed deletes those with odd values, and the large load the others. */
  private static final int STORED_ROWS = 180;

  private World world;
  private SimulatedCommitters committers;
  private final List<Long> appendWaits = new ArrayList<>();
  private final List<Long> deleteWaits = new ArrayList<>();
  private boolean feedDeletes;
  private int attempts;
  private long lastCommitted;

  @Test
  void testSlowCommitWinsAtOnceAndCostsTheFeedOneCommit() {
    run(1, client -> client.addSlowly(Set.of(-1L), deciding(_ -> 100)));
    assertThat(attempts).isEqualTo(1);
    assertThat(appendWaits).allMatch(millis -> millis < 1000);
  }

  @Test
  void testManyLargeLoadsAlternateWithTheFeed() {
    run(30, client -> client.addSlowly(Set.of(world.random().nextLong()), deciding(_ -> 80)));
    assertThat(attempts).isEqualTo(30);
    assertThat(appendWaits).allMatch(millis -> millis < 1500);
  }

  @Test
  void testCommitThatOutlastsItsTurnGetsALongerOne() {
    run(1, client -> client.addSlowly(Set.of(-1L), deciding(_ -> 700)));
    assertThat(attempts).isEqualTo(3);
    assertThat(lastCommitted).isLessThan(FEED_MILLIS);
  }

  @Test
  void testHolderThatHangsIsPassedOver() {
    run(1, client -> client.addSlowly(Set.of(-1L), deciding(n -> n == 1 ? 5000 : 0)));
    assertThat(attempts).isEqualTo(2);
    assertThat(appendWaits).allMatch(millis -> millis < 1000);
  }

  @Test
  void testTurnOfADeposedCommitterCostsAnAttempt() {
    IntToLongFunction deposing =
        attempt -> {
          if (attempt == 1) {
            committers.depose();
          }
          return attempt == 1 ? 1000 : 100;
        };
    run(1, client -> client.addSlowly(Set.of(-1L), deciding(deposing)));
    assertThat(attempts).isEqualTo(2);
  }

  @Test
  void testSlowSearchHoldsBackOnlyTheLoadsThatWouldOutdateIt() {
    feedDeletes = true;
    Map<String, Long> counts = run(1, client -> client.deleteEvenRowsSlowly(SEARCH));
    assertThat(counts).containsEntry("turns to SEARCH", 1L).containsEntry("slow searches", 3L);
    assertThat(lastCommitted).isLessThan(FEED_MILLIS);
    assertThat(appendWaits).allMatch(millis -> millis < 1000);
    assertThat(deleteWaits).anyMatch(millis -> millis > SEARCH);
  }

  /** Returns what makes each attempt to commit take the time that the function gives for it. */
  private Runnable deciding(IntToLongFunction millis) {
    return () -> world.time().sleep(millis.applyAsLong(++attempts));
  }

  private Map<String, Long> run(int largeLoads, Consumer<Client> large) {
    world = new World(SEED);
    world.healNetwork();
    Timeline time = world.time();
    time.spawn(
        () -> {
          world.begin(empty -> Client.withTable(empty).withLayout(world.shuffled(empty.layout())));
          committers = new SimulatedCommitters(world, true, world.referee()::count);
          committers.beOrderly();
          newClient().add(LongStream.range(0, STORED_ROWS).boxed().collect(Collectors.toSet()));
          feed(appendWaits, (client, number) -> client.add(Set.of(STORED_ROWS + 2 * number + 1)));
          if (feedDeletes) {
            feed(deleteWaits, (client, number) -> client.deleteOne(2 * number + 1));
          }
          time.sleep(1000);
          for (int load = 0; load < largeLoads; load++) {
            time.spawn(
                () -> {
                  large.accept(newClient());
                  lastCommitted = time.now();
                });
          }
          time.sleep(FEED_MILLIS + 2000);
          time.end();
        });
    assertThat(time.run()).isEmpty();
    long loads = 1 + largeLoads + (feedDeletes ? 2 : 1) * FEED_MILLIS / MILLIS_BETWEEN_LOADS;
    assertThat(world.referee().counts()).containsEntry("loads acknowledged", loads);
    return world.referee().counts();
  }

  private void feed(List<Long> waits, BiConsumer<Client, Long> write) {
    Timeline time = world.time();
    for (long number = 0; number < FEED_MILLIS / MILLIS_BETWEEN_LOADS; number++) {
      long own = number;
      Runnable load =
          () -> {
            long began = time.now();
            write.accept(newClient(), own);
            waits.add(time.now() - began);
          };
      time.after(number * MILLIS_BETWEEN_LOADS, () -> time.spawn(load));
    }
  }

  private Client newClient() {
    return new Client(world, committers);
  }
}
