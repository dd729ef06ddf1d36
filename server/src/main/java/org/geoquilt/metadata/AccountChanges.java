package org.geoquilt.metadata;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.User;

/**
 * Describes for {@code system.audit} how one state of the users differs from another. It sees only
 * verifiers and tells only whether those differ, so no password can reach a record.
 */
record AccountChanges(String author, String role) {
  List<AuditEvent> between(Accounts before, Accounts after) {
    Map<String, User> earlier = new HashMap<>(Maps.uniqueIndex(before.users(), User::name));
    List<AuditEvent> events = new ArrayList<>();
    for (User user : after.users()) {
      User old = earlier.remove(user.name());
      if (old == null) {
        events.add(event("CREATE ROLE", user.name(), describe(user)));
      } else if (!old.equals(user)) {
        events.add(
            event(
                "ALTER ROLE",
                user.name(),
                describe(user) + (old.verifier().equals(user.verifier()) ? "" : "; new password")));
      }
    }
    earlier.keySet().forEach(name -> events.add(event("DROP ROLE", name, "")));
    for (String name :
        Sets.union(before.settings().byRole().keySet(), after.settings().byRole().keySet())) {
      if (!before.settings().of(name).equals(after.settings().of(name))) {
        events.add(event("ALTER ROLE", name, "parameters " + after.settings().of(name).keySet()));
      }
    }
    return events;
  }

  private static String describe(User user) {
    return (user.mayLogIn() ? "LOGIN" : "NOLOGIN")
        + (user.inheritance().inherits() ? "" : " NOINHERIT")
        + (user.inheritance().bypassesRowSecurity() ? " BYPASSRLS" : "")
        + (user.connectionLimit() == User.NO_LIMIT
            ? ""
            : " CONNECTION LIMIT " + user.connectionLimit())
        + (user.memberships().isEmpty() ? "" : " IN ROLE " + String.join(", ", user.memberships()));
  }

  private AuditEvent event(String action, String object, String detail) {
    return AuditEvent.of(AuditEvent.Kind.RIGHTS, author, role, action, object, detail);
  }
}
