package org.geoquilt.security;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Role;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The memberships among one state of the users and roles, and what follows from them. Thread-safe.
 */
public final class RoleGraph {
  private final Accounts accounts;
  private final Map<String, User> users;
  private final long version;
  private final Map<String, Authority> authorities = new ConcurrentHashMap<>();

  public RoleGraph(Accounts accounts) {
    this(accounts, Maps.uniqueIndex(accounts.users(), User::name), Long.MAX_VALUE);
  }

  private RoleGraph(Accounts accounts, Map<String, User> users, long version) {
    this.accounts = accounts;
    this.users = users;
    this.version = version;
  }

  /**
   * Returns the graph without the users and memberships that came after a version of the catalog.
   */
  public RoleGraph at(long earlier) {
    return new RoleGraph(accounts, users, earlier);
  }

  public Optional<User> user(String name) {
    return Optional.ofNullable(users.get(name))
        .filter(user -> user.inheritance().since(Inheritance.SELF) <= version);
  }

  public Accounts accounts() {
    return accounts;
  }

  public boolean exists(String role) {
    return user(role).isPresent() || Role.named(role).isPresent();
  }

  /** Fails with 42704 unless it is a user, a group or one of the predefined roles. */
  public void checkExists(String role) {
    if (!exists(role)) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + role + "\" does not exist");
    }
  }

  public Authority authorityOf(String role) {
    return exists(role) ? authorities.computeIfAbsent(role, this::derive) : Authority.none(role);
  }

  private Authority derive(String role) {
    Set<String> inherited = reachableFrom(role, true);
    if (inherited.stream()
        .flatMap(each -> user(each).stream())
        .anyMatch(user -> user.inheritance().since(Authority.FORMER_GROUPS) > version)) {
      inherited.add(Authority.FORMER_GROUPS);
    }
    inherited.add(Grant.PUBLIC);
    return new Authority(
        role,
        inherited,
        users.containsKey(role)
            && users.get(role).inheritance().bypassesRowSecurity()
            && users.get(role).inheritance().since(Inheritance.BYPASS) <= version);
  }

  /** Returns the role and all those of which it is a member, directly or not. */
  public Set<String> rolesOf(String role) {
    return reachableFrom(role, false);
  }

  /** Whether a member may SET ROLE to the role. An administrator may become any. */
  public boolean canBecome(String member, String role) {
    return exists(role)
        && (authorityOf(member).hasPrivilegesOf(role) || rolesOf(member).contains(role));
  }

  /** As with a superuser in PostgreSQL, the members of an administrator are no administrators. */
  private Set<String> reachableFrom(String start, boolean onlyInherited) {
    Set<String> reached = new HashSet<>(Set.of(start));
    Deque<String> waiting = new ArrayDeque<>(reached);
    while (!waiting.isEmpty()) {
      String member = waiting.pop();
      directRolesOf(member, onlyInherited)
          .filter(role -> member.equals(start) || !role.equals(Role.ADMINISTRATOR.sqlName()))
          .filter(reached::add)
          .forEach(waiting::push);
    }
    return reached;
  }

  private Stream<String> directRolesOf(String member, boolean onlyInherited) {
    User user = users.get(member);
    if (user == null) {
      return Role.named(member).stream()
          .flatMap(role -> Stream.of(Role.values()).filter(role::includes))
          .map(Role::sqlName);
    }
    return user.heldRoles().stream()
        .filter(role -> user.inheritance().since(role) <= version)
        .filter(
            role ->
                !onlyInherited
                    || (user.inheritance().inherits()
                        && user.inheritance().since(Inheritance.INHERIT) <= version)
                    || role.equals(Role.ADMINISTRATOR.sqlName()));
  }
}
