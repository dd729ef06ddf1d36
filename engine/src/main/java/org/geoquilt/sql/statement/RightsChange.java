package org.geoquilt.sql.statement;

import java.util.List;
import java.util.Map;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.sql.tree.TableName;

/**
 * A change of owners, grants or policies. A role is given by its name, by {@code Grant.PUBLIC}, or
 * as {@link #CURRENT_USER} or {@link #SESSION_USER}.
 */
public sealed interface RightsChange {
  String CURRENT_USER = "";

  /** No role has a colon in its name. */
  String SESSION_USER = ":session";

  /** The objects that a GRANT or REVOKE names. */
  sealed interface Targets {}

  /** With the class TABLE, these may be sequences too. */
  record Relations(ObjectClass objects, List<TableName> names) implements Targets {}

  record AllInSchemas(ObjectClass objects, List<String> schemas) implements Targets {}

  record Schemas(List<String> names) implements Targets {}

  /** The objects that these roles will create in these schemas, or in any if there are none. */
  record FutureObjects(ObjectClass objects, List<String> creators, List<String> schemas)
      implements Targets {}

  /**
   * One item in a list of privileges.
   *
   * @param privilege null for ALL
   * @param columns none for the whole object
   */
  record Item(Privilege privilege, List<String> columns) {}

  /**
   * GRANT or REVOKE of privileges, also within ALTER DEFAULT PRIVILEGES.
   *
   * @param grantOption whether it says WITH GRANT OPTION or GRANT OPTION FOR
   */
  record Privileges(
      boolean grants,
      List<Item> items,
      Targets targets,
      List<String> grantees,
      boolean grantOption,
      boolean cascade)
      implements RightsChange {}

  record RelationOwner(RelationKind kind, TableName name, boolean ifExists, String owner)
      implements RightsChange {}

  record SchemaOwner(String schema, String owner) implements RightsChange {}

  record ReassignOwned(List<String> roles, String owner) implements RightsChange {}

  record DropOwned(List<String> roles, boolean cascade) implements RightsChange {}

  /** ALTER TABLE or ALTER VIEW, which turns some options on and others off. */
  record SetOptions(
      RelationKind kind, TableName name, boolean ifExists, Map<Protection.Option, Boolean> options)
      implements RightsChange {}

  /** A statement about one policy of a table. */
  sealed interface OfPolicy extends RightsChange {
    TableName table();
  }

  /** The policy's sources have yet to be found. */
  record CreatePolicy(TableName table, Policy policy) implements OfPolicy {}

  /** Whatever is to stay as it is, is empty. */
  record AlterPolicy(
      TableName table, String name, String newName, List<String> roles, String using, String check)
      implements OfPolicy {}

  record DropPolicy(TableName table, String name, boolean ifExists) implements OfPolicy {}

  /** A GRANT from a backup, which an administrator makes in the name of the role that made it. */
  record GrantedBy(Privileges grant, String grantor) implements RightsChange {}
}
