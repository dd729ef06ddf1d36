package org.geoquilt.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CpuSharesTest {
  private static final int THREADS = 12;

  private volatile boolean heapIsFilling;
  private final CpuShares shares = new CpuShares(1, () -> heapIsFilling);
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean over;
  volatile byte[] garbage;

  @AfterEach
  void stop() throws InterruptedException {
    over = true;
    CpuShares.end();
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void start(Runnable work) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  shares.begin("ann", false, () -> {});
                  work.run();
                  CpuShares.end();
                }));
  }

  @Test
  void aUsersLongStatementsTakeTurnsAtOneCoreAndAnotherUserNeverWaits()
      throws InterruptedException {
    CountDownLatch hadTurns = new CountDownLatch(THREADS);
    for (int i = 0; i < THREADS; i++) {
      start(
          () -> {
            hadTurns.countDown();
            while (!over) {
              CpuShares.pass(() -> {});
            }
          });
    }
    hadTurns.await();
    while (threads.stream().filter(each -> each.getState() == Thread.State.TIMED_WAITING).count()
        < THREADS - 1) {
      Thread.sleep(1);
    }
    shares.begin("bob", false, CpuSharesTest::refuseToWait);
  }

  @Test
  void aThreadThatBlocksLosesItsPlace() throws InterruptedException {
    Semaphore released = new Semaphore(0);
    CountDownLatch started = new CountDownLatch(THREADS);
    for (int i = 0; i < THREADS; i++) {
      start(
          () -> {
            started.countDown();
            released.acquireUninterruptibly();
          });
    }
    started.await();
    assertThat(threads).allMatch(Thread::isAlive);
    released.release(THREADS);
  }

  @Test
  void aThreadThatWaitsItsTurnCanBeCancelled() {
    for (int i = 0; i < 2; i++) {
      start(
          () -> {
            while (!over) {
              CpuShares.pass(() -> {});
            }
          });
    }
    shares.begin("ann", false, () -> {});
    assertThatThrownBy(
            () -> {
              while (true) {
                CpuShares.pass(CpuSharesTest::refuseToWait);
              }
            })
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void threadsThatComputeWithoutACheckpointKeepTheirPlaces() throws InterruptedException {
    AtomicInteger started = new AtomicInteger();
    for (int i = 0; i < THREADS; i++) {
      start(
          () -> {
            started.incrementAndGet();
            while (!over) {
              Thread.onSpinWait();
            }
          });
    }
    while (started.get() < 8) {
      Thread.sleep(1);
    }
    // Several leases.
    Thread.sleep(500);
    assertThat(started).hasValue(8);
  }

  @Test
  void aThreadThatWaitsInTheOperatingSystemLosesItsPlace() throws Exception {
    CountDownLatch started = new CountDownLatch(THREADS);
    List<Selector> selectors = new ArrayList<>();
    for (int i = 0; i < THREADS; i++) {
      Selector selector = Selector.open();
      selectors.add(selector);
      start(
          () -> {
            started.countDown();
            try (selector) {
              selector.select();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
    started.await();
    selectors.forEach(Selector::wakeup);
  }

  @Test
  void whileManyWaitWithWhatTheyAllocatedAndTheHeapFillsTheirUserStartsNoMore()
      throws InterruptedException {
    int many = 2 * CpuShares.FEWEST_THAT_HOLD_BACK;
    CountDownLatch areLong = new CountDownLatch(many);
    for (int i = 0; i < many; i++) {
      start(
          () -> {
            garbage = new byte[(int) (Runtime.getRuntime().maxMemory() / 128)];
            ThreadMXBean clock = ManagementFactory.getThreadMXBean();
            long start = clock.getCurrentThreadCpuTime();
            while (clock.getCurrentThreadCpuTime() - start < 70_000_000) {
              CpuShares.pass(() -> {});
            }
            areLong.countDown();
            while (!over) {
              CpuShares.pass(() -> {});
            }
          });
    }
    areLong.await();
    shares.begin("ann", false, () -> {});
    heapIsFilling = true;
    shares.begin("bob", false, CpuSharesTest::refuseToWait);
    shares.begin("ann", true, CpuSharesTest::refuseToWait);
    assertThatThrownBy(() -> shares.begin("ann", false, CpuSharesTest::refuseToWait))
        .isInstanceOf(IllegalStateException.class);
  }

  private static void refuseToWait() {
    throw new IllegalStateException("it had to wait");
  }
}
