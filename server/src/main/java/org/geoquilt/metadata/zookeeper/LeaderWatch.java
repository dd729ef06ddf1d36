package org.geoquilt.metadata.zookeeper;

import java.time.Duration;

/**
 * A failure detector by time lost: decides when a follower leaves a leader that is silent, or that
 * is stopped so often that it crawls. ZooKeeper's own timeout sees only single long silences.
 *
 * <p>A leader sends something every 50 ms, whatever its disk does. Each tick in a much longer gap
 * adds to a debt, and each other tick pays a little back. Time is counted in the follower's ticks,
 * so its own pause accuses nobody. A follower that leaves alone only joins again, so the leader
 * falls just when a majority agrees. Thread-safe.
 */
final class LeaderWatch {
  static final Duration TICK = Duration.ofMillis(50);

  /** A gap of up to so many ticks costs nothing. */
  private static final int FREE_TICKS = 5;

  /** One late tick is paid back by so many others. */
  private static final int LATE_TICK = 8;

  /** One silence of 600 ms comes to this, and so do several of 300 ms in quick succession. */
  private static final int MOST_DEBT = 7 * LATE_TICK;

  /**
   * When all servers are starved, no election helps. So a follower leaves only once in so many
   * ticks, or 20 s, after it has used up its spare departures. ZooKeeper's timeout still holds.
   */
  static final int TICKS_TO_EARN_A_DEPARTURE = 400;

  /** A leader that is prompt shows that the servers are not starved, and so earns more. */
  private static final int CREDIT_OF_A_PROMPT_TICK = 3;

  private static final int MOST_CREDIT = 3 * TICKS_TO_EARN_A_DEPARTURE;

  private int quietTicks;
  private int debt;
  private int credit = MOST_CREDIT;

  /** Notes a packet from the leader. */
  synchronized void hear() {
    quietTicks = 0;
  }

  /** Forgets the last leader's debt. */
  synchronized void begin() {
    quietTicks = 0;
    debt = 0;
  }

  /** Counts one tick behind a leader, and returns whether the follower should leave it now. */
  synchronized boolean tick() {
    boolean isPrompt = debt == 0 && quietTicks == 0;
    credit = Math.min(credit + (isPrompt ? CREDIT_OF_A_PROMPT_TICK : 1), MOST_CREDIT);
    boolean isLate = ++quietTicks > FREE_TICKS;
    debt = Math.clamp(debt + (isLate ? LATE_TICK : -1), 0, MOST_DEBT);
    if (debt < MOST_DEBT || credit < TICKS_TO_EARN_A_DEPARTURE) {
      return false;
    }
    credit -= TICKS_TO_EARN_A_DEPARTURE;
    begin();
    return true;
  }
}
