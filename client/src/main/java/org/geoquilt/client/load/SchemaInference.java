package org.geoquilt.client.load;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.CsvBlock;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.TypeInference;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/**
 * Schema inference: a first reading of all the rows, which finds the columns of a table that can
 * hold them.
 */
final class SchemaInference implements ParallelRowReader.Stages<SchemaInference.Findings> {
  /** What decides the type of the geometry column, of one shape. */
  record ShapeKind(Dimensions dimensions, boolean isPoint, boolean hasEdges) {}

  /** What a batch of rows shows. */
  record Findings(int rows, List<ColumnGuess> ofFields, Set<ShapeKind> shapes) {}

  private final RowCounter progress;
  private final boolean createsTable;
  private final ColumnNaming ofAll;
  private final Map<String, ColumnGuess> guesses = new LinkedHashMap<>();
  private final Set<Dimensions> dimensions = EnumSet.noneOf(Dimensions.class);
  private final Set<String> unusedTextColumns = new HashSet<>();

  private boolean located;
  private boolean points;
  private boolean otherShapes;
  private boolean spherical;

  /** Whether a file that does not declare spherical edges has a line or a polygon. */
  private boolean planarEdges;

  private long rows;

  private InputFile file;
  private ColumnNaming.OfFile naming;
  private Heading heading;
  private List<ColumnGuess> ofFields;

  /** The values of a field are not looked at if one of the existing columns takes it. */
  SchemaInference(List<InputFile> files, TargetColumns existing, RowCounter progress) {
    createsTable = existing.all().isEmpty();
    for (Column column : existing.all()) {
      guesses.computeIfAbsent(column.name(), _ -> new ColumnGuess()).type = Type.TEXT;
    }
    this.progress = progress;
    files.forEach(each -> unusedTextColumns.addAll(each.hints().values().textColumns()));
    ofAll = new ColumnNaming(existing);
    for (InputFile next : files) {
      file = next;
      naming = ofAll.nextFile();
      ParallelRowReader.read(file, this);
    }
    if (!unusedTextColumns.isEmpty()) {
      throw new IllegalArgumentException(
          "--text names " + unusedTextColumns + ", but the columns are " + guesses.keySet());
    }
    guesses.forEach(SchemaInference::requireCertain);
  }

  private static void requireCertain(String column, ColumnGuess guess) {
    Type type = guess.settled();
    if (guess.placeholder != null && type != Type.TEXT) {
      throw new IllegalArgumentException(
          ("%s stands among the %s values of %s; give it with --null if it means NULL, or keep the"
                  + " column as it is written with --text %3$s")
              .formatted(guess.placeholder, type.sqlName(), column));
    }
    guess.doubts.forEach((file, check) -> file.blame(() -> check.accept(type)));
  }

  long rows() {
    return rows;
  }

  /** Returns what {@link ColumnNaming#newFields} does, for all the files. */
  Map<String, String> newFields() {
    return ofAll.newFields();
  }

  /** Returns a column for each field but those of the geometry. */
  List<Column> fieldColumns() {
    List<Column> columns = new ArrayList<>();
    guesses.forEach(
        (name, guess) -> {
          if (guess.isNamed || guess.hasValue || guesses.size() == 1) {
            columns.add(new Column(name, guess.settled()));
          }
        });
    return columns;
  }

  /** Further spatial columns come after the geometry, since the first one places the rows. */
  List<Column> columns(int srid) {
    List<Column> columns = new ArrayList<>();
    List<Column> spatial = new ArrayList<>();
    fieldColumns().forEach(column -> (column.type().isSpatial() ? spatial : columns).add(column));
    if (located) {
      boolean isGeography = spherical && !planarEdges && Geometries.canBeGeography(srid);
      Type type = isGeography ? Type.GEOGRAPHY : Type.GEOMETRY;
      columns.add(new Column(ColumnNaming.GEOMETRY, type, modifiers(srid), false));
    }
    columns.addAll(spatial);
    return columns;
  }

  /** Only points get their own kind: a later file may have a multi-part line or polygon. */
  private List<String> modifiers(int srid) {
    if (dimensions.size() > 1) {
      return List.of();
    }
    String suffix = dimensions.stream().map(Dimensions::suffix).findAny().orElse("");
    String kind = (points && !otherShapes ? "Point" : "Geometry") + suffix;
    if (srid != 0) {
      return List.of(kind, String.valueOf(srid));
    }
    // The server leaves out what restricts nothing, and a resumed load compares the two.
    return kind.equals("Geometry") ? List.of() : List.of(kind);
  }

  @Override
  public void heading(Heading heading) {
    if (createsTable && heading.doubt() != null) {
      throw new IllegalArgumentException(heading.doubt());
    }
    this.heading = heading;
    located |= heading.located();
    spherical |= heading.declaredShape() == Type.GEOGRAPHY;
    List<String> names = naming.of(heading.fields());
    List<String> textColumns = file.hints().values().textColumns();
    ofFields = new ArrayList<>();
    for (String name : names) {
      Column field = heading.field(ofFields.size());
      ColumnGuess guess = guesses.computeIfAbsent(name, _ -> new ColumnGuess());
      boolean isText = textColumns.contains(name) || textColumns.contains(field.name());
      unusedTextColumns.remove(name);
      unusedTextColumns.remove(field.name());
      guess.type = TypeInference.common(guess.type, isText ? Type.TEXT : field.type());
      guess.isNamed |= !field.name().isBlank();
      ofFields.add(guess);
    }
  }

  @Override
  public Function<List<InputRow>, Findings> task() {
    List<ColumnGuess> later = ofFields.stream().map(ColumnGuess::forLaterRows).toList();
    return batch -> {
      Findings findings = new Findings(batch.size(), later, new HashSet<>());
      batch.forEach(row -> examine(row, findings));
      return findings;
    };
  }

  /** A block shows no more than its first row, if all its values fit the types that are known. */
  @Override
  public Function<CsvBlock, Optional<Findings>> plainTask() {
    List<ColumnGuess> known = ofFields.stream().map(ColumnGuess::forLaterRows).toList();
    var general = task();
    return block ->
        block
            .firstRowIfPlain()
            .flatMap(first -> confirm(block, first, general.apply(List.of(first)), known));
  }

  private Optional<Findings> confirm(
      CsvBlock block, InputRow first, Findings ofFirst, List<ColumnGuess> known) {
    Optional<PlainPointReader> points =
        ofFirst.shapes.isEmpty()
            ? Optional.empty()
            : PlainPointReader.ofGeometry(heading, file.hints(), first);
    PlainValues values = PlainValues.of(heading.csv(), file.hints());
    int[] lines = {0};
    Predicate<CsvBlock.Line> showsNothingNew =
        line -> {
          lines[0]++;
          for (int at = 0; at < known.size(); at++) {
            if (!known.get(at).covers(values, line, at)) {
              return false;
            }
          }
          return points.isEmpty() || points.get().isNull(line) || points.get().read(line);
        };
    return points.isPresent() == heading.located() && block.allLinesMatch(showsNothingNew)
        ? Optional.of(new Findings(lines[0], ofFirst.ofFields, ofFirst.shapes))
        : Optional.empty();
  }

  private void examine(InputRow row, Findings findings) {
    Geometry shape;
    try {
      shape = row.shape().get();
    } catch (SqlException _) {
      // The second reading reports it.
      return;
    }
    if (shape != null) {
      findings.shapes.add(
          new ShapeKind(
              Dimensions.of(shape), shape instanceof Point, shape.getDimension() > Dimension.P));
    }
    for (int at = 0; at < findings.ofFields.size(); at++) {
      findings.ofFields.get(at).note(file, heading, at, row);
    }
  }

  @Override
  public void accept(Findings findings) {
    rows += findings.rows;
    for (int row = 0; row < findings.rows; row++) {
      progress.row();
    }
    for (int at = 0; at < ofFields.size(); at++) {
      ofFields.get(at).add(findings.ofFields.get(at));
    }
    for (ShapeKind kind : findings.shapes) {
      dimensions.add(kind.dimensions);
      points |= kind.isPoint;
      otherShapes |= !kind.isPoint;
      planarEdges |= kind.hasEdges && heading.declaredShape() != Type.GEOGRAPHY;
    }
  }
}
