package org.geoquilt.cluster.dispatch;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.OutgoingCall;
import org.geoquilt.rpc.RpcException;

/**
 * One task sent to one worker. Its rows are buffered as fast as they come, so that a slow client
 * holds up a worker only when the answer is very large.
 */
final class TaskAttempt implements AutoCloseable {
  final String worker;
  final KeyRanges ranges;
  final AttemptBuffer rows;

  private final QueryScope scope;
  private final Backpressure backpressure;
  private final QueryProgress.Share share;
  private final long started = System.nanoTime();
  private final AtomicInteger arrivals = new AtomicInteger();
  private volatile OutgoingCall<Task, TaskReply> call;
  private volatile long lastArrival = started;
  private volatile boolean cancelled;
  private volatile boolean failedHere;
  private volatile boolean workerIsDegraded;
  private volatile TaskReply.Outcome outcome;

  TaskAttempt(QueryScope scope, Backpressure backpressure, String worker, KeyRanges ranges) {
    this.scope = scope;
    this.backpressure = backpressure;
    this.share = scope.progress().add();
    this.worker = worker;
    this.ranges = ranges;
    this.rows = new AttemptBuffer(scope.memory(), backpressure);
  }

  /** Sends the task. Whatever happens, the attempt is then handed over once, when it has ended. */
  void start(Task task, Consumer<TaskAttempt> whenEnded) {
    try {
      call = scope.dispatcher().rpc().open(worker, Task.RUN, task, own -> arrived(own, whenEnded));
    } catch (RpcException | SqlException e) {
      // The worker's address is unknown, or the catalog could not be asked for it.
      outcome = unreachable(e);
      whenEnded.accept(this);
    }
  }

  /** On the event loop. Most tasks send one reply and end, and those need no thread here. */
  private void arrived(OutgoingCall<Task, TaskReply> own, Consumer<TaskAttempt> whenEnded) {
    int count = arrivals.incrementAndGet();
    lastArrival = System.nanoTime();
    call = own;
    if (count <= 2 && own.hasEnded()) {
      whenEnded.accept(this);
    } else if (count == 2) {
      Thread.startVirtualThread(
          () -> {
            outcome = receive();
            whenEnded.accept(this);
          });
    }
  }

  long elapsedNanos() {
    return System.nanoTime() - started;
  }

  /** A task that has its core sends something every quarter of a second. */
  long quietNanos() {
    return System.nanoTime() - lastArrival;
  }

  /** Once the attempt has been handed over. */
  TaskReply.Outcome outcome() {
    if (outcome == null) {
      outcome = receive();
    }
    return outcome;
  }

  private TaskReply.Outcome receive() {
    try {
      for (TaskReply reply = call.next(); reply != null; reply = call.next()) {
        scope.meter().add(reply.usage());
        share.reach(reply.progress());
        keep(reply.batches());
        if (reply.ending() != null) {
          return end(reply.ending());
        }
        backpressure.awaitRoom(this, () -> cancelled || call.hasEnded());
      }
      return new TaskReply.Unable("it stopped without saying why");
    } catch (RpcException e) {
      return unreachable(e);
    } catch (SqlException e) {
      return new TaskReply.Failed(e.state(), e.getMessage(), e.hint());
    } catch (OutOfMemoryError e) {
      return new TaskReply.Failed(SqlState.OUT_OF_MEMORY, "out of memory for a task's rows", null);
    } catch (RuntimeException | InterruptedException e) {
      return new TaskReply.Failed(SqlState.INTERNAL_ERROR, "receiving rows failed: " + e, null);
    } finally {
      backpressure.ended(this);
      scope.meter().addCall(scope.node(), worker, call.bytesSent() + call.bytesReceived());
    }
  }

  private void keep(List<byte[]> batches) throws InterruptedException {
    try {
      for (byte[] batch : batches) {
        rows.add(batch);
      }
    } catch (SqlException e) {
      failedHere = true;
      throw e;
    }
  }

  /** Whether another replica might not fail so. A disk in trouble may cause any error. */
  boolean mayFareBetterElsewhere(SqlState failure) {
    return !failedHere
        && (workerIsDegraded || failure == SqlState.UNAVAILABLE || failure == SqlState.DISK_FULL);
  }

  private TaskReply.Outcome end(TaskReply.Ending ending) {
    workerIsDegraded = ending.load().degraded();
    scope.dispatcher().peers().heardFrom(worker, ending.load());
    // Reads the end of the stream, which would otherwise have to be cancelled.
    call.next();
    return ending.outcome();
  }

  private TaskReply.Outcome unreachable(RuntimeException failure) {
    if (!cancelled) {
      scope.dispatcher().peers().couldNotReach(worker);
    }
    return new TaskReply.Unable(failure.getMessage());
  }

  /** Stops the task if it still runs. Any thread may call this. */
  void cancel() {
    cancelled = true;
    if (call != null) {
      call.close();
    }
  }

  @Override
  public void close() {
    cancel();
    rows.close();
    share.withdraw();
  }
}
