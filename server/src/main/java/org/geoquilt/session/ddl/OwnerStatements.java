package org.geoquilt.session.ddl;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.catalog.AccessControlList;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;

/** OWNER TO, REASSIGN OWNED and DROP OWNED. */
record OwnerStatements(RightsEditor editor) {
  void run(RightsChange.RelationOwner change) {
    editor
        .names()
        .find(change.name(), change.ifExists())
        .ifPresent(
            relation -> {
              if (change.kind() != RelationKind.TABLE) {
                RelationNames.ofKind(change.kind(), relation);
              }
              changeOwner(relation, editor.access().resolve(change.owner()));
            });
  }

  void run(RightsChange.SchemaOwner change) {
    changeOwner(editor.schema(change.schema()), editor.access().resolve(change.owner()));
  }

  void run(RightsChange.ReassignOwned change) {
    Set<String> roles = ownRoles(change.roles());
    String owner = editor.role(change.owner());
    checkHasPrivilegesOf(owner);
    editor
        .namespace()
        .lastingObjects()
        .filter(object -> roles.contains(object.owningRole()))
        .toList()
        .forEach(object -> giveTo(object, owner));
  }

  void run(RightsChange.DropOwned change) {
    Set<String> roles = ownRoles(change.roles());
    List<CatalogObject> owned =
        editor
            .namespace()
            .lastingObjects()
            .filter(object -> roles.contains(object.owningRole()))
            .toList();
    DropStatements drops = new DropStatements(editor.context(), editor.names());
    drops.drop(
        "DROP OWNED",
        List.copyOf(Lists.newArrayList(Iterables.filter(owned, Relation.class))),
        change.cascade());
    List<String> schemas =
        owned.stream().filter(Schema.class::isInstance).map(CatalogObject::name).toList();
    new SchemaStatements(editor.context(), drops, editor.names().notices())
        .run(new Statement.DropSchema(schemas, false, change.cascade()));
    for (CatalogObject object : editor.namespace().lastingObjects().toList()) {
      if (roles.stream().anyMatch(object.protection()::mentions)) {
        Protection left = without(roles, object.protection());
        if (!left.policies().equals(object.protection().policies())) {
          // Otherwise a role could free itself from a restrictive policy.
          editor.checkOwns(object);
        }
        editor.store(object, left);
      }
    }
  }

  private void changeOwner(CatalogObject object, String owner) {
    Authority authority = editor.context().rights().authority();
    if (authority.holds(Role.LOADER) && !editor.access().roles().exists(owner)) {
      // Every dump of a PostgreSQL database names owners, and must load without them.
      editor.warn(
          SqlState.UNDEFINED_OBJECT,
          "role \"%s\" does not exist, so %s keeps its owner"
              .formatted(owner, Authority.describe(object)));
      return;
    }
    editor.role(owner);
    editor.checkOwns(object);
    if (owner.equals(object.owningRole())) {
      return;
    }
    editor.checkIsMemberOf(owner);
    if (object instanceof Index) {
      editor.warn(
          SqlState.WRONG_OBJECT_TYPE, "cannot change owner of index \"" + object.name() + "\"");
      return;
    } else if (object instanceof Sequence sequence && sequence.ownedBy().isPresent()) {
      throw SqlException.unsupported(
          "changing the owner of a sequence that is linked to a table",
          "Change the owner of the table.");
    } else if (object instanceof Relation relation
        && !authority.holds(Role.ADMINISTRATOR)
        && !editor.namespace().isTemporary(relation)) {
      editor
          .context()
          .rights()
          .authorityOf(owner)
          .checkHas(Privilege.CREATE, editor.namespace().schemaOf(relation), Grant.WHOLE);
    }
    giveTo(object, owner);
    giveSequencesTo(object.oid(), owner);
  }

  /** The sequences of a table's columns always have that table's owner. */
  void giveSequencesTo(long table, String owner) {
    editor.namespace().sequencesOwnedBy(table).stream()
        .filter(each -> !each.owner().equals(owner))
        .forEach(each -> giveTo(each, owner));
  }

  private void giveTo(CatalogObject object, String owner) {
    Protection protection = object.protection();
    editor.store(
        object,
        owner,
        protection.withGrants(AccessControlList.forNewOwner(protection.grants(), owner)));
  }

  /** A role that has been dropped counts too, as long as an object names it. */
  private Set<String> ownRoles(List<String> written) {
    Set<String> roles = written.stream().map(editor.access()::resolve).collect(Collectors.toSet());
    for (String role : roles) {
      if (role.equals(Grant.PUBLIC)
          || editor
              .namespace()
              .lastingObjects()
              .noneMatch(each -> each.namedRoles().contains(role))) {
        editor.access().roles().checkExists(role);
      }
      checkHasPrivilegesOf(role);
    }
    return roles;
  }

  /** As in PostgreSQL, a member without INHERIT must SET ROLE first. */
  private void checkHasPrivilegesOf(String role) {
    editor
        .context()
        .rights()
        .require(
            authority -> {
              if (!authority.hasPrivilegesOf(role)) {
                throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "must have the privileges of role \"" + role + "\"");
              }
            });
  }

  private static Protection without(Set<String> roles, Protection protection) {
    return protection
        .withGrants(
            AccessControlList.supported(
                protection.grants().stream()
                    .filter(each -> !roles.contains(each.grantee()))
                    .toList()))
        .withDefaults(
            protection.defaults().stream()
                .filter(
                    each ->
                        !roles.contains(each.creator()) && !roles.contains(each.grant().grantee()))
                .toList())
        .withPolicies(
            protection.policies().stream()
                .map(policy -> policy.forRoles(role -> !roles.contains(role)))
                .filter(policy -> !policy.roles().isEmpty())
                .toList());
  }
}
