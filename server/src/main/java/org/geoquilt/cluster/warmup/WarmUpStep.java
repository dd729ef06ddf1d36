package org.geoquilt.cluster.warmup;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How the steps of a warm-up end: by a checkpoint that throws, and without failing their caller.
 */
final class WarmUpStep {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpStep.class);

  private WarmUpStep() {}

  /** Returns a checkpoint that also throws once the time is up. */
  static Runnable until(Duration limit, Runnable checkpoint) {
    long deadline = System.nanoTime() + limit.toNanos();
    return () -> {
      checkpoint.run();
      require(System.nanoTime() - deadline < 0, "its time is up");
    };
  }

  static void require(boolean mayGoOn, String otherwise) {
    if (!mayGoOn) {
      throw new CancellationException(otherwise);
    }
  }

  static void attempt(String what, Runnable step) {
    try {
      step.run();
    } catch (CancellationException e) {
      LOG.debug("stopped {}: {}", what, e.getMessage());
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.info("gave up {}: {}", what, e.toString());
    }
  }

  static long millisSince(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos).toMillis();
  }
}
