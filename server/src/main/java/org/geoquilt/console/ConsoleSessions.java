package org.geoquilt.console;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.security.Secrets;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.GatewayServices;

/** The sessions in progress, by their users and the ids under which those can cancel them. */
final class ConsoleSessions {
  /** Further ones are refused with 53300. */
  private static final int MAX_VISITS = 200;

  private static final int MAX_VISITS_OF_A_USER = 50;

  private final GatewayServices services;
  private final Map<Key, Visit> open = new HashMap<>();

  /** Counts down once the gateway is stopping and no session is left; null until it stops. */
  private CountDownLatch drained;

  private record Key(String user, String id) {}

  private record Visit(ConsoleSession session, String authorization) {}

  ConsoleSessions(GatewayServices services) {
    this.services = services;
  }

  synchronized ConsoleSession open(AccessControl access, ConsoleRequest request) {
    Key key = new Key(access.name(), request.find("id").orElseGet(Secrets::random));
    long own = open.keySet().stream().filter(other -> other.user.equals(key.user)).count();
    if (drained != null) {
      throw new SqlException(
          SqlState.ADMIN_SHUTDOWN, "this gateway is stopping; use another gateway's console");
    } else if (open.size() >= MAX_VISITS || own >= MAX_VISITS_OF_A_USER) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "this console is busy; try again, or use another gateway");
    } else if (open.containsKey(key)) {
      throw ConsoleRequest.invalid("the id is in use");
    }
    ConsoleSession session =
        new ConsoleSession(services, access, request.peer(), () -> forget(key));
    open.put(key, new Visit(session, request.authorization()));
    return session;
  }

  private synchronized void forget(Key key) {
    open.remove(key);
    if (drained != null && open.isEmpty()) {
      drained.countDown();
    }
  }

  /** Refuses further sessions, and waits so long at most for the open ones to end. */
  void finish(Duration limit) {
    CountDownLatch end;
    synchronized (this) {
      drained = Objects.requireNonNullElse(drained, new CountDownLatch(open.isEmpty() ? 0 : 1));
      end = drained;
    }
    var _ = Uninterruptibles.awaitUninterruptibly(end, limit);
  }

  /** Whether there was such a session. */
  synchronized boolean cancel(AccessControl access, String id) {
    Visit visit = open.get(new Key(access.name(), id));
    if (visit != null) {
      visit.session.cancel();
    }
    return visit != null;
  }

  /** Cancels the requests that came with this token. */
  synchronized void cancelAllOf(String token) {
    open.values().stream()
        .filter(visit -> visit.authorization.equals(token))
        .forEach(visit -> visit.session.cancel());
  }

  synchronized void cancelAll() {
    open.values().forEach(visit -> visit.session.cancel());
  }
}
