package org.geoquilt.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Slows the guessing of passwords, by a leaky bucket (GCRA) for each name from each address. After
 * a burst of failures every answer is held back, the right password's too, so that hanging up early
 * tells a guesser nothing. Only so many are held at once, which bounds a guesser with many
 * connections; further attempts are refused whatever their password. Thread-safe.
 */
public final class LoginThrottle {
  private static final long INTERVAL = Duration.ofSeconds(1).toNanos();
  private static final int FREE_FAILURES = 5;
  private static final long LONGEST_WAIT = 3 * INTERVAL;
  private static final int MOST_REMEMBERED = 100_000;

  /** Fewer would let a client that retries an old password lock out its neighbours. */
  static final int MOST_HELD = 100;

  private record Origin(InetAddress address, int nameHash) {}

  private final String key = Secrets.random();
  private final LongSupplier clock;
  private final Consumer<Duration> sleep;
  private final Multiset<Origin> held = HashMultiset.create();
  private final Cache<Origin, Long> drainedAt =
      CacheBuilder.newBuilder().maximumSize(MOST_REMEMBERED).build();

  public LoginThrottle() {
    this(System::nanoTime, Uninterruptibles::sleepUninterruptibly);
  }

  /** The clock gives nanoseconds. */
  LoginThrottle(LongSupplier clock, Consumer<Duration> sleep) {
    this.clock = clock;
    this.sleep = sleep;
  }

  /** Returns when the client may learn whether its password was right, or throws 53300. */
  public void settle(InetAddress address, String name, boolean proved) {
    // A stranger's name may be of any length.
    Origin origin = new Origin(address, Arrays.hashCode(Secrets.sign(key, name)));
    long wait = record(origin, proved);
    if (wait > 0) {
      sleep.accept(Duration.ofNanos(wait));
      release(origin);
    }
  }

  /** The wait depends only on the attempts before this one. */
  private synchronized long record(Origin origin, boolean proved) {
    long now = clock.getAsLong();
    long backlog =
        Math.max(0, Objects.requireNonNullElse(drainedAt.getIfPresent(origin), now) - now);
    long wait = Math.max(0, backlog - (FREE_FAILURES - 1) * INTERVAL);
    if (wait > 0 && held.count(origin) >= MOST_HELD) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "too many failed logins; try again in a few seconds");
    }
    if (!proved) {
      drainedAt.put(
          origin, now + Math.min(backlog, LONGEST_WAIT + FREE_FAILURES * INTERVAL) + INTERVAL);
    }
    held.add(origin, wait > 0 ? 1 : 0);
    return Math.min(wait, LONGEST_WAIT);
  }

  private synchronized void release(Origin origin) {
    held.remove(origin);
  }
}
