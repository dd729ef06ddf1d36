package org.geoquilt.cluster.write.load;

/** The way from a gateway to the committer, which orders all loads. */
public interface Committers {
  /**
   * Waits for the verdict, for as long as the committer is well. It never fails.
   *
   * @param shunsCommitter whether to avoid a committer that has lately given no verdict
   */
  CommitVerdict submit(SmallLoad load, boolean shunsCommitter);

  /** Waits until some committer has granted the turn, and returns what ends it. Neither fails. */
  Runnable awaitTurn(Turn turn);
}
