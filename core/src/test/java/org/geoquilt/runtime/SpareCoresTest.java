package org.geoquilt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SpareCoresTest {
  @Test
  void testTheSecondOfTwoThingsHasRunOnceWhenTheFirstFails() {
    AtomicInteger runs = new AtomicInteger();
    Runnable slow =
        () -> {
          LockSupport.parkNanos(2_000_000);
          runs.incrementAndGet();
        };
    Runnable failing =
        () -> {
          LockSupport.parkNanos(500_000);
          throw new IllegalStateException("failed");
        };
    SpareCores.during(
        cores -> {
          cores.execute(() -> {});
          for (int trial = 1; trial <= 20; trial++) {
            assertThatThrownBy(() -> SpareCores.both(failing, slow)).hasMessage("failed");
            assertThat(runs).hasValue(2 * trial - 1);
            assertThatThrownBy(() -> SpareCores.both(slow, failing)).hasMessage("failed");
          }
          return null;
        });
  }
}
