package org.geoquilt.tiling.routing;

/**
 * The expected cost of one task, with the part that any task has, whatever its keys.
 *
 * @param shares its size, where 1 is an even share of all keys
 * @param millis the CPU time that a usual worker should need
 * @param isMeasured whether the time follows from earlier tasks of its kind, or else is a guess
 */
public record TaskEstimate(double shares, double millis, boolean isMeasured) {
  /** This is the fixed cost of a task, in even shares of all keys. */
  static final double FIXED_SHARES = 0.1;

  /** A plan of an unknown kind is taken to be as dear as a join that nobody has tuned. */
  static final double GUESSED_MILLIS_PER_SHARE = 50;

  /** A task's question to a peer is small, however many keys it names. */
  public static final TaskEstimate OF_QUESTION = new TaskEstimate(FIXED_SHARES, 1, false);

  /** Returns the estimate for a plan of an unknown kind, over keys of this size. */
  public static TaskEstimate guess(double shares) {
    return of(shares, Double.NaN);
  }

  /** The second argument is NaN for a plan of an unknown kind. */
  static TaskEstimate of(double shares, double millisPerShare) {
    boolean isMeasured = Double.isFinite(millisPerShare);
    double size = FIXED_SHARES + shares;
    return new TaskEstimate(
        size, size * (isMeasured ? millisPerShare : GUESSED_MILLIS_PER_SHARE), isMeasured);
  }

  /** Returns the estimate for each of so many tasks that share this one's keys. */
  public TaskEstimate splitAmong(int tasks) {
    double size = FIXED_SHARES + (shares - FIXED_SHARES) / tasks;
    return new TaskEstimate(size, millis * size / shares, isMeasured);
  }

  /** Returns the estimate for one task that does the work of both. */
  TaskEstimate and(TaskEstimate other) {
    double added = other.shares - FIXED_SHARES;
    return new TaskEstimate(
        shares + added,
        millis + other.millis * added / other.shares,
        isMeasured && other.isMeasured);
  }
}
