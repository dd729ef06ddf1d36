package org.geoquilt.storage.layer;

/** Decides whether a merge that is due may run now. One that may not is proposed again later. */
@FunctionalInterface
public interface MergeTurns {
  /** Every merge runs at once. */
  MergeTurns ALWAYS =
      (_, merge) -> {
        merge.run();
        return true;
      };

  /** Runs a merge that rewrites so many bytes, if it may run now, and says whether it did. */
  boolean tryRun(long bytes, Runnable merge);
}
