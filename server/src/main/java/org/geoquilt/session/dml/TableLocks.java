package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.lock.LockClaim;
import org.geoquilt.cluster.lock.LockOutcome;
import org.geoquilt.cluster.lock.TransactionLocks;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.tree.TableName;

/**
 * Table locks, which a statement takes before it looks at its table. Writers share one, and a
 * statement that drops, alters or empties the table waits until it is alone. Readers take none,
 * since their snapshots keep the table as it was. See journal/table-locks.md.
 */
public record TableLocks(StatementContext context, Runnable checkpoint) {
  /** Waits until no other transaction has altered, dropped or emptied the table of this name. */
  void share(TableName name) {
    lock(() -> List.of(context.writable(name)), false);
  }

  /** Waits in the same way if there is such a table, but keeps no lock, and so needs no right. */
  public void awaitDefinition(TableName name) {
    TransactionLocks locks = context.transaction().locks();
    Optional<Long> table = context.names().find(name).map(Relation::oid).filter(locks::isContended);
    if (table.isPresent()) {
      LockOutcome.Grant _ =
          new LockWaiter(context, checkpoint)
              .acquire(List.of(), List.of(LockClaim.ofTable(table.get(), false)));
      locks.settle();
    }
  }

  /**
   * Waits until no other transaction has written to any of the tables, and keeps it that way.
   *
   * @param tables finds them, and checks the statement's rights. It is asked again after a wait
   */
  public void exclude(Supplier<List<Table>> tables) {
    lock(tables, true);
  }

  /** After a wait, a name may mean another table, which is then locked too. */
  private void lock(Supplier<List<Table>> tables, boolean exclusive) {
    Transaction transaction = context.transaction();
    LockWaiter waiter = new LockWaiter(context, checkpoint);
    while (true) {
      List<LockClaim> claims =
          tables.get().stream()
              .map(table -> LockClaim.ofTable(table.oid(), exclusive))
              .filter(claim -> waiter.isContested(claim) && !transaction.locks().covers(claim))
              .toList();
      if (claims.isEmpty()) {
        return;
      }
      LockOutcome.Grant grant = waiter.acquire(claims, List.of());
      transaction.locks().settle();
      // The keeper notes only the commits of exclusive holders.
      if (transaction.isRepeatable() || (!exclusive && grant instanceof LockOutcome.Unchanged)) {
        return;
      }
      checkpoint.run();
      context.beginAtLatestSnapshot();
    }
  }
}
