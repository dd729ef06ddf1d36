package org.geoquilt.console;

import java.util.HashMap;
import java.util.Map;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.session.Access;
import org.geoquilt.session.Services;

/** The visits in progress, by their users and the ids under which those can cancel them. */
final class Visits {
  /** Further ones are refused with 53300. */
  private static final int MAX_VISITS = 200;

  private static final int MAX_VISITS_OF_A_USER = 50;

  private final Services services;
  private final Map<Key, Visit> open = new HashMap<>();

  private record Key(String user, String id) {}

  Visits(Services services) {
    this.services = services;
  }

  synchronized Visit open(Access access, String id) {
    Key key = new Key(access.name(), id);
    long own = open.keySet().stream().filter(other -> other.user.equals(key.user)).count();
    if (open.size() >= MAX_VISITS || own >= MAX_VISITS_OF_A_USER) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "this console is busy; try again, or use another gateway");
    } else if (open.containsKey(key)) {
      throw Request.invalid("the id is in use");
    }
    Visit visit = new Visit(services, access, () -> forget(key));
    open.put(key, visit);
    return visit;
  }

  private synchronized void forget(Key key) {
    open.remove(key);
  }

  /** Whether there was such a visit. */
  synchronized boolean cancel(Access access, String id) {
    Visit visit = open.get(new Key(access.name(), id));
    if (visit != null) {
      visit.cancel();
    }
    return visit != null;
  }

  synchronized void cancelAll() {
    open.values().forEach(Visit::cancel);
  }
}
