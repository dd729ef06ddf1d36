package org.geoquilt.cluster.dispatch;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.routing.ReaderChoice;
import org.geoquilt.tiling.routing.ReplicaSelector;
import org.geoquilt.tiling.routing.ReplicaSelector.Division;
import org.geoquilt.tiling.routing.TaskEstimate;

/**
 * Scatter-gather with task-level retries and hedged requests: the rows of one plan over some keys,
 * from exactly one complete attempt for each key.
 *
 * <p>Every key is either <em>answered</em>, by one accepted attempt, or in at least one running
 * attempt, and never both. Accepting an attempt therefore stops every other that shares a key with
 * it, and keys that are left in no attempt are sent out again. All decisions are made by the thread
 * that reads the rows; only {@link #cancel} is for other threads.
 *
 * <p>Where the plan allows, a reader that has no rows follows an attempt that still runs. That too
 * stops its rivals. If it is not accepted in the end, the {@link ResultStream} makes up for it.
 */
final class Dispatch implements BatchSource {
  /**
   * It looks for stragglers this often at first, and less often the longer it or its like have run.
   */
  private static final long LEAST_TICK_NANOS = Duration.ofMillis(25).toNanos();

  private static final long TICK_FOR_STRAGGLERS_NANOS = Duration.ofMillis(8).toNanos();
  private static final long MOST_TICK_NANOS = Duration.ofMillis(150).toNanos();
  private static final int TICKS_PER_AGE = 10;

  /** The reader is woken when one in so many of the running attempts has ended. */
  private static final int RUNNING_PER_NEWS = 8;

  private static final long BUFFER_AHEAD_BYTES = 1L << 30;

  private final QueryScope scope;
  private final Dispatcher dispatcher;
  private final TaskTemplate template;
  private final KeyRouting routing;
  private final Hedger hedger;
  private final CrashLimit crashLimit;
  private final ResourceUsage.Meter meter;
  private final Backpressure backpressure = new Backpressure(BUFFER_AHEAD_BYTES);
  private final Set<TaskAttempt> running = ConcurrentHashMap.newKeySet();
  private final AttemptNews news = new AttemptNews();
  private final RetryRounds rounds = new RetryRounds();
  private final ResultStream result;
  private final MemoryReservation planMemory;
  private boolean hasHedged;

  private final long started = System.nanoTime();
  private long lastTick = started;

  Dispatch(QueryScope scope, TaskTemplate template) {
    this.scope = scope;
    this.dispatcher = scope.dispatcher();
    this.template = template;
    this.result = new ResultStream(scope);
    this.planMemory = template.reserve(scope.memory());
    this.crashLimit = new CrashLimit(scope);
    this.meter = scope.dispatchMeter();
    this.routing = scope.newRouting(template.narrow());
    this.hedger = new Hedger(dispatcher, routing, template.narrow(), running, this::hedge);
  }

  /** Sends the keys to their replicas. */
  void start(KeyRanges ranges) {
    send(ranges);
  }

  /** The same for a gateway's stage, with what such plans have cost on each worker. */
  void start(KeyRanges all, PlanCosts.OfKind costs) {
    routing.learnIn(costs);
    KeyRanges ranges = template.narrow() ? all : launchOnCopies(all);
    Division division = routing.divide(ranges);
    division
        .shares()
        .forEach((worker, keys) -> launchOnCores(worker, keys, division.estimates().get(worker)));
    KeyRanges rest = KeyRouting.rest(ranges, division);
    if (!rest.isEmpty()) {
      send(rest);
    }
  }

  /**
   * Returns the keys that are left for the replicas. These tasks go first, so that a reader's own
   * region then goes to one of its mirrors.
   */
  private KeyRanges launchOnCopies(KeyRanges ranges) {
    KeyRanges left = ranges;
    for (ReadCopy copy : routing.readCopies()) {
      Optional<ReaderChoice> choice = routing.chooseReader(copy, ranges);
      if (choice.isPresent()) {
        launch(choice.get().worker(), choice.get().keys(), choice.get().estimate());
        left = left.minus(choice.get().keys());
      }
    }
    return left;
  }

  /** The reader of a stream sets its pace, and may want few rows, so more cores would not help. */
  private void launchOnCores(String worker, KeyRanges share, TaskEstimate estimate) {
    List<KeyRanges> pieces =
        template.streams() ? List.of(share) : routing.amongCores(worker, share, estimate);
    pieces.forEach(piece -> launch(worker, piece, estimate.splitAmong(pieces.size())));
  }

  /**
   * Sends all the keys to one worker, and to their replicas only if it is suspect or fails. A
   * shuffle does this once for each partition, and finds its shuffle files again only if the keys
   * are divided alike each time.
   */
  void start(KeyRanges ranges, String worker) {
    routing.ignoreLoad();
    if (routing.sharesEvenly() || dispatcher.peers().health().usable().contains(worker)) {
      launch(worker, ranges);
    } else {
      send(ranges);
    }
  }

  /**
   * The same, for rows that the worker has made already, and that any other would have to make
   * again. So it is asked even if suspect, and hedged only when it has long been silent.
   */
  void startAtMemo(KeyRanges ranges, String worker) {
    hedger.readsMemo();
    routing.ignoreLoad();
    launch(worker, ranges);
  }

  @Override
  public Batch next() {
    while (true) {
      scope.checkpoint();
      settleNews();
      Batch batch = result.poll();
      if (batch != null) {
        return batch;
      } else if (running.isEmpty()) {
        if (template.delivery() == TaskTemplate.Delivery.AT_ONCE) {
          result.requireAllReplayed();
        }
        return null;
      } else if (!template.streams() || !followAnother()) {
        awaitNews();
      }
    }
  }

  /** Returns whether any running attempt has rows. */
  private boolean followAnother() {
    for (TaskAttempt attempt : running) {
      if (attempt.rows.hasUnread()) {
        if (result.follow(attempt.rows)) {
          stopRivals(attempt);
        }
        return true;
      }
    }
    return false;
  }

  private void awaitNews() {
    long relaxed = Math.max(lastTick - started, hedger.usualNanos()) / TICKS_PER_AGE;
    long least = hedger.awaitsStragglers() ? TICK_FOR_STRAGGLERS_NANOS : LEAST_TICK_NANOS;
    long tick = Math.clamp(relaxed, least, MOST_TICK_NANOS);
    backpressure.readerWaits(true);
    // A reader of a stream may need no more rows than the first that come.
    int count = template.streams() ? 1 : Math.ceilDiv(running.size(), RUNNING_PER_NEWS);
    scope.await(
        () -> {
          news.await(count, tick);
          return null;
        });
    backpressure.readerWaits(false);
    settleNews();
    long now = System.nanoTime();
    if (now - lastTick >= tick) {
      lastTick = now;
      hedger.findRedundant().ifPresent(this::withdraw);
      hedger.hedgeStragglers();
      if (hedger.isLeftWithHungReplica() && rounds.nextBesideSilence(now)) {
        routing.follow(scope.await(dispatcher.directory()::refreshLayout));
        routing.clearFailures();
      }
    }
  }

  private void settleNews() {
    for (TaskAttempt attempt = news.poll(); attempt != null; attempt = news.poll()) {
      settle(attempt);
    }
  }

  /** Stops an attempt all of whose keys are in other running attempts. */
  private void withdraw(TaskAttempt attempt) {
    running.remove(attempt);
    giveUp(attempt);
  }

  private void settle(TaskAttempt attempt) {
    if (!attempt.hasEnded() || !running.remove(attempt)) {
      return;
    }
    if (attempt.isSuspended()) {
      giveUp(attempt);
      scope.awaitAdmission(template.narrow());
      launch(attempt.worker, attempt.ranges);
      return;
    }
    switch (attempt.outcome()) {
      case TaskReply.Complete _ -> accept(attempt);

      case TaskReply.Missing(KeyRanges ranges) -> {
        dispatcher.peers().lackedRows(attempt.worker);
        routing.follow(scope.await(dispatcher.directory()::refreshLayout));
        retry(attempt, ranges, "it lacks rows of this snapshot");
      }
      case TaskReply.Unable(String reason) -> {
        if (attempt.wasLostWhileRunning()) {
          crashLimit.afterLoss(attempt);
        }
        retry(attempt, attempt.ranges, reason);
      }
      case TaskReply.Busy _ -> {
        rounds.noteBusy();
        giveUp(attempt);
        crashLimit.afterRefusal(attempt.ranges);
        retry(attempt, attempt.ranges, "it has too many tasks");
      }
      case TaskReply.Crowded(String message, String hint) -> {
        rounds.noteCrowded(new SqlException(SqlState.DISK_FULL, message, hint, null));
        retry(attempt, attempt.ranges, message);
      }
      case TaskReply.Failed(SqlState state, String message, String hint) -> {
        SqlException error = new SqlException(state, message, hint, null);
        if (!attempt.mayFareBetterElsewhere(state)) {
          attempt.close();
          throw error;
        }
        rounds.noteError(error);
        retry(attempt, attempt.ranges, message);
      }
    }
  }

  private void accept(TaskAttempt winner) {
    result.accept(winner.rows);
    hedger.accepted(winner);
    routing.completed(winner, template.narrow());

    stopRivals(winner);
    // A stream's tasks wait for their reader, which no routing changes.
    if (running.isEmpty() && !template.streams()) {
      routing.allCompleted();
    }
  }

  private void stopRivals(TaskAttempt winner) {
    if (!hasHedged) {
      return;
    }
    KeyRanges dropped = KeyRanges.NONE;
    for (TaskAttempt rival : List.copyOf(running)) {
      if (!rival.equals(winner) && rival.ranges.intersects(winner.ranges)) {
        running.remove(rival);
        giveUp(rival);
        dropped = dropped.union(rival.ranges);
      }
    }
    resend(dropped.minus(winner.ranges));
  }

  private void giveUp(TaskAttempt attempt) {
    try (attempt) {
      attempt.cancel();
      result.giveUp(attempt.rows);
    }
  }

  private void retry(TaskAttempt attempt, KeyRanges failedKeys, String reason) {
    giveUp(attempt);
    scope.noteRetry(attempt.worker, reason);
    routing.exclude(attempt.worker, failedKeys, reason);
    resend(attempt.ranges);
  }

  /** Sends those of the keys that no running attempt has. */
  private void resend(KeyRanges ranges) {
    KeyRanges orphans = ranges;
    for (TaskAttempt attempt : running) {
      orphans = orphans.minus(attempt.ranges);
    }
    int before = running.size();
    send(orphans);
    meter.addRetries(running.size() - before);
  }

  private void send(KeyRanges ranges) {
    KeyRanges left = launch(ranges, routing.divide(ranges));
    while (!left.isEmpty()) {
      routing.follow(scope.await(dispatcher.directory()::refreshLayout));
      left = launch(left, routing.divide(left));
      Division lastResort = routing.divideAmongAll(left);
      if (!left.isEmpty() && rounds.waitsForRoom()) {
        // A task on a hung disk would keep the shuffle files that it reads, and so their room.
        pauseOrGiveUp(lastResort);
        continue;
      }
      left = launch(left, lastResort);
      if (!left.isEmpty()) {
        // Parts that were merged or removed since the snapshot did not move with their tiles.
        left = launch(left, routing.divideAmongAll(left, scope.pinnedLayout()));
      }
      if (!left.isEmpty()) {
        pauseOrGiveUp(lastResort);
      }
    }
  }

  private void pauseOrGiveUp(Division division) {
    Duration pause =
        rounds.next(
            System.nanoTime(),
            () -> routing.unavailable(division.stranded().getFirst(), scope.tableNames(template)));
    scope.await(
        () -> {
          Thread.sleep(pause);
          return null;
        });
    routing.clearFailures();
  }

  private void hedge(Division division) {
    hasHedged = true;
    launch(division);
    meter.addRetries(division.shares().size());
  }

  /** Starts the division's shares, and returns the keys that are in none. */
  private KeyRanges launch(KeyRanges ranges, Division division) {
    launch(division);
    return KeyRouting.rest(ranges, division);
  }

  private void launch(Division division) {
    division
        .shares()
        .forEach((worker, keys) -> launch(worker, keys, division.estimates().get(worker)));
  }

  private void launch(String worker, KeyRanges ranges) {
    launch(worker, ranges, TaskEstimate.guess(ReplicaSelector.sharesIn(scope.layout(), ranges)));
  }

  private void launch(String worker, KeyRanges ranges, TaskEstimate ofKeys) {
    TaskEstimate estimate = scope.estimate(ofKeys);
    TaskAttempt attempt =
        new TaskAttempt(scope, meter, backpressure, template.streams(), worker, ranges, news::add);
    attempt.start(
        crashLimit.methodFor(ranges),
        scope.task(template, ranges, estimate.millis(), crashLimit.hasSeenLoss(ranges)),
        estimate);
    running.add(attempt);
    meter.addTask();
    scope.throwIfCancelled();
  }

  /** Any thread may ask. */
  boolean hasRunning(Predicate<TaskAttempt> test) {
    return running.stream().anyMatch(attempt -> !attempt.hasEnded() && test.test(attempt));
  }

  /** Stops the running tasks. The scope must already be cancelled, or they would be retried. */
  void cancel() {
    for (TaskAttempt attempt : running) {
      if (!attempt.hasReported()) {
        scope.progress().noteQueued(attempt.elapsedNanos());
      }
      attempt.cancel();
    }
  }

  @Override
  public void close() {
    running.forEach(TaskAttempt::close);
    running.clear();
    result.close();
    planMemory.close();
    scope.forget(this);
  }
}
