package org.geoquilt.cluster.write.quorum;

import java.time.Duration;

/**
 * How long a {@link QuorumWriter} waits for each thing.
 *
 * @param unreachable how long a tile may look out of reach
 * @param stall how long nothing at all may move; it ends the wait for a disk that hangs
 * @param witnesses how long the witnesses have before all workers are probed
 * @param thirdReplica the third replica gets this much, and half the time that the other two took
 * @param stragglers the share of all workers, rounded down, whose third replicas are not awaited
 */
public record WritePatience(
    Duration unreachable,
    Duration stall,
    Duration witnesses,
    Duration thirdReplica,
    double stragglers) {
  /** A load outwaits a worker's restart or a small repair. */
  public static final WritePatience LOAD =
      new WritePatience(
          Duration.ofSeconds(8),
          Duration.ofSeconds(18),
          Duration.ofMillis(300),
          Duration.ofMillis(500),
          0);

  /**
   * An epoch is as patient, since only the loads that touch a stalled region wait with it. Among
   * many workers some are always slow, and their rows arrive although nobody waits for them.
   */
  public static final WritePatience EPOCH =
      new WritePatience(
          LOAD.unreachable, LOAD.stall, Duration.ofMillis(50), Duration.ofMillis(30), 0.1);
}
