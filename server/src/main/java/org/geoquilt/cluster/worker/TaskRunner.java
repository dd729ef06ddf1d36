package org.geoquilt.cluster.worker;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.cluster.dispatch.TaskReply;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.Plan;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.runtime.FailStop;
import org.geoquilt.scan.StoredColumn;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a task's plan, sends its rows, and says how it ended. */
final class TaskRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

  /** A larger batch is cut up, unless it is one row, since a caller receives from many at once. */
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /** The heap has no room for the pieces of a larger batch beside its rows and its bytes. */
  private static final long MAX_CUT_BYTES = Runtime.getRuntime().maxMemory() / 5;

  /**
   * A longer stored value is sent without being read into the heap. Release 0.3 stored such values,
   * and so did this worker if it had more memory then.
   */
  private static final long MAX_READ_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private final WorkerScope scope;

  TaskRunner(WorkerScope scope) {
    this.scope = scope;
  }

  TaskReply.Outcome run(byte[] plan) {
    try (scope) {
      return Checkpoint.during(
          scope::checkpoint, () -> compute(RecordCodec.of(Plan.class).decode(plan)));
    } catch (RuntimeException | Error e) {
      FailStop.ifBroken(e);
      scope.drainUnsent();
      return outcomeOf(e);
    }
  }

  private TaskReply.Outcome compute(Plan plan) {
    scope.throwIfCancelled();
    try (BatchSource rows = scope.open(plan)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        if (batch.size() > 0) {
          add(batch);
        }
        scope.checkpoint();
      }
      return new TaskReply.Complete();
    }
  }

  /** Sends a batch. Each huge value goes in a batch of its own, since a message has a limit. */
  private void add(Batch batch) {
    Set<UnreadValue> huge = new HashSet<>(0);
    List<Vector> columns = new ArrayList<>(batch.columns());
    columns.replaceAll(
        column ->
            column instanceof StoredColumn stored
                ? stored.withLongValuesUnread(MAX_READ_BYTES, huge::add)
                : column);
    if (huge.isEmpty()) {
      add(batch, encode(batch));
    } else if (huge.size() > 1 && batch.size() > 1) {
      add(batch.take(RowNumbers.range(0, batch.size() / 2)));
      add(batch.take(RowNumbers.range(batch.size() / 2, batch.size())));
    } else {
      RecordCodec.of(Batch.class).encode(new Batch(batch.size(), columns), scope::sendPiece);
      scope.send(new byte[0]);
    }
  }

  /** Cuts it as finely as it can without sending much more: its rows may share a giant. */
  private void add(Batch batch, byte[] encoded) {
    int wanted =
        encoded.length > MAX_BATCH_BYTES && encoded.length < MAX_CUT_BYTES
            ? 2 * Math.ceilDiv(encoded.length, MAX_BATCH_BYTES)
            : 1;
    for (int count = Math.min(wanted, batch.size()); count > 1; count /= 2) {
      List<Piece> pieces = cut(batch, count, encoded.length * 3L / 2);
      if (!pieces.isEmpty()) {
        pieces.forEach(piece -> add(piece.rows, piece.encoded));
        return;
      }
    }
    scope.send(encoded);
  }

  private record Piece(Batch rows, byte[] encoded) {}

  /** None if they would take more bytes than these. */
  private static List<Piece> cut(Batch batch, int count, long mostBytes) {
    List<Piece> pieces = new ArrayList<>();
    int rows = Math.ceilDiv(batch.size(), count);
    long bytes = 0;
    for (int from = 0; from < batch.size() && bytes <= mostBytes; from += rows) {
      Batch some = batch.take(RowNumbers.range(from, Math.min(batch.size(), from + rows)));
      pieces.add(new Piece(some, encode(some)));
      bytes += pieces.getLast().encoded.length;
    }
    return bytes <= mostBytes ? pieces : List.of();
  }

  private static byte[] encode(Batch batch) {
    return RecordCodec.of(Batch.class).encode(batch);
  }

  /** Tells this worker's own troubles, which another replica may not have, from the query's. */
  private TaskReply.Outcome outcomeOf(Throwable failure) {
    return switch (failure) {
      case WorkerScope.MissingException missing -> new TaskReply.Missing(missing.ranges);
      case SqlException error ->
          error.state() == SqlState.DATA_CORRUPTED || error.state() == SqlState.IO_ERROR
              ? new TaskReply.Unable(error.getMessage())
              : new TaskReply.Failed(error.state(), error.getMessage(), error.hint());
      case RpcException _, UncheckedIOException _ -> new TaskReply.Unable(failure.toString());
      case OutOfMemoryError _ ->
          new TaskReply.Failed(
              SqlState.OUT_OF_MEMORY,
              "out of memory on " + scope.node(),
              "Narrow the query, or give the worker more memory.");
      default -> {
        LOG.error("a task of query {} failed", scope.queryId(), failure);
        yield new TaskReply.Failed(
            SqlState.INTERNAL_ERROR,
            "a task failed on " + scope.node() + ": " + failure,
            "This is a bug. That worker's log has the details.");
      }
    };
  }
}
