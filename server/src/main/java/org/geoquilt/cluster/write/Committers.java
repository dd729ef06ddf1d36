package org.geoquilt.cluster.write;

/** The way from a gateway to the committer of small loads. */
interface Committers {
  /** With this, every load commits by itself. */
  Committers NONE = (_, _) -> new CommitVerdict.Declined();

  /**
   * Waits for the verdict, for as long as the committer is well. It never fails.
   *
   * @param wasInDoubt whether an earlier attempt of this load has got no verdict
   */
  CommitVerdict submit(SmallLoad load, boolean wasInDoubt);
}
