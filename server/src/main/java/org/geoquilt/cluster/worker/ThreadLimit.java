package org.geoquilt.cluster.worker;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * A soft limit on the tasks that have begun, each of which holds a thread until it ends. It is for
 * a worker that shares a machine's threads with hundreds of others. Not thread-safe.
 *
 * <p>A task that has not run for a while no longer counts. So whatever it waits for, it delays
 * others only so long, and nothing can deadlock.
 */
public final class ThreadLimit {
  /**
   * The system property with the limit. Without it there is none.
   *
   * <p>A limit of 3 took the most threads of a worker from 49 to 32, at 0.35 queries a second
   * against 0.37 (one run each). It is off by default because it makes tasks wait, and a worker
   * with a machine of its own has threads to spare. Set it where the workers together could reach
   * the machine's limit on threads, as {@code up} does. See "Threads in a crowd" in
   * journal/task-overhead.md.
   */
  public static final String PROPERTY = "geoquilt.taskThreads";

  static final long PATIENCE = Duration.ofSeconds(30).toNanos();

  private static final int NONE = Integer.MAX_VALUE;

  private final int most;
  private final Map<Object, Long> lastRan = new HashMap<>();

  ThreadLimit(int most) {
    this.most = most;
  }

  public static ThreadLimit ofProcess() {
    return new ThreadLimit(Integer.getInteger(PROPERTY, NONE));
  }

  public boolean isSet() {
    return most != NONE;
  }

  /** How long a thread without a task is kept for the next. */
  Duration idleTime() {
    return most == NONE ? Duration.ofSeconds(10) : Duration.ofMillis(500);
  }

  /** Counts the task, from now on. */
  void ran(Object task, long now) {
    if (most != NONE) {
      lastRan.put(task, now);
    }
  }

  void forget(Object task) {
    lastRan.remove(task);
  }

  boolean isReached(long now) {
    if (lastRan.size() >= most) {
      lastRan.values().removeIf(then -> now - then > PATIENCE);
    }
    return lastRan.size() >= most;
  }
}
