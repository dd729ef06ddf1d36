package org.geoquilt.cluster.write;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.geoquilt.runtime.FailStop;

/**
 * The loads that wait for a gateway's {@link EpochCommitter}, and the thread that runs it while
 * there are any. Each epoch waits for its workers on a thread of its own. Each sender bounds what
 * it has outstanding, and so bounds the queue.
 */
final class EpochQueue {
  private static final int MAX_EPOCH_LOADS = 1024;
  private static final long MAX_EPOCH_BYTES = 4 * UnsortedRows.MAX_BYTES;
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(5);

  private final EpochCommitter committer;
  private final ExecutorService replicators =
      Executors.newCachedThreadPool(threads("replicate epochs").factory());
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition due = lock.newCondition();
  private final Deque<EpochCommitter.Submission> waiting = new ArrayDeque<>();
  private final Deque<EpochCommitter.Round> replicated = new ArrayDeque<>();
  private final EpochPacing pacing = new EpochPacing(System.nanoTime());

  /** How many loads have not had their verdicts. */
  private final AtomicInteger unanswered = new AtomicInteger();

  private boolean running;

  /** How many epochs have begun, and are not finished. */
  private int inFlight;

  EpochQueue(EpochCommitter committer) {
    this.committer = committer;
  }

  private static Thread.Builder threads(String name) {
    return Thread.ofPlatform().daemon().name(name).uncaughtExceptionHandler(FailStop::stop);
  }

  /** Waits for the load's verdict. Every step of an epoch has a time limit. */
  CommitVerdict submit(SmallLoad load) {
    EpochCommitter.Submission submission = new EpochCommitter.Submission(load);
    lock.lock();
    try {
      if (!running) {
        threads("commit epochs").start(this::run);
        running = true;
      }
      waiting.add(submission);
      long now = System.nanoTime();
      pacing.arrived(now, unanswered.incrementAndGet());
      if (waiting.size() == 1 || pacing.delay(now, waiting.size(), inFlight) == 0) {
        due.signal();
      }
    } finally {
      lock.unlock();
    }
    CommitVerdict verdict = submission.verdict.join();
    unanswered.decrementAndGet();
    return verdict;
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
        if (waiting.isEmpty() && inFlight == 0 && now - idleUntil >= 0) {
          running = false;
          return null;
        }
        long delay =
            waiting.isEmpty() ? IDLE_LIMIT.toNanos() : pacing.delay(now, waiting.size(), inFlight);
        if (delay == 0) {
          pacing.started(now);
          inFlight++;
          List<EpochCommitter.Submission> loads = takeLoads();
          return () -> begin(loads);
        }
        boolean _ = Uninterruptibles.awaitUninterruptibly(due, Duration.ofNanos(delay));
      }
      EpochCommitter.Round round = replicated.remove();
      return () -> finish(round);
    } finally {
      lock.unlock();
    }
  }

  private List<EpochCommitter.Submission> takeLoads() {
    List<EpochCommitter.Submission> loads = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && loads.size() < MAX_EPOCH_LOADS && bytes < MAX_EPOCH_BYTES) {
      loads.add(waiting.remove());
      bytes += loads.getLast().load.bytes();
    }
    return loads;
  }

  private void begin(List<EpochCommitter.Submission> loads) {
    EpochCommitter.Round round = committer.begin(loads);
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

  private void finish(EpochCommitter.Round round) {
    List<EpochCommitter.Submission> putOff = committer.finish(round);
    lock.lock();
    try {
      inFlight--;
      putOff.reversed().forEach(waiting::addFirst);
    } finally {
      lock.unlock();
    }
  }
}
