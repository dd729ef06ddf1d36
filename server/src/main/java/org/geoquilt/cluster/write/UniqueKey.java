package org.geoquilt.cluster.write;

import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/**
 * A primary key or a unique constraint, resolved against its table's columns.
 *
 * @param positions of its columns, each once
 */
record UniqueKey(String name, List<String> columns, List<Integer> positions, List<Type> types) {
  static List<UniqueKey> of(Table table) {
    return table.rules(TableRule.Key.class).stream().map(key -> of(table, key)).toList();
  }

  private static UniqueKey of(Table table, TableRule.Key key) {
    // An index may repeat a column without end, and nothing could stop the planning of that.
    List<String> columns = key.columns().stream().distinct().toList();
    List<Integer> positions = Column.positions(table.columns(), columns);
    List<Type> types = positions.stream().map(at -> table.columns().get(at).type()).toList();
    return new UniqueKey(key.name(), columns, positions, types);
  }

  /** Whether one definition of a table has a key that another lacks, whatever their names. */
  static boolean hasMore(Table table, Table other) {
    List<List<Integer>> others = of(other).stream().map(UniqueKey::positions).toList();
    return of(table).stream().anyMatch(key -> !others.contains(key.positions));
  }
}
