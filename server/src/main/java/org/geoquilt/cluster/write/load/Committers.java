package org.geoquilt.cluster.write.load;

/** The way from a gateway to the committer, which orders all loads. */
public interface Committers {
  /**
   * Waits until there is room to submit the load, and returns what gives that room back.
   *
   * @param checkpoint is called during the wait, and throws to end it
   */
  default Runnable admit(SmallLoad load, Runnable checkpoint) {
    return () -> {};
  }

  /**
   * Waits for the verdict, for as long as the committer is well. It never fails.
   *
   * @param shunsCommitter whether to avoid a committer that has lately given no verdict
   */
  CommitVerdict submit(SmallLoad load, boolean shunsCommitter);

  /** Waits until some committer has granted the turn, and returns what ends it. Neither fails. */
  Runnable awaitTurn(Turn turn);
}
