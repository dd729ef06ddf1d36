package org.geoquilt.session.activity;

import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/** One session as the others see it. Its own thread reports, and any may read or signal it. */
public final class Backend {
  private static final String ACTIVE = "active";

  /** As PostgreSQL's {@code track_activity_query_size}, but with room for a spatial query. */
  private static final int MAX_QUERY_CHARACTERS = 4096;

  /** How a session is stopped. Neither method may block. */
  public interface Target {
    void cancel();

    void terminate();
  }

  private static final SecureRandom SECRETS = new SecureRandom();

  private final int secret = SECRETS.nextInt();
  private final BackendStatus identity;
  private final Target target;
  private volatile BackendStatus.Work work;
  private volatile Optional<List<Integer>> blockers = Optional.empty();

  /** Whether it counts against its user's connection limit. */
  volatile boolean counted;

  Backend(BackendStatus identity, Target target) {
    this.identity = identity;
    this.target = target;
    work = identity.work();
  }

  static long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public int pid() {
    return identity.pid();
  }

  /** Whoever shows this and the session's number may cancel its statement, without a login. */
  public int secret() {
    return secret;
  }

  String user() {
    return identity.user();
  }

  Target target() {
    return target;
  }

  /** A statement begins, or goes on. */
  public void running(String sql) {
    BackendStatus.Work last = work;
    String query = sql.substring(0, Math.min(sql.length(), MAX_QUERY_CHARACTERS));
    if (!last.state().equals(ACTIVE) || !last.query().equals(query)) {
      long now = now();
      work =
          new BackendStatus.Work(
              last.applicationName(),
              ACTIVE,
              query,
              last.transactionStarted() == 0 ? now : last.transactionStarted(),
              now,
              now);
    }
  }

  /** It waits for its client, in a state such as {@code idle in transaction}. */
  public void waiting(String state, boolean inTransaction, String applicationName) {
    BackendStatus.Work last = work;
    work =
        new BackendStatus.Work(
            applicationName,
            state,
            last.query(),
            inTransaction ? last.transactionStarted() : 0,
            last.queryStarted(),
            now());
  }

  /** Says for which sessions its statement waits just now. Nothing means that it does not wait. */
  public void setBlockers(Optional<List<Integer>> sessions) {
    blockers = sessions;
  }

  /** The list is empty while a new keeper of locks collects them. */
  public Optional<List<Integer>> blockers() {
    return blockers;
  }

  BackendStatus status() {
    Optional<List<Integer>> waited = blockers;
    return new BackendStatus(
        identity.pid(),
        identity.gateway(),
        identity.user(),
        identity.database(),
        identity.address(),
        identity.started(),
        work,
        waited.isPresent(),
        waited.orElse(List.of()));
  }
}
