package org.geoquilt.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.cluster.query.Standing.HEAD_START;
import static org.geoquilt.cluster.query.Standing.NOTICEABLE_WAIT;
import static org.geoquilt.cluster.query.Standing.ORDINARY_CPU;
import static org.geoquilt.cluster.query.Standing.SMALL_CPU;

import org.junit.jupiter.api.Test;

class StandingTest {
  private final Standing ordinary = Standing.onArrival(0, 0, false).after(SMALL_CPU, 0);

  private boolean passes(Standing later, long now) {
    return later.rank(now) < ordinary.rank(now);
  }

  @Test
  void aSmallTaskPassesOnlyOnceItHasWaited() {
    Standing small = Standing.onArrival(1, 0, false);
    assertThat(passes(small, NOTICEABLE_WAIT)).isFalse();
    assertThat(passes(small, NOTICEABLE_WAIT + 1)).isTrue();
  }

  @Test
  void aNarrowQueryStaysSmallForLonger() {
    long now = 2 * NOTICEABLE_WAIT;
    assertThat(passes(Standing.onArrival(1, 0, false).after(SMALL_CPU, now), now)).isFalse();
    assertThat(passes(Standing.onArrival(1, 0, true).after(SMALL_CPU, now), now)).isTrue();
  }

  @Test
  void aVeryLongTaskGoesToTheBack() {
    assertThat(passes(Standing.onArrival(-5, 0, false).after(ORDINARY_CPU, 1), 1)).isFalse();
  }

  @Test
  void nothingStarves() {
    assertThat(passes(Standing.onArrival(HEAD_START + 1, 0, true), 2 * HEAD_START)).isFalse();
  }

  @Test
  void aLongTaskGetsLongerTurnsBehindALongerQueueButNeverMoreThanANewOne() {
    assertThat(quantumAfterWaiting(Standing.QUANTUM)).isEqualTo(Standing.QUANTUM);
    assertThat(quantumAfterWaiting(16 * Standing.QUANTUM)).isEqualTo(4 * Standing.QUANTUM);
    assertThat(quantumAfterWaiting(1000 * Standing.QUANTUM)).isEqualTo(Standing.ORDINARY_CPU);
  }

  private static long quantumAfterWaiting(long nanos) {
    long used = Standing.ORDINARY_CPU;
    return new Standing(0, false, used).after(used, nanos).untilCpuNanos() - used;
  }
}
