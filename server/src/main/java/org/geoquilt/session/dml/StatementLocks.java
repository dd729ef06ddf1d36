package org.geoquilt.session.dml;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.geoquilt.cluster.lock.LockClaim;
import org.geoquilt.cluster.lock.LockOutcome;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.SkippedRows;
import org.geoquilt.cluster.write.load.WrittenItems;
import org.geoquilt.cluster.write.search.DuplicateKey;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;

/**
 * How one statement waits for other writers of its table. A statement does not know its rows and
 * keys until it has run, so it locks them afterwards, and then asks whether it has read their
 * latest state. The keeper of locks mostly knows that, and queries tell where it does not.
 */
final class StatementLocks {
  /** A statement fails with 23505 after it has seen so many of its duplicates go away. */
  private static final int MAX_VANISHED_DUPLICATES = 100;

  /** Whether a change of rows can stay as it is. */
  sealed interface Verdict {}

  record Current() implements Verdict {}

  /**
   * It must be undone, and run again on a later snapshot.
   *
   * @param candidates the ids that its rows had or have got since, if those are known
   */
  record Outdated(Optional<Candidates> candidates) implements Verdict {}

  /**
   * The rows that a statement has found.
   *
   * @param found the ids that they had then
   * @param latest the last ids that they are known to have had, in the same order
   * @param untouched those of the latter that no known commit has changed. If one is gone all the
   *     same, the keeper has missed a commit, and the row may live on under another id
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Candidates(long[] found, long[] latest, long[] untouched) {
    static Candidates of(long[] found, LockOutcome.Changed grant) {
      Long2LongMap successors = new Long2LongOpenHashMap(grant.updated(), grant.successors());
      long[] latest = Arrays.stream(found).map(id -> successors.getOrDefault(id, id)).toArray();
      LongSet changed = new LongOpenHashSet(grant.changed());
      return new Candidates(
          found, latest, Arrays.stream(latest).filter(id -> !changed.contains(id)).toArray());
    }
  }

  private final Transaction transaction;
  private final Load load;
  private final LockWaiter waiter;

  StatementLocks(StatementContext context, Load load, Runnable checkpoint) {

    this.load = load;
    waiter = new LockWaiter(context, checkpoint);
    transaction = context.transaction();
  }

  /**
   * Ends an INSERT or a COPY. It looks for duplicates before it locks its keys, because the
   * transaction that has deleted such a row may be about to insert it again.
   *
   * @param locksDrawnKeys whether to lock even keys that came fresh from a counter
   */
  void finishInsert(WrittenItems written, boolean locksDrawnKeys) {
    checkKeys();
    if (written.hasChosenKeys() || locksDrawnKeys) {
      lockKeys(written);
    }
  }

  private void lockKeys(WrittenItems written) {
    LockOutcome.Grant grant = waiter.acquire(List.of(written.keys()), List.of());
    transaction.locks().settle();
    if (grant instanceof LockOutcome.Changed) {
      load.validateNow(transaction.loadQueries());
    }
  }

  /**
   * Ends an attempt at any other change. Under REPEATABLE READ, it fails with 40001 where it would
   * be outdated. Rows and keys are locked in one call, unless a key has a duplicate. It then waits
   * for that row first, as an INSERT does. An upsert has handled its duplicates itself.
   */
  Verdict finishChange(WrittenItems written, Optional<SkippedRows> skipped) {
    boolean defersKeys =
        skipped.isEmpty()
            && written.hasChosenKeys()
            && load.findDuplicate(transaction.loadQueries()).isPresent();
    List<LockClaim> lasting = new ArrayList<>(List.of(written.rows()));
    if (!defersKeys) {
      lasting.add(written.keys());
    }
    List<LockClaim> momentary = new ArrayList<>();
    skipped.ifPresent(rows -> (rows.compared() ? lasting : momentary).add(claimOf(rows)));
    LockOutcome.Grant grant = waiter.acquire(lasting, momentary);
    if (transaction.isRepeatable()) {
      if (!areLive(skipped)
          || !(grant instanceof LockOutcome.Unchanged || isValid(skipped.isPresent()))) {
        throw concurrentUpdate();
      }
    } else if (grant instanceof LockOutcome.Changed changed) {
      return new Outdated(
          Optional.of(written.rows())
              .filter(rows -> !rows.whole())
              .map(
                  rows -> Candidates.of(new LongOpenHashSet(rows.items()).toLongArray(), changed)));
    } else if (grant instanceof LockOutcome.Uncertain
        && !(areLive(skipped) && isValid(skipped.isPresent()))) {
      return new Outdated(Optional.empty());
    }
    transaction.locks().settle();
    skipped.filter(SkippedRows::compared).ifPresent(this::requireAtCommit);
    checkKeys();
    if (defersKeys) {
      lockKeys(written);
    }
    return new Current();
  }

  /**
   * Waits for the row that has a key which an upsert's DO UPDATE has assigned. That must come
   * before {@link #finishChange} locks the key, which the row's deleter may be about to insert
   * again.
   */
  void awaitOwnerOfDuplicate() {
    Optional<LockOutcome.Grant> _ =
        load.findDuplicate(transaction.loadQueries()).map(this::awaitRows);
  }

  private LockOutcome.Grant awaitRows(DuplicateKey duplicate) {
    return waiter.acquire(
        List.of(), List.of(LockClaim.ofRows(duplicate.table(), duplicate.storedRows())));
  }

  /**
   * Ends an attempt that has failed because of what these rows hold, or of the keys that it has
   * found free. PostgreSQL would have waited for them first, and so the error stands only if they
   * are as the statement has seen them.
   */
  boolean hasFailedOnOutdated(SkippedRows rows, WrittenItems written) {
    LockOutcome.Grant grant = waiter.acquire(List.of(claimOf(rows), written.keys()), List.of());
    boolean areCurrent = !(grant instanceof LockOutcome.Changed) && areLive(Optional.of(rows));
    if (!areCurrent && transaction.isRepeatable()) {
      throw concurrentUpdate();
    }
    return !areCurrent;
  }

  private static LockClaim claimOf(SkippedRows rows) {
    return rows.ids().length > LockClaim.MAX_ITEMS
        ? LockClaim.ofAllRows(rows.table())
        : LockClaim.ofRows(rows.table(), rows.ids());
  }

  private void requireAtCommit(SkippedRows rows) {
    transaction.keep((long) Long.BYTES * rows.ids().length);
    load.requireAtCommit(rows, transaction.loadQueries());
  }

  private boolean areLive(Optional<SkippedRows> skipped) {
    return skipped
        .map(rows -> load.areLive(rows.table(), rows.ids(), transaction.loadQueries()))
        .orElse(true);
  }

  /**
   * Whether the load could commit just now. A key that another has inserted fails the statement
   * with 23505, unless it is an upsert, which would have handled that key had it seen it.
   */
  private boolean isValid(boolean isUpsert) {
    try {
      load.validateNow(transaction.loadQueries());
      return true;
    } catch (SqlException failure) {
      if (failure.state() == SqlState.SERIALIZATION_FAILURE
          || (isUpsert
              && failure.state() == SqlState.UNIQUE_VIOLATION
              && load.findDuplicate(transaction.loadQueries()).isEmpty())) {
        return false;
      }
      throw failure;
    }
  }

  /**
   * Fails with 23505 for a duplicate, but first waits for whoever may be deleting the other row.
   */
  private void checkKeys() {
    LoadQueries queries = transaction.loadQueries();
    Optional<DuplicateKey> found = load.findDuplicate(queries);
    for (int vanished = 0; found.isPresent(); vanished++) {
      DuplicateKey duplicate = found.get();
      LockOutcome.Grant grant = awaitRows(duplicate);
      // The keeper knows no rows of a TRUNCATE or a DROP, which an older snapshot still shows.
      if ((grant instanceof LockOutcome.Unchanged && !transaction.isRepeatable())
          || vanished == MAX_VANISHED_DUPLICATES
          || load.areLive(duplicate.table(), duplicate.storedRows(), queries)) {
        throw duplicate.violation();
      } else if (transaction.isRepeatable()) {
        load.validateNow(queries);
        throw concurrentUpdate();
      }
      transaction.moveToLatestSnapshot();
      found = load.findDuplicate(queries);
    }
    transaction.locks().settle();
  }

  static SqlException concurrentUpdate() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: another transaction has changed the same row",
        "Nothing was changed. Run the transaction again.",
        null);
  }
}
