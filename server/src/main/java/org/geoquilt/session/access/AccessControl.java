package org.geoquilt.session.access;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.operator.memory.Quota;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.Ceiling;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.security.User;
import org.geoquilt.sql.planner.StatementRights;
import org.geoquilt.sql.statement.RightsChange;

/**
 * Role-based access control: one login, and what it may do at this moment. Every check of a right
 * starts from here, for SQL and the console alike. Any thread may ask.
 *
 * <p>The login lasts until its user is dropped, locked out or given a new password. The gateway's
 * copy of the users lags by a moment, so whatever pins a snapshot is checked again against the
 * catalog itself.
 */
public final class AccessControl {
  /**
   * Rows go to a client only while the copy of the users is younger. It is renewed twice a second.
   */
  private static final Duration LEASE_OF_READERS = Duration.ofSeconds(2);

  /** It outlasts an election, so that an administrator can look at the sessions during one. */
  private static final Duration LEASE_OF_ADMINISTRATORS = Duration.ofSeconds(8);

  private final Catalog catalog;
  private final String name;
  private String stamp;

  /** The stamp of a password that this login is giving itself, with which it goes on. */
  private String successor;

  /** What the work in progress was allowed to begin with, and must keep. */
  private volatile Optional<Role> needed = Optional.empty();

  /** The role that the session has chosen by SET ROLE, or else the user. */
  private volatile String role;

  /** The privileges on objects that the work in progress must keep. */
  private volatile StatementRights privileges = StatementRights.unrestricted();

  /** For a user whose password has just been proved. */
  public AccessControl(Catalog catalog, User user) {
    this.catalog = catalog;
    name = user.name();
    role = name;
    stamp = user.loginStamp();
  }

  public String name() {
    return name;
  }

  /** Returns the value of {@code current_user}. */
  public String role() {
    return role;
  }

  public void actAs(String other) {
    role = other;
  }

  public RoleGraph roles() {
    return catalog.users().roles();
  }

  /** Returns the audit record of something that this login does now. */
  public AuditEvent event(AuditEvent.Kind kind, String action, String object, String detail) {
    return AuditEvent.of(kind, name, role, action, object, detail);
  }

  /** Fails unless the user may SET ROLE to this one. */
  public void checkCanSetRole(String other) {
    catalog.users().refreshIfPossible();
    if (!roles().exists(other)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + other + "\" does not exist");
    }
    checkCanActAs(other, roles());
  }

  /** Fails unless the user may do things in this role's name. */
  public void checkCanActAs(String other, RoleGraph roles) {
    if (!roles.canBecome(name, other)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + other + "\"");
    }
  }

  /** Returns the name of the role that a statement means; see {@link RightsChange}. */
  public String resolve(String written) {
    return switch (written) {
      case RightsChange.CURRENT_USER -> role;
      case RightsChange.SESSION_USER -> name;
      default -> written;
    };
  }

  public Authority authority() {
    return authorityAs(role);
  }

  /** A session whose user has lost a role that it has set can do nothing until it sets another. */
  public Authority authorityAs(String chosen) {
    return authorityAs(chosen, roles());
  }

  public Authority authorityAs(String chosen, RoleGraph roles) {
    return roles.canBecome(name, chosen) ? roles.authorityOf(chosen) : Authority.none(chosen);
  }

  /**
   * Seeing and stopping the work of others takes no snapshot. So a gateway that has long been
   * without the catalog, and cannot know whether an administrator still is one, takes nobody for
   * one.
   */
  public boolean holds(Role predefined) {
    userIn(catalog.users().known());
    return authority().holds(predefined)
        && (predefined != Role.ADMINISTRATOR || isWithin(LEASE_OF_ADMINISTRATORS));
  }

  private boolean isWithin(Duration lease) {
    return catalog.users().staleness().compareTo(lease) < 0;
  }

  /** As it is now: a change holds for open connections too. */
  public String ceiling(Ceiling ceiling) {
    Accounts accounts = catalog.users().known();
    return accounts.settings().byRole().isEmpty()
        ? ceiling.none()
        : accounts
            .find(name)
            .map(_ -> accounts.settings().valueOf(ceiling, roles().authorityOf(name)))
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
    check(roles(), role);
    needed = role;
  }

  /** Says that the work in progress must stop if it loses one of these. */
  public void require(StatementRights rights) {
    privileges = rights;
  }

  public StatementRights privileges() {
    return privileges;
  }

  /** Returns a condition for {@link StatementRights}, which fails for lack of the role. */
  public Consumer<Authority> holding(Role predefined) {
    return authority -> {
      if (!authority.holds(predefined)) {
        throw lackOf(predefined);
      }
    };
  }

  /**
   * Tells the listener if a change of roles or a REVOKE takes one of the rights away. Returns its
   * removal.
   */
  public Runnable watch(StatementRights rights, Consumer<SqlException> listener) {
    Consumer<Runnable> reporting =
        check -> {
          try {
            check.run();
          } catch (SqlException lost) {
            listener.accept(lost);
          }
        };
    Runnable ofRoles = catalog.users().listen(() -> reporting.accept(rights::checkAgain));
    if (!rights.needsPrivileges()) {
      return ofRoles;
    }
    Consumer<Snapshot> grants = rights.grantCheck();
    Runnable ofGrants =
        catalog.versionListeners().listen(later -> reporting.accept(() -> grants.accept(later)));
    return () -> {
      ofRoles.run();
      ofGrants.run();
    };
  }

  /**
   * Like {@link #check}, after the users have changed. It also checks the privileges on objects.
   */
  public void review() {
    check();
    privileges.checkAgain();
  }

  /** From now on, losing the last role that was required stops nothing. */
  public void relax() {
    privileges = StatementRights.unrestricted();
    needed = Optional.empty();
  }

  /** Throws if the work in progress may not go on. */
  public void check() {
    check(roles(), needed);
  }

  public void check(RoleGraph roles, Optional<Role> predefined) {
    userIn(roles.accounts());
    if (predefined.isPresent() && !authorityAs(role, roles).holds(predefined.get())) {
      throw lackOf(predefined.get());
    }
  }

  public SqlException lackOf(Role lacking) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied: \"%s\" does not have the role %s".formatted(role, lacking.sqlName()),
        "An administrator can GRANT %s TO \"%s\".".formatted(lacking.sqlName(), role),
        null);
  }

  /** A snapshot, if the work in progress is allowed by every change of rights that came before. */
  public SnapshotPin pin() {
    try (WriteStep.Span _ = WriteStep.SNAPSHOT.begin()) {
      return checked(catalog.pin());
    }
  }

  private SnapshotPin checked(SnapshotPin pin) {
    try {
      catalog.users().refreshAfterPin();
      check();
      return pin;
    } catch (RuntimeException refused) {
      pin.close();
      throw refused;
    }
  }

  /** Returns such a snapshot for its definitions alone, which need no pin. */
  public Snapshot latest() {
    try (SnapshotPin pin = pin()) {
      return pin.snapshot();
    }
  }

  /** Fails unless a query that was suspended still has its rights, after every change so far. */
  public void checkCanResume(StatementRights rights) {
    if (rights.needsPrivileges()) {
      rights.checkAgain(latest());
    } else {
      refresh();
      rights.checkAgain();
    }
  }

  /**
   * Does the same before a query's next rows go out, but only if this gateway may have missed a
   * change. Then the rows wait for the catalog, and fail without it, as a new query would.
   */
  public void checkCanSendRows(StatementRights rights) {
    if (rights.needsPrivileges() && !isWithin(LEASE_OF_READERS)) {
      checkCanResume(rights);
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

  long latestVersion() {
    return catalog.latest().version();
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
