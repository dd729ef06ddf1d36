package org.geoquilt.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * All the users of a cluster.
 *
 * @param secret from which those who are not users get their verifiers
 */
public record Accounts(String secret, List<User> users, RoleSettings settings) {
  /** The user that a new cluster has. */
  public static final String FIRST_ADMINISTRATOR = "geoquilt";

  /** They are stored as one entry of the catalog, which each gateway keeps a copy of. */
  private static final int MAX_USERS = 5000;

  private static final int MAX_NAME_BYTES = 63;

  /** The memberships of all users in groups, which are stored in that entry too. */
  private static final int MAX_MEMBERSHIPS = 10_000;

  public Accounts {
    users = List.copyOf(users);
  }

  public static Accounts none() {
    return new Accounts(Secrets.random(), List.of(), RoleSettings.NONE);
  }

  /** Returns how many of the users may log in. */
  public long loginCount() {
    return users.stream().filter(User::mayLogIn).count();
  }

  public Optional<User> find(String name) {
    return users.stream().filter(user -> user.name().equals(name)).findAny();
  }

  public User named(String name) {
    return find(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "user \"" + name + "\" does not exist"));
  }

  /** Whom a login under this name is checked against: a stand-in, if it may not succeed. */
  public User claimedBy(String name) {
    User standIn = new User(name, ScramVerifier.unmatchable(secret, name), false, List.of());
    return find(name).filter(User::mayLogIn).orElse(standIn);
  }

  /** With one more user, who has no password and no role. */
  public Accounts create(String name) {
    if (find(name).isPresent() || Role.named(name).isPresent()) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    } else if (name.getBytes(UTF_8).length > MAX_NAME_BYTES
        || !name.matches("(?!(public|none)$)[^:\\p{Cc}]+")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a user's name has at most "
              + MAX_NAME_BYTES
              + " bytes and no colon, and is neither public nor none");
    } else if (users.size() >= MAX_USERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "there are " + MAX_USERS + " users already");
    }
    User user = new User(name, ScramVerifier.unmatchable(secret, name), false, List.of());
    return new Accounts(secret, Stream.concat(users.stream(), Stream.of(user)).toList(), settings);
  }

  public Accounts change(String name, UnaryOperator<User> change) {
    User old = named(name);
    return new Accounts(
        secret,
        users.stream().map(user -> user.equals(old) ? change.apply(user) : user).toList(),
        settings);
  }

  public Accounts drop(String name) {
    User old = named(name);
    return new Accounts(
        secret,
        users.stream().filter(user -> !user.equals(old)).map(user -> user.without(name)).toList(),
        settings.without(name, _ -> true));
  }

  /** Makes a user or a group a member of a role. */
  public Accounts grant(String role, String member) {
    RoleGraph graph = new RoleGraph(this);
    graph.checkExists(role);
    if (graph.rolesOf(role).contains(member)) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "role \"%s\" is a member of role \"%s\"".formatted(role, member));
    } else if (Role.named(role).isEmpty()
        && users.stream().mapToInt(user -> user.inheritance().groups().size()).sum()
            >= MAX_MEMBERSHIPS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "groups have " + MAX_MEMBERSHIPS + " members in all already");
    }
    return change(
        member,
        user ->
            user.withMemberships(
                Stream.concat(user.memberships().stream(), Stream.of(role)).toList()));
  }

  public Accounts revoke(String role, String member) {
    new RoleGraph(this).checkExists(role);
    return change(member, user -> user.without(role));
  }

  public Accounts withSettings(RoleSettings changed) {
    return new Accounts(secret, users, changed);
  }

  /** With the first administrator as in a new cluster, whatever has become of that user. */
  public Accounts readmit(ScramVerifier verifier) {
    Accounts present = find(FIRST_ADMINISTRATOR).isPresent() ? this : create(FIRST_ADMINISTRATOR);
    return present
        .withSettings(settings.without(FIRST_ADMINISTRATOR, _ -> true))
        .change(
            FIRST_ADMINISTRATOR,
            user ->
                new User(
                    user.name(),
                    verifier,
                    true,
                    List.of(Role.ADMINISTRATOR),
                    User.NO_LIMIT,
                    Secrets.random(),
                    Inheritance.INITIAL));
  }

  public boolean hasAdministrator() {
    return users.stream().anyMatch(user -> user.mayLogIn() && user.holds(Role.ADMINISTRATOR));
  }

  @Override
  public String toString() {
    return users.toString();
  }
}
