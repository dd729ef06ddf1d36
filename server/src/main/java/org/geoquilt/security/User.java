package org.geoquilt.security;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;

/**
 * A person or a program.
 *
 * @param roles those that were granted, without those that they include
 */
public record User(String name, ScramVerifier verifier, boolean mayLogIn, List<Role> roles) {
  public User {
    roles = roles.stream().distinct().sorted().toList();
  }

  public boolean holds(Role role) {
    return roles.stream().anyMatch(own -> own.includes(role));
  }

  public User withVerifier(ScramVerifier other) {
    return new User(name, other, mayLogIn, roles);
  }

  public User withLogin(boolean allowed) {
    return new User(name, verifier, allowed, roles);
  }

  public User granted(List<Role> more) {
    return new User(
        name, verifier, mayLogIn, Stream.concat(roles.stream(), more.stream()).toList());
  }

  public User revoked(List<Role> lost) {
    return new User(
        name, verifier, mayLogIn, roles.stream().filter(role -> !lost.contains(role)).toList());
  }
}
