package org.geoquilt.cluster.gateway;

import java.util.List;

/**
 * One row of {@code system.queries}: a query, or a {@link RunningWrite} with all its queries.
 *
 * @param cpuMillis measured on the workers, in all attempts and all delegated tasks
 * @param workers how many worked on it
 * @param exchangedBytes each byte that a worker sent or received for it, once, except result rows
 * @param gatewayCpuMillis spent on optimising the plan and running its last steps
 * @param busiestNodeBytes the most that one node, the gateway included, sent and received, again
 *     except result rows at the gateway
 * @param peakMemoryBytes the most that it had reserved at once on one node
 * @param spilledBytes written to scratch files on all nodes
 * @param tasks attempts of all kinds, those that workers delegated included
 * @param progress from 0 to 1, which only a query that has finished reaches
 * @param retries attempts that were started because another had failed or was slow
 * @param waitsFor the sessions whose locks a waiting write wants
 */
public record QueryStatus(
    long id,
    String user,
    int pid,
    String applicationName,
    String sql,
    State state,
    long snapshot,
    long startedEpochMillis,
    double elapsedMillis,
    double cpuMillis,
    int workers,
    double busiestWorkerCpuMillis,
    long exchangedBytes,
    double gatewayCpuMillis,
    long busiestNodeBytes,
    long peakMemoryBytes,
    long spilledBytes,
    int tasks,
    double progress,
    int retries,
    List<Integer> waitsFor) {
  /** The list keeps so many rows that have ended. */
  public static final int KEPT = 1000;

  /** It keeps many statements, and an INSERT may be of any length. */
  private static final int MAX_SQL_CHARACTERS = 8192;

  static String shortened(String sql) {
    return sql.substring(0, Math.min(sql.length(), MAX_SQL_CHARACTERS));
  }

  /** How far the query has come; {@code system.queries} shows it in lower case. */
  public enum State {
    /** It waits for {@link Admission}. */
    QUEUED,
    RUNNING,
    /** A write waits for a lock. */
    WAITING,
    /** A write has succeeded, and its transaction is still open. */
    UNCOMMITTED,
    /** A query has given its rows, or a write has been committed. */
    FINISHED,
    FAILED,
    CANCELLED,
    /** A write had succeeded, and was then undone with its transaction or savepoint. */
    ROLLED_BACK,
    /** A write's commit was cut off, and may or may not have taken effect. */
    UNKNOWN;

    public boolean hasEnded() {
      return this != QUEUED && this != RUNNING && this != WAITING;
    }
  }
}
