package org.geoquilt.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.geoquilt.security.Secrets;
import org.geoquilt.security.User;

/**
 * Bearer tokens that are good only while this gateway remembers them, so that no other gateway
 * takes one, and forgetting one ends it everywhere. Thread-safe.
 */
final class LoginTokens {
  /** A further login ends the user's oldest. */
  static final int MAX_OF_A_USER = 10_000;

  private static final Duration LIFE = Duration.ofHours(12);

  /** A user at one time. The stamp changes with the password, and when the user is locked out. */
  record Bearer(String name, String stamp) {
    static Bearer of(User user) {
      return new Bearer(user.name(), user.loginStamp() + user.verifier().storedKey());
    }
  }

  private record Issued(Bearer user, Instant ends) {}

  private final InstantSource clock;
  private final SequencedMap<HashCode, Issued> oldestFirst = new LinkedHashMap<>();
  private final SetMultimap<String, HashCode> byUser = LinkedHashMultimap.create();

  LoginTokens(InstantSource clock) {
    this.clock = clock;
  }

  /** Returns the value of an Authorization header. It tells the client when the token ends. */
  synchronized String issue(Bearer user) {
    while (!oldestFirst.isEmpty() && !isLive(oldestFirst.firstEntry().getValue())) {
      forget(oldestFirst.firstEntry().getKey());
    }
    Set<HashCode> own = byUser.get(user.name());
    if (own.size() == MAX_OF_A_USER) {
      forget(own.iterator().next());
    }
    Instant ends = clock.instant().plus(LIFE);
    String token = "Bearer " + ends.getEpochSecond() + "." + Secrets.random();
    oldestFirst.put(digest(token), new Issued(user, ends));
    own.add(digest(token));
    return token;
  }

  /** Returns the token's user, as that was at the login. */
  synchronized Optional<Bearer> holderOf(String token) {
    return Optional.ofNullable(oldestFirst.get(digest(token)))
        .filter(this::isLive)
        .map(Issued::user);
  }

  /** Returns whether the token was still good. */
  synchronized boolean revoke(String token) {
    boolean wasGood = holderOf(token).isPresent();
    forget(digest(token));
    return wasGood;
  }

  private boolean isLive(Issued token) {
    return clock.instant().isBefore(token.ends);
  }

  private void forget(HashCode digest) {
    Issued token = oldestFirst.remove(digest);
    if (token != null) {
      byUser.remove(token.user.name(), digest);
    }
  }

  /** Tokens are found by their digests, so that the time of a look-up tells nothing about them. */
  private static HashCode digest(String token) {
    return Hashing.sha256().hashString(token, UTF_8);
  }
}
