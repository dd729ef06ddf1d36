package org.geoquilt.cluster.write;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.runtime.FailStop;

/**
 * The loads that wait for a gateway's {@link EpochCommitter}, and the thread that runs it while
 * there are any. Each epoch waits for its workers on a thread of its own. Each sender bounds what
 * it has outstanding, and so bounds the queue.
 */
final class EpochQueue {
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(5);

  private final EpochCommitter committer;
  private final ExecutorService replicators =
      Executors.newCachedThreadPool(threads("replicate epochs").factory());
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition due = lock.newCondition();
  private final Deque<Submission> waiting = new ArrayDeque<>();
  private final Deque<EpochRound> replicated = new ArrayDeque<>();
  private final EpochPacing pacing = new EpochPacing(System.nanoTime());

  /** How many loads have not had their verdicts. */
  private final AtomicInteger unanswered = new AtomicInteger();

  private boolean running;

  EpochQueue(EpochCommitter committer) {
    this.committer = committer;
  }

  private static Thread.Builder threads(String name) {
    return Thread.ofPlatform().daemon().name(name).uncaughtExceptionHandler(FailStop::stop);
  }

  /** Returns the verdict to come. Every step of an epoch has a time limit. */
  CompletableFuture<CommitVerdict> submit(SmallLoad load) {
    Submission submission = new Submission(load);
    lock.lock();
    try {
      if (!running) {
        threads("commit epochs").start(this::run);
        running = true;
      }
      waiting.add(submission);
      long now = System.nanoTime();
      pacing.arrived(now, unanswered.incrementAndGet());
      if (waiting.size() == 1 || pacing.delay(now, waiting.size(), committer.movingEpochs()) == 0) {
        due.signal();
      }
    } finally {
      lock.unlock();
    }
    return submission.verdict.whenComplete((_, _) -> unanswered.decrementAndGet());
  }

  GatewayMonitor.Status status() {
    return committer.status();
  }

  private void run() {
    for (Runnable step = nextStep(); step != null; step = nextStep()) {
      step.run();
    }
  }

  /** Waits until an epoch can be finished or begun. Returns null to end the thread. */
  private Runnable nextStep() {
    lock.lock();
    try {
      long idleUntil = System.nanoTime() + IDLE_LIMIT.toNanos();
      while (replicated.isEmpty()) {
        long now = System.nanoTime();
        boolean isIdle = committer.isIdle();
        if (waiting.isEmpty() && isIdle && now - idleUntil >= 0) {
          running = committer.spareLease().exists();
          return running ? committer.spareLease()::drop : null;
        } else if (committer.areHeldDue()) {
          return () -> replicate(committer.beginHeld());
        }
        long delay =
            waiting.isEmpty()
                ? (isIdle ? IDLE_LIMIT : EpochPacing.INTERVAL).toNanos()
                : pacing.delay(now, waiting.size(), committer.movingEpochs());
        if (delay == 0) {
          pacing.started(now);
          List<Submission> loads = Submission.takeEpoch(waiting);
          return () -> replicate(committer.begin(loads));
        }
        boolean _ = Uninterruptibles.awaitUninterruptibly(due, Duration.ofNanos(delay));
      }
      EpochRound round = replicated.remove();
      return () -> finish(round);
    } finally {
      lock.unlock();
    }
  }

  private void replicate(EpochRound round) {
    replicators.execute(
        () -> {
          round.replicate();
          lock.lock();
          try {
            replicated.add(round);
            due.signal();
          } finally {
            lock.unlock();
          }
        });
  }

  private void finish(EpochRound round) {
    List<Submission> putOff = committer.finish(round);
    lock.lock();
    try {
      putOff.reversed().forEach(waiting::addFirst);
    } finally {
      lock.unlock();
    }
  }
}
