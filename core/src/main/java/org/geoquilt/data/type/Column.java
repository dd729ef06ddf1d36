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
 * @param serial whether it is an integer whose default is the next value of a sequence
 * @param tiling whether the user has chosen it to place its table's rows
 * @param collated whether its text has the collation "C", to which only ASCII has letters. That of
 *     a {@code name} goes without saying
 */
public record Column(
    String name,
    Type type,
    List<String> modifiers,
    boolean notNull,
    boolean serial,
    boolean tiling,
    boolean collated) {
  public Column {
    modifiers = List.copyOf(modifiers);
  }

  public Column(String name, Type type, List<String> modifiers, boolean notNull, boolean serial) {
    this(name, type, modifiers, notNull, serial, false, false);
  }

  public Column(String name, Type type, List<String> modifiers, boolean notNull) {
    this(name, type, modifiers, notNull, false);
  }

  public Column(String name, Type type) {
    this(name, type, List.of(), false);
  }

  public Column named(String other) {
    return new Column(other, type, modifiers, notNull, serial, tiling, collated);
  }

  public Column numbered(boolean isSerial) {
    return new Column(name, type, modifiers, notNull, isSerial, tiling, collated);
  }

  /** Only a column of shapes or rasters can be chosen. */
  public Column chosenForTiling(boolean chosen) {
    return new Column(name, type, modifiers, notNull, serial, chosen && type.hasPlace(), collated);
  }

  /** Only text, or an array of it, can have that collation. */
  public Column withCollation(boolean isC) {
    Type element = type.element() == null ? type : type.element();
    boolean isText = element == Type.TEXT || element == Type.VARCHAR || element == Type.BPCHAR;
    return new Column(name, type, modifiers, notNull, serial, tiling, isC && isText);
  }

  /** Whether they are the same but for collations, which no stored value depends on. */
  public static boolean holdTheSame(List<Column> some, List<Column> others) {
    return some.size() == others.size()
        && IntStream.range(0, some.size())
            .allMatch(i -> some.get(i).withCollation(others.get(i).collated).equals(others.get(i)));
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
   * of shapes or rasters.
   */
  public static int tiledAmong(List<Column> columns) {
    int first = -1;
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).tiling) {
        return i;
      }
      first = first < 0 && columns.get(i).type.hasPlace() ? i : first;
    }
    return first;
  }

  /** The index of the column whose shapes a map or a file shows, or -1. */
  public static int drawnAmong(List<Column> columns) {
    return tiledAmong(
        columns.stream()
            .map(each -> each.type == Type.RASTER ? new Column(each.name, Type.BYTEA) : each)
            .toList());
  }
}
