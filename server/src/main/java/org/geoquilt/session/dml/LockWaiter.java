package org.geoquilt.session.dml;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.lock.LockClaim;
import org.geoquilt.cluster.lock.LockOutcome;
import org.geoquilt.cluster.lock.LockSpace;
import org.geoquilt.cluster.lock.TransactionLocks;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.activity.Backend;
import org.geoquilt.session.statement.StatementContext;

/** Waits for a statement's locks, visibly to other sessions and until {@code lock_timeout}. */
record LockWaiter(StatementContext context, Runnable checkpoint) {
  /** Nobody else can write to a temporary table, or to one that this transaction has created. */
  boolean isContested(LockClaim claim) {
    Snapshot base = context.transaction().base();
    LockSpace space = claim.space();
    Optional<Table> committed =
        space.isOfTable() ? base.namespace().table(space.table()) : base.table(space.table());
    return committed.filter(table -> !base.namespace().isTemporary(table)).isPresent();
  }

  /** See {@link TransactionLocks#acquire}. */
  LockOutcome.Grant acquire(List<LockClaim> lasting, List<LockClaim> momentary) {
    TransactionLocks locks = context.transaction().locks();
    Duration timeout = context.transaction().lockTimeout();
    Stopwatch waited = Stopwatch.createStarted();
    Backend backend = context.backend();
    Runnable whileWaiting =
        () -> {
          backend.setBlockers(Optional.of(locks.blockingSessions()));
          checkpoint.run();
          if (timeout.isPositive() && waited.elapsed().compareTo(timeout) >= 0) {
            throw new SqlException(
                SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
          }
        };
    try (WriteStep.Span _ = WriteStep.LOCKS.begin()) {
      return locks.acquire(
          contested(lasting),
          contested(momentary),
          context.transaction().base().version(),
          whileWaiting);
    } finally {
      backend.setBlockers(Optional.empty());
    }
  }

  private List<LockClaim> contested(List<LockClaim> claims) {
    return claims.stream().filter(this::isContested).toList();
  }
}
