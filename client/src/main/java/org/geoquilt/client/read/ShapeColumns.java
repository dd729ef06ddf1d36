package org.geoquilt.client.read;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.client.source.DarwinCoreTable;
import org.geoquilt.data.format.NullSpellings;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.export.CsvOutput;
import org.locationtech.jts.geom.Geometry;

/**
 * The columns of a table that make its geometry.
 *
 * @param positions none; or one of WKT or hexadecimal WKB; or a longitude and a latitude
 * @param rivals other columns that could as well be the geometry, and so must have the same shapes
 * @param suspects the names of columns that may be the geometry, if none was found
 * @param coordinates tells the system of the shapes that do not carry their own
 */
public record ShapeColumns(
    List<String> names,
    List<Integer> positions,
    List<Integer> rivals,
    List<String> suspects,
    RowCoordinates coordinates,
    InputOptions hints) {
  /** So many rows are looked at for a column of shapes whose name does not tell. */
  static final int SAMPLED_ROWS = 100;

  private static final Pattern START_OF_A_SHAPE =
      Pattern.compile(
          "(?i)\\s*(SRID=|(MULTI)?(POINT|LINESTRING|POLYGON)\\W*[ZM]*\\s*\\(|GEOMETRYCOLLECTION|(\\\\x)?0[01]\\p{XDigit}{40})");

  /** The layout is null unless the file is CSV. */
  static ShapeColumns byName(List<String> names, InputFile file, CsvLayout csv) {
    InputOptions hints = file.hints();
    boolean guessed = hints.geometryColumns().isEmpty() && !hints.noGeometry();
    Map<Integer, String> terms =
        file.source().description().map(DarwinCoreTable::terms).orElse(Map.of());
    List<String> meanings =
        IntStream.range(0, names.size())
            .mapToObj(at -> terms.getOrDefault(at, names.get(at)))
            .toList();
    List<Integer> described = guessed ? GeometryNames.find(meanings, hints) : List.of();
    List<Integer> positions = described.isEmpty() ? GeometryNames.find(names, hints) : described;
    List<Integer> rivals =
        guessed ? GeometryNames.shapes(names).stream().skip(1).toList() : List.of();
    List<String> suspects =
        guessed && positions.isEmpty() ? GeometryNames.suspects(names) : List.of();
    return new ShapeColumns(
        names,
        positions,
        rivals,
        suspects,
        new RowCoordinates(file, csv, names, meanings, positions),
        hints);
  }

  /** The column that the file itself declares to be its geometry. */
  static ShapeColumns declared(List<String> names, int position, int srid, InputFile file) {
    return new ShapeColumns(
        names,
        List.of(position),
        List.of(),
        List.of(),
        new RowCoordinates(file, names, srid),
        file.hints());
  }

  boolean found() {
    return !positions.isEmpty();
  }

  /** If the names told nothing, this takes the only column whose first values are mostly shapes. */
  ShapeColumns orByContent(List<List<String>> rows) {
    if (found() || hints.noGeometry()) {
      return this;
    }
    List<Integer> shapes =
        IntStream.range(0, names.size()).filter(at -> holdsShapes(rows, at)).boxed().toList();
    if (shapes.size() == 1) {
      return new ShapeColumns(names, shapes, List.of(), List.of(), coordinates, hints);
    }
    List<String> candidates =
        shapes.isEmpty() ? suspects : shapes.stream().map(names::get).toList();
    return new ShapeColumns(names, positions, rivals, candidates, coordinates, hints);
  }

  private boolean holdsShapes(List<List<String>> rows, int at) {
    List<String> values =
        rows.stream()
            .filter(row -> row.size() == names.size())
            .map(row -> given(row.get(at)))
            .filter(Objects::nonNull)
            .toList();
    return 2 * values.stream().filter(ShapeColumns::isShape).count() > values.size();
  }

  static boolean isShape(String text) {
    try {
      return START_OF_A_SHAPE.matcher(text).lookingAt() && parse(text, 0) != null;
    } catch (SqlException _) {
      return false;
    }
  }

  Heading heading(List<Column> columns, CsvLayout csv) {
    String doubt =
        suspects.isEmpty()
            ? null
            : ("it is not clear how %s make a geometry; name its columns with --longitude and"
                    + " --latitude or --wkt (and another system with --from-srid), or give --no-geometry")
                .formatted(suspects);
    return new Heading(
        others(columns), positions.stream().map(columns::get).toList(), found(), doubt, null, csv);
  }

  InputRow row(String place, List<String> values, Supplier<String> original) {
    int others = countOthers(values.size());
    List<String> ordered =
        new AbstractList<>() {
          @Override
          public String get(int at) {
            return values.get(fieldOf(at, others));
          }

          @Override
          public int size() {
            return others + positions.size();
          }
        };
    return new InputRow(
        place,
        ordered,
        () -> shape(place, values),
        field -> coordinates.sridOfFurtherShape(names.indexOf(field), values),
        original);
  }

  /** Returns so many rows with their columns, which are given in the order of the file. */
  ParsedRows parsed(int size, IntFunction<InputRow> row, List<? extends FieldValues> fields) {
    int others = countOthers(names.size());
    List<FieldValues> ordered = new ArrayList<>();
    for (int at = 0; at < others + positions.size(); at++) {
      ordered.add(fields.get(fieldOf(at, others)));
    }
    return ParsedRows.of(size, row, ordered, rivals.isEmpty() && coordinates.hasOneSystem());
  }

  /** Returns the file's field for a position in a row, in which the geometry's fields come last. */
  private int fieldOf(int at, int others) {
    if (at >= others || !found()) {
      return found() ? positions.get(at - others) : at;
    }
    int low = Math.min(positions.getFirst(), positions.getLast());
    int high = Math.max(positions.getFirst(), positions.getLast());
    int field = at < low ? at : at + 1;
    return high > low && field >= high ? field + 1 : field;
  }

  /** One field may be both the longitude and the latitude. */
  private int countOthers(int width) {
    return width - (!found() ? 0 : positions.getFirst().equals(positions.getLast()) ? 1 : 2);
  }

  private List<Column> others(List<Column> all) {
    int others = countOthers(all.size());
    return IntStream.range(0, others).mapToObj(at -> all.get(fieldOf(at, others))).toList();
  }

  private Geometry shape(String place, List<String> values) {
    if (positions.size() != 2) {
      return found() ? agreedShape(place, values) : null;
    }
    String x = ordinate(values.get(positions.getFirst()));
    String y = ordinate(values.get(positions.getLast()));
    if ((x == null) != (y == null)) {
      throw InputRow.bad("only one of longitude and latitude is given");
    }
    return x == null ? null : coordinates.point(values, place);
  }

  /** Of columns with the same shape, one may name the system that the others leave out. */
  private Geometry agreedShape(String place, List<String> values) {
    String text = given(values.get(positions.getFirst()));
    Geometry shape = text == null ? null : parse(text, 0);
    for (int rival : rivals) {
      if (values.get(rival) != null && isShape(values.get(rival))) {
        Geometry other = parse(values.get(rival), shape == null ? 0 : shape.getSRID());
        if (shape == null
            || !shape.equalsExact(other)
            || (shape.getSRID() != 0 && shape.getSRID() != other.getSRID())) {
          throw new IllegalArgumentException(
              "%s: %s and %s have different shapes; say with --wkt which is the geometry"
                  .formatted(place, names.get(positions.getFirst()), names.get(rival)));
        }
        shape = Geometries.withSrid(shape, other.getSRID());
      }
    }
    if (shape != null
        && shape.getSRID() == 0
        && text.regionMatches(true, 0, CsvOutput.NO_SYSTEM, 0, CsvOutput.NO_SYSTEM.length())
        && !coordinates.isNamedFor(positions.getFirst(), values)) {
      return shape;
    }
    return shape == null
        ? null
        : coordinates.locate(
            shape, positions.getFirst(), text.startsWith("0") || text.startsWith("\\x"), values);
  }

  /** Reads WKT or hexadecimal WKB. The SRID is for a shape that names none. */
  public static Geometry parse(String text, int srid) {
    Geometry shape = (Geometry) TextFormat.parse(Type.GEOMETRY, withoutByteaPrefix(text));
    return shape.getSRID() == 0 && srid != 0 ? Geometries.withSrid(shape, srid) : shape;
  }

  /** Returns a shape as COPY takes it, also if the file has it as bytes. */
  public static String withoutByteaPrefix(String text) {
    return text.startsWith("\\x") ? text.substring(2) : text;
  }

  /** pandas and NumPy write a missing number as NaN. */
  private static String ordinate(String text) {
    return "NaN".equalsIgnoreCase(text) ? null : given(text);
  }

  private static String given(String text) {
    return text == null || NullSpellings.includes(text) ? null : text;
  }
}
