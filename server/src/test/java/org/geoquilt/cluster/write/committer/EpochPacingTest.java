package org.geoquilt.cluster.write.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochPacingTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int SECONDS = 20;
  private static final int COMMIT_MILLIS = 8;

  private record Rates(int epochs, int loads) {}

  /** Simulates a committer. Writers send again a millisecond after their answers, beside a feed. */
  private static Rates run(int writers, double feedPerSecond) {
    EpochPacing pacing = new EpochPacing(0);
    Random random = new Random(1);
    int waiting = 0;
    int committing = 0;
    int answered = writers;
    int epochs = 0;
    int loads = 0;
    long end = 0;
    for (long now = 0; now < MILLISECOND * SECONDS * 1000; now += MILLISECOND) {
      int arrivals =
          (writers > 0 ? answered : 0) + (random.nextDouble() < feedPerSecond / 1000 ? 1 : 0);
      for (int each = 0; each < arrivals; each++) {
        pacing.arrived(now, ++waiting + committing);
      }
      answered = now >= end ? committing : 0;
      committing -= answered;
      if (committing == 0 && waiting > 0 && pacing.delay(now, waiting, 0) == 0) {
        pacing.started(now);
        committing = waiting;
        loads += waiting;
        waiting = 0;
        epochs++;
        end = now + COMMIT_MILLIS * MILLISECOND;
      }
    }
    return new Rates(epochs / SECONDS, loads / SECONDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8, 64})
  void testWritersWhoAwaitTheirAnswersAreNeverDelayed(int writers) {
    assertThat(run(writers, 0).loads())
        .isGreaterThanOrEqualTo(writers * (1000 / (COMMIT_MILLIS + 1)));
  }

  @Test
  void testSlowEpochIsOverlappedAfterTheInterval() {
    EpochPacing pacing = new EpochPacing(0);
    long interval = EpochPacing.INTERVAL.toNanos();
    pacing.started(0);

    assertThat(pacing.delay(1, EpochPacing.AMPLE_LOADS, 1)).isEqualTo(interval - 1);
    assertThat(pacing.delay(interval, 1, 1)).isZero();
    assertThat(pacing.delay(9 * interval, 1, EpochPacing.MAX_IN_FLIGHT)).isPositive();
  }

  @Test
  void testSteadyFeedIsPaced() {
    assertThat(run(0, 200).epochs()).isBetween(15, 20);
  }
}
