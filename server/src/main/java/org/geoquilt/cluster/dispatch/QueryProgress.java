package org.geoquilt.cluster.dispatch;

/**
 * How far the tasks that a scope has started have come, as the mean of their shares. It steps back
 * when a task is retried or a further stage begins. Thread-safe.
 */
public final class QueryProgress {
  private int tasks;
  private double done;
  private long longestQueuedNanos;

  /** One task's part in it. */
  final class Share {
    private double own;
    private boolean withdrawn;

    void reach(double fraction) {
      synchronized (QueryProgress.this) {
        if (!withdrawn) {
          done += fraction - own;
          own = fraction;
        }
      }
    }

    /** The attempt's rows will not be used. */
    void withdraw() {
      synchronized (QueryProgress.this) {
        reach(0);
        tasks -= withdrawn ? 0 : 1;
        withdrawn = true;
      }
    }
  }

  synchronized Share add() {
    tasks++;
    return new Share();
  }

  /** Hears how long a task waited for its first turn, or until its query was given up. */
  public synchronized void noteQueued(long nanos) {
    longestQueuedNanos = Math.max(longestQueuedNanos, nanos);
  }

  public synchronized long longestQueuedNanos() {
    return longestQueuedNanos;
  }

  /** From 0 to 1. */
  public synchronized double fraction() {
    return tasks == 0 ? 0 : Math.clamp(done / tasks, 0, 1);
  }
}
