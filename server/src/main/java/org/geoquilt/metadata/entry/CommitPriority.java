package org.geoquilt.metadata.entry;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Starvation avoidance. Each epoch of a feed replaces the head and the counter of ids, so a writer
 * whose attempt takes longer than their interval would lose every race for either. After a few lost
 * races it claims priority, and loads wait a moment before they commit. This is only courtesy:
 * safety rests on the revisions of the entries.
 */
public record CommitPriority(CatalogEntries entries) {
  /** It holds the most pauses that a load makes, which is 0 without a claim. */
  public static final String PATH =
      CatalogEntries.escapedPath(CatalogEntries.NOTES, "claimed-right-of-way");

  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final long PAUSES_FOR_A_CLAIM = Duration.ofSeconds(2).dividedBy(PAUSE);
  private static final int MOST_LOST_RACES = 4;

  /** The attempts of one writer, which claims priority when it needs to. For one thread. */
  public final class Race implements AutoCloseable {
    private int attempts;

    private Race() {}

    /** Must be called before the attempt reads what it will replace. */
    public void beginAttempt() {
      if (++attempts > MOST_LOST_RACES) {
        claim();
      }
    }

    @Override
    public void close() {
      if (attempts > MOST_LOST_RACES) {
        release();
      }
    }
  }

  public Race race() {
    return new Race();
  }

  /** Does as {@link CatalogEntries#retry}, for an attempt that races with epochs. */
  public <T> T retry(Supplier<Optional<T>> attempt) {
    try (Race race = race()) {
      return CatalogEntries.retry(
          () -> {
            race.beginAttempt();
            return attempt.get();
          });
    }
  }

  /** Call it before each further attempt, since whoever else ends a race releases the claim. */
  public void claim() {
    if (pauses() == 0) {
      tryWrite(PAUSES_FOR_A_CLAIM);
    }
  }

  /** It never fails, so that nothing hides the outcome of a commit. */
  public void release() {
    try {
      if (pauses() > 0) {
        tryWrite(0);
      }
    } catch (SqlException _) {
      // The next load that has waited for the claim releases it.
    }
  }

  /** Waits while a claim stands. Its writer may have died, so one that outlasts the wait ends. */
  public void respect(Runnable onPause) {
    for (int pause = 0; pause < pauses(); pause++) {
      LockSupport.parkNanos(PAUSE.toNanos());
      onPause.run();
      if (pause + 1 == PAUSES_FOR_A_CLAIM) {
        release();
      }
    }
  }

  private long pauses() {
    return entries.number(PATH).orElse(0L);
  }

  private void tryWrite(long pauses) {
    byte[] data = CatalogEntries.encode(CatalogEntries.scalar(pauses));
    boolean _ =
        entries.apply(List.of(new StoreOperation.Replace(PATH, data, StoreOperation.ANY)))
            || entries.apply(List.of(new StoreOperation.Create(PATH, data, false)));
  }
}
