package org.geoquilt.cluster.health;

import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Where a worker's tasks have spent their time since it was last asked.
 *
 * @param cpuNanos by the keys that were being read
 * @param yardstickNanos the CPU time that a fixed piece of work took there meanwhile, or 0
 */
public record WorkProfile(Sample cpuNanos, long yardstickNanos) {
  public static final RpcMethod.Unary<EmptyMessage, WorkProfile> DRAIN =
      new RpcMethod.Unary<>("query/DrainProfile", EmptyMessage.class, WorkProfile.class);
}
