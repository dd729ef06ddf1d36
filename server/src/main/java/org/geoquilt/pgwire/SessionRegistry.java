package org.geoquilt.pgwire;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.Map;
import org.geoquilt.catalog.Role;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.access.AccessControl;

/** The connections that have logged in, by the keys with which their queries can be cancelled. */
final class SessionRegistry {
  private static final int MAX_SESSIONS = 2000;

  /** The last are kept for administrators. */
  private static final int MAX_ORDINARY_SESSIONS = 1900;

  /** Of one who is no administrator. */
  static final int MAX_SESSIONS_OF_A_USER = 500;

  private final Map<CancelKey, Entry> open = new HashMap<>();
  private final Multiset<String> users = HashMultiset.create();

  private record Entry(String user, ProtocolHandler handler) {}

  /**
   * Throws 53300 if there is no room. The key is all that a cancel request shows, and its second
   * half is secret.
   */
  synchronized CancelKey add(AccessControl access, ProtocolHandler handler) {
    boolean full =
        access.authority().holds(Role.ADMINISTRATOR)
            ? open.size() >= MAX_SESSIONS
            : open.size() >= MAX_ORDINARY_SESSIONS
                || users.count(access.name()) >= MAX_SESSIONS_OF_A_USER;
    if (full) {
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
    }
    CancelKey key = new CancelKey(handler.session().pid(), handler.session().cancelSecret());
    open.put(key, new Entry(access.name(), handler));
    users.add(access.name());
    return key;
  }

  synchronized void remove(CancelKey key) {
    users.remove(open.remove(key).user);
  }

  synchronized int count() {
    return open.size();
  }

  synchronized void dismissAll() {
    open.values().forEach(entry -> entry.handler.dismiss());
  }
}
