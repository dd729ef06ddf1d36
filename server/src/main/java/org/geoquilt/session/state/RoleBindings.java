package org.geoquilt.session.state;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.UserStore;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.security.User;

/**
 * The foreign key from owners, grants and policies to roles, on the side of a load. It binds each
 * name to the id of the role that had it when a statement used it, and the commit must find the
 * same id.
 */
final class RoleBindings {
  private final UserStore users;

  /** The ids behind the names that were used before the users last changed. */
  private final Map<String, Optional<String>> earlier = new HashMap<>();

  /** The users among whom all other names were resolved. */
  private RoleGraph current;

  RoleBindings(UserStore users) {
    this.users = users;
    current = users.roles();
  }

  /** Lets names mean the latest users from now on, but for those that the load has used so far. */
  RoleGraph advance(Namespace base, Supplier<Namespace> changed) {
    RoleGraph latest = users.roles();
    if (!latest.equals(current)) {
      added(base, changed.get()).forEach(role -> earlier.putIfAbsent(role, idOf(role, current)));
      current = latest;
    }
    return latest;
  }

  /**
   * Fails with 40001 if a role that the change names anew has been dropped. A drop replaces the
   * catalog's head, so the answer holds for a commit on a head that was read before this call.
   */
  void check(Namespace head, Namespace next) {
    Set<String> roles = added(head, next);
    if (!roles.isEmpty()) {
      users.refresh();
    }
    for (String role : roles) {
      if (!earlier.getOrDefault(role, idOf(role, current)).equals(idOf(role, users.roles()))) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: another transaction dropped the role \"" + role + "\"",
            "Nothing was changed. Run the transaction again.",
            null);
      }
    }
  }

  private static Set<String> added(Namespace before, Namespace after) {
    Set<String> roles = new HashSet<>();
    for (Namespace.Change change : after.changesSince(before)) {
      roles.addAll(Sets.difference(rolesOf(change.after()), rolesOf(change.before())));
    }
    return roles;
  }

  private static Set<String> rolesOf(CatalogObject object) {
    return object == null ? Set.of() : object.namedRoles();
  }

  private static Optional<String> idOf(String role, RoleGraph roles) {
    return roles.user(role).map(User::lastingId);
  }
}
