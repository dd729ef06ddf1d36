package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.cluster.lock.LockOutcome.GRANTED;
import static org.geoquilt.cluster.lock.LockOutcome.GRANTED_AFTER_CHANGE;
import static org.geoquilt.cluster.lock.LockOutcome.WAITING;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LockTableTest {
  private static final long ANN = 1;
  private static final long BOB = 2;
  private static final long EVE = 3;
  private static final long VERSION = 50;
  private static final long TAKEOVER = 10;

  private final Set<Long> dead = new HashSet<>();
  private long now;
  private final LockTable table = new LockTable(() -> now);

  private LockOutcome acquire(long transaction, int step, long... items) {
    return send(new LockRequest(transaction, step, items, VERSION, true, TAKEOVER));
  }

  private LockOutcome send(LockRequest request) {
    return table.acquire(request, () -> !dead.contains(request.transaction())).getNow(WAITING);
  }

  @Test
  void testWaitersAreServedInOrder() {
    assertThat(acquire(ANN, 0, 7)).isEqualTo(GRANTED);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 0, 7)).isEqualTo(WAITING);
    assertThat(acquire(ANN, 1, 7, 8)).isEqualTo(GRANTED);
    table.release(new LockRelease(ANN, 0, 0));
    assertThat(acquire(EVE, 0, 7)).isEqualTo(WAITING);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(GRANTED);
  }

  @Test
  void testOnlyCommitAfterSnapshotOutdatesIt() {
    acquire(ANN, 0, 7);
    table.release(new LockRelease(ANN, 0, VERSION));
    assertThat(acquire(BOB, 0, 7)).isEqualTo(GRANTED);
    table.release(new LockRelease(BOB, 0, VERSION + 1));
    assertThat(acquire(EVE, 0, 8)).isEqualTo(GRANTED);
    assertThat(acquire(EVE, 1, 7)).isEqualTo(GRANTED_AFTER_CHANGE);
  }

  @Test
  void testPartialReleaseKeepsEarlierLocks() {
    acquire(ANN, 0, 7);
    acquire(ANN, 1, 7, 8);
    table.release(new LockRelease(ANN, 1, 0));
    assertThat(acquire(BOB, 0, 8)).isEqualTo(GRANTED);
    assertThat(acquire(BOB, 1, 7)).isEqualTo(WAITING);
  }

  @Test
  void testTakeoverTimeStartsAnewWithEachHolder() {
    acquire(ANN, 0, 7);
    acquire(BOB, 0, 7);
    acquire(EVE, 0, 7);
    now = TAKEOVER;
    assertThat(acquire(BOB, 0, 7)).isEqualTo(GRANTED);
    assertThat(acquire(EVE, 0, 7)).isEqualTo(WAITING);
    table.release(new LockRelease(ANN, 0, 0));
    assertThat(acquire(EVE, 0, 7)).isEqualTo(WAITING);
  }

  @Test
  void testRequestThatClosesCycleGoesOn() {
    acquire(ANN, 0, 7);
    acquire(BOB, 0, 8);
    acquire(EVE, 0, 9);
    assertThat(acquire(ANN, 1, 8)).isEqualTo(WAITING);
    assertThat(acquire(BOB, 1, 9)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 1, 7)).isEqualTo(GRANTED);
    assertThat(acquire(BOB, 1, 9)).isEqualTo(WAITING);
  }

  @Test
  void testDeadGatewayLosesItsLocks() {
    acquire(ANN, 0, 7);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(WAITING);
    dead.add(ANN);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(GRANTED);
  }

  @Test
  void testOfferTakesOnlyFreeLocks() {
    acquire(ANN, 0, 7);
    assertThat(send(new LockRequest(BOB, 0, new long[] {7, 8}, 0, false, 0))).isEqualTo(GRANTED);
    table.release(new LockRelease(ANN, 0, 0));
    assertThat(acquire(EVE, 0, 7)).isEqualTo(GRANTED);
    assertThat(acquire(EVE, 1, 8)).isEqualTo(WAITING);
  }
}
