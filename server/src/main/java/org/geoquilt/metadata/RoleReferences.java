package org.geoquilt.metadata;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.RoleGraph;

/**
 * The foreign key from owners, grants and policies to roles, on the side of the roles. A role is
 * never renamed, so its name is its key: no role is dropped, and none is created, while an object
 * holds that name.
 */
public final class RoleReferences {
  private RoleReferences() {}

  /** Returns the names that mean another role afterwards than before, or none at either time. */
  static Set<String> createdOrDropped(Accounts before, Accounts after) {
    return Sets.symmetricDifference(identities(before), identities(after)).stream()
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static Set<Map.Entry<String, String>> identities(Accounts accounts) {
    return accounts.users().stream()
        .map(user -> Map.entry(user.name(), user.lastingId()))
        .collect(Collectors.toSet());
  }

  /** Returns the version that commits together with the creation or the drop of these roles. */
  static Snapshot after(Set<String> roles, Accounts before, Accounts after, Snapshot head) {
    checkUnused(roles, before, head.namespace());
    History history = head.history();
    Set<String> created =
        roles.stream().filter(new RoleGraph(after)::exists).collect(Collectors.toSet());
    return head.withNamespace(withoutInTemporaries(roles, head.namespace()))
        .withHistory(created.isEmpty() ? history : history.withoutRoles(created));
  }

  /** No session may keep a role from being dropped, so its objects fall back to its own user. */
  private static Namespace withoutInTemporaries(Set<String> roles, Namespace namespace) {
    List<CatalogObject> changed = new ArrayList<>();
    for (Relation each : namespace.relations()) {
      if (!(each instanceof Index)
          && namespace.isTemporary(each)
          && !Collections.disjoint(each.namedRoles(), roles)) {
        String owner =
            roles.contains(each.owner()) ? namespace.schemaOf(each).owner() : each.owner();
        changed.add(
            each.withRights(owner, each.protection().forRoles(role -> !roles.contains(role))));
      }
    }
    return namespace.replace(List.of(), changed);
  }

  /** Fails with 2BP01 if a lasting object names one of the roles. */
  public static void checkUnused(Set<String> roles, Accounts before, Namespace namespace) {
    namespace.lastingObjects().forEach(object -> checkUnused(roles, before, object));
  }

  private static void checkUnused(Set<String> roles, Accounts before, CatalogObject object) {
    String role = Iterables.getFirst(Sets.intersection(object.namedRoles(), roles), null);
    if (role != null) {
      // Under release 0.3, a GRANT that raced a DROP ROLE could leave a name behind.
      String reason =
          before.find(role).isPresent()
              ? "dropped because some objects depend on it"
              : "created because some objects still name a dropped one";
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS,
          "role \"%s\" cannot be %s".formatted(role, reason),
          "It owns, or has rights on, %s. Use REASSIGN OWNED and then DROP OWNED."
              .formatted(Authority.describe(object)),
          null);
    }
  }
}
