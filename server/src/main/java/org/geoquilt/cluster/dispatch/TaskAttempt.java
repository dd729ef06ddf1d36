package org.geoquilt.cluster.dispatch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.OutgoingCall;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.tiling.routing.TaskEstimate;

/**
 * One task sent to one worker. Its rows are buffered until it is too far ahead of their reader, and
 * then its task waits, without a core. If the client stays away, the attempt is <em>suspended</em>:
 * it ends, and so holds nothing on the worker.
 */
final class TaskAttempt implements AutoCloseable {
  /** How far an attempt whose rows are handed on at once may be ahead of their reader. */
  static final int STREAM_AHEAD_BYTES = 512 << 10;

  /** The bytes of a smaller call take no time worth counting. */
  private static final int SMALL_CALL_BYTES = 64 << 10;

  final String worker;
  final KeyRanges ranges;
  final AttemptBuffer rows;

  private final QueryScope scope;
  private final ResourceUsage.Meter meter;
  private final Backpressure backpressure;
  private final boolean streams;
  private final Consumer<TaskAttempt> whenNews;
  private long meteredBytes;
  private final QueryProgress.Share share;
  private final long started = System.nanoTime();
  private final AtomicInteger arrivals = new AtomicInteger();
  private final AtomicBoolean outstanding = new AtomicBoolean();
  private TaskEstimate estimate;
  private boolean mustAcknowledge;
  private long cpuNanos;
  private int delegated;

  /** Whether a thread of its own receives the replies. It belongs to the event loop. */
  private boolean hasThread;

  private volatile OutgoingCall<Task, TaskReply> call;
  private volatile long lastArrival = started;
  private volatile boolean cancelled;
  private volatile boolean ended;
  private volatile boolean suspended;
  private volatile boolean failedHere;
  private volatile boolean lostWhileRunning;
  private volatile TaskReply.Outcome outcome;
  private volatile TaskReply.Ending lastReport;

  /** The listener hears when it {@link #hasEnded}, and if it streams, when rows have come. */
  TaskAttempt(
      QueryScope scope,
      ResourceUsage.Meter meter,
      Backpressure backpressure,
      boolean streams,
      String worker,
      KeyRanges ranges,
      Consumer<TaskAttempt> whenNews) {
    this.streams = streams;
    this.whenNews = whenNews;
    this.scope = scope;
    this.meter = meter;
    this.backpressure = backpressure;
    this.share = scope.progress().add();
    this.worker = worker;
    this.ranges = ranges;
    this.rows = new AttemptBuffer(scope.memory(), backpressure);
  }

  /** Sends the task. Whatever happens, the attempt then ends. */
  void start(RpcMethod.ServerStreaming<Task, TaskReply> method, Task task, TaskEstimate expected) {
    mustAcknowledge = task.acknowledge();
    estimate = expected;
    scope.dispatcher().peers().sent(worker, estimate.millis());
    outstanding.set(true);
    try {
      call = scope.dispatcher().rpc().open(worker, method, task, this::arrived);
    } catch (RpcException | SqlException e) {
      leaveBacklog();
      scope.throwIfCancelled();
      // Unless this node has no room for it, the worker's address is unknown, or the catalog could
      // not be asked for it.
      outcome =
          e instanceof SqlException noRoom && noRoom.state() == SqlState.OUT_OF_MEMORY
              ? new TaskReply.Failed(noRoom.state(), noRoom.getMessage(), noRoom.hint())
              : unreachable(e);
      announceEnd();
    }
  }

  /** On the event loop. Most tasks send one reply and end, and those need no thread here. */
  private void arrived(OutgoingCall<Task, TaskReply> own) {
    int count = arrivals.incrementAndGet();
    lastArrival = System.nanoTime();

    call = own;
    if (own.hasEnded()) {
      leaveBacklog();
    }
    if (hasThread) {
      return;
    }
    if (own.hasEnded()) {
      announceEnd();
    } else if (count == 2 || own.isFull()) {
      hasThread = true;
      Thread.startVirtualThread(
          () -> {
            outcome = receive();
            announceEnd();
          });
    }
  }

  private void leaveBacklog() {
    if (outstanding.getAndSet(false)) {
      scope.dispatcher().peers().ended(worker, estimate.millis());
    }
  }

  private void announceEnd() {
    ended = true;
    whenNews.accept(this);
  }

  boolean hasEnded() {
    return ended;
  }

  boolean isSuspended() {
    return suspended;
  }

  long elapsedNanos() {
    return System.nanoTime() - started;
  }

  /** How long it took until its last message. */
  long durationNanos() {
    return lastArrival - started;
  }

  TaskEstimate estimate() {
    return estimate;
  }

  /** Returns its own worker's CPU time, once its outcome is known. */
  double cpuMillis() {
    return cpuNanos / 1e6;
  }

  /** Whether it has sent one reply and then ended, as nearly every task that succeeds does. */
  boolean endedAsUsual() {
    return ended && arrivals.get() == 2;
  }

  boolean hasReported() {
    return arrivals.get() > 0;
  }

  /** How many messages it has sent, which is a rough measure of how long it has worked. */
  int reports() {
    return arrivals.get();
  }

  /** Whether its rows may be handed on before it has ended. */
  boolean streams() {
    return streams;
  }

  /** A task that has its core sends something every quarter of a second. */
  long quietNanos() {
    return System.nanoTime() - lastArrival;
  }

  /** Once the attempt has ended. */
  TaskReply.Outcome outcome() {
    if (outcome == null) {
      outcome = receive();
    }
    return outcome;
  }

  private TaskReply.Outcome receive() {
    BatchAssembler batches = new BatchAssembler();
    try {
      for (TaskReply reply = call.next(); reply != null; reply = call.next()) {
        meter.add(reply.usage());
        meterTraffic();
        cpuNanos += reply.usage().nodes().getOrDefault(worker, NodeUsage.NONE).cpuNanos();
        delegated += reply.usage().tasks();
        share.reach(reply.progress());
        keep(batches.add(reply));
        if (reply.ending() != null) {
          return end(reply.ending());
        }
        awaitRoom();
        if (scope.isUnattended() && !call.hasEnded()) {
          return suspend();
        }
      }
      return new TaskReply.Unable("it stopped without saying why");
    } catch (RpcException e) {
      lostWhileRunning =
          !cancelled
              && (call.wasAcknowledged() || (!mustAcknowledge && call.wasLostAfterSending()));
      return unreachable(e);
    } catch (SqlException e) {
      return new TaskReply.Failed(e.state(), e.getMessage(), e.hint());
    } catch (OutOfMemoryError e) {
      return new TaskReply.Failed(SqlState.OUT_OF_MEMORY, "out of memory for a task's rows", null);
    } catch (RuntimeException | InterruptedException e) {
      return new TaskReply.Failed(SqlState.INTERNAL_ERROR, "receiving rows failed: " + e, null);
    } finally {
      backpressure.ended(this);
      meterTraffic();
    }
  }

  /** Bytes count before their rows are handed on, since the query subtracts those of its result. */
  private void meterTraffic() {
    long bytes = call.bytesSent() + call.bytesReceived();
    meter.addCall(scope.node(), worker, bytes - meteredBytes);
    meteredBytes = bytes;
  }

  private void awaitRoom() throws InterruptedException {
    BooleanSupplier reason = () -> cancelled || call.hasEnded() || scope.isUnattended();
    if (streams) {
      rows.awaitReader(STREAM_AHEAD_BYTES, reason);
    } else {
      backpressure.awaitRoom(this, reason);
    }
  }

  private TaskReply.Outcome suspend() {
    suspended = true;
    cancel();
    rows.closeIfUntouched();
    return new TaskReply.Unable("its client stopped reading");
  }

  private void keep(List<byte[]> batches) throws InterruptedException {
    try {
      for (byte[] batch : batches) {
        rows.add(batch);
      }
      if (streams && !batches.isEmpty()) {
        whenNews.accept(this);
      }
    } catch (SqlException e) {
      failedHere = true;
      throw e;
    }
  }

  /** Whether its worker went away when it may have begun; see {@link CrashLimit}. */
  boolean wasLostWhileRunning() {
    return lostWhileRunning;
  }

  /** Whether another replica might not fail so. A disk in trouble may cause any error. */
  boolean mayFareBetterElsewhere(SqlState failure) {
    boolean workerIsDegraded = lastReport != null && lastReport.load().degraded();
    return !failedHere
        && (workerIsDegraded || failure == SqlState.UNAVAILABLE || failure == SqlState.DISK_FULL);
  }

  private TaskReply.Outcome end(TaskReply.Ending ending) {
    lastReport = ending;
    recordEvent();
    scope.dispatcher().peers().heardFrom(worker, ending.load());
    scope.progress().noteQueued(ending.queuedNanos());
    if (arrivals.get() <= 2 && call.bytesSent() + call.bytesReceived() < SMALL_CALL_BYTES) {
      scope.dispatcher().peers().noteTransit(worker, durationNanos() - ending.residenceNanos());
    }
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
    if (!cancelled && lastReport == null) {
      recordEvent();
    }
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

  private void recordEvent() {
    AttemptEvent event = new AttemptEvent();
    if (event.isEnabled()) {
      long sent = scope.queryAgeNanos() - elapsedNanos();
      event.query = scope.queryId();
      event.worker = worker;
      event.sent = NANOSECONDS.toMicros(sent);
      if (lastReport != null) {
        event.answered = NANOSECONDS.toMicros(sent + durationNanos());
        event.resident = NANOSECONDS.toMicros(lastReport.residenceNanos());
        event.queued = NANOSECONDS.toMicros(lastReport.queuedNanos());
        event.cpu = NANOSECONDS.toMicros(cpuNanos);
        event.delegated = delegated;
      }
      event.commit();
    }
  }
}
