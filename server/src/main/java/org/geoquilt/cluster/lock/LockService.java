package org.geoquilt.cluster.lock;

import java.util.List;

/** What a transaction's locks need of their gateway. No call fails, or waits without a bound. */
interface LockService {
  /**
   * Makes a request, or asks again for its outcome. Without a keeper it counts as granted.
   *
   * @param onGrant records the locks, so that a new keeper is told of them. The outcome may still
   *     be that the request was forgotten, if the keeper has changed just then
   */
  LockOutcome ask(TransactionLocks transaction, LockProtocol.Operation request, Runnable onGrant);

  /** Whether some transaction may hold the table alone, or want to. */
  boolean isContended(long table);

  /** See {@link FastPathLocks#tryShare}. */
  boolean tryShare(TransactionLocks transaction, long table, Runnable onGrant);

  /**
   * Sends all locks of these tables, at every gateway, to the keeper until the transaction ends.
   */
  void contend(long transaction, List<Long> tables);

  void release(LockRelease release);

  /** Whether the gateway's transactions may hold so many more locks. */
  boolean hasRoomFor(long more);

  /** Says that they hold so many more, or fewer if it is negative. */
  void count(long more);
}
