package org.geoquilt.cluster.worker;

import java.util.function.LongSupplier;

/**
 * What the scheduler knows of a task when it arrives.
 *
 * @param queryAgeNanos how long its query has been running; an age, so clocks need not agree
 * @param queryCpuNanos what its query has had of a worker so far, as far as the sender knows
 * @param narrow whether its query reads few tiles, and so costs the cluster as a whole little
 * @param depth how many other tasks wait for it, each for the next
 * @param reservedBytes the memory that its query holds on this worker
 */
record TaskClaim(
    String user,
    long query,
    long queryAgeNanos,
    long queryCpuNanos,
    boolean narrow,
    int depth,
    LongSupplier reservedBytes) {
  boolean delegated() {
    return depth > 0;
  }
}
