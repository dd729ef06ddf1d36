package org.geoquilt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogTest {
  @Test
  void testStepsRunOnceAndInOrderEvenAfterTheirStatement() {
    Backlog backlog = new Backlog();
    List<Integer> ran = new ArrayList<>();
    SpareCores.during(
        cores -> {
          cores.execute(() -> {});
          for (int number = 0; number < 1001; number++) {
            int own = number;
            backlog.add(
                () -> {
                  LockSupport.parkNanos(20_000);
                  Checkpoint.pass();
                  ran.add(own);
                });
          }
          return null;
        });
    backlog.catchUp();

    assertThat(ran).isEqualTo(IntStream.range(0, 1001).boxed().toList());
  }

  @Test
  void testAFailureReachesTheOwnerAfterTheOtherStepsHaveRun() {
    Backlog backlog = new Backlog();
    List<String> ran = new ArrayList<>();
    backlog.add(
        () -> {
          throw new IllegalStateException("failed");
        });
    backlog.add(() -> ran.add("second"));

    assertThatThrownBy(backlog::catchUp).hasMessage("failed");
    assertThat(ran).containsExactly("second");
    backlog.catchUp();
  }

  @Test
  void testFailureOnASpareCoreReachesTheOwnerAfterTheOtherStepsHaveRunOnce() {
    assumeThat(Runtime.getRuntime().availableProcessors()).isGreaterThan(1);
    SpareCores.during(
        cores -> {
          cores.execute(() -> {});
          for (int failuresElsewhere = 0; failuresElsewhere < 20; ) {
            failuresElsewhere += failsOnASpareCore(failuresElsewhere % 4) ? 1 : 0;
          }
          return null;
        });
  }

  /** Adds four steps of which one fails, and says whether another thread has run that one. */
  private static boolean failsOnASpareCore(int failing) {
    Backlog backlog = new Backlog();
    List<Integer> ran = new ArrayList<>();
    CompletableFuture<Thread> failedOn = new CompletableFuture<>();
    assertThatThrownBy(
            () -> {
              for (int number : new int[] {0, 1, 2, 3}) {
                backlog.add(
                    () -> {
                      LockSupport.parkNanos(500_000);
                      ran.add(number);
                      if (number == failing) {
                        failedOn.complete(Thread.currentThread());
                        throw new IllegalStateException("failed");
                      }
                    });
              }
              var _ = failedOn.join();
              backlog.catchUp();
            })
        .hasMessage("failed");
    assertThat(ran).containsExactly(0, 1, 2, 3);
    backlog.catchUp();
    return !failedOn.join().equals(Thread.currentThread());
  }
}
