package org.geoquilt.cluster.dispatch;

import java.util.List;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;

/**
 * One message from a task. A small task sends only one.
 *
 * @param batches each encoded, so that they can be buffered as they are
 * @param usage what the task and its delegations have used since its last message
 * @param progress how much of its rows the task has read, from 0 to 1
 * @param isContinued whether its only batch is a piece, which the next batch of the call continues
 * @param ending in the last message; null in the others
 */
public record TaskReply(
    List<byte[]> batches,
    ResourceUsage usage,
    double progress,
    boolean isContinued,
    Ending ending) {
  public TaskReply(List<byte[]> batches, ResourceUsage usage, double progress, Ending ending) {
    this(batches, usage, progress, false, ending);
  }

  /**
   * How the attempt ended, and how its worker is faring.
   *
   * @param residenceNanos how long the worker had the task, or {@code Long.MAX_VALUE} if unknown
   * @param queuedNanos how much of that passed before the task's first turn
   */
  public record Ending(Outcome outcome, WorkerLoad load, long residenceNanos, long queuedNanos) {
    public Ending(Outcome outcome, WorkerLoad load) {
      this(outcome, load, Long.MAX_VALUE, 0);
    }
  }

  /** Whether the rows count. */
  public sealed interface Outcome {}

  /** The rows sent are the whole answer for the task's ranges. */
  public record Complete() implements Outcome {}

  /** The worker lacks some table at these keys. It may still answer for the task's other keys. */
  public record Missing(KeyRanges ranges) implements Outcome {}

  /** The worker is unreachable or has a bad disk. Another replica may do better. */
  public record Unable(String reason) implements Outcome {}

  /** The worker is sound, but has too many tasks to take another now. */
  public record Busy() implements Outcome {}

  /** The task had no room for its scratch files, because other queries hold much of it for now. */
  public record Crowded(String message, String hint) implements Outcome {}

  /** The task raised an error. */
  public record Failed(SqlState state, String message, String hint) implements Outcome {}
}
