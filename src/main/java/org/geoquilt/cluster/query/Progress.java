package org.geoquilt.cluster.query;

/**
 * How far the tasks that a scope has started have come, as the mean of their shares. It steps back
 * when a task is retried or a further stage begins. Thread-safe.
 */
final class Progress {
  private int tasks;
  private double done;

  /** One task's part in it. */
  final class Share {
    private double own;
    private boolean withdrawn;

    void reach(double fraction) {
      synchronized (Progress.this) {
        if (!withdrawn) {
          done += fraction - own;
          own = fraction;
        }
      }
    }

    /** The attempt's rows will not be used. */
    void withdraw() {
      synchronized (Progress.this) {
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

  /** From 0 to 1. */
  synchronized double fraction() {
    return tasks == 0 ? 0 : Math.clamp(done / tasks, 0, 1);
  }
}
