package org.geoquilt.runtime;

import com.google.common.base.Throwables;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A pipeline stage: steps that run one at a time and in order, on one of the {@link SpareCores}
 * while their owner goes on. The owner is one thread at a time, and runs them itself if they fall
 * behind, so it never waits for a thread to be scheduled.
 */
public final class Backlog {
  /** Waking a thread costs about as much as a step. */
  private static final int STEPS_WORTH_A_THREAD = 4;

  private static final int MOST_STEPS = 24;

  private final Queue<Runnable> steps = new ConcurrentLinkedQueue<>();
  private final ReentrantLock running = new ReentrantLock();
  private int added;

  /** The lock guards it. */
  private Throwable failure;

  /** Adds a step. It may throw what an earlier one has thrown. */
  public void add(Runnable step) {
    steps.add(step);
    if (++added % STEPS_WORTH_A_THREAD == 0
        && (steps.size() >= MOST_STEPS
            || !(running.isLocked() || SpareCores.tryStart(this::runUnlessRunning)))) {
      catchUp();
    }
  }

  /** Returns once all steps have run, and throws the first failure since the last call. */
  public void catchUp() {
    running.lock();
    try {
      runAll();
      Throwable thrown = failure;
      failure = null;
      if (thrown != null) {
        Throwables.throwIfUnchecked(thrown);
      }
    } finally {
      running.unlock();
    }
  }

  private void runUnlessRunning() {
    if (running.tryLock()) {
      try {
        runAll();
      } finally {
        running.unlock();
      }
    }
  }

  private void runAll() {
    for (Runnable step = steps.poll(); step != null; step = steps.poll()) {
      try {
        step.run();
      } catch (RuntimeException | Error e) {
        failure = failure == null ? e : failure;
      }
    }
  }
}
