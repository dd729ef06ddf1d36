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
 * @param tiling whether the user has chosen it to place its table's rows
 */
public record Column(
    String name,
    Type type,
    List<String> modifiers,
    boolean notNull,
    boolean serial,
    boolean tiling) {
  public Column {
    modifiers = List.copyOf(modifiers);
  }

  public Column(String name, Type type, List<String> modifiers, boolean notNull, boolean serial) {
    this(name, type, modifiers, notNull, serial, false);
  }

  public Column(String name, Type type, List<String> modifiers, boolean notNull) {
    this(name, type, modifiers, notNull, false);
  }

  public Column(String name, Type type) {
    this(name, type, List.of(), false);
  }

  public Column numbered(boolean isSerial) {
    return new Column(name, type, modifiers, notNull, isSerial, tiling);
  }

  /** Only a spatial column can be chosen. */
  public Column chosenForTiling(boolean chosen) {
    return new Column(name, type, modifiers, notNull, serial, chosen && type.isSpatial());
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

  /**
   * The index of the column that decides a table's tiles, or -1: the one chosen, or else its first
   * spatial one.
   */
  public static int tiledAmong(List<Column> columns) {
    int first = -1;
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).tiling) {
        return i;
      }
      first = first < 0 && columns.get(i).type.isSpatial() ? i : first;
    }
    return first;
  }
}
