package org.geoquilt.session.access;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.AccessControlList;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.DefaultGrant;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;

/** Decides who owns what a role creates, and which grants that starts with. */
public record NewObjects(Authority creator, Namespace namespace) {
  /**
   * Returns the owner of a new relation. What a user can create only as a loader belongs to that
   * role, so all loaders share it, and it does not keep the user from being dropped.
   */
  public String ownerIn(Schema schema) {
    boolean byOwnRight =
        schema.isTemporary() || creator.withoutPredefinedRoles().has(Privilege.CREATE, schema);
    return byOwnRight ? creator.name() : ownerOfSchema();
  }

  public String ownerOfSchema() {
    return creator.holds(Role.LOADER) && !creator.holds(Role.ADMINISTRATOR)
        ? Role.LOADER.sqlName()
        : creator.name();
  }

  /** Returns the protection that the default privileges give a new object of this owner. */
  public Protection protection(ObjectClass objects, String owner, Optional<Schema> schema) {
    Stream<DefaultGrant> everywhere =
        namespace.schema(Schema.PUBLIC.oid()).orElseThrow().protection().defaults().stream()
            .filter(DefaultGrant::everywhere);
    Stream<DefaultGrant> here =
        schema.stream().flatMap(each -> each.protection().defaults().stream());
    List<Grant> grants =
        Stream.concat(everywhere, here)
            .filter(
                each ->
                    each.objects() == objects
                        && (each.creator().equals(owner) || each.creator().equals(creator.name())))
            .map(DefaultGrant::grant)
            .toList();
    return Protection.INITIAL.withGrants(AccessControlList.forNewOwner(grants, owner));
  }
}
