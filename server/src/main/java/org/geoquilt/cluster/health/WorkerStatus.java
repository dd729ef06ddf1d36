package org.geoquilt.cluster.health;

import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcMethod;

/**
 * A worker's sign of life. It does not wait in the queue of tasks.
 *
 * @param cpuNanos of all its tasks since it started
 */
public record WorkerStatus(WorkerLoad load, long cpuNanos) {
  public static final RpcMethod.Unary<EmptyMessage, WorkerStatus> ASK =
      new RpcMethod.Unary<>("query/WorkerStatus", EmptyMessage.class, WorkerStatus.class);
}
