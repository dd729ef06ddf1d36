package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private final AtomicLong nanos = new AtomicLong();
  private final PauseDetector detector = new PauseDetector(nanos::get);

  private boolean isReadyAfter(int millis) {
    nanos.addAndGet(Duration.ofMillis(millis).toNanos());
    return detector.whyNotReady().isEmpty();
  }

  @Test
  void testNodeThatDoesNotTickIsReady() {
    assertThat(isReadyAfter(60_000)).isTrue();
  }

  @Test
  void testProcessThatKeepsStoppingIsNeverReady() {
    detector.tick();
    for (int round = 0; round < 10; round++) {
      assertThat(isReadyAfter(900)).isFalse();
      assertThat(isReadyAfter(250)).isFalse();
    }
    assertThat(isReadyAfter(100)).isTrue();
  }

  @Test
  void testShortPausesCostNothingAndALongOneASecond() {
    detector.tick();
    assertThat(isReadyAfter(499)).isTrue();
    assertThat(isReadyAfter(60_000)).isFalse();
    assertThat(isReadyAfter(450)).isFalse();
    assertThat(isReadyAfter(450)).isFalse();
    assertThat(isReadyAfter(100)).isTrue();
  }
}
