package org.geoquilt.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.security.LoginThrottle;
import org.geoquilt.security.User;
import org.geoquilt.session.access.LoginClaim;

/**
 * Basic and bearer authentication: tells who sent a request. It carries a name and a password, or a
 * token that was given for them. Neither is a cookie, so a browser never adds them to a request
 * that another site has made.
 *
 * <p>A token ends at a logout, with time, with this gateway, or with the user's other logins.
 */
final class HttpAuthenticator {
  private static final Duration TURN_LIMIT = Duration.ofSeconds(10);
  private static final String BASIC = "Basic ";

  private final WaitingLogins waiting = new WaitingLogins();
  private final Catalog catalog;
  private final LoginThrottle throttle;
  private final LoginTokens tokens = new LoginTokens(InstantSource.system());

  /** Passwords are checked one at a time, so that guessing cannot take the processors. */
  private final Semaphore turn = new Semaphore(1, true);

  HttpAuthenticator(Catalog catalog, LoginThrottle throttle) {
    this.throttle = throttle;
    this.catalog = catalog;
  }

  /** The sender, by the request's Authorization header, which may be null. */
  User identify(String authorization, InetAddress from) {
    String given = Objects.toString(authorization, "");
    try {
      return given.startsWith(BASIC)
          ? byPassword(decode(given.substring(BASIC.length())), from)
          : byToken(given);
    } catch (IllegalArgumentException _) {
      throw unknown();
    }
  }

  private User byPassword(String credentials, InetAddress from) {
    String[] parts = credentials.split(":", 2);
    LoginClaim claim;
    boolean proved;
    if (!waiting.enter(from)) {
      throw tooMany();
    }
    try {
      claim = LoginClaim.of(catalog, parts[0]);
      proved = parts.length == 2 && matchesInTurn(claim.user(), parts[1]);
      claim.audit(catalog, from, proved);
    } finally {
      waiting.leave(from);
    }
    throttle.settle(from, parts[0], proved);
    if (!proved) {
      throw claim.refusal();
    }
    return claim.user();
  }

  private boolean matchesInTurn(User user, String password) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(turn, TURN_LIMIT)) {
      throw tooMany();
    }
    try {
      return user.verifier().matches(password);
    } finally {
      turn.release();
    }
  }

  private static SqlException tooMany() {
    return new SqlException(SqlState.TOO_MANY_CONNECTIONS, "too many are logging in; try again");
  }

  private User byToken(String given) {
    LoginTokens.Bearer bearer = tokens.holderOf(given).orElseThrow(HttpAuthenticator::unknown);
    User user = catalog.users().known().claimedBy(bearer.name());
    if (!LoginTokens.Bearer.of(user).equals(bearer)) {
      throw unknown();
    }
    return user;
  }

  /** What the page sends as Authorization from now on. A token cannot be traded for a later one. */
  String logIn(String authorization, InetAddress from) {
    if (authorization == null || !authorization.startsWith(BASIC)) {
      throw unknown();
    }
    return tokens.issue(LoginTokens.Bearer.of(identify(authorization, from)));
  }

  /** Ends a token, and says whether it was still good. */
  boolean logOut(String authorization) {
    return authorization != null && tokens.revoke(authorization);
  }

  private static String decode(String text) {
    return new String(Base64.getDecoder().decode(text), UTF_8);
  }

  private static SqlException unknown() {
    return new SqlException(SqlState.INVALID_AUTHORIZATION, "log in first");
  }
}
