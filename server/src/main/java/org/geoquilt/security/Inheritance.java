package org.geoquilt.security;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a user or role gets from others.
 *
 * @param groups the users and roles of which it is a member, without the three predefined roles
 * @param inherits false if it gets its groups' privileges only by SET ROLE
 * @param bypassesRowSecurity whether it has BYPASSRLS, which is not inherited
 * @param since the version of the catalog from which each of {@link User#datedRoles} holds. One
 *     that is missing is 0
 */
public record Inheritance(
    List<String> groups, boolean inherits, boolean bypassesRowSecurity, Map<String, Long> since) {
  /** These keys date the user itself and its two attributes. No role has such a name. */
  public static final String SELF = "";

  static final String INHERIT = ":inherit";
  static final String BYPASS = ":bypass";

  public static final Inheritance INITIAL = new Inheritance(List.of(), true, false, Map.of());

  public Inheritance {
    groups = groups.stream().distinct().sorted().toList();
    since = Map.copyOf(Maps.filterValues(since, version -> version > 0));
  }

  Inheritance withGroups(Stream<String> others) {
    return new Inheritance(others.toList(), inherits, bypassesRowSecurity, since);
  }

  public long since(String role) {
    return since.getOrDefault(role, 0L);
  }

  public Inheritance withSince(Map<String, Long> versions) {
    return new Inheritance(groups, inherits, bypassesRowSecurity, versions);
  }
}
