package org.geoquilt.bench.peak;

import java.time.Duration;

/** Tells the time in seconds from the start of the timed part. It stands at zero until then. */
final class RunClock {
  private volatile Long startNanos;

  void start() {
    startNanos = System.nanoTime();
  }

  double now() {
    Long start = startNanos;
    return start == null ? 0 : (System.nanoTime() - start) / 1e9;
  }

  void sleepUntil(double time) throws InterruptedException {
    Thread.sleep(Duration.ofNanos((long) Math.max(0, (time - now()) * 1e9)));
  }

  static double seconds(Duration duration) {
    return duration.toNanos() / 1e9;
  }
}
