package org.geoquilt.console;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.GatewayServices;

/** The sessions in progress, by their users and the ids under which those can cancel them. */
final class ConsoleSessions {
  /** Further ones are refused with 53300. */
  private static final int MAX_VISITS = 200;

  private static final int MAX_VISITS_OF_A_USER = 50;

  private final GatewayServices services;
  private final Map<Key, ConsoleSession> open = new HashMap<>();

  private record Key(String user, String id) {}

  ConsoleSessions(GatewayServices services) {
    this.services = services;
  }

  synchronized ConsoleSession open(AccessControl access, InetSocketAddress peer, String id) {
    Key key = new Key(access.name(), id);
    long own = open.keySet().stream().filter(other -> other.user.equals(key.user)).count();
    if (open.size() >= MAX_VISITS || own >= MAX_VISITS_OF_A_USER) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "this console is busy; try again, or use another gateway");
    } else if (open.containsKey(key)) {
      throw ConsoleRequest.invalid("the id is in use");
    }
    ConsoleSession session = new ConsoleSession(services, access, peer, () -> forget(key));
    open.put(key, session);
    return session;
  }

  private synchronized void forget(Key key) {
    open.remove(key);
  }

  /** Whether there was such a session. */
  synchronized boolean cancel(AccessControl access, String id) {
    ConsoleSession session = open.get(new Key(access.name(), id));
    if (session != null) {
      session.cancel();
    }
    return session != null;
  }

  synchronized void cancelAll() {
    open.values().forEach(ConsoleSession::cancel);
  }
}
