package org.geoquilt.console;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.geoquilt.runtime.FailStop;

/**
 * Supervision for a library's threads: one that dies because the heap was full runs its task again.
 * Such an error hits whoever allocates next, and the JDK's HTTP server would stay deaf for good.
 */
final class RevivingThreads extends ThreadGroup {
  private static final Duration PAUSE = Duration.ofMillis(100);

  private RevivingThreads() {
    super("reviving");
  }

  /** Runs something that starts threads, whose tasks must bear being run again. */
  static void startedBy(Runnable starter) {
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().group(new RevivingThreads()).start(starter));
  }

  /** The dying thread itself calls this. */
  @Override
  @SuppressWarnings("DoNotCall")
  public void uncaughtException(Thread thread, Throwable failure) {
    Throwable last = failure;
    while (last instanceof OutOfMemoryError) {
      try {
        Uninterruptibles.sleepUninterruptibly(PAUSE);
        thread.run();
        return;
      } catch (RuntimeException | Error again) {
        last = again;
      }
    }
    FailStop.stop(thread, last);
  }
}
