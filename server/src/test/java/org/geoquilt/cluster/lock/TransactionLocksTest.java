package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class TransactionLocksTest {
  private final Queue<LockOutcome> outcomes = new ArrayDeque<>();
  private final List<Integer> releasedFrom = new ArrayList<>();
  private final LockServer server =
      new LockServer() {
        @Override
        public LockOutcome acquire(LockRequest request) {
          return outcomes.remove();
        }

        @Override
        public void release(LockRelease release) {
          releasedFrom.add(release.fromStep());
        }
      };
  private final TransactionLocks locks = new TransactionLocks(() -> server);

  private boolean acquire(Runnable checkpoint) {
    return locks.acquire(new long[] {7}, 1, Duration.ZERO, checkpoint);
  }

  @Test
  void testWaiterMustRestartWhenTheServerIsLost() {
    outcomes.addAll(List.of(LockOutcome.WAITING, LockOutcome.UNANSWERED));
    assertThat(acquire(() -> {})).isFalse();
  }

  @Test
  void testCancelledWaitWithdrawsOnlyItsOwnRequest() {
    outcomes.addAll(List.of(LockOutcome.GRANTED, LockOutcome.WAITING));
    assertThat(acquire(() -> {})).isTrue();
    Runnable cancel =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> acquire(cancel)).isInstanceOf(CancellationException.class);
    assertThat(releasedFrom).containsExactly(1);
  }
}
