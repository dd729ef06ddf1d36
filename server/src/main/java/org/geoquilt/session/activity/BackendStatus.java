package org.geoquilt.session.activity;

/**
 * One row of {@code pg_stat_activity}. Times are microseconds since 1970, and 0 for none.
 *
 * @param address the client's, with its port
 */
public record BackendStatus(
    int pid,
    String gateway,
    String user,
    String database,
    String address,
    long started,
    Work work,
    boolean waitsForLock) {
  /** What it is doing, or did last. */
  public record Work(
      String applicationName,
      String state,
      String query,
      long transactionStarted,
      long queryStarted,
      long changed) {}
}
