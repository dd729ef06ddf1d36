package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class RevivingThreadsTest {
  @Test
  void aThreadThatRunsOutOfMemoryStartsOver() throws InterruptedException {
    AtomicInteger runs = new AtomicInteger();
    AtomicReference<Thread> thread = new AtomicReference<>();
    Runnable task =
        () -> {
          if (runs.incrementAndGet() < 3) {
            throw new OutOfMemoryError("a test");
          }
        };
    RevivingThreads.startedBy(() -> thread.set(Thread.ofPlatform().start(task)));
    thread.get().join();
    assertThat(runs).hasValue(3);
  }
}
