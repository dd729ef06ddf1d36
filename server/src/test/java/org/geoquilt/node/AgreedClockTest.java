package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that only a majority of the clocks can move the agreed one. */
class AgreedClockTest {
  private static final Instant START = Instant.parse("2027-01-10T00:00:00Z");

  private final Random random = new Random(1);
  private long nanos;

  /** How far each node's clock is wrong. The first is the node's own. */
  private Duration[] errors;

  private Instant timeAt(int node) {
    return START.plusNanos(nanos).plus(errors[node]);
  }

  private void poll(AgreedClock clock, int silent) {
    clock.poll(
        IntStream.range(1, errors.length)
            .<Supplier<Optional<Instant>>>mapToObj(
                node -> () -> Optional.of(timeAt(node)).filter(_ -> node != silent))
            .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void testOneWrongClockChangesNothingAndAllTogetherAreFollowed(int nodes) {
    errors = new Duration[nodes];
    Arrays.fill(errors, Duration.ZERO);
    AgreedClock clock = new AgreedClock(() -> timeAt(0), () -> nanos);
    for (int step = 0; step < 500; step++) {
      nanos += random.nextLong(Duration.ofSeconds(2).toNanos());
      Arrays.fill(errors, Duration.ZERO);
      errors[random.nextInt(nodes)] =
          Duration.ofMillis(random.nextLong() >> random.nextInt(28, 60));
      if (random.nextBoolean()) {
        poll(clock, random.nextInt(2 * nodes));
      }
      assertThat(Duration.between(START.plusNanos(nanos), clock.instant()).abs())
          .isLessThanOrEqualTo(AgreedClock.TOLERANCE);
    }
    Arrays.fill(errors, Duration.ofHours(3));
    poll(clock, 0);
    assertThat(clock.instant()).isEqualTo(timeAt(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void testNodeThatStartsWithAWrongClockIsOutvoted(int nodes) {
    errors = new Duration[nodes];
    Arrays.fill(errors, Duration.ZERO);
    errors[0] = Duration.ofDays(2);
    AgreedClock clock = new AgreedClock(() -> timeAt(0), () -> nanos);
    poll(clock, 0);
    assertThat(clock.instant()).isEqualTo(START);
  }
}
