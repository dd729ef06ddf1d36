package org.geoquilt.cluster.dispatch;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Interrupt coalescing: the attempts that have news for the one thread that reads a dispatch.
 * Waking it costs as much as reading a reply, so while it waits for many replies it is woken for
 * several at once.
 */
final class AttemptNews {
  private final Queue<TaskAttempt> attempts = new ArrayDeque<>();
  private int wanted = 1;

  /** Any thread may call this. News of anything but an ordinary end wakes the reader at once. */
  synchronized void add(TaskAttempt attempt) {
    attempts.add(attempt);
    wanted = attempt.endedAsUsual() ? wanted : 1;
    if (attempts.size() >= wanted) {
      notifyAll();
    }
  }

  /** Returns null if there is no news. */
  synchronized TaskAttempt poll() {
    return attempts.poll();
  }

  /**
   * Waits until so many attempts have news, or for so long. It does not wait if any has already.
   */
  synchronized void await(int count, long nanos) throws InterruptedException {
    wanted = attempts.isEmpty() ? count : 1;
    long deadline = System.nanoTime() + nanos;
    for (long left = nanos;
        attempts.size() < wanted && left > 0;
        left = deadline - System.nanoTime()) {
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
  }
}
