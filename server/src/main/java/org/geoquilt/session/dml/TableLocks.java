package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
    lock(() -> Stream.of(LockClaim.ofTable(context.writable(name).oid(), false)), false);
  }

  /**
   * Takes the lock of an INSERT outside a block. That is the usual load of a feed, which must
   * neither depend on the keeper of locks nor stand still during a reload.
   */
  void shareAppends(TableName name) {
    context.transaction().locks().shareByFastPath(context.writable(name).oid());
    lock(() -> Stream.of(LockClaim.ofAppends(context.writable(name).oid(), false)), false);
  }

  /** Waits as that does if there is such a table, but keeps no lock, and so needs no right. */
  public void awaitDefinition(TableName name) {
    TransactionLocks locks = context.transaction().locks();
    Optional<Long> table = context.names().find(name).map(Relation::oid).filter(locks::isContended);
    if (table.isPresent()) {
      LockOutcome.Grant _ =
          new LockWaiter(context, checkpoint)
              .acquire(List.of(), List.of(LockClaim.ofAppends(table.get(), false)));
      locks.settle();
    }
  }

  /**
   * Waits until no other transaction has written to any of the tables, and keeps it that way.
   *
   * @param tables finds them, and checks the statement's rights. It is asked again after a wait
   */
  public void exclude(Supplier<List<Table>> tables) {
    exclude(tables, _ -> true);
  }

  /** Does the same, but lets an INSERT outside a block pass unless its table is one of these. */
  public void exclude(Supplier<List<Table>> tables, Predicate<Table> stopsAppends) {
    lock(
        () -> tables.get().stream().flatMap(table -> exclusive(table, stopsAppends.test(table))),
        true);
  }

  private static Stream<LockClaim> exclusive(Table table, boolean stopsAppends) {
    LockClaim writers = LockClaim.ofTable(table.oid(), true);
    return stopsAppends
        ? Stream.of(writers, LockClaim.ofAppends(table.oid(), true))
        : Stream.of(writers);
  }

  /** After a wait, a name may mean another table, which is then locked too. */
  private void lock(Supplier<Stream<LockClaim>> wanted, boolean exclusive) {
    Transaction transaction = context.transaction();
    LockWaiter waiter = new LockWaiter(context, checkpoint);
    while (true) {
      List<LockClaim> claims =
          wanted
              .get()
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
