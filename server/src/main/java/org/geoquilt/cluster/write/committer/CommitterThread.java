package org.geoquilt.cluster.write.committer;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.geoquilt.runtime.FailStop;

/**
 * Runs a gateway's {@link CommitSchedule} while that has anything to do. Each epoch waits for its
 * workers on a thread of its own.
 */
public final class CommitterThread {
  private final CommitSchedule schedule;
  private final Semaphore changes = new Semaphore(0);
  private boolean running;

  public CommitterThread(EpochCommitter committer) {
    schedule =
        new CommitSchedule(
            committer,
            System::nanoTime,
            Executors.newCachedThreadPool(threads("replicate epochs").factory()),
            this::wake);
  }

  private static Thread.Builder threads(String name) {
    return Thread.ofPlatform().daemon().name(name).uncaughtExceptionHandler(FailStop::stop);
  }

  public CommitSchedule schedule() {
    return schedule;
  }

  private synchronized void wake() {
    changes.release();
    if (!running) {
      threads("commit epochs").start(this::run);
      running = true;
    }
  }

  private void run() {
    Optional<Duration> pause;
    do {
      changes.drainPermits();
      pause = schedule.step();
      if (pause.isPresent()) {
        boolean _ = Uninterruptibles.tryAcquireUninterruptibly(changes, pause.get());
      }
    } while (pause.isPresent() || goesOn());
  }

  /** A change that has come since the last step began may have been missed by it. */
  private synchronized boolean goesOn() {
    running = changes.availablePermits() > 0;
    return running;
  }
}
