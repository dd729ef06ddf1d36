package org.geoquilt.session.access;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Role;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.UserStore;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.Ceiling;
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
    needsAdministrator |= RequiredRoles.neededFor(statement, access.name()).isPresent();
    return switch (statement) {
      case Statement.DefineUser define -> define(define);
      case Statement.SetForRole set -> set(set);
      case Statement.DropUsers drop -> {
        if (drop.names().stream().anyMatch(name -> Role.named(name).isPresent())) {
          throw SqlException.unsupported(
              "dropping one of the three roles", "REVOKE it from each user who has it.");
        }
        drop.names()
            .forEach(
                name ->
                    note(
                        all -> drop.ifExists() && all.find(name).isEmpty() ? all : all.drop(name)));
        yield "DROP ROLE";
      }
      case Statement.Grant grant -> {
        grant.users().forEach(name -> change(name, user -> user.granted(grant.roles())));
        yield "GRANT ROLE";
      }
      case Statement.Revoke revoke -> {
        revoke.users().forEach(name -> change(name, user -> user.revoked(revoke.roles())));
        revoke.users().forEach(name -> warnOfKept(name, revoke.roles(), warnings));
        yield "REVOKE ROLE";
      }
    };
  }

  private void warnOfKept(String name, List<Role> revoked, Consumer<String> warnings) {
    User user = pending.named(name.isEmpty() ? access.name() : name);
    for (Role role : Role.values()) {
      if (user.holds(role) && revoked.contains(role)) {
        warnings.accept(
            "\"%s\" still has the rights of %s, through the role %s"
                .formatted(user.name(), role.sqlName(), user.roles().getLast().sqlName()));
      }
    }
  }

  private String define(Statement.DefineUser define) {
    String name = define.name().isEmpty() ? access.name() : define.name();
    if (define.isNew()) {
      note(all -> all.create(name));
      change(name, user -> user.granted(define.roles()));
    }
    if (define.noSuperuser() && !define.isNew()) {
      change(name, user -> user.revoked(List.of(Role.ADMINISTRATOR)));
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
    String role =
        set.role() == null ? RoleSettings.ALL : set.role().isEmpty() ? access.name() : set.role();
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
          boolean mayLift =
              all.find(access.name()).filter(user -> user.holds(Role.ADMINISTRATOR)).isPresent();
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
    note(all -> all.change(name.isEmpty() ? access.name() : name, change));
  }

  private void note(UnaryOperator<Accounts> change) {
    pending = change.apply(pending);
    changes.add(change);
  }

  /** The author's right is checked on the very accounts that are replaced. */
  public void commit() {
    users.update(
        latest -> {
          access.check(latest, Optional.of(Role.ADMINISTRATOR).filter(_ -> needsAdministrator));
          Accounts next = latest;
          for (UnaryOperator<Accounts> change : changes) {
            next = change.apply(next);
          }
          if (!next.hasAdministrator()) {
            throw new SqlException(
                SqlState.OBJECT_IN_USE, "no administrator would be left who can log in");
          }
          access.expect(latest, next);
          return next;
        });
    users.refreshIfPossible();
  }
}
