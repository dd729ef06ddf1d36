package org.geoquilt.client.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.FieldValues;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ParsedRows;
import org.geoquilt.client.read.PlainShapeReader;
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
  private final TargetColumns existing;
  private final boolean createsTable;
  private final Map<String, ColumnGuess> guesses = new LinkedHashMap<>();
  private final Map<String, String> lastingNames = new LinkedHashMap<>();
  private final Set<Dimensions> dimensions = EnumSet.noneOf(Dimensions.class);
  private final Set<String> unusedTextColumns = new HashSet<>();

  private boolean located;
  private boolean points;
  private boolean otherShapes;
  private boolean spherical;

  /** Whether a file that does not declare spherical edges has a line or a polygon. */
  private boolean planarEdges;

  private long rows;
  private long mostRows = Long.MAX_VALUE;
  private boolean complete;

  private ColumnNaming ofAll;
  private InputFile file;
  private ColumnNaming.OfFile naming;
  private Heading heading;
  private List<ColumnGuess> ofFields;

  /** The values of a field are not looked at if one of the existing columns takes it. */
  SchemaInference(List<InputFile> files, TargetColumns existing, RowCounter progress) {
    this(existing, progress);
    readAll(files, _ -> this);
  }

  private SchemaInference(TargetColumns existing, RowCounter progress) {
    this.existing = existing;
    this.progress = progress;
    createsTable = existing.all().isEmpty();
    for (Column column : existing.all()) {
      guesses.computeIfAbsent(column.name(), _ -> new ColumnGuess()).type = Type.TEXT;
    }
  }

  /** Reads only about so many rows for a new table. Unless those are all, it is not complete. */
  static SchemaInference ofFirstRows(List<InputFile> files, long rows) {
    SchemaInference inference = new SchemaInference(TargetColumns.NONE, RowCounter.SILENT);
    inference.mostRows = rows;
    try {
      inference.readAll(files, _ -> inference);
    } catch (CancellationException _) {
      inference.mostRows = Long.MAX_VALUE;
    }
    return inference;
  }

  boolean isComplete() {
    return complete;
  }

  /**
   * Reads the files from their start. To see a row again changes nothing.
   *
   * @param stages gives for each file this object, or one that passes all its calls on to it
   */
  void readAll(List<InputFile> files, Function<InputFile, ParallelRowReader.Stages<?>> stages) {
    rows = 0;
    files.forEach(each -> unusedTextColumns.addAll(each.hints().values().textColumns()));
    ofAll = new ColumnNaming(existing);
    for (InputFile next : files) {
      file = next;
      naming = ofAll.nextFile(file);
      ParallelRowReader.read(file, stages.apply(file));
    }
    if (!unusedTextColumns.isEmpty()) {
      throw new IllegalArgumentException(
          "--text names " + unusedTextColumns + ", but the columns are " + guesses.keySet());
    }
    guesses.forEach(SchemaInference::requireCertain);
    complete = true;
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
    Map<String, String> fields = new LinkedHashMap<>(ofAll.newFields());
    fields.putAll(lastingNames);
    return fields;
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
      if (!guesses.containsKey(name)) {
        file.lastingNameOf(field.name()).ifPresent(lasting -> lastingNames.put(name, lasting));
      }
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
  public Function<ParsedRows, Findings> task() {
    List<ColumnGuess> later = ofFields.stream().map(ColumnGuess::forLaterRows).toList();
    // A task may still run when a cancelled reading has begun anew.
    InputFile from = file;
    Heading under = heading;
    return batch -> examine(batch, from, under, later);
  }

  /** A row whose shape is bad shows nothing. The second reading reports it. */
  private static Findings examine(
      ParsedRows batch, InputFile file, Heading heading, List<ColumnGuess> guesses) {
    Set<ShapeKind> shapes = new HashSet<>();
    ParsedRows sound = withSoundShapes(batch, file, heading, shapes);
    PlainValues plain = PlainValues.of(heading.csv(), file.hints());
    int size = sound.size();
    for (int at = 0; at < guesses.size(); at++) {
      ColumnGuess guess = guesses.get(at);
      FieldValues values = sound.hasColumns() ? sound.fields().get(at) : new FieldValues.ByRow();
      for (int row = 0;
          (row = guess.nextTelling(plain, heading.field(at), values, row, size)) < size;
          row++) {
        guess.note(file, heading, at, sound.rows().get(row));
      }
    }
    return new Findings(batch.size(), guesses, shapes);
  }

  /** Returns the rows whose shapes can be read, and adds the kinds of those to a set. */
  private static ParsedRows withSoundShapes(
      ParsedRows batch, InputFile file, Heading heading, Set<ShapeKind> kinds) {
    if (batch.hasColumns() && !heading.located()) {
      return batch;
    }
    PlainShapeReader plain =
        batch.hasColumns() ? PlainShapeReader.ofGeometry(batch, heading, file.hints()) : null;
    int[] sound = new int[batch.size()];
    int count = 0;
    Set<Long> known = new HashSet<>();
    long last = 0;
    for (int row = 0; row < sound.length; row++) {
      sound[count] = row;
      boolean isPlain = plain != null && plain.read(row);
      if (isPlain && (plain.header() == last || known.contains(plain.header()))) {
        last = plain.header();
        count++;
      } else if (noteShape(batch.rows().get(row), kinds)) {
        known.add(isPlain ? plain.header() : 0);
        count++;
      }
    }
    return count == sound.length ? batch : batch.take(Arrays.copyOf(sound, count));
  }

  private static boolean noteShape(InputRow row, Set<ShapeKind> kinds) {
    try {
      Geometry shape = row.shape().get();
      if (shape != null) {
        kinds.add(
            new ShapeKind(
                Dimensions.of(shape), shape instanceof Point, shape.getDimension() > Dimension.P));
      }
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  @Override
  public void accept(Findings findings) {
    if (rows >= mostRows) {
      throw new CancellationException();
    }
    rows += findings.rows;
    progress.add(findings.rows);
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
