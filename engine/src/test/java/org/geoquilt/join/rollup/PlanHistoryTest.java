package org.geoquilt.join.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PlanHistoryTest {
  private final PlanHistory history = new PlanHistory();
  private long now = System.nanoTime();

  @Test
  void testOnlyTasksInQuickSuccessionAreARush() {
    for (int task = 0; task < 10; task++) {
      assertThat(isInARushAfter(5)).isFalse();
    }
    assertThat(isInARushAfter(1)).isFalse();
    assertThat(isInARushAfter(1)).isTrue();
    assertThat(isInARushAfter(5)).isFalse();
  }

  @Test
  void testRushDoesNotPayForBuildsWithoutEnd() {
    int builds = 0;
    for (int task = 0; task < 1000; task++) {
      if (isInARushAfter(0)) {
        history.noteBuild(Rollup.TOO_LARGE);
        builds++;
      }
    }
    assertThat(builds).isBetween(1, 32);
  }

  private boolean isInARushAfter(int seconds) {
    now += Duration.ofSeconds(seconds).toNanos();
    history.noteAsked(now);
    return history.isInARush();
  }
}
