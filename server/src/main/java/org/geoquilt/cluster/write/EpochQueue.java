package org.geoquilt.cluster.write;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.geoquilt.runtime.FailStop;

/**
 * The loads that wait for a gateway's {@link EpochCommitter}, and the thread that runs it while
 * there are any. Each sender bounds what it has outstanding, and so bounds the queue.
 */
final class EpochQueue {
  private static final int MAX_EPOCH_LOADS = 1024;
  private static final long MAX_EPOCH_BYTES = 4 * UnsortedRows.MAX_BYTES;
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(5);

  private final UnaryOperator<List<EpochCommitter.Submission>> committer;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition due = lock.newCondition();
  private final Deque<EpochCommitter.Submission> waiting = new ArrayDeque<>();
  private final EpochPacing pacing = new EpochPacing(System.nanoTime());

  /** How many loads have not had their verdicts. */
  private final AtomicInteger unanswered = new AtomicInteger();

  private boolean running;

  /** The function is {@link EpochCommitter#commit}. */
  EpochQueue(UnaryOperator<List<EpochCommitter.Submission>> committer) {
    this.committer = committer;
  }

  /** Waits for the load's verdict. Every step of an epoch has a time limit. */
  CommitVerdict submit(SmallLoad load) {
    EpochCommitter.Submission submission = new EpochCommitter.Submission(load);
    lock.lock();
    try {
      if (!running) {
        Thread.ofPlatform()
            .daemon()
            .name("commit epochs")
            .uncaughtExceptionHandler(FailStop::stop)
            .start(this::run);
        running = true;
      }
      waiting.add(submission);
      long now = System.nanoTime();
      pacing.arrived(now, unanswered.incrementAndGet());
      if (waiting.size() == 1 || pacing.delay(now, waiting.size()) == 0) {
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
    List<EpochCommitter.Submission> epoch = next(List.of());
    while (!epoch.isEmpty()) {
      epoch = next(committer.apply(epoch));
    }
  }

  /**
   * Returns the loads of the next epoch, those that were put off first, or none to end the thread.
   */
  private List<EpochCommitter.Submission> next(List<EpochCommitter.Submission> putOff) {
    lock.lock();
    try {
      if (putOff.isEmpty()) {
        awaitDue();
      }
      List<EpochCommitter.Submission> epoch = new ArrayList<>(putOff);
      long bytes = putOff.stream().mapToLong(each -> each.load.bytes()).sum();
      while (!waiting.isEmpty() && epoch.size() < MAX_EPOCH_LOADS && bytes < MAX_EPOCH_BYTES) {
        epoch.add(waiting.remove());
        bytes += epoch.getLast().load.bytes();
      }
      pacing.started(System.nanoTime());
      running = !epoch.isEmpty();
      return epoch;
    } finally {
      lock.unlock();
    }
  }

  private void awaitDue() {
    long idleUntil = System.nanoTime() + IDLE_LIMIT.toNanos();
    while (true) {
      long now = System.nanoTime();
      long delay = waiting.isEmpty() ? idleUntil - now : pacing.delay(now, waiting.size());
      if (delay <= 0) {
        return;
      }
      boolean _ = Uninterruptibles.awaitUninterruptibly(due, Duration.ofNanos(delay));
    }
  }
}
