package org.geoquilt.security;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;

/**
 * A person or a program.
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
    String loginStamp) {
  public static final int NO_LIMIT = -1;

  public User {
    roles = roles.stream().distinct().sorted().toList();
  }

  public User(String name, ScramVerifier verifier, boolean mayLogIn, List<Role> roles) {
    this(name, verifier, mayLogIn, roles, NO_LIMIT, Secrets.random());
  }

  public User withConnectionLimit(int limit) {
    return new User(name, verifier, mayLogIn, roles, limit, loginStamp);
  }

  public boolean holds(Role role) {
    return roles.stream().anyMatch(own -> own.includes(role));
  }

  public User withVerifier(ScramVerifier other) {
    return other.equals(verifier)
        ? this
        : new User(name, other, mayLogIn, roles, connectionLimit, Secrets.random());
  }

  public User withLogin(boolean allowed) {
    return new User(
        name, verifier, allowed, roles, connectionLimit, allowed ? loginStamp : Secrets.random());
  }

  public User granted(List<Role> more) {
    return new User(
        name,
        verifier,
        mayLogIn,
        Stream.concat(roles.stream(), more.stream()).toList(),
        connectionLimit,
        loginStamp);
  }

  public User revoked(List<Role> lost) {
    return new User(
        name,
        verifier,
        mayLogIn,
        roles.stream().filter(role -> !lost.contains(role)).toList(),
        connectionLimit,
        loginStamp);
  }
}
