package org.geoquilt.session.state;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.tree.TableName;

/**
 * Optimistic table locks. Where PostgreSQL would have locked a table, a transaction notes what it
 * saw of it, and fails with 40001 rather than remove rows that it has not seen.
 */
public final class TableGuards {
  private final Transaction transaction;
  private final TransactionSnapshots snapshots;
  private final CopiedTables copied = new CopiedTables();

  /** The earliest version that was the latest at some moment of the transaction. */
  private long firstVersion = Long.MAX_VALUE;

  TableGuards(Transaction transaction, TransactionSnapshots snapshots) {
    this.transaction = transaction;
    this.snapshots = snapshots;
  }

  /** Says that this version was the latest at some moment since the transaction began. */
  public void noteLatest(long version) {
    firstVersion = Math.min(firstVersion, version);
  }

  /**
   * Says that the statement at hand stores what it reads of this table, or of its past, in another.
   * A copy of the past may lack what was written before the transaction, as an undo does on
   * purpose, but nothing that others have written during it.
   */
  public void noteCopyOf(Table state) {
    long seen = Math.max(firstVersion, state.log().version());
    PastSnapshot.tableToday(state.id(), snapshots.current())
        .ifPresent(
            today ->
                copied.noteCopy(
                    today, PastSnapshot.isPast(state.id()) && today.log().version() > seen));
  }

  public boolean hasCopied(Table table) {
    return copied.hasCopyOf(table);
  }

  public void noteReadOf(long table) {
    snapshots.current().table(table).ifPresent(copied::noteRead);
  }

  public void noteAlterationOf(long table) {
    snapshots.current().table(table).ifPresent(copied::noteAltered);
  }

  /**
   * Ends a statement that has updated or deleted rows. If those may have come after the transaction
   * altered or truncated the table, an update fails with 40001, and after a deletion the commit
   * does. A reload may change its own rows, though a feed has passed it.
   */
  public void checkChangedRows(Table table, boolean onlyDeletes) {
    Optional<Table> committed = snapshots.current().table(table.id()).filter(copied::hasLaterRows);
    if (committed.isEmpty()
        || (load().hasTruncated(table.id())
            && load().deletesOnlyOwnRows(table.id(), transaction.loadQueries()))) {
      return;
    }
    if (onlyDeletes) {
      copied.noteDeletion(committed.get());
    } else {
      checkCanUpdate(table);
    }
  }

  /** Fails with 40001 if the table has rows that PostgreSQL's lock would have kept out of it. */
  public void checkCanUpdate(Table table) {
    copied.checkCanChange(table.id(), load());
  }

  public void drop(String command, long table) {
    Load begun = transaction.load(command);
    checkCanEmpty(table);
    begun.ddl().drop(table);
  }

  /**
   * Removes every row that was committed before now. If the snapshot lacks some, it is exchanged
   * for a later one, unless REPEATABLE READ has already shown it to the client.
   */
  public void truncate(List<TableName> tables, ToLongFunction<TableName> ids, Runnable lockTables) {
    boolean mayExchange = !transaction.isRepeatable() || snapshots.pinned().isEmpty();
    Load begun = transaction.load("TRUNCATE TABLE");
    lockTables.run();
    for (TableName table : tables) {
      if (begun.prepareTruncation(ids.applyAsLong(table)).isPresent() && mayExchange) {
        snapshots.outdate();
      }
    }
    for (long table : tables.stream().mapToLong(ids).toArray()) {
      Optional<SqlException> conflict = begun.prepareTruncation(table);
      if (conflict.isPresent()) {
        throw conflict.get();
      }
      checkCanEmpty(table);
      begun.truncate(table);
      snapshots.current().table(table).ifPresent(copied::noteTruncated);
    }
  }

  /** Fails with 40001 if removing all rows of the table would lose some that others have added. */
  public void checkCanEmpty(long table) {
    copied.checkCanChange(table, load());
    copied.requireComplete(
        transaction.definitions().table(table), snapshots.current().table(table), load());
  }

  /** Makes the commit fail if others have written to a table that must not have changed. */
  void guardCommit(Load load) {
    load.ddl().guardDrops();
    copied.guard(load);
  }

  Runnable savepoint() {
    return copied.savepoint();
  }

  private Load load() {
    return transaction.begunLoad().orElse(null);
  }
}
