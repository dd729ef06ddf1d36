package org.geoquilt.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.cluster.worker.TaskPriority.HEAD_START;
import static org.geoquilt.cluster.worker.TaskPriority.NOTICEABLE_WAIT;
import static org.geoquilt.cluster.worker.TaskPriority.ORDINARY_CPU;
import static org.geoquilt.cluster.worker.TaskPriority.SMALL_CPU;

import org.junit.jupiter.api.Test;

class TaskPriorityTest {
  private final TaskPriority ordinary = TaskPriority.onArrival(0, 0, false).after(SMALL_CPU, 0);

  private boolean passes(TaskPriority later, long now) {
    return later.rank(now) < ordinary.rank(now);
  }

  @Test
  void aSmallTaskPassesOnlyOnceItHasWaited() {
    TaskPriority small = TaskPriority.onArrival(1, 0, false);
    assertThat(passes(small, NOTICEABLE_WAIT)).isFalse();
    assertThat(passes(small, NOTICEABLE_WAIT + 1)).isTrue();
  }

  @Test
  void aNarrowQueryStaysSmallForLonger() {
    long now = 2 * NOTICEABLE_WAIT;
    assertThat(passes(TaskPriority.onArrival(1, 0, false).after(SMALL_CPU, now), now)).isFalse();
    assertThat(passes(TaskPriority.onArrival(1, 0, true).after(SMALL_CPU, now), now)).isTrue();
  }

  @Test
  void aVeryLongTaskGoesToTheBack() {
    assertThat(passes(TaskPriority.onArrival(-5, 0, false).after(ORDINARY_CPU, 1), 1)).isFalse();
  }

  @Test
  void nothingStarves() {
    assertThat(passes(TaskPriority.onArrival(HEAD_START + 1, 0, true), 2 * HEAD_START)).isFalse();
  }

  @Test
  void aLongTaskGetsLongerQuantaBehindALongerQueueButNeverMoreThanANewOne() {
    assertThat(quantumAfterWaiting(TaskPriority.QUANTUM)).isEqualTo(TaskPriority.QUANTUM);
    assertThat(quantumAfterWaiting(16 * TaskPriority.QUANTUM)).isEqualTo(4 * TaskPriority.QUANTUM);
    assertThat(quantumAfterWaiting(1000 * TaskPriority.QUANTUM))
        .isEqualTo(TaskPriority.ORDINARY_CPU);
  }

  private static long quantumAfterWaiting(long nanos) {
    long used = TaskPriority.ORDINARY_CPU;
    return new TaskPriority(0, false, used).after(used, nanos).untilCpuNanos() - used;
  }
}
