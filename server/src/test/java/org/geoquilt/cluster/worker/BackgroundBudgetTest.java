package org.geoquilt.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs steps of a millisecond on a simulated clock, with rests of at most six times the work. */
class BackgroundBudgetTest {
  private static final long MILLI = 1_000_000;
  private static final long MILLIS_IN_ALL = 60_000;

  /**
   * The parts of all time in which it worked while the cores were idle, and while they were not.
   */
  private record Shares(double idle, double busy) {}

  private static Shares work(LongPredicate isBusyAtMilli) {
    return work(isBusyAtMilli, 1);
  }

  /** The jobs take their steps by turns, as threads on one core would. */
  private static Shares work(LongPredicate isBusyAtMilli, int jobs) {
    AtomicLong now = new AtomicLong();
    long[] cpu = new long[jobs];
    AtomicInteger running = new AtomicInteger();
    BackgroundBudget budget =
        new BackgroundBudget(
            () -> isBusyAtMilli.test(now.get() / MILLI),
            1,
            new BackgroundBudget.Clocks(now::get, () -> cpu[running.get()], now::addAndGet));
    List<Runnable> throttles = Stream.generate(() -> budget.throttle(() -> 6)).limit(jobs).toList();
    double idle = 0;
    double busy = 0;
    while (now.get() < MILLIS_IN_ALL * MILLI) {
      if (isBusyAtMilli.test(now.getAndAdd(MILLI) / MILLI)) {
        busy++;
      } else {
        idle++;
      }
      cpu[running.get()] += MILLI;
      throttles.get(running.get()).run();
      running.set((running.get() + 1) % jobs);
    }
    return new Shares(idle / MILLIS_IN_ALL, busy / MILLIS_IN_ALL);
  }

  @Test
  void testIdleCoresAreUsedAllTheTime() {
    assertThat(work(_ -> false).idle()).isEqualTo(1);
  }

  @Test
  void testGapsBetweenTasksAreUsedAndTasksAreLeftAlone() {
    Shares shares = work(milli -> milli % 47 < 25);

    assertThat(shares.idle()).isGreaterThan(0.35);
    assertThat(shares.busy()).isLessThan(0.06);
  }

  /** Short gaps must not end its rests without giving it time. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 8})
  void testBusyCoresLeaveItASeventh(int idlePercent) {
    Shares shares = work(milli -> milli % 100 >= idlePercent);

    assertThat(shares.idle() + shares.busy()).isBetween(0.135, 0.15);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 12, 36})
  void testManyJobsTogetherGetTheShareOfOne(int jobs) {
    assertThat(work(_ -> true, jobs).busy()).isBetween(0.135, 0.15);
  }
}
