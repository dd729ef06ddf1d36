package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TermBackoffTest {
  private final TermBackoff backoff = new TermBackoff(Duration.ofSeconds(3), 0);
  private long now;

  /** Returns the seconds that the next term gets, after one that has lasted so many. */
  private long after(long seconds, boolean wasSilent) {
    now += Duration.ofSeconds(seconds).toNanos();
    return backoff.afterChange(now, wasSilent).toSeconds();
  }

  @Test
  void testShortTermsOfCommittersThatAnswerGrowUntilOneLasts() {
    assertThat(LongStream.of(1, 4, 7, 13, 25, 49, 150).map(lasted -> after(lasted, false)))
        .containsExactly(3L, 6L, 12L, 24L, 48L, 48L, 3L);
  }

  @Test
  void testSilentCommittersMakeNoTermLonger() {
    assertThat(LongStream.of(1, 4, 4, 4).map(lasted -> after(lasted, true))).containsOnly(3L);
  }
}
