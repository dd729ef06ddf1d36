package org.geoquilt.cluster.health;

import java.time.Duration;

/**
 * Moving averages of one worker's queue and speed, as one node sees them. All news fades, since a
 * worker that is avoided sends no better news. Times are on {@link System#nanoTime}'s scale.
 * Thread-safe.
 */
final class PeerLoad {
  private static final double BACKLOG_FADING_NANOS = (double) Duration.ofMillis(200).toNanos();
  private static final double CROWD_FADING_NANOS = (double) Duration.ofSeconds(1).toNanos();
  private static final double PACE_FADING_NANOS = (double) Duration.ofSeconds(10).toNanos();

  private static final double SHARE_FADING_NANOS = (double) Duration.ofSeconds(2).toNanos();
  private static final long LACKING_NANOS = Duration.ofMillis(250).toNanos();

  private static final int REPORTS_IN_CROWD = 16;

  /** A worker with a smaller crowd has room for whatever comes. */
  private static final double NOTABLE_CROWD = 0.05;

  /** Under load, this part of an ended task still counts and fades, so that mirrors take turns. */
  private static final double AFTERGLOW = 0.1;

  /** A query's constants change its cost too, so one task says little of its worker's pace. */
  private static final int TASKS_IN_PACE = 16;

  private static final double MOST_LOG_SURPRISE = Math.log(4);

  /** A shorter task is mostly overhead and noise. */
  private static final double LEAST_TELLING_MILLIS = 1;

  /** A number that decays exponentially towards zero. */
  private static final class Fading {
    private final double nanos;
    private double value;
    private long updated;

    Fading(double nanos) {
      this.nanos = nanos;
    }

    double at(long now) {
      return value == 0 ? 0 : value * Math.exp(Math.min(0, updated - now) / nanos);
    }

    void set(double latest, long now) {
      value = latest;
      updated = now;
    }
  }

  private final Fading othersMillis = new Fading(BACKLOG_FADING_NANOS);
  private final Fading endedMillis = new Fading(BACKLOG_FADING_NANOS);
  private final Fading crowd = new Fading(CROWD_FADING_NANOS);
  private final Fading logPace = new Fading(PACE_FADING_NANOS);
  private final Fading recentMillis = new Fading(SHARE_FADING_NANOS);

  /** How long the last task was overdue, if it ended without an answer. */
  private final Fading stalledMillis = new Fading(BACKLOG_FADING_NANOS);

  /** The time since which this node has had tasks there, and none of them has ended. */
  private long awaitedSince;

  private boolean isAwaited;
  private double outstandingMillis;
  private int outstandingTasks;
  private int cores = 1;
  private boolean hasLacked;
  private long lackedAt;

  synchronized void lackedRows(long now) {
    hasLacked = true;
    lackedAt = now;
  }

  synchronized boolean hasJustLackedRows(long now) {
    return hasLacked && now - lackedAt < LACKING_NANOS;
  }

  /** Notes that this node waits for the worker from now on, if it has not done so already. */
  synchronized void await(long now) {
    awaitedSince = isAwaited ? awaitedSince : now;
    isAwaited = true;
  }

  /** Notes that the worker has answered a task, and so is not stalled. */
  synchronized void answered(long now) {
    stalledMillis.set(0, now);
  }

  /**
   * Returns by how much the next answer is overdue. Pauses have a heavy tail, so a worker that has
   * stood still for some time is likely to stand still for as long again.
   */
  private double overdueMillis(long now) {
    double waited = Math.min((now - awaitedSince) / 1e6, WorkerLoad.Backlog.MOST_MILLIS_OF_A_TASK);
    return isAwaited ? Math.max(0, waited - outstandingMillis) : 0;
  }

  synchronized void sent(double expectedMillis) {
    outstandingTasks++;
    outstandingMillis += Math.min(expectedMillis, WorkerLoad.Backlog.MOST_MILLIS_OF_A_TASK);
  }

  synchronized void ended(double expectedMillis, long now) {
    double counted = Math.min(expectedMillis, WorkerLoad.Backlog.MOST_MILLIS_OF_A_TASK);
    stalledMillis.set(overdueMillis(now), now);
    recentMillis.set(recentMillis.at(now) + counted, now);
    awaitedSince = now;
    isAwaited &= outstandingTasks > 1;
    // An idle worker's is exactly 0, whatever has been rounded meanwhile.
    outstandingMillis = --outstandingTasks == 0 ? 0 : outstandingMillis - counted;
    endedMillis.set(endedMillis.at(now) + counted, now);
  }

  synchronized void reported(WorkerLoad.Backlog backlog, long now) {
    cores = backlog.cores();
    othersMillis.set(Math.max(0, backlog.millis() - outstandingMillis), now);
    double mean = crowd.at(now);
    crowd.set(mean + ((double) backlog.waiting() / cores - mean) / REPORTS_IN_CROWD, now);
  }

  /** Compares a task's CPU time with what its kind usually takes the mirrors of its keys. */
  synchronized void took(double cpuMillis, double expectedMillis, long now) {
    if (Math.min(cpuMillis, expectedMillis) >= LEAST_TELLING_MILLIS) {
      double mean = logPace.at(now);
      double surprise = Math.log(cpuMillis / expectedMillis) - mean;
      logPace.set(
          mean + Math.clamp(surprise, -MOST_LOG_SURPRISE, MOST_LOG_SURPRISE) / TASKS_IN_PACE, now);
    }
  }

  /**
   * Returns, for each core, this node's unfinished tasks and what is likely left of the others'.
   */
  synchronized double backlogMillis(long now) {
    double afterglow = crowd(now) > 0 ? AFTERGLOW * endedMillis.at(now) : 0;
    double stall = Math.max(overdueMillis(now), stalledMillis.at(now));
    return (outstandingMillis + othersMillis.at(now) + afterglow + stall) / cores;
  }

  /** Returns, for each core, the work that this node has given it in about the last two seconds. */
  synchronized double recentMillis(long now) {
    return recentMillis.at(now) / cores;
  }

  synchronized double crowd(long now) {
    double mean = crowd.at(now);
    return mean < NOTABLE_CROWD ? 0 : mean;
  }

  /** Returns how many of its cores are likely to be free. None are, if tasks have had to wait. */
  synchronized int idleCores(long now) {
    return crowd(now) > 0 ? 0 : Math.max(0, cores - outstandingTasks);
  }

  /** Returns how many times as much CPU time as its mirrors the worker needs for the same work. */
  synchronized double pace(long now) {
    return Math.exp(logPace.at(now));
  }
}
