package org.geoquilt.session.state;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A cancellation token: stops a session's work from another thread, for a cancel request, a timeout
 * or a lost client.
 *
 * <p>It stops all the session's open queries but those of idle cursors, which may outlive the
 * error. It does so directly, so that the workers are freed even while the session's own thread is
 * blocked on a client that does not read. No thread is interrupted: a commit that has begun runs to
 * its end.
 */
public final class Cancellation {
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().name("timeouts").factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private final Set<Consumer<SqlException>> listeners = new HashSet<>();
  private final Set<Consumer<SqlException>> cursors = new HashSet<>();
  private boolean working;
  private boolean disconnected;
  private long statement;
  private ScheduledFuture<?> timeout;
  private volatile SqlException reason;

  /**
   * A statement, or a step of one, begins. Zero means that there is no such limit.
   *
   * @param ceiling the user's, which holds whatever the session has set
   */
  public synchronized void begin(Duration timeLimit, Duration ceiling) {
    boolean capped = !ceiling.isZero() && (timeLimit.isZero() || ceiling.compareTo(timeLimit) < 0);
    Duration limit = capped ? ceiling : timeLimit;
    stopTimer();
    working = true;
    long current = ++statement;
    if (!limit.isZero()) {
      timeout =
          TIMER.schedule(() -> expire(current, capped), limit.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** Returns the time until the statement is cancelled, if it has a limit. */
  public synchronized Optional<Duration> timeLeft() {
    return Optional.ofNullable(timeout)
        .map(timer -> Duration.ofNanos(Math.max(0, timer.getDelay(TimeUnit.NANOSECONDS))));
  }

  /** From now on there is nothing to cancel, and a late request is ignored. */
  public synchronized void end() {
    stopTimer();
    working = false;
    if (!disconnected) {
      reason = null;
    }
  }

  public synchronized void cancel(SqlException why) {
    if (working) {
      stop(why);
    }
  }

  /** Stops the work in progress and all that follows. */
  public synchronized void disconnect(SqlException why) {
    disconnected = true;
    stop(why);
    stopQueries(why);
  }

  /** Stops the open queries, those of idle cursors too. */
  private void stopQueries(SqlException why) {
    List.copyOf(cursors).forEach(listener -> listener.accept(why));
    List.copyOf(listeners).forEach(listener -> listener.accept(why));
  }

  /** Throws if the work should stop. */
  public void check() {
    SqlException stopped = reason;
    if (stopped != null) {
      throw stopped;
    }
  }

  /** Tells the listener, which must not block, when the work should stop. Returns its removal. */
  public synchronized Runnable listen(Consumer<SqlException> listener) {
    listeners.add(listener);
    if (reason != null) {
      listener.accept(reason);
    }
    return () -> forget(listener);
  }

  /**
   * The same, and also once the time has passed, unless it is zero: a cursor outlives its
   * statement.
   */
  public Runnable listen(Consumer<SqlException> listener, Duration ceiling) {
    return expiring(listener, ceiling, listen(listener));
  }

  /** The same for a declared cursor, which is not told of what stops a single statement. */
  public synchronized Runnable listenWhileDeclared(
      Consumer<SqlException> listener, Duration ceiling) {
    cursors.add(listener);
    return expiring(listener, ceiling, () -> forget(listener));
  }

  private static Runnable expiring(
      Consumer<SqlException> listener, Duration ceiling, Runnable removal) {
    if (ceiling.isZero()) {
      return removal;
    }
    Future<?> expiry =
        TIMER.schedule(
            () -> listener.accept(overCeiling()), ceiling.toMillis(), TimeUnit.MILLISECONDS);
    return () -> {
      expiry.cancel(false);
      removal.run();
    };
  }

  private static SqlException overCeiling() {
    return new SqlException(
        SqlState.QUERY_CANCELED,
        "canceling statement due to geoquilt.time_limit",
        "An administrator has set it for this role. A cursor's time counts from its declaration.",
        null);
  }

  private synchronized void forget(Consumer<SqlException> listener) {
    listeners.remove(listener);
    cursors.remove(listener);
  }

  private synchronized void expire(long expired, boolean capped) {
    if (working && expired == statement) {
      stop(
          capped
              ? overCeiling()
              : new SqlException(
                  SqlState.QUERY_CANCELED, "canceling statement due to statement timeout"));
    }
  }

  private void stop(SqlException why) {
    if (reason == null) {
      reason = why;
      List.copyOf(listeners).forEach(listener -> listener.accept(why));
    }
  }

  private void stopTimer() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }
}
