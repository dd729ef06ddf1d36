package org.geoquilt.cluster.health;

import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.tiling.sampling.WorkProfile;

/**
 * What a worker's tasks have done since the controller last asked.
 *
 * @param cold whether it is in its {@link SlowStart}, when its work says little of its tiles
 */
public record WorkReport(WorkProfile profile, boolean cold) {
  /**
   * Asks for a report.
   *
   * @param traces whether the worker should trace some of its tasks until it is next asked
   */
  public record Request(boolean traces) {}

  public static final RpcMethod.Unary<Request, WorkReport> ASK =
      new RpcMethod.Unary<>("control/Work", Request.class, WorkReport.class);
}
