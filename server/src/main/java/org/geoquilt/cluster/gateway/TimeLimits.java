package org.geoquilt.cluster.gateway;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * How long a query's client is willing to wait, from when the query is made.
 *
 * @param answer after this long its statement is cancelled
 * @param turn after this long in its gateway's queue it is refused. Once it runs, it may go on
 * @param isUnderWay whether it goes on with a result that has had its turn, and so is not refused
 */
public record TimeLimits(Duration answer, Duration turn, boolean isUnderWay) {
  public static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();
  public static final TimeLimits NONE = new TimeLimits(FOREVER, FOREVER);

  public TimeLimits(Duration answer, Duration turn) {
    this(answer, turn, false);
  }

  /**
   * Returns the longest wait for a turn that is of use under overload. A long queue would otherwise
   * start every query just before its timeout, and answer none.
   */
  Duration usefulWait(Duration ifUnlimited) {
    boolean isUnlimited = turn.equals(FOREVER) && answer.equals(FOREVER);
    return isUnlimited ? ifUnlimited : Comparators.min(turn, answer.dividedBy(2));
  }

  /** Returns the part of the limits that its tasks may spend in the workers' queues. */
  Duration waitOnWorkers() {
    return Comparators.min(turn.dividedBy(2), answer.dividedBy(4));
  }
}
