package org.geoquilt.security;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Role;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * What {@code ALTER ROLE ... SET} has set, as in {@code pg_db_role_setting}.
 *
 * @param byRole for a user, one of the three roles or {@link #ALL}: values by their names
 */
public record RoleSettings(Map<String, Map<String, String>> byRole) {
  public static final RoleSettings NONE = new RoleSettings(Map.of());

  /** No user can have this name. */
  public static final String ALL = "";

  /** Of one role, besides its ceilings. All are in one entry of the catalog. */
  private static final int MAX_CHARACTERS = 500;

  public RoleSettings {
    byRole =
        ImmutableSortedMap.copyOf(
            Maps.transformValues(
                Maps.filterValues(byRole, values -> !values.isEmpty()),
                ImmutableSortedMap::copyOf));
  }

  public Map<String, String> of(String role) {
    return byRole.getOrDefault(role, Map.of());
  }

  public RoleSettings with(String role, String name, String value) {
    Map<String, String> values = new HashMap<>(of(role));
    values.put(name, value);
    int characters =
        values.entrySet().stream()
            .filter(each -> Ceiling.named(each.getKey()).isEmpty())
            .mapToInt(each -> each.getKey().length() + each.getValue().length())
            .sum();
    if (characters > MAX_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a role's parameters can have " + MAX_CHARACTERS + " characters in all");
    }
    return replacing(role, values);
  }

  public RoleSettings without(String role, Predicate<String> names) {
    return replacing(role, Maps.filterKeys(of(role), name -> !names.test(name)));
  }

  private RoleSettings replacing(String role, Map<String, String> values) {
    Map<String, Map<String, String>> changed = new HashMap<>(byRole);
    changed.put(role, values);
    return new RoleSettings(changed);
  }

  /** What a new session starts with. As in PostgreSQL, a role passes none of these on. */
  public Map<String, String> defaultsOf(String user) {
    Map<String, String> defaults = new HashMap<>(of(ALL));
    defaults.putAll(of(user));
    defaults.keySet().removeIf(name -> Ceiling.named(name).isPresent());
    return defaults;
  }

  /**
   * The user's own, else that of the highest role held that has one, else that of all. An
   * administrator has none but its own, so that one is always left who can undo a mistake.
   */
  public String valueOf(Ceiling ceiling, Authority user) {
    List<String> roles = new ArrayList<>(List.of(user.name()));
    if (!user.holds(Role.ADMINISTRATOR)) {
      Stream.of(Role.LOADER, Role.READER)
          .filter(user::holds)
          .map(Role::sqlName)
          .forEach(roles::add);
      roles.add(ALL);
    }
    return roles.stream()
        .map(role -> of(role).get(ceiling.setting()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(ceiling.none());
  }
}
