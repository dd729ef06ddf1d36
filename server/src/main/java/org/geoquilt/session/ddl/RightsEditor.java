package org.geoquilt.session.ddl;

import java.util.List;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;

/** The steps that all statements about owners, grants and policies share. */
record RightsEditor(StatementContext context, Load load, RelationNames names) {
  /**
   * A table's protection is written again with each commit to that table, so it must stay small.
   */
  static final int MAX_SIZE = 1 << 16;

  Namespace namespace() {
    return context.snapshot().namespace();
  }

  AccessControl access() {
    return context.transaction().access();
  }

  Schema schema(String name) {
    if (Schema.SYSTEM.contains(name)) {
      throw SqlException.unsupported("changing the rights on the schema " + name);
    }
    return namespace()
        .schema(name)
        .filter(schema -> !schema.isTemporary())
        .orElseThrow(() -> Schema.missing(name));
  }

  /** Returns the name of a role that exists. The commit must find the same role under it. */
  String role(String written) {
    String role = access().resolve(written);
    context.transaction().useLatestRoles().checkExists(role);
    return role;
  }

  /** Returns the names of roles that exist, among which PUBLIC may be. */
  List<String> grantees(List<String> written) {
    return written.stream()
        .map(each -> each.equals(Grant.PUBLIC) ? each : role(each))
        .distinct()
        .toList();
  }

  void checkOwns(CatalogObject object) {
    CatalogObject current = context.rights().current(object);
    context.rights().require(authority -> authority.checkOwns(current));
  }

  void checkIsMemberOf(String role) {
    Authority authority = context.rights().authority();
    if (!authority.hasPrivilegesOf(role)
        && (authority.roles().isEmpty() || !access().roles().canBecome(authority.name(), role))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be member of role \"" + role + "\"");
    }
  }

  void warn(SqlState state, String message) {
    names.notices().accept(new Notice(Notice.Severity.WARNING, state, message));
  }

  void store(CatalogObject object, Protection protection) {
    store(object, object.owner(), protection);
  }

  /** Gives an object, as the transaction sees it now, another owner and protection. */
  void store(CatalogObject object, String owner, Protection protection) {
    CatalogObject current = context.rights().current(object);
    if (!current.owner().equals(object.owner())
        || !current.protection().equals(object.protection())) {
      // A transaction goes by its own change, which must not bring back the rights of its snapshot.
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: another transaction changed the rights on "
              + Authority.describe(object));
    } else if (protection.size() > MAX_SIZE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the grants and policies of %s exceed %d characters"
              .formatted(Authority.describe(object), MAX_SIZE),
          "Grant to groups in place of single users.",
          null);
    } else if (owner.equals(object.owner()) && protection.equals(object.protection())) {
      return;
    }
    context.transaction().keep(protection.size());
    switch (object.withRights(owner, protection)) {
      case Schema schema -> load.ddl().put(schema);
      case Sequence sequence -> load.ddl().put(sequence);
      case UserFunction function -> load.ddl().put(function);
      case Table table -> load.ddl().redefine(table);
      case Index index ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "\"" + index.name() + "\" is an index");
    }
  }
}
