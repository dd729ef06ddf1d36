package org.geoquilt.cluster.write.committer;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.load.Turn;

/**
 * The one order of all loads. Small loads wait here for their epochs, and the others for their
 * {@link Turn}s. Every epoch that is ready commits before the next turn does, so a feed waits for
 * one commit at most, and its next epochs replicate meanwhile. Each sender bounds what it has
 * outstanding, and so bounds the queues.
 *
 * <p>One thread calls {@link #step}, and any may call the rest.
 */
public final class CommitSchedule {
  /** After this long without a load, the committer holds nothing and needs no thread. */
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(5);

  private final EpochCommitter committer;
  private final LongSupplier clock;
  private final Executor background;
  private final Runnable onChange;

  private final Deque<Submission> waiting = new ArrayDeque<>();

  /** These would disturb the search of a turn. */
  private final List<Submission> heldBack = new ArrayList<>();

  private final Deque<EpochRound> replicated = new ArrayDeque<>();
  private final TurnQueue turns = new TurnQueue();
  private final EpochPacing pacing;

  /** How many small loads have not had their verdicts. */
  private final AtomicInteger unanswered = new AtomicInteger();

  private long arrivals;
  private long lastEpochEnded;

  /**
   * The clock counts nanoseconds.
   *
   * @param background runs each epoch's wait for its workers, and its read of the catalog
   * @param onChange is told whenever a step may have become due
   */
  CommitSchedule(
      EpochCommitter committer, LongSupplier clock, Executor background, Runnable onChange) {
    this.committer = committer;
    this.clock = clock;
    this.background = background;
    this.onChange = onChange;
    lastEpochEnded = clock.getAsLong();
    pacing = new EpochPacing(lastEpochEnded);
  }

  /** Returns the verdict to come. Every step of an epoch has a time limit. */
  CompletableFuture<CommitVerdict> submit(SmallLoad load) {
    Submission submission;
    synchronized (this) {
      submission = new Submission(load, arrivals++);
      waiting.add(submission);
      pacing.arrived(clock.getAsLong(), unanswered.incrementAndGet());
    }
    onChange.run();
    return submission.verdict.whenComplete((_, _) -> unanswered.decrementAndGet());
  }

  /** Returns what completes when the turn is granted. The supplier must not block. */
  CompletableFuture<Void> ask(Turn turn, BooleanSupplier isHolderSilent) {
    CompletableFuture<Void> grant;
    synchronized (this) {
      grant = turns.ask(turn, arrivals++, isHolderSilent);
    }
    onChange.run();
    return grant;
  }

  void end(long turn) {
    synchronized (this) {
      turns.end(turn);
    }
    onChange.run();
  }

  GatewayMonitor.Status status() {
    return committer.status();
  }

  /**
   * Takes the step that is due, if any is. It returns when the next may be due unless something
   * changes, and nothing if the committer is at rest.
   */
  Optional<Duration> step() {
    Optional<Runnable> due;
    synchronized (this) {
      long now = clock.getAsLong();
      due = nextStep(now);
      if (due.isEmpty()) {
        return pause(now);
      }
    }
    due.get().run();
    return Optional.of(Duration.ZERO);
  }

  private Optional<Runnable> nextStep(long now) {
    turns.expire(now);
    if (!turns.isAnyCommitting() && !replicated.isEmpty() && !beginsBeforeCommit(now)) {
      EpochRound round = replicated.remove();
      return Optional.of(() -> finish(round));
    }
    sortOutWaiting();
    turns.grant(now, this::awaitsLoads);
    if (turns.isAnyCommitting()) {
      committer.noteYielding();
    }
    if (committer.areHeldDue()) {
      return Optional.of(() -> replicate(committer.beginHeld()));
    } else if (!waiting.isEmpty() && delayOfNextEpoch(now) == 0) {
      pacing.started(now);
      List<Submission> loads = Submission.takeEpoch(waiting);
      return Optional.of(() -> replicate(committer.begin(loads)));
    }
    return Optional.empty();
  }

  /**
   * An epoch that is due replicates while the one before it commits. Several that are ready commit
   * first, or their queue would never get shorter.
   */
  private boolean beginsBeforeCommit(long now) {
    return replicated.size() == 1
        && turns.isEmpty()
        && !waiting.isEmpty()
        && delayOfNextEpoch(now) == 0
        && committer.hasForecast();
  }

  /** Leaves exactly those loads waiting that no turn holds back. */
  private void sortOutWaiting() {
    heldBack.reversed().forEach(waiting::addFirst);
    heldBack.clear();
    if (!turns.isEmpty()) {
      waiting.removeIf(each -> turns.holdsBack(each) && heldBack.add(each));
    }
  }

  /** An epoch that waits out a stall is not waited for. At worst it costs another search. */
  private boolean awaitsLoads(Turn turn, long position) {
    return Stream.concat(
            Stream.concat(waiting.stream(), heldBack.stream())
                .filter(each -> each.position < position)
                .map(each -> each.load),
            committer.movingLoads())
        .anyMatch(turn::isDisturbedBy);
  }

  private long delayOfNextEpoch(long now) {
    return pacing.delay(now, waiting.size(), committer.movingEpochs());
  }

  private Optional<Duration> pause(long now) {
    long tick = GatewayMonitor.TICK.toNanos();
    if (!waiting.isEmpty()) {
      return Optional.of(Duration.ofNanos(Math.min(tick, delayOfNextEpoch(now))));
    } else if (!turns.isEmpty() || !heldBack.isEmpty() || !committer.isIdle()) {
      return Optional.of(GatewayMonitor.TICK);
    } else if (now - lastEpochEnded < IDLE_LIMIT.toNanos()) {
      return Optional.of(IDLE_LIMIT.minusNanos(now - lastEpochEnded));
    }
    committer.rest();
    return Optional.empty();
  }

  private void replicate(EpochRound round) {
    List<Runnable> steps =
        round.admission().lacksState()
            ? List.of(round::replicate, round.admission()::readAhead)
            : List.of(round::replicate);
    AtomicInteger unfinished = new AtomicInteger(steps.size());
    for (Runnable step : steps) {
      background.execute(
          () -> {
            step.run();
            if (unfinished.decrementAndGet() == 0) {
              synchronized (this) {
                replicated.add(round);
              }
              onChange.run();
            }
          });
    }
  }

  private void finish(EpochRound round) {
    List<Submission> putOff = committer.finish(round);
    synchronized (this) {
      putOff.reversed().forEach(waiting::addFirst);
      lastEpochEnded = clock.getAsLong();
    }
  }
}
