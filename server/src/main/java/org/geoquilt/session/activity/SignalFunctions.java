package org.geoquilt.session.activity;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.geoquilt.catalog.Role;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.SessionCallback;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.session.access.AccessControl;

/**
 * One session's {@code pg_backend_pid}, {@code pg_cancel_backend} and {@code pg_terminate_backend},
 * with PostgreSQL's rights: users may signal their own sessions, and administrators all.
 */
public final class SignalFunctions implements AutoCloseable {
  private static final String CANCEL = "pg_cancel_backend";
  private static final String TERMINATE = "pg_terminate_backend";
  private static final Duration POLL = Duration.ofMillis(20);

  /** Of those that wait for the query's next rows. Further ones are dropped. */
  private static final int MAX_WARNINGS = 1024;

  private final Backends backends;
  private final Backend own;
  private final AccessControl access;
  private final Runnable checkpoint;
  private final Queue<String> warnings = new LinkedBlockingQueue<>(MAX_WARNINGS);
  private final Callbacks callbacks = new Callbacks();

  /** Read once for each statement, however many it signals. */
  private volatile Backends.Census listed;

  public SignalFunctions(
      Backends backends, Backend own, AccessControl access, Runnable checkpoint) {
    this.backends = backends;
    this.own = own;
    this.access = access;
    this.checkpoint = checkpoint;
  }

  public static boolean isOne(String function) {
    return function.equals(CANCEL) || function.equals(TERMINATE);
  }

  public Callbacks callbacks() {
    return callbacks;
  }

  public Backend backend() {
    return own;
  }

  public int pid() {
    return own.pid();
  }

  public Optional<Expr> call(String function, List<Expr> arguments) {
    if (function.equals(SessionCallback.NAME)) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function " + function + " does not exist");
    } else if (function.equals("pg_backend_pid") && arguments.isEmpty()) {
      return Optional.of(new Expr.Constant((long) own.pid(), Type.INTEGER));
    } else if (!isOne(function)
        || arguments.isEmpty()
        || arguments.size() > (function.equals(CANCEL) ? 1 : 2)) {
      return Optional.empty();
    }
    requireInteger(function, arguments.getFirst().type());
    listed = null;
    return Optional.of(
        callbacks.call(
            function,
            row ->
                signal(
                        function.equals(TERMINATE),
                        (int) (long) (Long) row.get(2),
                        (Long) row.get(3))
                    ? 1L
                    : 0L,
            arguments.getFirst(),
            arguments.size() > 1 ? arguments.getLast() : PlanBuilder.bigint(0)));
  }

  private static void requireInteger(String function, Type type) {
    if (!List.of(Type.INTEGER, Type.SMALLINT, Type.UNKNOWN).contains(type)) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function %s(%s) does not exist".formatted(function, type));
    }
  }

  private boolean signal(boolean terminate, int pid, long waitMillis) {
    checkpoint.run();
    if (waitMillis < 0) {
      throw new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "\"timeout\" must not be negative");
    }
    Backends.Census all = census();
    BackendStatus target = find(pid, all);
    if (target == null && !all.silent().isEmpty()) {
      return warn(
          "PID %d was not found, but %s did not answer"
              .formatted(pid, String.join(", ", all.silent())));
    }
    if (target != null
        && !target.user().equals(access.name())
        && !access.holds(Role.ADMINISTRATOR)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be an administrator to %s of another user"
              .formatted(terminate ? "terminate a session" : "cancel a query"));
    }
    if (target == null
        || !backends.signal(
            target,
            terminate ? Backends.Action.TERMINATE : Backends.Action.CANCEL,
            access.name())) {
      return warn("PID %d is not a PostgreSQL backend process".formatted(pid));
    }
    checkpoint.run();
    return waitMillis == 0 || awaitEnd(target, waitMillis);
  }

  private Backends.Census census() {
    Backends.Census all = listed;
    if (all == null) {
      // It takes no snapshot, and must not act on a right that has been revoked.
      access.refresh();
      all = backends.all();
      listed = all;
    }
    return all;
  }

  private static BackendStatus find(int pid, Backends.Census all) {
    List<BackendStatus> found = all.sessions().stream().filter(each -> each.pid() == pid).toList();
    if (found.size() > 1) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE, "sessions at two gateways have the number " + pid);
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  private boolean awaitEnd(BackendStatus target, long millis) {
    long start = System.nanoTime();
    while (backends.signal(target, Backends.Action.PROBE, access.name())) {
      if (Duration.ofNanos(System.nanoTime() - start).toMillis() > millis) {
        return warn(
            "backend with PID %d did not terminate within %d milliseconds"
                .formatted(target.pid(), millis));
      }
      checkpoint.run();
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    return true;
  }

  private boolean warn(String message) {
    var _ = warnings.offer(message);
    return false;
  }

  /** Hands over those for the client, on the session's own thread. */
  public void takeWarnings(Consumer<String> client) {
    for (String text = warnings.poll(); text != null; text = warnings.poll()) {
      client.accept(text);
    }
  }

  @Override
  public void close() {
    callbacks.close();
  }
}
