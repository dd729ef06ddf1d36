package org.geoquilt.session.access;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Role;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.RoleReferences;
import org.geoquilt.metadata.UserStore;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.Ceiling;
import org.geoquilt.security.Inheritance;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.security.RoleSettings;
import org.geoquilt.security.ScramVerifier;
import org.geoquilt.security.Secrets;
import org.geoquilt.security.User;
import org.geoquilt.sql.statement.Statement;

/**
 * Optimistic concurrency for the users: one transaction's changes are kept as functions, and
 * applied together to the latest accounts when it commits.
 */
public final class UserChanges {
  private static final int MAX_CHANGES = 10_000;

  private final UserStore users;
  private final AccessControl access;
  private final List<UnaryOperator<Accounts>> changes = new ArrayList<>();
  private boolean needsAdministrator;

  /** The roles in whose names the changes were made. Each may set its own password. */
  private final Set<String> authors = new HashSet<>();

  /** With the changes so far, so that a statement that cannot succeed fails by itself. */
  private Accounts pending;

  public UserChanges(UserStore users, AccessControl access) {
    this.users = users;
    this.access = access;
    access.confirm();
    pending = users.known();
  }

  /** Returns what takes back all later changes. */
  public Runnable savepoint() {
    int count = changes.size();
    Accounts earlier = pending;
    boolean needed = needsAdministrator;
    return () -> {
      changes.subList(count, changes.size()).clear();
      pending = earlier;
      needsAdministrator = needed;
    };
  }

  /** Returns the command's tag. */
  public String add(Statement.UserManagement statement, Consumer<String> warnings) {
    if (changes.size() >= MAX_CHANGES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can change users " + MAX_CHANGES + " times");
    }
    access.checkCanActAs(access.role(), access.roles());
    authors.add(access.role());
    needsAdministrator |= RequiredRoles.neededFor(statement, access.role()).isPresent();
    return switch (statement) {
      case Statement.DefineUser define -> define(define);
      case Statement.SetForRole set -> set(set);
      case Statement.DropUsers drop -> {
        if (drop.names().stream().anyMatch(name -> Role.named(name).isPresent())) {
          throw SqlException.unsupported(
              "dropping one of the three roles", "REVOKE it from each user who has it.");
        }
        Accounts before = pending;
        drop.names()
            .forEach(
                name ->
                    note(
                        all -> drop.ifExists() && all.find(name).isEmpty() ? all : all.drop(name)));
        checkUnused(drop.names(), before);
        yield "DROP ROLE";
      }
      case Statement.Grant grant -> {
        for (String member : resolved(grant.users())) {
          grant.roles().forEach(role -> note(all -> all.grant(role, member)));
        }
        yield "GRANT ROLE";
      }
      case Statement.Revoke revoke -> {
        for (String member : resolved(revoke.users())) {
          revoke.roles().forEach(role -> note(all -> all.revoke(role, member)));
          warnOfKept(member, revoke.roles(), warnings);
        }
        yield "REVOKE ROLE";
      }
    };
  }

  private List<String> resolved(List<String> roles) {
    return roles.stream().map(access::resolve).toList();
  }

  /** The commit checks this again, since others may name the roles meanwhile. */
  private void checkUnused(List<String> roles, Accounts before) {
    RoleReferences.checkUnused(Set.copyOf(roles), before, access.latest().namespace());
  }

  private void warnOfKept(String member, List<String> revoked, Consumer<String> warnings) {
    RoleGraph graph = new RoleGraph(pending);
    for (String role : revoked) {
      pending.named(member).memberships().reversed().stream()
          .filter(other -> graph.rolesOf(other).contains(role))
          .findFirst()
          .ifPresent(
              other ->
                  warnings.accept(
                      "\"%s\" still has the rights of %s, through the role %s"
                          .formatted(member, role, other)));
    }
  }

  private String define(Statement.DefineUser define) {
    String name = access.resolve(define.name());
    if (define.isNew()) {
      Accounts before = pending;
      note(all -> all.create(name));
      checkUnused(List.of(name), before);
      define.roles().forEach(role -> note(all -> all.grant(role, name)));
    }
    if (define.inherit() != null || define.bypassRowSecurity() != null) {
      change(
          name,
          user ->
              user.withInheritance(
                  new Inheritance(
                      user.inheritance().groups(),
                      Objects.requireNonNullElse(define.inherit(), user.inheritance().inherits()),
                      Objects.requireNonNullElse(
                          define.bypassRowSecurity(), user.inheritance().bypassesRowSecurity()),
                      user.inheritance().since())));
    }
    if (define.noSuperuser() && !define.isNew()) {
      note(all -> all.revoke(Role.ADMINISTRATOR.sqlName(), name));
    }
    if (define.noSuperuser() || define.noCreateRole()) {
      change(name, UserChanges::requireOrdinary);
    }
    if (define.login() != null) {
      change(name, user -> user.withLogin(define.login()));
    }
    if (define.connectionLimit() != null) {
      change(name, user -> user.withConnectionLimit(define.connectionLimit()));
    }
    if (define.password() != null) {
      ScramVerifier verifier =
          define.password().isEmpty()
              ? ScramVerifier.unmatchable(Secrets.random(), name)
              : ScramVerifier.parse(define.password());
      change(name, user -> user.withVerifier(verifier));
    }
    return define.isNew() ? "CREATE ROLE" : "ALTER ROLE";
  }

  private static User requireOrdinary(User user) {
    if (user.holds(Role.ADMINISTRATOR)) {
      throw SqlException.unsupported(
          "an administrator with NOSUPERUSER or NOCREATEROLE",
          "Every administrator is a superuser, and manages users.");
    }
    return user;
  }

  private String set(Statement.SetForRole set) {
    String role = set.role() == null ? RoleSettings.ALL : access.resolve(set.role());
    String author = access.role();
    String name = set.change().name();
    String value = set.change().value();
    if (value != null && role.equals(Role.ADMINISTRATOR.sqlName())) {
      throw SqlException.unsupported(
          "a parameter for all administrators", "Set it for each of them.");
    }
    note(
        all -> {
          if (set.role() != null && Role.named(role).isEmpty()) {
            all.named(role);
          }
          boolean mayLift = new RoleGraph(all).authorityOf(author).holds(Role.ADMINISTRATOR);
          return all.withSettings(
              value != null
                  ? all.settings().with(role, name, value)
                  : all.settings()
                      .without(
                          role,
                          each ->
                              name.equals("all")
                                  ? mayLift || Ceiling.named(each).isEmpty()
                                  : each.equals(name)));
        });
    return "ALTER ROLE";
  }

  private void change(String name, UnaryOperator<User> change) {
    note(all -> all.change(name, change));
  }

  private void note(UnaryOperator<Accounts> change) {
    pending = change.apply(pending);
    changes.add(change);
  }

  /** The author's right is checked on the very accounts that are replaced. */
  public void commit() {
    users.update(
        access.name(),
        access.role(),
        latest -> {
          RoleGraph roles = new RoleGraph(latest);
          access.check(roles, Optional.of(Role.ADMINISTRATOR).filter(_ -> needsAdministrator));
          authors.forEach(author -> access.checkCanActAs(author, roles));
          Accounts next = latest;
          for (UnaryOperator<Accounts> change : changes) {
            next = change.apply(next);
          }
          if (!next.hasAdministrator()) {
            throw new SqlException(
                SqlState.OBJECT_IN_USE, "no administrator would be left who can log in");
          }
          access.expect(latest, next);
          return dated(next, roles);
        });
    users.refreshIfPossible();
  }

  /**
   * Records from which version each new right holds, since none may reach what was gone by then.
   */
  private Accounts dated(Accounts next, RoleGraph before) {
    long version = access.latestVersion();
    List<User> dated =
        next.users().stream()
            .map(
                user ->
                    user.gainingAt(
                        version,
                        before
                            .user(user.name())
                            .filter(old -> old.lastingId().equals(user.lastingId()))))
            .toList();
    return new Accounts(next.secret(), dated, next.settings());
  }
}
