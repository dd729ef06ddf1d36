package org.geoquilt.session.activity;

import java.util.List;

/**
 * One row of {@code pg_stat_activity}. Times are microseconds since 1970, and 0 for none.
 *
 * @param address the client's, with its port
 * @param blockers the sessions whose locks it waits for
 */
public record BackendStatus(
    int pid,
    String gateway,
    String user,
    String database,
    String address,
    long started,
    Work work,
    boolean waitsForLock,
    List<Integer> blockers) {
  /** What it is doing, or did last. */
  public record Work(
      String applicationName,
      String state,
      String query,
      long transactionStarted,
      long queryStarted,
      long changed) {}
}
