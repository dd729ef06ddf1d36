package org.geoquilt.cluster.write.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoadAllowanceTest {
  private static final int LARGE = 1 << 20;
  private static final int LOADS_OF_A_USER = LoadAllowance.MOVING_BYTES / LARGE;

  private long now;
  private final LoadAllowance allowance = new LoadAllowance(LoadAllowance.MOVING_BYTES, () -> now);
  private final List<Runnable> verdicts = new ArrayList<>();

  @Test
  void testHeldLoadsStopOnlyTheLargeLoadsOfTheirOwnUser() {
    assertThat(admitAll("ann")).isEqualTo(LOADS_OF_A_USER);
    assertThat(tryAdmit("bob", LARGE)).as("while those are on their way").isFalse();

    now += LoadAllowance.HELD_AFTER.toNanos();
    assertThat(tryAdmit("bob", LARGE)).isTrue();
    assertThat(tryAdmit("ann", 100)).isTrue();
    assertThat(tryAdmit("ann", LARGE)).isFalse();
  }

  @Test
  void testHeldLoadsOfManyUsersAreBoundedAndGiveAllTheirRoomBack() {
    for (int round = 0; round < 2; round++) {
      int admitted = 0;
      for (int user = 0; user < 7; user++) {
        admitted += admitAll("user " + user);
        now += LoadAllowance.HELD_AFTER.toNanos();
      }
      assertThat(admitted).isEqualTo(5 * LOADS_OF_A_USER);
      verdicts.forEach(Runnable::run);
      verdicts.clear();
    }
  }

  private int admitAll(String user) {
    int admitted = 0;
    while (tryAdmit(user, LARGE)) {
      admitted++;
    }
    return admitted;
  }

  /** The load is cancelled at the second checkpoint of its wait. */
  private boolean tryAdmit(String user, int bytes) {
    AtomicInteger checkpoints = new AtomicInteger();
    Runnable checkpoint =
        () -> {
          if (checkpoints.incrementAndGet() == 2) {
            throw new CancellationException();
          }
        };
    try {
      return verdicts.add(allowance.admit(user, bytes, checkpoint));
    } catch (CancellationException _) {
      return false;
    }
  }
}
