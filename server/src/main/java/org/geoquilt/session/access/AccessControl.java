package org.geoquilt.session.access;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.Role;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.operator.memory.Quota;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.Ceiling;
import org.geoquilt.security.User;

/**
 * Role-based access control: one login, and what it may do at this moment. Every check of a right
 * is made here, for SQL and the console alike. Any thread may ask.
 *
 * <p>The login lasts until its user is dropped, locked out or given a new password. The gateway's
 * copy of the users lags by a moment, so whatever pins a snapshot is checked again against the
 * catalog itself.
 */
public final class AccessControl {
  private final Catalog catalog;
  private final String name;
  private String stamp;

  /** The stamp of a password that this login is giving itself, with which it goes on. */
  private String successor;

  /** What the work in progress was allowed to begin with, and must keep. */
  private volatile Optional<Role> needed = Optional.empty();

  /** For a user whose password has just been proved. */
  public AccessControl(Catalog catalog, User user) {
    this.catalog = catalog;
    name = user.name();
    stamp = user.loginStamp();
  }

  public String name() {
    return name;
  }

  public boolean holds(Role role) {
    return userIn(catalog.users().known()).holds(role);
  }

  /** As it is now: a change holds for open connections too. */
  public String ceiling(Ceiling ceiling) {
    Accounts accounts = catalog.users().known();
    return accounts.settings().byRole().isEmpty()
        ? ceiling.none()
        : accounts
            .find(name)
            .map(user -> accounts.settings().valueOf(ceiling, user))
            .orElse(ceiling.none());
  }

  /** Zero for none. */
  public Duration timeLimit() {
    long millis = Ceiling.TIME.parse(ceiling(Ceiling.TIME));
    return millis == Long.MAX_VALUE ? Duration.ZERO : Duration.ofMillis(millis);
  }

  public Principal principal() {
    return new Principal(
        name,
        new Quota(
            Ceiling.MEMORY.parse(ceiling(Ceiling.MEMORY)),
            Ceiling.TEMPORARY_FILES.parse(ceiling(Ceiling.TEMPORARY_FILES))));
  }

  /** The parameters that a new session of this user starts with. */
  public Map<String, String> defaults() {
    return catalog.users().known().settings().defaultsOf(name);
  }

  /** As in PostgreSQL, an administrator has none. */
  public int connectionLimit() {
    User user = userIn(catalog.users().known());
    return user.holds(Role.ADMINISTRATOR) ? User.NO_LIMIT : user.connectionLimit();
  }

  /** Begins work that needs this role, if any. It throws unless the user holds it. */
  public void require(Optional<Role> role) {
    needed = Optional.empty();
    if (role.isPresent() && !holds(role.get())) {
      // The copy may lag behind a grant, too.
      catalog.users().refreshIfPossible();
    }
    check(catalog.users().known(), role);
    needed = role;
  }

  /** From now on, losing the last role that was required stops nothing. */
  public void relax() {
    needed = Optional.empty();
  }

  /** Throws if the work in progress may not go on. */
  public void check() {
    check(catalog.users().known(), needed);
  }

  public void check(Accounts accounts, Optional<Role> role) {
    User user = userIn(accounts);
    if (role.isPresent() && !user.holds(role.get())) {
      throw lackOf(role.get());
    }
  }

  public SqlException lackOf(Role role) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied: \"%s\" does not have the role %s".formatted(name, role.sqlName()),
        "An administrator can GRANT %s TO \"%s\".".formatted(role.sqlName(), name),
        null);
  }

  /** A snapshot, if the work in progress is allowed by every change of rights that came before. */
  public SnapshotPin pin() {
    SnapshotPin pin = catalog.pin();
    try {
      catalog.users().refresh();
      check();
      return pin;
    } catch (RuntimeException refused) {
      pin.close();
      throw refused;
    }
  }

  /** The same check if the catalog answers, for what must work even when it does not. */
  public void refresh() {
    catalog.users().refreshIfPossible();
    check();
  }

  /** The same check, before an effect that takes no snapshot. */
  public void confirm() {
    pin().close();
  }

  /** Lets this login outlast a change that it is making itself. */
  public synchronized void expect(Accounts before, Accounts after) {
    stamp = userIn(before).loginStamp();
    successor = after.find(name).map(User::loginStamp).orElse(null);
  }

  private synchronized User userIn(Accounts accounts) {
    return accounts
        .find(name)
        .filter(User::mayLogIn)
        .filter(user -> user.loginStamp().equals(stamp) || user.loginStamp().equals(successor))
        .orElseThrow(this::ended);
  }

  private SqlException ended() {
    return new SqlException(
        SqlState.INVALID_AUTHORIZATION,
        "user \"" + name + "\" was dropped, locked out or given a new password",
        "Log in again.",
        null);
  }
}
