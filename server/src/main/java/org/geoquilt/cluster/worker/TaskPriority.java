package org.geoquilt.cluster.worker;

import java.time.Duration;

/**
 * Multilevel feedback scheduling: a task's place in its worker's queue, which is the whole
 * scheduling policy.
 *
 * <ol>
 *   <li>The oldest query goes first. That gives the shortest worst wait, and has all workers busy
 *       with the same query at about the same time.
 *   <li>A task that may still prove small passes the others once its query has waited noticeably.
 *       Not sooner, since whatever one query gains is added to the worst waits.
 *   <li>A task that proves to be very long goes to the back of the queue after every further
 *       quantum, so that it cannot hold up the ordinary ones. The quantum grows with the queue, or
 *       such a task would wait through a long one dozens of times.
 * </ol>
 *
 * <p>Nothing starves, because passing is only a head start.
 *
 * @param since when it counts as having begun to wait, on {@link System#nanoTime}'s scale
 * @param untilCpuNanos how much CPU time the task may have had in all before this priority ends
 */
record TaskPriority(long since, boolean small, long untilCpuNanos) {
  /** How much CPU time a task may use and still be small. */
  static final long SMALL_CPU = Duration.ofMillis(2).toNanos();

  /** The same if its query reads few tiles, so that it costs the cluster as a whole little. */
  static final long NARROW_CPU = Duration.ofMillis(250).toNanos();

  static final long ORDINARY_CPU = Duration.ofSeconds(2).toNanos();
  static final long QUANTUM = Duration.ofMillis(250).toNanos();

  /** A long task's next quantum is this part of its last round, so it adds little to any wait. */
  private static final int WAIT_A_QUANTUM = 4;

  static final long NOTICEABLE_WAIT = Duration.ofMillis(200).toNanos();
  static final long HEAD_START = Duration.ofSeconds(30).toNanos();

  /** Less than the head start, or the late tasks of a long query would hold up small ones. */
  static final long MAX_AGE = Duration.ofSeconds(15).toNanos();

  /** The priority of a new task. Its query's age is sent with it, so clocks need not agree. */
  static TaskPriority onArrival(long now, long queryAgeNanos, boolean narrow) {
    long since = now - Math.min(queryAgeNanos, MAX_AGE);
    return new TaskPriority(since, true, narrow ? NARROW_CPU : SMALL_CPU);
  }

  /** The priority of the task once it has had this much CPU time. */
  TaskPriority after(long cpuNanos, long now) {
    if (cpuNanos < untilCpuNanos) {
      return this;
    }
    if (cpuNanos < ORDINARY_CPU) {
      return new TaskPriority(since, false, ORDINARY_CPU);
    }
    long quantum = Math.clamp((now - since) / WAIT_A_QUANTUM, QUANTUM, ORDINARY_CPU);
    return new TaskPriority(now, false, cpuNanos + quantum);
  }

  /**
   * The lowest runs first. The order among small tasks never changes, nor that among the others.
   */
  long rank(long now) {
    return small && now - since >= NOTICEABLE_WAIT ? since - HEAD_START : since;
  }
}
