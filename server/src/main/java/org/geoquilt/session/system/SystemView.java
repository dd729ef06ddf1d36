package org.geoquilt.session.system;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.NamedOid;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.sql.planner.VirtualTable;

/**
 * A table that is computed on demand.
 *
 * @param layout its columns, separated by commas. Each is a name and a {@code typname}, and then
 *     {@code =text} or {@code =null} if all rows have the same value
 * @param rows the values of the other columns; Java's integers and booleans will do
 */
public record SystemView(
    String schema, String name, String layout, Supplier<Stream<Object[]>> rows) {
  /** The constant is in text form, and null if the rows give the value. */
  private record Field(Column column, String constant) {}

  public static Object[] row(Object... values) {
    return values;
  }

  List<Column> columns() {
    return fields().stream().map(Field::column).toList();
  }

  public VirtualTable table() {
    List<Field> fields = fields();
    List<Column> columns = fields.stream().map(Field::column).toList();
    List<Type> types = columns.stream().map(Column::type).toList();
    return new VirtualTable(
        columns, () -> Batch.ofRows(types, rows.get().map(row -> complete(fields, row)).toList()));
  }

  private List<Field> fields() {
    List<Field> fields = new ArrayList<>();
    for (String field : layout.strip().split(",\\s+", -1)) {
      String[] words = field.split("[ =]", 3);
      Column column = new Column(words[0], CatalogType.named(words[1]));
      fields.add(new Field(column, words.length > 2 ? words[2] : null));
    }
    return fields;
  }

  private static Object[] complete(List<Field> fields, Object[] given) {
    Object[] row = new Object[fields.size()];
    int next = 0;
    for (int i = 0; i < row.length; i++) {
      Field field = fields.get(i);
      if (field.constant() == null) {
        row[i] = box(given[next++]);
      } else if (field.column().type().isNamedOid()) {
        row[i] = NamedOid.among(List.of(), Long.parseLong(field.constant()));
      } else if (!field.constant().equals("null")) {
        row[i] = TextFormat.parse(field.column().type(), field.constant());
      }
    }
    return row;
  }

  /** A value as {@link Type} wants it held. */
  static Object box(Object value) {
    return switch (value) {
      case Boolean truth -> truth ? 1L : 0L;
      case Integer number -> number.longValue();
      case null, default -> value;
    };
  }
}
