package org.geoquilt.bench.peak;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** Tells the time in seconds from the start of the timed part. It stands at zero until then. */
final class RunClock {
  private final CountDownLatch started = new CountDownLatch(1);
  private volatile Long startNanos;

  void start() {
    startNanos = System.nanoTime();
    started.countDown();
  }

  double now() {
    Long start = startNanos;
    return start == null ? 0 : (System.nanoTime() - start) / 1e9;
  }

  /** Returns a time of the run, which has started, on the scale of {@link System#nanoTime}. */
  long nanosAt(double time) {
    return startNanos + (long) (time * 1e9);
  }

  /** Waits for the start too. */
  void sleepUntil(double time) throws InterruptedException {
    started.await();
    Thread.sleep(Duration.ofNanos((long) Math.max(0, (time - now()) * 1e9)));
  }

  static double seconds(Duration duration) {
    return duration.toNanos() / 1e9;
  }
}
