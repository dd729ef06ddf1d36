package org.geoquilt.cluster.lock;

import java.util.List;

/** The answer to a request for locks. */
public sealed interface LockOutcome {
  /** The statement has its locks. */
  sealed interface Grant extends LockOutcome {}

  /** Nobody has changed any of the items since the statement's snapshot. */
  record Unchanged() implements Grant {}

  /**
   * Another transaction has held one of the items, and has committed since the snapshot.
   *
   * @param updated those of the wanted rows that have got other ids since
   * @param successors their latest ids, in the same order, which are locked in their place
   * @param changed those locked rows whose change the keeper knows of, but of no later id
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Changed(long[] updated, long[] successors, long[] changed) implements Grant {}

  /** Only a query can tell whether the items have changed. */
  record Uncertain() implements Grant {}

  /**
   * The request is queued.
   *
   * @param blockers some of the transactions that hold what it wants, or else are queued before it
   */
  record Waiting(List<Long> blockers) implements LockOutcome {}

  /** The request would have waited for its own transaction, and is withdrawn. */
  record Deadlock() implements LockOutcome {}

  /** The keeper does not know the request, which must be made anew. */
  record Forgotten() implements LockOutcome {}
}
