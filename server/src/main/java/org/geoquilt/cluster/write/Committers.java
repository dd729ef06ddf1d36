package org.geoquilt.cluster.write;

/** The way from a gateway to the committer of small loads. */
interface Committers {
  /** With this, every load commits by itself. */
  Committers NONE = (_, _) -> new CommitVerdict.Declined();

  /**
   * Waits for the verdict, for a bounded time. It never fails.
   *
   * @param locally whether to use this gateway's own committer, whichever the others use
   */
  CommitVerdict submit(SmallLoad load, boolean locally);
}
