package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two gateways' locks, driven without their background jobs, over real calls and a catalog. */
class GatewayLocksTest {
  private static final List<LockClaim> ROW = List.of(LockClaim.ofRows(9, 7));

  @AutoClose private final TestCluster cluster = new TestCluster(2);
  private final GatewayLocks first = serveBeside("worker-1");
  private final GatewayLocks second = serveBeside("worker-2");

  private GatewayLocks serveBeside(String name) {
    GatewayLocks locks = new GatewayLocks(name, cluster.catalog(), cluster.node(name).client());
    locks.serveOn(cluster.node(name).server());
    return locks;
  }

  /** Locks the row, or throws instead of waiting. */
  private LockOutcome.Grant lock(TransactionLocks locks) {
    LockOutcome.Grant grant =
        locks.acquire(
            ROW,
            List.of(),
            cluster.catalog().latest().version(),
            () -> {
              throw new CancellationException();
            });
    locks.settle();
    return grant;
  }

  /** A new keeper asks only the members that are gateways, so it misses these. */
  @Test
  void testLocksThatANewKeeperHasMissedAreDeclaredAtTheNextRenewal() {
    lock(first.begin(1));
    cluster
        .catalog()
        .lockKeeper()
        .tryReplace(
            cluster.catalog().lockKeeper().read(),
            new LockKeeperTerm(cluster.catalog().newId(), "gone"));
    second.begin(1).acquire(List.of(LockClaim.ofRows(9, 8)), List.of(), 0, () -> {});
    first.maintainKeeper();
    first.renew();
    assertThat(cluster.catalog().lockKeeper().read().gateway()).isEqualTo("worker-2");
    assertThatThrownBy(() -> lock(second.begin(1))).isInstanceOf(CancellationException.class);
  }

  @Test
  void testChangeThatAForcedRecoveryHasLostOutdatesNothing() {
    try (TransactionLocks lost = first.begin(1)) {
      lock(lost);
      lost.noteCommit(1_000_000, Map.of());
    }
    try (TransactionLocks waiter = second.begin(1)) {
      assertThat(waiter.acquire(ROW, List.of(), 999_999, () -> {}))
          .isInstanceOf(LockOutcome.Changed.class);
    }
    cluster.catalog().invalidateCaches();
    assertThat(second.begin(1).acquire(ROW, List.of(), 999_999, () -> {}))
        .isEqualTo(new LockOutcome.Unchanged());
  }

  /** Makes a live member the keeper. It serves no locks, and so is as silent as a paused one. */
  private void deposeBySilentKeeper() {
    Catalog catalog = cluster.catalog();
    catalog
        .lockKeeper()
        .tryReplace(
            catalog.lockKeeper().read(), new LockKeeperTerm(catalog.newId(), "coordinator-1"));
    first.maintainKeeper();
  }

  @Test
  void testDeposedKeeperReplacesASilentSuccessorButDoesNotTakeTurnsWithIt() {
    lock(first.begin(1));
    deposeBySilentKeeper();
    assertThatThrownBy(() -> lock(first.begin(1))).isInstanceOf(CancellationException.class);
    deposeBySilentKeeper();
    assertThat(lock(first.begin(1))).isEqualTo(new LockOutcome.Uncertain());
    assertThat(cluster.catalog().lockKeeper().read().gateway()).isEqualTo("coordinator-1");
  }
}
