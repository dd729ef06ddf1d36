package org.geoquilt.sql.planner;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TableReference;

/**
 * Checks the schemas that a query writes before its columns. Later steps know a table by its last
 * name alone. So where a column is written with a schema, every table that goes by that name must
 * be of that schema.
 */
final class SchemaQualifiers {
  private final Map<TableName, String> schemas = new HashMap<>();

  void noteFound(TableName table, String schema) {
    schemas.put(table, schema);
  }

  void check(NodeFactory nodes, NameEnvironment environment) {
    for (TableName qualifier : nodes.qualifiers()) {
      if (nodes.references().stream().anyMatch(each -> isChangedRows(each, qualifier.name()))) {
        continue;
      }
      Set<String> meant =
          nodes.references().stream()
              .filter(each -> each.alias() == null && each.label().equals(qualifier.name()))
              .map(each -> schemas.get(each.name()))
              .filter(Objects::nonNull)
              .collect(Collectors.toSet());
      if (meant.size() > 1) {
        throw SqlException.unsupported(
            "telling two tables named \"" + qualifier.name() + "\" apart by their schemas",
            "Give each an alias.");
      } else if (!meant.contains(environment.searchPath().actualName(qualifier.schema()))) {
        throw new SqlException(
            SqlState.UNDEFINED_TABLE,
            "invalid reference to FROM-clause entry for table \"" + qualifier.name() + "\"");
      }
    }
  }

  /**
   * Whether the reference stands for the rows that a statement has changed in the table of this
   * name. The qualifiers of its RETURNING list were checked when that was planned over the table.
   */
  private static boolean isChangedRows(TableReference reference, String table) {
    return reference.name().name().equals(Statement.OverRows.NAME)
        && reference.label().equals(table);
  }
}
