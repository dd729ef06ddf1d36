package org.geoquilt.cluster.dispatch;

import java.time.Duration;

/**
 * What a node's tasks usually take, and a token bucket for hedging those that take much longer, as
 * in Dean and Barroso's "The Tail at Scale". Under overload the usual time rises within a few dozen
 * tasks, and meanwhile the bucket keeps the hedges to a twentieth of the tasks. Thread-safe.
 */
public final class HedgeBudget {
  static final int TASKS_PER_HEDGE = 20;

  /** This many can replace all the tasks that one gateway has on a worker that stalls. */
  static final int MOST_SAVED = 64;

  private static final double QUANTILE = 0.95;

  /** A slower task raises the estimate by nearly this part, and a faster one lowers it a little. */
  private static final double STEP = 0.2;

  private static final double FIRST_GUESS_NANOS = (double) Duration.ofSeconds(5).toNanos();

  /** Stochastic approximation: the steps cancel out where the estimate is the quantile. */
  private static final class Estimate {
    double nanos = FIRST_GUESS_NANOS;
    boolean wasExceeded;

    void add(long sample) {
      wasExceeded |= sample > nanos;
      nanos *= 1 + STEP * (sample > nanos ? QUANTILE : QUANTILE - 1);
    }
  }

  private final Estimate narrowTasks = new Estimate();
  private final Estimate wideTasks = new Estimate();
  private int savedTasks;

  /** Counts a task that has completed. */
  synchronized void record(boolean narrow, long elapsedNanos) {
    savedTasks = Math.min(savedTasks + 1, MOST_SAVED * TASKS_PER_HEDGE);
    (narrow ? narrowTasks : wideTasks).add(elapsedNanos);
  }

  /** Whether {@link #usualNanos} has come down from its cautious first guess to the real times. */
  synchronized boolean hasLearnt(boolean narrow) {
    return (narrow ? narrowTasks : wideTasks).wasExceeded;
  }

  /** The time within which 19 of 20 recent tasks of this kind completed. */
  synchronized long usualNanos(boolean narrow) {
    return (long) (narrow ? narrowTasks : wideTasks).nanos;
  }

  synchronized boolean isSpent() {
    return savedTasks < TASKS_PER_HEDGE;
  }

  /** Whether half of the savings are left, which are kept for workers that stall. */
  synchronized boolean hasSurplus() {
    return savedTasks > MOST_SAVED * TASKS_PER_HEDGE / 2;
  }

  /** Pays for so many hedges, if it can. */
  synchronized boolean tryTake(int hedges) {
    boolean affordable = savedTasks >= hedges * TASKS_PER_HEDGE;
    savedTasks -= affordable ? hedges * TASKS_PER_HEDGE : 0;
    return affordable;
  }
}
