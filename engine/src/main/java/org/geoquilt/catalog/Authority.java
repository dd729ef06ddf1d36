package org.geoquilt.catalog;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A role with all that it inherits, which decides what that role may do to any object.
 *
 * @param roles the names of all roles whose privileges it has, with its own and {@link
 *     Grant#PUBLIC}
 */
public record Authority(String name, Set<String> roles, boolean bypassesRowSecurity) {
  /** Stands in place of a column's id where a privilege on any one column is enough. */
  public static final int ANY_COLUMN = -1;

  /**
   * In the authority of an earlier version, this stands for the groups that the role has left
   * since, which are not known. No role can have this name.
   */
  public static final String FORMER_GROUPS = ":former";

  public Authority {
    roles = Set.copyOf(roles);
  }

  /** Returns the authority of a role that does not exist, which may do nothing at all. */
  public static Authority none(String name) {
    return new Authority(name, Set.of(), false);
  }

  public boolean holds(Role role) {
    return hasPrivilegesOf(role.sqlName());
  }

  public boolean hasPrivilegesOf(String role) {
    return roles.contains(role) || roles.contains(Role.ADMINISTRATOR.sqlName());
  }

  /** Returns what would be left to it without the three predefined roles. */
  public Authority withoutPredefinedRoles() {
    return new Authority(
        name, Sets.filter(roles, role -> Role.named(role).isEmpty()), bypassesRowSecurity);
  }

  public boolean owns(CatalogObject object) {
    return hasPrivilegesOf(object.owningRole());
  }

  public boolean has(Privilege privilege, CatalogObject object) {
    return has(privilege, object, Grant.WHOLE);
  }

  /** The column is an id, {@link Grant#WHOLE} or {@link #ANY_COLUMN}. */
  public boolean has(Privilege privilege, CatalogObject object, int column) {
    return holds(roleThatCovers(privilege, object))
        || hasAsOwnerOrGrantee(privilege, object, column);
  }

  /** Whether it has the privilege without that being part of a predefined role. */
  public boolean hasAsOwnerOrGrantee(Privilege privilege, CatalogObject object, int column) {
    return (owns(object) && !object.protection().waived().contains(privilege))
        || grantsOf(privilege, object, column).findAny().isPresent();
  }

  /** Returns the least of the predefined roles that has the privilege on all such objects. */
  private static Role roleThatCovers(Privilege privilege, CatalogObject object) {
    return switch (privilege) {
      case SELECT -> Role.READER;
      case USAGE -> object instanceof Schema ? Role.READER : Role.LOADER;
      case INSERT, UPDATE, DELETE, CREATE -> Role.LOADER;
      case TRUNCATE ->
          object.protection().has(Protection.Option.ROW_SECURITY)
              ? Role.ADMINISTRATOR
              : Role.LOADER;
      case REFERENCES, TRIGGER, EXECUTE -> Role.ADMINISTRATOR;
    };
  }

  public boolean hasAnyPrivilege(CatalogObject object) {
    return hasAnyPrivilege(object, ANY_COLUMN);
  }

  public boolean hasAnyPrivilege(CatalogObject object, int column) {
    return owns(object)
        || ObjectClass.of(object).privileges().stream()
            .anyMatch(privilege -> has(privilege, object, column));
  }

  /** Returns the {@link Grant#grantor} in whose name it can grant the privilege, if it can. */
  public Optional<String> grantorOf(Privilege privilege, CatalogObject object, int column) {
    return owns(object)
        ? Optional.of(Grant.OWNER)
        : grantsOf(privilege, object, column)
            .filter(Grant::grantable)
            .map(Grant::grantee)
            .min(Comparator.comparing(role -> !role.equals(name)));
  }

  private Stream<Grant> grantsOf(Privilege privilege, CatalogObject object, int column) {
    return object.protection().grants().stream()
        .filter(grant -> grant.privilege() == privilege)
        .filter(
            grant ->
                column == ANY_COLUMN || grant.column() == Grant.WHOLE || grant.column() == column)
        .filter(
            grant ->
                grant.grantee().equals(Grant.OWNER)
                    ? owns(object)
                    : roles.contains(grant.grantee()));
  }

  /** Whether the table's policies decide which of its rows this role can reach. */
  public boolean isSubjectToPolicies(CatalogObject table) {
    return table.protection().has(Protection.Option.ROW_SECURITY)
        && !bypassesRowSecurity
        && !holds(Role.ADMINISTRATOR)
        && (!owns(table) || table.protection().has(Protection.Option.FORCE_ROW_SECURITY));
  }

  /** Returns the table's policies that apply when this role runs the command. */
  public List<Policy> policiesFor(Policy.Command command, Table table) {
    return table.protection().policies().stream()
        .filter(policy -> policy.command() == command || policy.command() == Policy.Command.ALL)
        .filter(
            policy ->
                policy.roles().stream().anyMatch(roles::contains)
                    || (!policy.permissive() && roles.contains(FORMER_GROUPS)))
        .toList();
  }

  /** Whether it can read every value of the table, so that nothing about that need be hidden. */
  public boolean canReadAll(Table table, Schema schema) {
    return has(Privilege.SELECT, table) && !isSubjectToPolicies(table) && canUse(schema);
  }

  /** A temporary schema needs no privilege, since only its own session can reach it. */
  public boolean canUse(Schema schema) {
    return schema.isTemporary() || has(Privilege.USAGE, schema);
  }

  /** Fails with 42501 unless it has the privilege. */
  public void checkHas(Privilege privilege, CatalogObject object, int column) {
    if (!has(privilege, object, column)) {
      throw denied(object);
    }
  }

  /** Fails with 42501 unless it owns the object. */
  public void checkOwns(CatalogObject object) {
    if (!owns(object)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of " + describe(object));
    }
  }

  /**
   * Fails with 42501 unless it may change the object's definition. A loader may change all but the
   * tables with row security, whose hidden rows an ALTER TABLE could reveal.
   */
  public void checkCanAlter(CatalogObject object) {
    if (!holds(Role.LOADER) || object.protection().has(Protection.Option.ROW_SECURITY)) {
      checkOwns(object);
    }
  }

  /** Fails with 42501 unless it is a loader, or owns the relation or its schema. */
  public void checkCanDrop(Relation relation, Schema schema) {
    if (!holds(Role.LOADER) && !owns(schema)) {
      checkOwns(relation);
    }
  }

  public static SqlException denied(CatalogObject object) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + describe(object));
  }

  /** Returns the object's kind and name, as messages give them. */
  public static String describe(CatalogObject object) {
    return (object instanceof Relation relation ? relation.kind().noun() : "schema")
        + " "
        + object.name();
  }
}
