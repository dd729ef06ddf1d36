package org.geoquilt.sql.tree;

import static org.geoquilt.sql.tree.NodeFactory.NOWHERE;

import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/** {@code SELECT *} with new names for its first columns. Calcite would want them for all. */
public final class ColumnAliases extends SqlSelect {
  private final List<String> names;

  ColumnAliases(SqlNode from, List<String> names) {
    super(
        NOWHERE,
        null,
        NodeFactory.list(List.of(SqlIdentifier.star(NOWHERE))),
        from,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
    this.names = names;
  }

  public List<String> names() {
    return names;
  }
}
