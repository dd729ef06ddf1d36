package org.geoquilt.cluster.write;

/** A committer that has no other loads. It makes no epoch, and grants each turn at once. */
final class LoneCommitter implements Committers {
  @Override
  public CommitVerdict submit(SmallLoad load, boolean wasInDoubt) {
    return new CommitVerdict.Declined();
  }

  @Override
  public Runnable awaitTurn(Turn turn) {
    return () -> {};
  }
}
