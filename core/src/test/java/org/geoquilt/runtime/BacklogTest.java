package org.geoquilt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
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
}
