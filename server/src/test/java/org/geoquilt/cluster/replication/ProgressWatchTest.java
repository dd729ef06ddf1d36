package org.geoquilt.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressWatchTest {
  private static final long HALF = ProgressWatch.STANDSTILL.toNanos() / 2;

  private final AtomicLong now = new AtomicLong();
  private final ProgressWatch watch = new ProgressWatch(now::get);

  private void pass(long nanos) {
    now.addAndGet(nanos);
    watch.look();
  }

  @Test
  void testSlowWorkIsAwaitedUntilItStandsStill() {
    CompletableFuture<Void> work = watch.watch(new CompletableFuture<>());
    for (int step = 0; step < 1000; step++) {
      watch.step();
      pass(HALF);
    }
    assertThat(work).isNotDone();

    pass(HALF);
    assertThat(work).isCompletedExceptionally();
  }

  @Test
  void testIdleTimeBeforeTheWorkIsNoStandstill() {
    pass(100 * HALF);
    CompletableFuture<Void> work = watch.watch(new CompletableFuture<>());
    pass(HALF);

    assertThat(work).isNotDone();
  }
}
