package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransactionLocksTest {
  private static final long TABLE = 9;

  private final Queue<LockOutcome> outcomes = new ArrayDeque<>();
  private final List<LockRequest> requests = new ArrayList<>();
  private final List<Integer> releasedFrom = new ArrayList<>();
  private long counted;

  private final TransactionLocks locks =
      new TransactionLocks(
          1,
          new LockService() {
            @Override
            public LockOutcome ask(
                TransactionLocks transaction, LockProtocol.Operation request, Runnable onGrant) {
              if (request instanceof LockProtocol.Acquire acquire) {
                requests.add(acquire.request());
              }
              LockOutcome outcome =
                  outcomes.isEmpty() ? new LockOutcome.Unchanged() : outcomes.remove();
              if (outcome instanceof LockOutcome.Grant) {
                onGrant.run();
              }
              return outcome;
            }

            @Override
            public boolean isContended(long table) {
              return true;
            }

            @Override
            public boolean tryShare(TransactionLocks transaction, long table, Runnable onGrant) {
              return false;
            }

            @Override
            public void contend(long transaction, List<Long> tables) {}

            @Override
            public void release(LockRelease release) {
              releasedFrom.add(release.from());
            }

            @Override
            public boolean hasRoomFor(long more) {
              return true;
            }

            @Override
            public void count(long more) {
              counted += more;
            }
          });

  private void lock(LockClaim claim, Runnable checkpoint) {
    assertThat(locks.acquire(List.of(claim), List.of(), 1, checkpoint))
        .isEqualTo(new LockOutcome.Unchanged());
    locks.settle();
  }

  @Test
  void testWaiterAsksAnewWhenTheKeeperIsLost() {
    outcomes.addAll(List.of(new LockOutcome.Waiting(List.of()), new LockOutcome.Forgotten()));
    lock(LockClaim.ofRows(TABLE, 7), () -> {});
    assertThat(requests).extracting(LockRequest::first).containsExactly(0, 1);
    assertThat(requests.getLast().replacedFrom()).isZero();
    assertThat(locks.held().claims()).containsOnlyKeys(1);
  }

  @Test
  void testRestartKeepsTheQueueOfRowsWhoseNewIdsAreUnknown() {
    outcomes.add(new LockOutcome.Uncertain());
    locks.acquire(List.of(LockClaim.ofRows(TABLE, 7)), List.of(), 1, () -> {});
    lock(LockClaim.ofRows(TABLE, 17), () -> {});
    assertThat(locks.held().claims().values())
        .extracting(claim -> claim.items()[0])
        .containsExactlyInAnyOrder(7L, 17L);
  }

  @Test
  void testCancelledWaitWithdrawsOnlyItsOwnRequest() {
    lock(LockClaim.ofRows(TABLE, 7), () -> {});
    outcomes.add(new LockOutcome.Waiting(List.of()));
    Runnable cancel =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> lock(LockClaim.ofRows(TABLE, 8), cancel))
        .isInstanceOf(CancellationException.class);
    assertThat(releasedFrom).containsExactly(1);
  }

  @Test
  void testTooManyRowsEscalateAndTooManyKeysAreOnlyAwaited() {
    long[] many = LongStream.range(0, LockClaim.MAX_ITEMS).toArray();
    lock(LockClaim.ofRows(TABLE, many), () -> {});
    lock(LockClaim.ofRows(TABLE, -1), () -> {});
    lock(LockClaim.ofRows(TABLE, -2), () -> {});
    lock(LockClaim.ofKeys(TABLE, many), () -> {});
    lock(LockClaim.ofKeys(TABLE, -1), () -> {});
    assertThat(requests)
        .extracting(request -> request.claims().getFirst().whole())
        .containsExactly(false, true, false, false);
    assertThat(releasedFrom).containsExactly(3);
    locks.close();
    assertThat(counted).isZero();
  }
}
