package org.geoquilt.cluster.write.load;

/** A committer that has no other loads. It makes no epoch, and grants each turn at once. */
public final class LoneCommitter implements Committers {
  @Override
  public CommitVerdict submit(SmallLoad load, boolean shunsCommitter) {
    return new CommitVerdict.Declined();
  }

  @Override
  public Runnable awaitTurn(Turn turn) {
    return () -> {};
  }
}
