package org.geoquilt.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimersTest {
  @Test
  void testActionsThatBlockHoldUpNoOther() throws InterruptedException {
    int actions = 2 * Runtime.getRuntime().availableProcessors() + 1;
    CountDownLatch begun = new CountDownLatch(actions);
    Runnable waitForAll =
        () -> {
          begun.countDown();
          Uninterruptibles.awaitUninterruptibly(begun);
        };
    for (int action = 0; action < actions; action++) {
      var _ = Timers.after(Duration.ofMillis(1), waitForAll);
    }
    assertThat(begun.await(2, TimeUnit.MINUTES)).isTrue();
  }
}
