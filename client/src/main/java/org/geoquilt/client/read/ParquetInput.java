package org.geoquilt.client.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeographyLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeometryLogicalTypeAnnotation;
import org.geoquilt.crs.ProjJson;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.geometry.Geodesy;

/**
 * Parquet. A column is spatial if GeoParquet's or GeoArrow's metadata or its own type says so. Only
 * in a file without such a column is the geometry found as that of CSV is.
 */
final class ParquetInput {
  private static final String LON_LAT = "OGC:CRS84";
  private static final String BY_KEY = "projjson:";

  /** A block is a row group if that is no larger, since then no other thread needs its pages. */
  private static final long BLOCK_BYTES = Math.min(1 << 23, Runtime.getRuntime().maxMemory() / 256);

  /** Smaller row groups are joined into one block. */
  private static final long LEAST_BLOCK_BYTES = 1 << 18;

  private final ParquetRecords file;
  private final InputFile input;
  private final InputOptions hints;
  private final JsonNode geo;
  private final ArrowSchema arrow;
  private final List<org.apache.parquet.schema.Type> fields;

  /**
   * Those that the file gives the fields, and then that of a named range index. They may repeat, so
   * a field is looked up by its {@link #key}.
   */
  private final List<String> names;

  /**
   * Of an index of evenly spaced integers, pandas stores no column, but only a start and a step.
   */
  private final JsonNode rangeIndex;

  /** For each field, the kind of its shapes if they are encoded natively, and otherwise null. */
  private final List<GeometryType> nativeKinds;

  private ParquetInput(ParquetRecords file, InputFile input) throws IOException {
    this.file = file;
    this.input = input;
    hints = input.hints();
    Optional<String> encoded = file.metadata("ARROW:schema");
    arrow = encoded.isEmpty() ? ArrowSchema.NONE : ArrowSchema.parse(encoded.get());
    geo = ParquetValues.JSON.readTree(file.metadata("geo").orElse("{}"));
    requireDescriptionsOfOneField();
    String boxes = covering(description(primaryName())).at("/xmin/0").asText(null);
    List<Integer> kept =
        IntStream.range(0, file.fields().size())
            .filter(
                at -> file.fields().get(at).isPrimitive() || !file.names().get(at).equals(boxes))
            .boxed()
            .toList();
    fields = kept.stream().map(file.fields()::get).toList();
    List<String> stored = kept.stream().map(file.names()::get).toList();
    nativeKinds =
        fields.stream()
            .map(field -> description(field.getName()).path("encoding").asText())
            .map(GeoArrowShapes::kindOf)
            .toList();
    rangeIndex =
        ParquetValues.JSON.readTree(file.metadata("pandas").orElse("{}")).at("/index_columns/0");
    String index = rangeIndex.path("name").textValue();
    // A program that filters the rows may copy the description, which then no longer fits them.
    long end = rangeIndex.path("start").asLong() + file.rows() * rangeIndex.path("step").asLong();
    boolean hasRange =
        index != null
            && rangeIndex.path("kind").asText().equals("range")
            && Math.abs(end - rangeIndex.path("stop").asLong())
                < Math.abs(rangeIndex.path("step").asLong());
    names =
        hasRange && !stored.contains(index)
            ? Stream.concat(stored.stream(), Stream.of(index)).toList()
            : stored;
  }

  /** GeoParquet knows a field only by its name, so it cannot say which of two it describes. */
  private void requireDescriptionsOfOneField() {
    for (Map.Entry<String, JsonNode> described : geo.path("columns").properties()) {
      checkArgument(
          hints.noGeometry() || Collections.frequency(file.names(), described.getKey()) <= 1,
          "its GeoParquet metadata describes \"%s\", and several fields have that name; rename them",
          described.getKey());
    }
  }

  /** Returns the paths of a shape's covering, unless one of them may mean several fields. */
  private JsonNode covering(JsonNode description) {
    JsonNode sides = description.at("/covering/bbox");
    return Streams.stream(sides)
            .allMatch(path -> Collections.frequency(file.names(), path.path(0).asText()) == 1)
        ? sides
        : MissingNode.getInstance();
  }

  /** Returns the name that only this field has, and the range index's own for that. */
  private String key(int at) {
    return at < fields.size() ? fields.get(at).getName() : names.get(at);
  }

  static void read(InputFile input, RowVisitor visitor) throws IOException {
    try (ParquetRecords file = new ParquetRecords(input.source().localPath())) {
      new ParquetInput(file, input).read(visitor);
    }
  }

  private void read(RowVisitor visitor) throws IOException {
    int primary = primary();
    List<Column> columns = new ArrayList<>();
    for (int at = 0; at < fields.size(); at++) {
      columns.add(column(at, at == primary));
    }
    if (names.size() > fields.size()) {
      columns.add(new Column(names.getLast(), Type.BIGINT));
    }
    ShapeColumns shape =
        primary < 0
            ? ShapeColumns.byName(names, input, null)
            : ShapeColumns.declared(names, primary, srid(primary), input);
    shape = shape.found() ? shape : shape.orByContent(firstRows());
    visitor.heading(shape.heading(columns, null));
    readBlocks(shape, columns, visitor);
  }

  private List<List<String>> firstRows() throws IOException {
    List<List<String>> first = new ArrayList<>();
    ParquetBatches batches = new ParquetBatches(file, fields, _ -> true);
    while (first.size() < ShapeColumns.SAMPLED_ROWS && !hints.noGeometry()) {
      ParquetBatches.Rows rows = batches.next();
      if (rows == null) {
        break;
      }
      for (int row = 0; row < rows.size() && first.size() < ShapeColumns.SAMPLED_ROWS; row++) {
        first.add(values(rows, row));
      }
    }
    return first;
  }

  private void readBlocks(ShapeColumns shape, List<Column> columns, RowVisitor visitor)
      throws IOException {
    Function<ParquetBatches.Rows, ParsedRows> parser = parser(shape, columns);
    ParquetBatches batches =
        new ParquetBatches(file, fields, hints.box() == null ? _ -> true : groupsInBox(shape));
    List<ParquetBatches.Rows> block = new ArrayList<>();
    long bytes = 0;
    for (ParquetBatches.Rows rows = batches.next(); rows != null; rows = batches.next()) {
      block.add(rows);
      bytes += rows.bytes();
      if (bytes >= (batches.isAtEndOfGroup() ? LEAST_BLOCK_BYTES : BLOCK_BYTES)) {
        visitor.block(new Block(block, bytes, parser));
        block = new ArrayList<>();
        bytes = 0;
      }
    }
    visitor.block(new Block(block, bytes, parser));
  }

  private IntPredicate groupsInBox(ShapeColumns shape) {
    List<String> geometry = shape.positions().stream().map(this::key).toList();
    RowGroupBounds bounds =
        new RowGroupBounds(file, hints.box(), geometry, covering(description(geometry.getFirst())));
    return group -> ParquetRecords.unchecked(() -> bounds.mayHaveRows(group));
  }

  private record Block(
      List<ParquetBatches.Rows> rows, long bytes, Function<ParquetBatches.Rows, ParsedRows> parser)
      implements RowBlock {
    @Override
    public void parse(Consumer<ParsedRows> batches) {
      rows.forEach(each -> batches.accept(parser.apply(each)));
    }
  }

  private Function<ParquetBatches.Rows, ParsedRows> parser(
      ShapeColumns shape, List<Column> columns) {
    int[] oriented =
        IntStream.range(0, fields.size())
            .filter(at -> columns.get(at).type() == Type.GEOGRAPHY)
            .filter(
                at -> description(key(at)).path("orientation").asText().equals("counterclockwise"))
            .toArray();
    Set<String> unplaced =
        IntStream.range(0, fields.size())
            .filter(at -> isSpatial(at) && !columns.get(at).type().isSpatial())
            .mapToObj(names::get)
            .collect(Collectors.toSet());
    return rows -> {
      IntFunction<InputRow> rowAt =
          at -> {
            List<String> values = values(rows, at);
            InputRow row =
                shape
                    .row("row " + (rows.first() + at + 1), values, values::toString)
                    .withUnknownSystemOf(unplaced);
            return oriented.length == 0
                ? row
                : row.checkedBy(() -> requireSmallerSides(values, oriented));
          };
      ParsedRows parsed = shape.parsed(rows.size(), rowAt, columnsOf(rows));
      return oriented.length == 0 ? parsed : new ParsedRows(parsed.rows(), parsed.fields(), false);
    };
  }

  private List<FieldValues> columnsOf(ParquetBatches.Rows rows) {
    List<FieldValues> columns = new ArrayList<>();
    for (int at = 0; at < fields.size(); at++) {
      boolean isAsStored = !arrow.durations().containsKey(key(at)) && nativeKinds.get(at) == null;
      columns.add(isAsStored ? rows.values(at) : new FieldValues.ByRow());
    }
    if (names.size() > fields.size()) {
      long[] index = new long[rows.size()];
      Arrays.setAll(index, row -> rangeIndex(rows.first() + row));
      columns.add(new FieldValues.Scalars(Type.BIGINT, new LongVector(index), 0));
    }
    return columns;
  }

  /** A geography is the smaller side of its ring, whereas an oriented file means the left side. */
  private static void requireSmallerSides(List<String> values, int[] oriented) {
    for (int at : oriented) {
      if (values.get(at) != null
          && Geodesy.hasClockwiseShell(ShapeColumns.parse(values.get(at), 0))) {
        throw InputRow.bad(
            "by the file's orientation, a polygon covers more than half of the globe, which a geography cannot;"
                + " cut it up, or reverse its ring if the smaller side is meant");
      }
    }
  }

  private List<String> values(ParquetBatches.Rows rows, int row) {
    return ParsedRows.lazyList(
        names.size(),
        at ->
            at == fields.size()
                ? Long.toString(rangeIndex(rows.first() + row))
                : ParquetRecords.unchecked(() -> text(rows.value(row, at, key(at)), at)));
  }

  private String text(Object stored, int field) {
    ArrowDurations durations = arrow.durations().get(key(field));
    Object value = durations == null ? stored : durations.withUnits(stored);
    GeometryType kind = nativeKinds.get(field);
    return kind == null || value == null
        ? ParquetValues.text(value)
        : TextFormat.print(Type.GEOMETRY, GeoArrowShapes.decode(kind, value));
  }

  private long rangeIndex(long row) {
    return rangeIndex.path("start").asLong() + row * rangeIndex.path("step").asLong();
  }

  private String primaryName() {
    return geo.path("primary_column").asText(null);
  }

  private JsonNode description(String column) {
    String name = Objects.toString(column, "");
    JsonNode described = geo.path("columns").path(name);
    return described.isObject() ? described : arrow.shapes().getOrDefault(name, described);
  }

  /**
   * The spatial column that is the geometry; or -1 if the file has none, or the user's is another.
   */
  private int primary() {
    if (hints.noGeometry() || hints.longitude() != null) {
      return -1;
    }
    if (hints.wkt() != null) {
      int named = GeometryNames.position(names, hints.wkt());
      return isSpatial(named) ? named : -1;
    }
    if (primaryName() != null) {
      return GeometryNames.position(names, primaryName());
    }
    return IntStream.concat(
            GeometryNames.shapes(names).stream().mapToInt(at -> at),
            IntStream.range(0, names.size()))
        .filter(this::isSpatial)
        .findFirst()
        .orElse(-1);
  }

  private boolean isSpatial(int at) {
    return at < fields.size() && (description(key(at)).isObject() || declaredSystem(at) != null);
  }

  /** A further spatial column whose shapes cannot be placed is kept as its bytes. */
  private Column column(int at, boolean isPrimary) throws IOException {
    String name = names.get(at);
    if (isPrimary || (isSpatial(at) && !hints.noGeometry())) {
      try {
        boolean isSpherical =
            !description(key(at)).path("edges").asText("planar").equals("planar")
                || fields.get(at).getLogicalTypeAnnotation()
                    instanceof GeographyLogicalTypeAnnotation;
        List<String> modifiers = List.of("Geometry", Integer.toString(srid(at)));
        return new Column(name, isSpherical ? Type.GEOGRAPHY : Type.GEOMETRY, modifiers, false);
      } catch (IllegalArgumentException e) {
        if (isPrimary) {
          throw e;
        }
      }
    }
    return new Column(
        name,
        arrow.durations().containsKey(key(at)) && arrow.durations().get(key(at)).isDuration()
            ? Type.INTERVAL
            : ParquetValues.typeOf(fields.get(at)));
  }

  private int srid(int at) throws IOException {
    JsonNode description = description(key(at));
    String encoding = description.path("encoding").asText("WKB");
    if (!encoding.equals("WKB") && nativeKinds.get(at) == null) {
      throw new IllegalArgumentException(
          "its geometry is encoded as " + encoding + ", which is not known");
    }
    JsonNode system = description.path("crs");
    if (!system.isMissingNode() && !system.isTextual()) {
      return hints.sridOf(ProjJson.codeOf(system));
    }
    String text = system.asText(Objects.toString(declaredSystem(at), LON_LAT));
    return text.matches("(?s)\\s*[A-Z_]+\\[.*")
        ? hints.sridOfDefinition(text)
        : hints.sridOf(code(text));
  }

  /** The system of a column of Parquet's own spatial types, and null for any other. */
  private String declaredSystem(int at) {
    return switch (fields.get(at).getLogicalTypeAnnotation()) {
      case GeometryLogicalTypeAnnotation type -> Objects.toString(type.getCrs(), LON_LAT);
      case GeographyLogicalTypeAnnotation type -> Objects.toString(type.getCrs(), LON_LAT);
      case null, default -> null;
    };
  }

  /**
   * A type names its system by a code, by PROJJSON, or by the key under which the file has that.
   */
  private String code(String system) throws IOException {
    String text =
        system.startsWith(BY_KEY)
            ? file.metadata(system.substring(BY_KEY.length())).orElse("")
            : system;
    return text.stripLeading().startsWith("{")
        ? ProjJson.codeOf(ParquetValues.JSON.readTree(text))
        : text.replaceFirst("^srid:", "EPSG:");
  }
}
