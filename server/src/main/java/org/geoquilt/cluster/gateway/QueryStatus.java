package org.geoquilt.cluster.gateway;

/**
 * One row of {@code system.queries}.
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
    int retries) {

  /** How far the query has come; {@code system.queries} shows it in lower case. */
  public enum State {
    /** It waits for {@link Admission}. */
    QUEUED,
    RUNNING,
    FINISHED,
    FAILED,
    CANCELLED;

    public boolean hasEnded() {
      return this != QUEUED && this != RUNNING;
    }
  }
}
