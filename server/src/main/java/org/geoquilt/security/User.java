package org.geoquilt.security;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Role;

/**
 * A person, a program, or a group of them. As in PostgreSQL, a group is a user who may not log in.
 *
 * @param roles those that were granted, without those that they include
 * @param connectionLimit at all gateways together
 * @param loginStamp what sessions and tokens are bound to. It is drawn anew to end them, so none
 *     comes back with an earlier password or right
 */
public record User(
    String name,
    ScramVerifier verifier,
    boolean mayLogIn,
    List<Role> roles,
    int connectionLimit,
    String loginStamp,
    Inheritance inheritance) {
  public static final int NO_LIMIT = -1;

  public User {
    roles = roles.stream().distinct().sorted().toList();
  }

  public User(String name, ScramVerifier verifier, boolean mayLogIn, List<Role> roles) {
    this(name, verifier, mayLogIn, roles, NO_LIMIT, Secrets.random(), Inheritance.INITIAL);
  }

  public User withConnectionLimit(int limit) {
    return new User(name, verifier, mayLogIn, roles, limit, loginStamp, inheritance);
  }

  public User withInheritance(Inheritance other) {
    return new User(name, verifier, mayLogIn, roles, connectionLimit, loginStamp, other);
  }

  public boolean holds(Role role) {
    return roles.stream().anyMatch(own -> own.includes(role));
  }

  /** Returns the part of its stamp that never changes, which tells it from a later namesake. */
  public String lastingId() {
    return loginStamp.replaceFirst(":.*", "");
  }

  private String newStamp() {
    return lastingId() + ":" + Secrets.random();
  }

  public User withVerifier(ScramVerifier other) {
    return other.equals(verifier)
        ? this
        : new User(name, other, mayLogIn, roles, connectionLimit, newStamp(), inheritance);
  }

  public User withLogin(boolean allowed) {
    return new User(
        name,
        verifier,
        allowed,
        roles,
        connectionLimit,
        allowed ? loginStamp : newStamp(),
        inheritance);
  }

  /** Returns the names of the predefined roles and the groups of which it is a direct member. */
  public List<String> memberships() {
    return Stream.concat(roles.stream().map(Role::sqlName), inheritance.groups().stream()).toList();
  }

  /** Returns the keys of {@link Inheritance#since}, in the order in which they are stored. */
  public List<String> datedRoles() {
    return Streams.concat(
            Stream.of(Inheritance.SELF, Authority.FORMER_GROUPS),
            heldRoles().stream(),
            Stream.of(Inheritance.INHERIT).filter(_ -> inheritance.inherits()),
            Stream.of(Inheritance.BYPASS).filter(_ -> inheritance.bypassesRowSecurity()))
        .toList();
  }

  /** Whether it existed at that version, and has since gained no role and left no group. */
  public boolean isUnchangedSince(long version) {
    return datedRoles().stream().allMatch(role -> inheritance.since(role) <= version);
  }

  /**
   * Returns its memberships, and reader if it is a loader, since it may have been that for longer.
   */
  List<String> heldRoles() {
    return Stream.concat(
            memberships().stream(),
            Stream.of(Role.READER.sqlName()).filter(_ -> roles.contains(Role.LOADER)))
        .distinct()
        .toList();
  }

  /** Dates from this version whatever it has and lacked before. That is all if it is new. */
  public User gainingAt(long version, Optional<User> before) {
    return withInheritance(
        inheritance.withSince(
            Maps.toMap(
                datedRoles(),
                role ->
                    before
                        .filter(old -> old.hadAlready(role, this))
                        .map(old -> old.inheritance.since(role))
                        .orElse(version))));
  }

  private boolean hadAlready(String role, User later) {
    if (role.equals(Authority.FORMER_GROUPS)) {
      return later.heldRoles().containsAll(heldRoles())
          && (later.inheritance.inherits() || !inheritance.inherits());
    }
    return datedRoles().contains(role);
  }

  User withMemberships(List<String> names) {
    return new User(
        name,
        verifier,
        mayLogIn,
        names.stream().flatMap(each -> Role.named(each).stream()).toList(),
        connectionLimit,
        loginStamp,
        inheritance.withGroups(names.stream().filter(each -> Role.named(each).isEmpty())));
  }

  User without(String membership) {
    return withMemberships(
        memberships().stream().filter(each -> !each.equals(membership)).toList());
  }
}
