package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LockTableTest {
  private static final long ANN = 1;
  private static final long BOB = 2;
  private static final long EVE = 3;
  private static final long TABLE = 9;
  private static final long VERSION = 50;
  private static final LockOutcome GRANTED = new LockOutcome.Unchanged();
  private static final LockOutcome UNCERTAIN = new LockOutcome.Uncertain();
  private static final LockOutcome WAITING = new LockOutcome.Waiting(List.of());

  private final Set<Long> dead = new HashSet<>();
  private final Set<Long> lost = new HashSet<>();
  private LockTable table = new LockTable();

  @BeforeEach
  void open() {
    table.open(VERSION);
  }

  private LockOutcome acquire(long transaction, int number, long... rows) {
    return acquire(transaction, number, LockClaim.ofRows(TABLE, rows));
  }

  private LockOutcome acquire(long transaction, int number, LockClaim claim) {
    return send(new LockRequest(transaction, number, number, List.of(claim), VERSION));
  }

  private LockOutcome send(LockRequest request) {
    return table.acquire(request, gatewayOf(request.transaction())).getNow(WAITING);
  }

  private HolderGateway gatewayOf(long transaction) {
    return new HolderGateway() {
      @Override
      public boolean isListedAsUp() {
        return !dead.contains(transaction);
      }

      @Override
      public boolean isLost() {
        return lost.contains(transaction);
      }
    };
  }

  private void end(long transaction, long version) {
    table.release(LockRelease.atEnd(transaction, version, Map.of()));
  }

  private void tick(int times, long... renewed) {
    for (int tick = 0; tick < times; tick++) {
      Arrays.stream(renewed).forEach(table::renew);
      table.expire();
    }
  }

  @Test
  void testWaitersAreServedInOrder() {
    assertThat(acquire(ANN, 0, 7)).isEqualTo(GRANTED);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 0, 7)).isEqualTo(WAITING);
    assertThat(acquire(ANN, 1, 7, 8)).isEqualTo(GRANTED);
    end(ANN, 0);
    assertThat(acquire(EVE, 0, 7)).isEqualTo(WAITING);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(GRANTED);
  }

  @Test
  void testOnlyItsBlockerPassesAWaiter() {
    acquire(ANN, 0, 7);
    assertThat(acquire(BOB, 0, 7, 8, 9)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 0, 8)).isEqualTo(WAITING);
    assertThat(acquire(ANN, 1, 9)).isEqualTo(GRANTED);
    table.release(LockRelease.ofClaims(BOB, 0, 1));
    assertThat(acquire(EVE, 0, 8)).isEqualTo(GRANTED);
  }

  @Test
  void testPlaceInQueueCausesNoDeadlock() {
    acquire(ANN, 0, 7);
    acquire(EVE, 0, 9);
    assertThat(acquire(BOB, 0, 7, 8)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 1, 8)).isEqualTo(WAITING);
    assertThat(acquire(ANN, 1, 9)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 1, 8)).isEqualTo(GRANTED);
  }

  @Test
  void testOnlyCommitAfterSnapshotOutdatesIt() {
    acquire(ANN, 0, 7);
    end(ANN, VERSION);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(GRANTED);
    end(BOB, VERSION + 1);
    assertThat(acquire(EVE, 0, 8)).isEqualTo(GRANTED);
    assertThat(acquire(EVE, 1, 7)).isInstanceOf(LockOutcome.Changed.class);
  }

  @Test
  void testForgottenChangeIsNotTakenForNone() {
    acquire(ANN, 0, LongStream.rangeClosed(0, RecentChanges.MAX_ITEMS).toArray());
    assertThat(acquire(BOB, 0, 0)).isEqualTo(WAITING);
    end(ANN, VERSION + 1);
    assertThat(acquire(BOB, 0, 0)).isInstanceOf(LockOutcome.Changed.class);
    assertThat(acquire(EVE, 0, 1)).isEqualTo(UNCERTAIN);
  }

  @Test
  void testWaitersFollowAnUpdatedRowInTheirOrder() {
    acquire(ANN, 0, 7);
    acquire(BOB, 0, 7);
    acquire(EVE, 0, 7);
    RowSuccessors moved = new RowSuccessors(new long[] {7}, new long[] {17}, true);
    table.release(LockRelease.atEnd(ANN, VERSION + 1, Map.of(TABLE, moved)));
    assertThat(((LockOutcome.Changed) acquire(BOB, 0, 7)).successors()).containsExactly(17);
    assertThat(acquire(4, 0, 17)).isEqualTo(WAITING);
    assertThat(send(new LockRequest(BOB, 0, 1, List.of(LockClaim.ofRows(TABLE, 17)), VERSION + 1)))
        .isEqualTo(GRANTED);
    end(BOB, 0);
    assertThat(acquire(4, 0, 17)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 0, 7)).isInstanceOf(LockOutcome.Changed.class);
  }

  /** The ids that a grant lists are those that its request had to carry through the last commit. */
  @Test
  void testWaiterCarriesOneIdForEachRowHoweverLongItWaits() {
    int writers = 36;
    int rows = 100;
    long[] found = LongStream.range(0, rows).toArray();
    LongStream.range(0, writers).forEach(writer -> acquire(writer, 0, found));
    long[] ids = found;
    long carried = 0;
    for (int writer = 1; writer < writers; writer++) {
      long[] next = Arrays.stream(ids).map(id -> id + rows).toArray();
      assertThat(table.followedItems()).isEqualTo(rows);
      RowSuccessors moved = new RowSuccessors(ids, next, true);
      table.release(LockRelease.atEnd(writer - 1, VERSION + writer, Map.of(TABLE, moved)));
      LockOutcome.Changed grant = (LockOutcome.Changed) acquire(writer, 0, found);
      assertThat(grant.successors()).contains(next);
      carried += grant.successors().length + grant.changed().length;
      ids = next;
    }
    assertThat(carried).isEqualTo((writers - 1L) * rows);
    assertThat(table.followedItems()).isZero();
  }

  @Test
  void testWaitersForTheOldAndTheNewIdOfARowShareOneQueue() {
    acquire(ANN, 0, 7, 8);
    acquire(BOB, 0, 7);
    LockRequest early =
        new LockRequest(EVE, 0, 0, List.of(LockClaim.ofRows(TABLE, 17, 8)), VERSION + 1);
    assertThat(send(early)).isEqualTo(WAITING);
    commitUpdate(ANN, VERSION + 1, 7, 17);
    assertThat(send(early)).isEqualTo(WAITING);
    commitUpdate(BOB, VERSION + 2, 17, 27);
    assertThat(((LockOutcome.Changed) send(early)).successors()).containsExactly(27);
    assertThat(table.followedItems()).isZero();
  }

  /** A statement that restarts after a doubt locks the old id again, and does not update it. */
  @Test
  void testRowThatChangedInDoubtIsNotTakenForDeleted() {
    acquire(ANN, 0, 7);
    end(ANN, LockRelease.IN_DOUBT);
    acquire(BOB, 0, 7, 17);
    commitUpdate(BOB, VERSION + 2, 17, 27);
    assertThat(acquire(EVE, 0, 7)).isEqualTo(UNCERTAIN);
  }

  private void commitUpdate(long transaction, long version, long oldId, long newId) {
    RowSuccessors moved = new RowSuccessors(new long[] {oldId}, new long[] {newId}, true);
    table.release(LockRelease.atEnd(transaction, version, Map.of(TABLE, moved)));
  }

  @Test
  void testPartialReleaseKeepsEarlierLocks() {
    acquire(ANN, 0, 7);
    acquire(ANN, 1, 7, 8);
    table.release(LockRelease.ofClaims(ANN, 1, 2));
    assertThat(acquire(BOB, 0, 8)).isEqualTo(GRANTED);
    assertThat(acquire(BOB, 1, 7)).isEqualTo(WAITING);
  }

  @Test
  void testLockLastsExactlyAsLongAsItIsRenewed() {
    acquire(ANN, 0, 7);
    acquire(BOB, 0, 7);
    tick(10_000, ANN, BOB);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(WAITING);
    tick(LockTable.LEASE_TICKS, BOB);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(UNCERTAIN);
  }

  @Test
  void testRequestThatClosesCycleFails() {
    acquire(ANN, 0, 7);
    acquire(BOB, 0, 8);
    acquire(EVE, 0, 9);
    assertThat(acquire(ANN, 1, 8)).isEqualTo(WAITING);
    assertThat(acquire(BOB, 1, 9)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 1, 7)).isEqualTo(new LockOutcome.Deadlock());
    assertThat(acquire(BOB, 1, 9)).isEqualTo(WAITING);
    end(EVE, 0);
    assertThat(acquire(BOB, 1, 9)).isEqualTo(GRANTED);
  }

  @Test
  void testDeadGatewayLosesItsLocks() {
    acquire(ANN, 0, 7);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(WAITING);
    dead.add(ANN);
    tick(LockTable.LEASE_TICKS_IF_DOWN + 1, BOB);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(UNCERTAIN);
  }

  @Test
  void testLostGatewayLosesOnlyTheLocksThatSomebodyWaitsFor() {
    acquire(ANN, 0, 7);
    acquire(EVE, 0, 8);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(WAITING);
    table.evictLostBlockersOf(BOB);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(WAITING);

    lost.addAll(List.of(ANN, EVE));
    table.evictLostBlockersOf(BOB);

    assertThat(acquire(BOB, 0, 7)).isEqualTo(UNCERTAIN);
    assertThat(table.renew(EVE)).isEqualTo(1);
  }

  @Test
  void testWholeTableConflictsWithItsRowsButNotWithItsKeys() {
    acquire(ANN, 0, 7);
    assertThat(acquire(BOB, 0, LockClaim.ofAllRows(TABLE))).isEqualTo(WAITING);
    end(ANN, 0);
    assertThat(acquire(BOB, 0, LockClaim.ofAllRows(TABLE))).isEqualTo(GRANTED);
    assertThat(acquire(EVE, 0, LockClaim.ofKeys(TABLE, 7))).isEqualTo(GRANTED);
    assertThat(acquire(EVE, 1, LockClaim.ofRows(TABLE + 1, 7))).isEqualTo(GRANTED);
    assertThat(acquire(EVE, 2, 8)).isEqualTo(WAITING);
    end(BOB, VERSION + 1);
    assertThat(acquire(EVE, 2, 8)).isEqualTo(UNCERTAIN);
  }

  @Test
  void testNewKeeperGrantsNothingBeforeLocksAreDeclared() {
    table = new LockTable();
    assertThat(acquire(BOB, 0, 7)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 0, 8)).isEqualTo(WAITING);
    table.release(LockRelease.ofClaims(ANN, 1, 2));
    table.declare(
        new HeldLocks(ANN, Map.of(0, LockClaim.ofRows(TABLE, 7), 1, LockClaim.ofRows(TABLE, 8))),
        gatewayOf(ANN));
    table.open(VERSION + 1);
    assertThat(acquire(BOB, 0, 7)).isEqualTo(WAITING);
    assertThat(acquire(EVE, 0, 8)).isEqualTo(UNCERTAIN);
  }

  /** Each gateway has doubted its grant and asked again, while its declaration was on its way. */
  @Test
  void testLateDeclarationOfReplacedClaimsCausesNoDeadlock() {
    LockClaim shared = LockClaim.ofAppends(TABLE, false);
    LockClaim alone = LockClaim.ofAppends(TABLE, true);
    assertThat(send(new LockRequest(EVE, 0, 0, List.of(alone), VERSION))).isEqualTo(GRANTED);
    assertThat(send(new LockRequest(ANN, 0, 1, List.of(alone), VERSION))).isEqualTo(WAITING);
    LockRequest insertion = new LockRequest(BOB, 0, 1, List.of(shared), VERSION);
    assertThat(send(insertion)).isEqualTo(WAITING);
    table.declare(new HeldLocks(ANN, Map.of(0, alone)), gatewayOf(ANN));
    table.declare(new HeldLocks(BOB, Map.of(0, shared)), gatewayOf(BOB));
    assertThat(send(insertion)).isEqualTo(WAITING);
    end(EVE, 0);
    end(ANN, 0);
    assertThat(send(insertion)).isEqualTo(GRANTED);
  }

  @Test
  void testLateRequestOfEndedTransactionTakesNoLock() {
    end(ANN, 0);
    assertThat(acquire(ANN, 0, 7)).isEqualTo(new LockOutcome.Forgotten());
    assertThat(acquire(BOB, 0, 7)).isEqualTo(GRANTED);
  }
}
