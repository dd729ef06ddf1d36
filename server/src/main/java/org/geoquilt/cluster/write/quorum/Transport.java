package org.geoquilt.cluster.write.quorum;

import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * One load's network and clock. Requests run in the background; one thread starts and awaits them.
 */
public interface Transport extends AutoCloseable {
  /** Never waits or fails; exactly one report follows. */
  void start(ReplicaRequest request);

  /** The reports that have come, after waiting at most so long for the first. */
  List<ReplicaRequest.Report> await(Duration limit);

  /** Whether any segment is being sorted, or has had bytes accepted since the last call. */
  boolean hasProgressed();

  /**
   * Whether the worker's probes have shown it to copy more rows from its peers since the last call.
   */
  default boolean hasFetched(String worker) {
    return false;
  }

  long nanoTime();

  default WritePatience patience() {
    return WritePatience.LOAD;
  }

  /** Whether the worker has yet to answer an earlier write, and so is not worth waiting for. */
  default boolean isLagging(String worker) {
    return false;
  }

  /** Adds the times of its calls to the event, if it keeps them. */
  default void describeCalls(EpochEvent event) {}

  /** Asks a worker to delete parts that will never commit. It neither waits nor insists. */
  void retract(String worker, Set<Long> parts);

  /** Abandons the requests that are still running. */
  @Override
  void close();
}
