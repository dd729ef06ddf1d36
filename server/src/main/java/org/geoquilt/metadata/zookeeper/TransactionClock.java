package org.geoquilt.metadata.zookeeper;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Gives the transactions of one leader's term their times, in microseconds since 1970. Those of
 * commits and barriers rise, also across terms. They go back only with a clock that is more than
 * {@link #LEAST_SETBACK} behind the last commit, so the commits' times show each setback. For one
 * thread.
 */
public final class TransactionClock {
  /** Times wait for a clock that is behind them by no more than this. */
  public static final Duration LEAST_SETBACK = Duration.ofSeconds(5);

  /** ZooKeeper's own times are in milliseconds, and stay below this until the year 5138. */
  private static final long LEAST_MICROS = 100_000_000_000_000L;

  /**
   * What the times are taken from, and which of them must rise.
   *
   * @param isSettled whether the clock has been compared with others since the process started
   * @param mayCommit whether a session may make versions just now
   * @param head the entry that every commit replaces
   * @param barrier the entry that is replaced to close a time
   */
  public record Dating(
      InstantSource clock,
      BooleanSupplier isSettled,
      LongPredicate mayCommit,
      String head,
      String barrier) {
    static final Dating LOCAL = new Dating(InstantSource.system(), () -> true, _ -> true, "/", "/");
  }

  private final Dating dating;
  private final LongSupplier head;
  private long last;
  private long closed;

  /**
   * Goes on from the times of earlier terms.
   *
   * @param head gives the time of the stored head
   * @param closed the time of the barrier if that was written after the head, and otherwise 0
   */
  public TransactionClock(Dating dating, LongSupplier head, long closed) {
    this.dating = dating;
    this.head = head;
    this.closed = closed;
    last = closed > 0 ? closed : head.getAsLong();
  }

  /** Returns the time for a transaction whose first step is on this entry. */
  public long next(String path) {
    long now =
        Math.max(LEAST_MICROS, ChronoUnit.MICROS.between(Instant.EPOCH, dating.clock.instant()));
    if (!path.equals(dating.head) && !path.equals(dating.barrier)) {
      return now;
    }
    // A closed time stays closed until a commit has been dated after it.
    if (isSetback(last, now) && head.getAsLong() > closed) {
      last = now;
      closed = 0;
    } else {
      last = Math.max(now, last + 1);
    }
    if (path.equals(dating.barrier)) {
      closed = last;
    } else if (!isSetback(head.getAsLong(), last)) {
      // A barrier may have gone back, and the clock have nearly caught up since.
      last = Math.max(last, head.getAsLong() + 1);
    }
    return last;
  }

  /** Whether the clock was set back between two transactions that have these times. */
  public static boolean isSetback(long earlierMicros, long laterMicros) {
    return earlierMicros - laterMicros > TimeUnit.MICROSECONDS.convert(LEAST_SETBACK);
  }

  /**
   * Reads a stored time. Earlier releases, and a ZooKeeper that runs elsewhere, give milliseconds.
   */
  static long micros(long stored) {
    return stored < LEAST_MICROS ? TimeUnit.MILLISECONDS.toMicros(stored) : stored;
  }
}
