package org.geoquilt.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CpuSharesTest {
  private static final int THREADS = 12;

  private final CpuShares shares = new CpuShares(1);
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean over;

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
                  shares.begin("ann", () -> {});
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
    shares.begin("bob", CpuSharesTest::refuseToWait);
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
    shares.begin("ann", () -> {});
    assertThatThrownBy(
            () -> {
              while (true) {
                CpuShares.pass(CpuSharesTest::refuseToWait);
              }
            })
        .isInstanceOf(IllegalStateException.class);
  }

  private static void refuseToWait() {
    throw new IllegalStateException("it had to wait");
  }
}
