package org.geoquilt.catalog;

import java.util.Set;

/**
 * An index as a relation. It is stored as a rule of its table, so it has that table's schema and
 * owner, and is dropped with it. To change an index is to redefine its table.
 *
 * @param table the table's oid
 */
public record Index(RelationIdentity identity, long table, TableRule.Indexed rule)
    implements Relation {
  @Override
  public RelationKind kind() {
    return RelationKind.INDEX;
  }

  @Override
  public Set<Long> dependencies() {
    return Set.of(table);
  }
}
