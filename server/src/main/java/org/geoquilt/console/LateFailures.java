package org.geoquilt.console;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Map;
import org.geoquilt.error.SqlException;

/**
 * The errors of answers that had already begun. Such an answer can only be cut off, so its page
 * asks here for the reason. Thread-safe.
 */
final class LateFailures {
  /** Beyond this some are forgotten, and their pages report a lost connection. */
  private static final int MAX_CHARACTERS = 1 << 22;

  private record Key(String user, String id) {}

  private final Map<Key, RunEvent.Failure> failures =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofMinutes(10))
          .maximumWeight(MAX_CHARACTERS)
          .<Key, RunEvent.Failure>weigher(
              (key, failure) -> key.id().length() + failure.toString().length())
          .build()
          .asMap();

  void note(String user, String id, SqlException error) {
    failures.put(new Key(user, id), RunEvent.Failure.of(error));
  }

  /** Returns null if no such request has failed. */
  RunEvent.Failure take(String user, String id) {
    return failures.remove(new Key(user, id));
  }
}
