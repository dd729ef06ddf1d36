package org.geoquilt.catalog;

import java.util.Set;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A table, view, sequence, index or function. All the relations of one schema share one set of
 * names.
 */
public sealed interface Relation extends CatalogObject
    permits Table, Sequence, Index, UserFunction {
  RelationIdentity identity();

  RelationKind kind();

  /** The oids of the relations that must exist for as long as this one does. */
  Set<Long> dependencies();

  @Override
  default long oid() {
    return identity().oid();
  }

  /** The oid of its schema. */
  default long schema() {
    return identity().schema();
  }

  @Override
  default String name() {
    return identity().name();
  }

  @Override
  default String owner() {
    return identity().owner();
  }

  @Override
  default Protection protection() {
    return identity().protection();
  }

  /** The error for a name that another relation of the schema has. */
  static SqlException duplicate(String name) {
    return new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
  }
}
