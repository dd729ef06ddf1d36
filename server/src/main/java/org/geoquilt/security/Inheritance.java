package org.geoquilt.security;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a user or role gets from others.
 *
 * @param groups the users and roles of which it is a member, without the three predefined roles
 * @param inherits false if it gets its groups' privileges only by SET ROLE
 * @param bypassesRowSecurity whether it has BYPASSRLS, which is not inherited
 */
public record Inheritance(List<String> groups, boolean inherits, boolean bypassesRowSecurity) {
  public static final Inheritance INITIAL = new Inheritance(List.of(), true, false);

  public Inheritance {
    groups = groups.stream().distinct().sorted().toList();
  }

  Inheritance withGroups(Stream<String> others) {
    return new Inheritance(others.toList(), inherits, bypassesRowSecurity);
  }
}
