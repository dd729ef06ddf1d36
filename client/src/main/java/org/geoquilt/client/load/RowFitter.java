package org.geoquilt.client.load;

import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.format.copy.StoredValueCheck;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.GeometryConversions;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/** Turns the rows of one file into the values of a table's columns. */
final class RowFitter {
  /** What a cut may leave of a number or a time. Of other types, it may leave any bad value. */
  private static final Pattern START_OF_A_NUMERAL = Pattern.compile("(?s)[-+.]+|.*[\\d\0].*");

  /** Longitudes from 0 to 360 are in use, and real maps overshoot a pole by a rounding error. */
  private static final Envelope LON_LAT = new Envelope(-360, 360, -90.001, 90.001);

  private final GeometryConversions functions = new GeometryConversions();
  private final List<Column> columns;
  private final List<TypeModifiers> modifiers;
  private final Map<String, Integer> positions = new HashMap<>();
  private final ColumnNaming naming;
  private final ColumnNaming.OfFile names;
  private final int tiled;
  private final int srid;
  private final boolean makeValid;

  private List<Column> geometryFields = List.of();

  /** The column of each of a row's values, or -1 for one that only makes the geometry. */
  private int[] targets;

  private List<Integer> filled;

  /** The spatial columns that take the geometry. */
  private int[] shaped;

  /** Shapes go to {@code srid} if their column does not demand another. */
  RowFitter(List<Column> columns, ColumnNaming naming, int srid, boolean makeValid) {
    this.columns = columns;
    this.makeValid = makeValid;
    modifiers = columns.stream().map(TypeModifierText::parse).toList();
    tiled = Column.tiledAmong(columns);
    this.srid = srid;
    for (int at = 0; at < columns.size(); at++) {
      if (at != tiled) {
        positions.put(columns.get(at).name(), at);
      }
    }
    this.naming = naming;
    names = naming.nextFile();
  }

  /** They also fill the table's columns of their names, if it has such. */
  void geometryFields(List<Column> fields) {
    geometryFields = fields;
  }

  void heading(List<Column> fields, boolean located) {
    if (located != (tiled >= 0)) {
      throw new IllegalArgumentException(
          located
              ? "it has a geometry, and the table has no column for one"
              : "no geometry found; name its columns with --wkt, or --longitude and --latitude");
    }
    int[] own = names.of(fields).stream().mapToInt(this::position).toArray();
    int[] also =
        geometryFields.stream()
            .mapToInt(field -> positions.getOrDefault(naming.usual(field.name()), -1))
            .map(at -> Ints.contains(own, at) ? -1 : at)
            .toArray();
    targets = Ints.concat(own, also);
    shaped =
        IntStream.concat(IntStream.of(tiled), IntStream.of(also))
            .filter(at -> at >= 0 && columns.get(at).type().isSpatial())
            .toArray();
    filled =
        IntStream.range(0, columns.size())
            .filter(at -> !columns.get(at).serial() || Ints.contains(targets, at))
            .boxed()
            .toList();
  }

  /** The columns that {@link #fit} fills: all but a serial one that the latest heading lacks. */
  List<Column> filled() {
    return filled.stream().map(columns::get).toList();
  }

  private int position(String name) {
    if (!positions.containsKey(name)) {
      throw new IllegalArgumentException("the table has no column \"" + name + "\"");
    }
    return positions.get(name);
  }

  /** The text of each column's value. Throws SqlException if the gateway would refuse the row. */
  String[] fit(InputRow row) {
    requireWhole(row);
    Geometry shape = row.shape().get();
    String[] texts = new String[columns.size()];
    for (int field = 0; field < targets.length; field++) {
      if (targets[field] >= 0) {
        texts[targets[field]] = row.values().get(field);
      }
    }
    for (int at : filled) {
      Column column = columns.get(at);
      boolean isGeometry = Ints.contains(shaped, at);
      try {
        Object value =
            isGeometry
                ? placed(shape, sridOf(at))
                : texts[at] == null ? null : TextFormat.parse(column.type(), encodable(texts[at]));
        StoredValueCheck.check(column, modifiers.get(at).coerce(value));
        if (isGeometry && value != null) {
          texts[at] = TextFormat.print(column.type(), value);
        }
      } catch (SqlException e) {
        throw new SqlException(
            e.state(), "column " + column.name() + ": " + e.getMessage(), null, e);
      }
    }
    return filled.stream().map(at -> texts[at]).toArray(String[]::new);
  }

  /** It goes before anything else that is wrong with the row, for which it could be set aside. */
  private void requireWhole(InputRow row) {
    if (row.doubtful() < 0) {
      return;
    }
    Type type = columns.get(targets[row.doubtful()]).type();
    String text = row.values().get(row.doubtful());
    try {
      var _ = TextFormat.parse(type, encodable(text));
    } catch (SqlException e) {
      boolean numeral = type.storage() != Type.Storage.OBJECT || type == Type.NUMERIC;
      if (!numeral || START_OF_A_NUMERAL.matcher(text).matches()) {
        throw row.cutShort(e);
      }
    }
  }

  /** Half of a surrogate pair would be sent as a question mark. */
  private static String encodable(String text) {
    try {
      var _ = Utf8.encodedLength(text);
      return text;
    } catch (IllegalArgumentException e) {
      throw new SqlException(
          SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"", null, e);
    }
  }

  private int sridOf(int column) {
    return modifiers.get(column) instanceof TypeModifiers.Shape shape && shape.srid() != 0
        ? shape.srid()
        : srid;
  }

  private Geometry placed(Geometry shape, int srid) {
    if (shape == null) {
      return null;
    }
    if (shape.getSRID() == Geometries.WGS_84
        && srid != 0
        && !shape.isEmpty()
        && !LON_LAT.covers(shape.getEnvelopeInternal())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "not longitude and latitude; if the file is in another system, give --from-srid");
    }
    Geometry moved = functions.transform(shape, srid);
    return makeValid && moved.getDimension() == Dimension.A ? functions.makeValid(moved) : moved;
  }
}
