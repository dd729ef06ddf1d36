package org.geoquilt.catalog;

import java.util.List;
import org.geoquilt.data.type.Column;

/**
 * A table or view that a view reads, bound when the view was made. The view's text keeps the names
 * of that day, and this says what they mean, so the view follows every later rename and does not
 * see later columns.
 *
 * @param schema as the query writes it; null if it writes none
 * @param name as the query writes it
 * @param columnNames of all the columns that the source had
 * @param columnIds of the same columns
 */
public record ViewSource(
    String schema, String name, long oid, List<String> columnNames, List<Integer> columnIds) {
  public ViewSource {
    columnNames = List.copyOf(columnNames);
    columnIds = List.copyOf(columnIds);
  }

  /** Binds a written name to a table as it is now. */
  public static ViewSource of(String schema, String name, Table table) {
    List<String> columns = table.columns().stream().map(Column::name).toList();
    return new ViewSource(schema, name, table.oid(), columns, table.columnIds().ids());
  }
}
