package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BackpressureTest {
  private final Backpressure backpressure = new Backpressure(100);

  /** The intake asks about cancellation only when it is about to make the attempt wait. */
  private boolean mustWait(String attempt) throws InterruptedException {
    AtomicBoolean asked = new AtomicBoolean();
    backpressure.awaitRoom(attempt, () -> !asked.getAndSet(true));
    return asked.get();
  }

  @Test
  void attemptsWaitForASlowReader() throws InterruptedException {
    backpressure.hold(100);
    assertThat(mustWait("a")).isFalse();
    backpressure.hold(1);
    assertThat(mustWait("a")).isTrue();
    backpressure.release(50);
    assertThat(mustWait("a")).isFalse();
  }

  @Test
  void aReaderWithNothingLeftLetsOneAttemptFinish() throws InterruptedException {
    backpressure.hold(101);
    backpressure.readerWaits(true);
    assertThat(mustWait("a")).isFalse();
    backpressure.readerWaits(false);
    assertThat(mustWait("b")).isTrue();
    assertThat(mustWait("a")).isFalse();
    backpressure.ended("a");
    backpressure.readerWaits(true);
    assertThat(mustWait("b")).isFalse();
  }
}
