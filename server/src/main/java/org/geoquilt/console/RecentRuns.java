package org.geoquilt.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.EvictingQueue;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * At most once, by nonces. A browser sends a POST again, unknown to its page, if a connection ends
 * before any of the answer has come. A token is good at one gateway only, so each keeps its own.
 */
final class RecentRuns {
  private static final int OF_A_USER = 1000;
  private static final Duration OF_AN_IDLE_USER = Duration.ofHours(12);

  private final Map<String, Queue<HashCode>> byUser =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(OF_AN_IDLE_USER)
          .<String, Queue<HashCode>>build()
          .asMap();

  synchronized void requireNew(String user, String nonce) {
    Queue<HashCode> seen = byUser.computeIfAbsent(user, _ -> EvictingQueue.create(OF_A_USER));
    HashCode digest = Hashing.sha256().hashString(nonce, UTF_8);
    if (seen.contains(digest)) {
      throw new SqlException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the answer to this run was lost, and it was not run again",
          "If it changes anything, see whether that was stored before you repeat it.",
          null);
    }
    seen.add(digest);
  }
}
