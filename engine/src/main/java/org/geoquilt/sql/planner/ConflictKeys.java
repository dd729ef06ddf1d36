package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.statement.Statement;

/**
 * The unique keys whose conflicts an upsert handles, which PostgreSQL calls its arbiters.
 *
 * @param keys the columns of each. DO UPDATE has exactly one key
 */
public record ConflictKeys(Statement.Upsert upsert, Table table, List<List<String>> keys) {
  /** Fails if the statement names a key that the table does not have. */
  public static ConflictKeys of(Statement.Upsert upsert, Table table) {
    List<TableRule.Key> keys = table.rules(TableRule.Key.class);
    if (upsert.constraint() != null) {
      keys = List.of(named(upsert.constraint(), table));
    } else if (!upsert.keyColumns().isEmpty()) {
      keys = List.of(inferred(upsert.keyColumns(), table));
    }
    return new ConflictKeys(
        upsert,
        table,
        keys.stream().map(key -> key.columns().stream().distinct().toList()).toList());
  }

  private static TableRule.Key named(String name, Table table) {
    String missing = "constraint \"%s\" for table \"%s\" does not exist";
    return table.rules(TableRule.Key.class).stream()
        .filter(key -> key.constraint() && key.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(SqlState.UNDEFINED_OBJECT, missing.formatted(name, table.name())));
  }

  private static TableRule.Key inferred(List<String> columns, Table table) {
    Set<Integer> wanted = Set.copyOf(Column.positions(table.columns(), columns));
    return table.rules(TableRule.Key.class).stream()
        .filter(key -> wanted.equals(Set.copyOf(Column.positions(table.columns(), key.columns()))))
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT"
                        + " specification"));
  }

  /** Returns a statement that selects each conflicting row which the policies let it update. */
  public Statement.OverRows updatableRows(List<Batch> excluded) {
    return new Statement.OverRows(
        table.columns(), excluded, upsert.idleUpdate().apply(keys.getFirst()));
  }

  /** Returns the UPDATE of the stored rows that conflict with these, whose keys all differ. */
  public Statement.OverRows update(List<Batch> excluded) {
    return new Statement.OverRows(
        table.columns(), excluded, upsert.update().apply(keys.getFirst()));
  }
}
