package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CommitState;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;

/**
 * Starvation avoidance: keeps a stream of loads from starving a commit that takes longer to decide,
 * such as the controller's cutover. Once that has lost a few races for the catalog's head it claims
 * priority, and loads wait a moment before they commit. This is only courtesy: safety rests on the
 * catalog's versions.
 */
final class CutoverPriority {
  /** For how many pauses a load waits at most, in case the controller has died with its claim. */
  private static final String NOTE = CommitState.PRIORITY_NOTE;

  private static final Duration PAUSE = Duration.ofMillis(20);

  private static final Duration CLAIM = Duration.ofSeconds(2);

  /** After so many lost races for the head, a change claims priority. */
  private static final int LOST_COMMITS = 3;

  private static final long COMMIT_CLAIM = CLAIM.dividedBy(PAUSE);

  private CutoverPriority() {}

  /** As {@link Catalog#update}, for a change that takes longer to decide than a small load does. */
  static Snapshot update(Catalog catalog, Lease lease, Function<Snapshot, CatalogChange> decide) {
    AtomicInteger attempts = new AtomicInteger();
    try {
      return catalog.update(
          lease,
          base -> {
            if (attempts.incrementAndGet() > LOST_COMMITS) {
              claimForCommit(catalog);
            }
            return decide.apply(base);
          });
    } finally {
      if (attempts.get() > LOST_COMMITS) {
        releaseAfterCommit(catalog);
      }
    }
  }

  /** Before each further attempt, since whoever else ends a commit releases the claim. */
  static void claimForCommit(Catalog catalog) {
    if (claimed(catalog) == 0) {
      catalog.putNote(NOTE, COMMIT_CLAIM);
    }
  }

  /** Never fails, so that nothing hides the outcome of the commit. */
  static void releaseAfterCommit(Catalog catalog) {
    try {
      if (claimed(catalog) == COMMIT_CLAIM) {
        release(catalog);
      }
    } catch (SqlException _) {
      // The controller releases every claim within seconds.
    }
  }

  static void release(Catalog catalog) {
    if (claimed(catalog) > 0) {
      catalog.putNote(NOTE, 0);
    }
  }

  static void respect(Catalog catalog, Runnable onPause) {
    for (int pause = 0; pause < claimed(catalog); pause++) {
      LockSupport.parkNanos(PAUSE.toNanos());
      onPause.run();
    }
  }

  private static long claimed(Catalog catalog) {
    return catalog.note(NOTE).orElse(0L);
  }
}
