package org.geoquilt.cluster.query;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.cluster.rpc.RpcException;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.data.RecordCodec;
import org.geoquilt.data.Rows;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.expression.Checkpoint;
import org.geoquilt.plan.Plan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a task's plan, sends its rows, and says how it ended. */
final class TaskRun {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRun.class);

  /** Rows are sent once there are this many bytes of them, and otherwise with the ending. */
  private static final int MESSAGE_BYTES = 256 << 10;

  /** A larger batch is cut up, unless it is one row, since a caller receives from many at once. */
  private static final int MAX_BATCH_BYTES = 2 << 20;

  private final WorkerScope scope;
  private final List<byte[]> unsent = new ArrayList<>();
  private long unsentBytes;

  TaskRun(WorkerScope scope) {
    this.scope = scope;
  }

  Reply.Outcome run(byte[] plan) {
    try (scope) {
      return Checkpoint.during(
          scope::checkpoint, () -> compute(RecordCodec.of(Plan.class).decode(plan)));
    } catch (RuntimeException | Error e) {
      unsent.clear();
      return outcomeOf(e);
    }
  }

  /** The rows that go with the ending. */
  List<byte[]> lastBatches() {
    return unsent;
  }

  private Reply.Outcome compute(Plan plan) {
    scope.throwIfCancelled();
    try (BatchSource rows = scope.open(plan)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        if (batch.size() > 0) {
          add(batch);
        }
        scope.checkpoint();
      }
      return new Reply.Complete();
    }
  }

  private void add(Batch batch) {
    byte[] encoded = RecordCodec.of(Batch.class).encode(batch);
    if (encoded.length > MAX_BATCH_BYTES && batch.size() > 1) {
      int rows = Math.ceilDiv(batch.size(), 2 * Math.ceilDiv(encoded.length, MAX_BATCH_BYTES));
      for (int from = 0; from < batch.size(); from += rows) {
        add(batch.take(Rows.range(from, Math.min(batch.size(), from + rows))));
      }
      return;
    }
    unsent.add(encoded);
    unsentBytes += encoded.length;
    if (unsentBytes >= MESSAGE_BYTES) {
      scope.send(unsent);
      unsent.clear();
      unsentBytes = 0;
    }
  }

  /** Tells this worker's own troubles, which another replica may not have, from the query's. */
  private Reply.Outcome outcomeOf(Throwable failure) {
    return switch (failure) {
      case WorkerScope.MissingException missing -> new Reply.Missing(missing.ranges);
      case SqlException error ->
          error.state() == SqlState.DATA_CORRUPTED || error.state() == SqlState.IO_ERROR
              ? new Reply.Unable(error.getMessage())
              : new Reply.Failed(error.state(), error.getMessage(), error.hint());
      case RpcException _, UncheckedIOException _ -> new Reply.Unable(failure.toString());
      case OutOfMemoryError _ ->
          new Reply.Failed(
              SqlState.OUT_OF_MEMORY,
              "out of memory on " + scope.node(),
              "Narrow the query, or give the worker more memory.");
      default -> {
        LOG.error("a task of query {} failed", scope.queryId(), failure);
        yield new Reply.Failed(
            SqlState.INTERNAL_ERROR,
            "a task failed on " + scope.node() + ": " + failure,
            "This is a bug. That worker's log has the details.");
      }
    };
  }
}
