package org.geoquilt.client.load;

import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.client.read.ArrayElements;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ShapeColumns;
import org.geoquilt.client.read.Spellings;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.format.copy.StoredValueCheck;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.locationtech.jts.geom.Geometry;

/** Turns the rows of one file into the values of a table's columns. */
final class RowFitter {
  /** What a cut may leave of a number or a time. Of other types, it may leave any bad value. */
  private static final Pattern START_OF_A_NUMERAL = Pattern.compile("(?s)[-+.]+|.*[\\d\0].*");

  private final InputFile file;
  private final List<Column> columns;
  private final Set<String> defaulted;
  private final Supplier<List<String>> namesInFile;
  private final List<TypeModifiers> modifiers;
  private final Map<String, Integer> positions = new HashMap<>();
  private final ColumnNaming naming;
  private final ColumnNaming.OfFile names;
  private final int tiled;
  private final Spellings spellings;
  private final ShapeFitter shapes;
  private final InputOptions hints;
  private final boolean round;
  private final boolean makeValid;

  private Heading heading;

  /** The column of each of a row's values, or -1 for one that has none of its own. */
  private int[] targets;

  /** The value of a row that each column takes, or -1. */
  private int[] sources;

  private List<Integer> filled;

  /** The spatial columns that take the geometry. */
  private int[] shaped;

  RowFitter(FileLoad load, InputFile file, TargetColumns target, ColumnNaming naming) {
    this.file = file;
    columns = target.all();
    defaulted = target.defaulted();
    namesInFile = Suppliers.memoize(() -> naming.nextFile(file).of(file.wholeHeading().fields()));
    modifiers = columns.stream().map(TypeModifierText::parse).toList();
    tiled = target.drawn();
    this.naming = naming;
    names = naming.nextFile(file);
    spellings = file.spellings();
    hints = file.hints();
    round = file.hints().values().round();
    makeValid = load.makeValid();
    shapes =
        new ShapeFitter(load.srid(), load.makeValid(), round, load.systems(), hints.srid() != null);
  }

  /** The fields that make the geometry also fill the table's columns of their names. */
  void heading(Heading heading) {
    this.heading = heading;
    if (tiled >= 0 && !heading.located()) {
      throw new IllegalArgumentException(
          heading.doubt() != null
              ? heading.doubt()
              : "no geometry found; name its columns with --wkt, or --longitude and --latitude");
    }
    List<String> ownNames = names.of(heading.fields());
    int first = naming.columnOfGeometry(heading, hints);
    positions.clear();
    for (int at = 0; at < columns.size(); at++) {
      if (at != first) {
        positions.put(columns.get(at).name(), at);
      }
    }
    int[] own =
        IntStream.range(0, ownNames.size()).map(at -> position(ownNames.get(at), at)).toArray();
    int[] also =
        heading.geometryFields().stream()
            .mapToInt(field -> positions.getOrDefault(naming.usual(field.name()), -1))
            .map(at -> Ints.contains(own, at) ? -1 : at)
            .toArray();
    if (first < 0 && Ints.contains(also, -1)) {
      throw noSpatialColumn();
    }
    targets = Ints.concat(own, also);
    sources = IntStream.range(0, columns.size()).map(at -> Ints.indexOf(targets, at)).toArray();
    shaped =
        IntStream.concat(IntStream.of(first), IntStream.of(also))
            .filter(at -> at >= 0 && columns.get(at).type().isSpatial())
            .toArray();
    filled =
        IntStream.range(0, columns.size())
            .filter(at -> sources[at] >= 0 || at == first || !isLeftToTable(columns.get(at)))
            .boxed()
            .toList();
  }

  /** Whether a column that the latest heading lacks gets a serial number or its default. */
  private boolean isLeftToTable(Column column) {
    return column.serial()
        || (defaulted.contains(column.name()) && !namesInFile.get().contains(column.name()));
  }

  /**
   * Where one of the filled columns gets its values.
   *
   * @param position that of the column in its table
   * @param value the position in a row, or -1 if the column is NULL or takes the geometry
   */
  record Source(Column column, int position, int value, boolean isGeometry) {}

  /** Returns one for each filled column. */
  List<Source> sources() {
    return filled.stream()
        .map(at -> new Source(columns.get(at), at, sources[at], Ints.contains(shaped, at)))
        .toList();
  }

  /** Returns the positions of the values that have no column, and so must be blank. */
  IntStream unnamedFields() {
    return IntStream.range(0, heading.fields().size()).filter(field -> targets[field] < 0);
  }

  /** Whether what becomes of a line or a polygon does not depend on how its edges run. */
  boolean leavesEdgesAlone(Source source) {
    Type declared =
        source.isGeometry() ? heading.declaredShape() : heading.field(source.value()).type();
    return !makeValid && source.column().type() == Type.GEOMETRY && declared != Type.GEOGRAPHY;
  }

  /** Returns the system of a shape beside the geometry that names none; 0 if it is given none. */
  int systemOfFurther(Source source, InputRow row) {
    Column field = heading.field(source.value());
    if (field.type().isSpatial()) {
      return Integer.parseInt(field.modifiers().getLast());
    }
    boolean takesAny =
        source.column().type() == Type.GEOMETRY
            && !(modifiers.get(source.position()) instanceof TypeModifiers.Shape demanded
                && demanded.srid() != 0);
    return takesAny ? 0 : row.system().applyAsInt(field.name());
  }

  Heading latestHeading() {
    return heading;
  }

  /** The columns that {@link #fit} fills: all but those that are left to the table. */
  List<Column> filled() {
    return filled.stream().map(columns::get).toList();
  }

  /**
   * A field without a name, as a spreadsheet leaves after the last, needs a column only for a
   * value.
   */
  private int position(String name, int field) {
    if (!positions.containsKey(name) && !heading.field(field).name().isBlank()) {
      throw new IllegalArgumentException("the table has no column \"" + name + "\"");
    }
    return positions.getOrDefault(name, -1);
  }

  /** The text of each column's value. Throws SqlException if the row cannot be stored as it is. */
  String[] fit(InputRow row) {
    requireWhole(row);
    boolean isFeature = heading.located() && heading.geometryFields().isEmpty();
    boolean isUnused = shaped.length == 0;
    Geometry shape = isUnused && !isFeature && !row.values().isEmpty() ? null : row.shape().get();
    if (isUnused && shape != null) {
      throw noSpatialColumn();
    }
    for (int field = 0; field < heading.fields().size(); field++) {
      String value = row.values().get(field);
      if (targets[field] < 0 && value != null && !value.isBlank()) {
        throw new SqlException(
            SqlState.BAD_COPY_FORMAT, "the value \"" + value + "\" has no name in the header");
      }
    }
    String[] texts = new String[filled.size()];
    Arrays.setAll(texts, at -> text(filled.get(at), row, shape));
    return texts;
  }

  private static IllegalArgumentException noSpatialColumn() {
    return new IllegalArgumentException("it has a geometry, and the table has no column for one");
  }

  /** Returns the value for the column at this position of the table, or throws SqlException. */
  String text(int at, InputRow row, Geometry geometry) {
    Column column = columns.get(at);
    try {
      if (Ints.contains(shaped, at)) {
        return shapeText(at, geometry, heading.declaredShape());
      }
      String text = sources[at] < 0 ? null : standard(row, sources[at], column.type());
      if (text != null
          && column.type().isSpatial()
          && heading.field(sources[at]).type().isSpatial()) {
        Column field = heading.field(sources[at]);
        int srid = Integer.parseInt(field.modifiers().getLast());
        return shapeText(at, ShapeColumns.parse(text, srid), field.type());
      }
      if (text != null && column.type().isSpatial()) {
        String field = heading.field(sources[at]).name();
        Optional<Geometry> placed =
            shapes.placeFurther(
                ShapeColumns.parse(encodable(text), 0),
                () -> row.system().applyAsInt(field),
                hints.srid() != null,
                () -> file.isProjected(field),
                column.type(),
                modifiers.get(at));
        if (placed.isPresent()) {
          return shapeText(at, placed.get(), Type.UNKNOWN);
        }
        text = ShapeColumns.withoutByteaPrefix(text);
      }
      if (text != null && column.type().element() != null) {
        text = arrayText(at, text, row);
      }
      Object parsed = text == null ? null : TextFormat.parse(column.type(), encodable(text));
      Object stored = modifiers.get(at).coerce(parsed);
      StoredValueCheck.check(column, stored);
      if (text != null && !round) {
        ExactValues.require(column.type(), text, parsed, stored);
      }
      return text;
    } catch (SqlException e) {
      throw new SqlException(e.state(), "column " + column.name() + ": " + e.getMessage(), null, e);
    }
  }

  private String standard(InputRow row, int field, Type type) {
    String text = spellings.standard(heading, field, row.values().get(field), type, row.place());
    text = text == null ? null : ExactValues.widened(text, heading.field(field).type(), type);
    return text != null && type.isInteger() ? ExactValues.asInteger(text, round) : text;
  }

  /** The elements of an array follow the rules of single values. */
  private String arrayText(int at, String text, InputRow row) {
    Type type = columns.get(at).type().element();
    if (type.isSpatial()) {
      return text;
    }
    List<String> elements = new ArrayList<>();
    for (Object element : ArrayElements.of(encodable(text))) {
      String standard =
          spellings.standardElement(
              heading.field(sources[at]), (String) element, type, row.place());
      if (standard != null && !round) {
        Object parsed = TextFormat.parse(type, standard);
        ExactValues.require(type, standard, parsed, parsed);
      }
      elements.add(standard);
    }
    return TextFormat.print(Type.TEXT_ARRAY, elements);
  }

  private String shapeText(int at, Geometry shape, Type declared) {
    Column column = columns.get(at);
    Geometry fitted =
        shape == null ? null : shapes.fit(shape, declared, column.type(), modifiers.get(at));
    if (fitted != null && column.type() == Type.GEOGRAPHY) {
      fitted = Geometries.toGeography(fitted);
    }
    StoredValueCheck.check(column, modifiers.get(at).coerce(fitted));
    return fitted == null ? null : TextFormat.print(column.type(), fitted);
  }

  /** It goes before anything else that is wrong with the row, for which it could be set aside. */
  void requireWhole(InputRow row) {
    if (row.doubtful() < 0 || targets[row.doubtful()] < 0) {
      return;
    }
    Type type = columns.get(targets[row.doubtful()]).type();
    try {
      String text = standard(row, row.doubtful(), type);
      var _ = text == null ? null : TextFormat.parse(type, encodable(text));
    } catch (SqlException e) {
      boolean numeral = type.storage() != Type.Storage.OBJECT || type == Type.NUMERIC;
      if (!numeral || START_OF_A_NUMERAL.matcher(row.values().get(row.doubtful())).matches()) {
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
}
