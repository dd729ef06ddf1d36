package org.geoquilt.storage.layer;

/**
 * How merges give way to queries. A merge calls one of the two pauses every few thousand rows, and
 * either may throw to stop it.
 *
 * @param pause lets queries go first
 * @param overduePause is for a merge of so many segments that queries cost several times as much
 *     until it is done. If it gave way to them, they would keep each other slow
 */
public record MergePace(MergeTurns turns, Runnable pause, Runnable overduePause) {
  /** Every merge runs at once, with this pause. */
  public static MergePace of(Runnable pause) {
    return new MergePace(MergeTurns.ALWAYS, pause, pause);
  }
}
