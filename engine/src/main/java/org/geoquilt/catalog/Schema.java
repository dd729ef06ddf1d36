package org.geoquilt.catalog;

import java.util.List;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A set of relations whose names differ.
 *
 * @param gateway present if the schema holds one session's temporary relations. It names the
 *     gateway that runs the session, and so knows when the session has ended
 */
public record Schema(
    long oid, String name, String owner, Optional<String> gateway, Protection protection)
    implements CatalogObject {
  /** Every catalog has this schema. At first every role may use it. */
  public static final Schema PUBLIC =
      new Schema(
          0,
          "public",
          "",
          Optional.empty(),
          Protection.INITIAL.withGrants(
              List.of(new Grant(Grant.PUBLIC, Grant.OWNER, Privilege.USAGE, Grant.WHOLE, false))));

  /** By this name a session means its own temporary schema. */
  public static final String OWN_TEMPORARY = "pg_temp";

  public static final String PG_CATALOG = "pg_catalog";

  /** The schemas whose tables are computed. They are not stored, and hold nothing that is. */
  public static final List<String> SYSTEM = List.of(PG_CATALOG, "information_schema", "system");

  /** A schema on which nothing has been granted. */
  public Schema(long oid, String name, String owner, Optional<String> gateway) {
    this(oid, name, owner, gateway, Protection.INITIAL);
  }

  public static Schema temporary(long oid, String owner, String gateway) {
    return new Schema(oid, OWN_TEMPORARY + "_" + oid, owner, Optional.of(gateway));
  }

  public boolean isTemporary() {
    return gateway.isPresent();
  }

  public Schema named(String other) {
    return new Schema(oid, other, owner, gateway, protection);
  }

  public static SqlException missing(String name) {
    return new SqlException(SqlState.UNDEFINED_SCHEMA, "schema \"" + name + "\" does not exist");
  }

  public static SqlException duplicate(String name) {
    return new SqlException(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists");
  }
}
