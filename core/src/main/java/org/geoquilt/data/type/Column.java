package org.geoquilt.data.type;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A column of a table or of a result.
 *
 * @param modifiers what follows the type in brackets, as in {@code varchar(20)} or {@code
 *     geometry(Point, 4326)}
 * @param serial whether rows that have no value in it are numbered
 */
public record Column(
    String name, Type type, List<String> modifiers, boolean notNull, boolean serial) {
  public Column {
    modifiers = List.copyOf(modifiers);
  }

  public Column(String name, Type type, List<String> modifiers, boolean notNull) {
    this(name, type, modifiers, notNull, false);
  }

  public Column(String name, Type type) {
    this(name, type, List.of(), false);
  }

  public Column numbered(boolean isSerial) {
    return new Column(name, type, modifiers, notNull, isSerial);
  }

  /** Where the named columns are; "*" names all. */
  public static List<Integer> positions(List<Column> columns, List<String> names) {
    List<String> known = columns.stream().map(Column::name).toList();
    List<Integer> positions = new ArrayList<>();
    for (String name : names) {
      if (known.contains(name)) {
        positions.add(known.indexOf(name));
      } else if (name.equals("*")) {
        IntStream.range(0, known.size()).forEach(positions::add);
      } else {
        throw new SqlException(SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist");
      }
    }
    return positions;
  }

  /** The index of the column that decides a table's tiles, or -1: its first spatial one. */
  public static int tiledAmong(List<Column> columns) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).type.isSpatial()) {
        return i;
      }
    }
    return -1;
  }
}
