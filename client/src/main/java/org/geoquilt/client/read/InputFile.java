package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.geoquilt.client.source.DarwinCoreTable;
import org.geoquilt.client.source.SourceFile;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.crs.SystemColumn;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;

/** A file of any supported format, which its content tells; text may be compressed with gzip. */
public final class InputFile {
  private static final String PARQUET = "PAR1";
  private static final String GZIP = "\u001f\u008b";
  private static final String UTF_8_MARK = "\u00ef\u00bb\u00bf";
  private static final String LEAD = "(" + UTF_8_MARK + ")?[\\s\\x1e]*";

  /** An object, or an array of objects or arrays. A header such as {@code [id],[name]} is none. */
  private static final Pattern GEOJSON = Pattern.compile(LEAD + "(\\{|\\[\\s*([{\\[]|]\\s*$))");

  private static final Pattern XML =
      Pattern.compile(
          LEAD + "<(\\?xml|!DOCTYPE|!--|(gpx|kml|osm|html)[\\s>]|[\\w:]+\\s+xmlns)",
          Pattern.CASE_INSENSITIVE);
  private static final List<String> SHAPEFILE_SIDECARS = List.of("shx", "dbf", "prj", "cpg");
  private static final int SNIFFED_BYTES = 256;
  private static final int BUFFER_BYTES = 1 << 16;

  private final SourceFile source;
  private final InputOptions hints;
  private final boolean isSystemGiven;
  private final Spellings spellings;
  private final Supplier<Heading> wholeHeading =
      Suppliers.memoize(() -> isGeoJson() ? headingOfAllFeatures() : firstHeading());

  private final Supplier<FeatureMembers> ownMembers = Suppliers.memoize(this::surveyMembers);

  /** What all the GeoJSON files of its load show together. */
  private final Supplier<FeatureMembers> members;

  private final Map<String, Boolean> projectedFields = new ConcurrentHashMap<>();

  public InputFile(Path path, InputOptions hints) {
    this(SourceFile.of(path), hints);
  }

  public InputFile(SourceFile source, InputOptions hints) {
    this(source, hints, true);
  }

  private InputFile(SourceFile source, InputOptions hints, boolean readsDeclarations) {
    this.source = source;
    isSystemGiven = hints.srid() != null;
    this.hints = readsDeclarations ? withDeclaredSystem(hints) : hints;
    spellings = new Spellings(this);
    members = ownMembers;
  }

  private InputFile(InputFile file, ValueOptions values, Supplier<FeatureMembers> members) {
    source = file.source;
    isSystemGiven = file.isSystemGiven;
    hints = file.hints.with(values);
    spellings = new Spellings(this);
    this.members = members;
  }

  /** Returns this file with other options for its values. */
  public InputFile with(ValueOptions values) {
    return new InputFile(this, values, members);
  }

  /**
   * Returns the files of one load, which then agree on the column of a feature's own id.
   *
   * @param recorded the fields that the columns of their table were made for
   */
  public static List<InputFile> together(List<InputFile> files, Collection<String> recorded) {
    Set<InputFile> features =
        files.stream().filter(InputFile::isGeoJson).collect(Collectors.toSet());
    Supplier<FeatureMembers> ofAll =
        Suppliers.memoize(
            () ->
                features.stream()
                    .map(file -> file.ownMembers.get())
                    .reduce(FeatureMembers.NONE, FeatureMembers::union)
                    .forTableOf(recorded));
    return files.stream()
        .map(
            file ->
                features.contains(file) ? new InputFile(file, file.hints.values(), ofAll) : file)
        .toList();
  }

  /**
   * Returns the name under which a table must record a field for later loads, if the field takes a
   * feature's own id or time.
   */
  public Optional<String> lastingNameOf(String field) {
    return field.startsWith(FeatureMembers.PREFIX) && isGeoJson()
        ? Optional.ofNullable(members.get().lastingNames().get(field))
        : Optional.empty();
  }

  /** Whether the names of the file's coordinates rule out a system that is declared beside it. */
  private boolean describesOtherColumns(int system, InputOptions given) {
    List<Column> fields = new InputFile(source, given, false).firstHeading().geometryFields();
    String y = fields.size() == 2 ? fields.getLast().name() : "";
    return GeometryNames.saysWgs84(y)
        || (GeometryNames.isLatitude(y) && CrsTables.isProjected(system));
  }

  /** Whether the geometry is made from columns of which the file itself declares no system. */
  private boolean isTableOfValues(InputOptions given) {
    return new InputFile(source, given, false)
        .firstHeading().geometryFields().stream().anyMatch(field -> !field.type().isSpatial());
  }

  /**
   * Adds the system that a .prj beside text or plain Parquet, a folder or a Darwin Core descriptor
   * gives to all the rows.
   */
  private InputOptions withDeclaredSystem(InputOptions given) {
    if (given.srid() != null || given.noGeometry()) {
      return given;
    }
    try {
      if (source.isTableWithPrj() && (!isParquet() || isTableOfValues(given))) {
        int system = given.sridOfDefinition(source.sidecarText("prj"));
        return describesOtherColumns(system, given) ? given : given.declaring(system);
      }
      if (SystemColumn.among(List.copyOf(partitionKeys(given).keySet())).isEmpty()
          || !isTableOfValues(given)) {
        return given;
      }
      return systemsOfKeys(given).stream()
          .filter(system -> !describesOtherColumns(system, given))
          .findFirst()
          .map(given::declaring)
          .orElse(given);
    } catch (IOException | IllegalArgumentException | SqlException e) {
      throw new IllegalArgumentException(name() + ": " + e.getMessage(), e);
    }
  }

  /** Returns the systems that its folders or its descriptor name. */
  List<Integer> systemsOfKeys(InputOptions given) {
    Map<String, String> keys = partitionKeys(given);
    return SystemColumn.among(List.copyOf(keys.keySet())).stream()
        .flatMap(column -> column.sridOf(keys.get(column.name())).stream().boxed())
        // Darwin Core's coordinates are always degrees.
        .filter(system -> source.description().isEmpty() || !CrsTables.isProjected(system))
        .toList();
  }

  /** Whether the user has named the system, which overrules all that the file declares. */
  boolean isSystemGiven() {
    return isSystemGiven;
  }

  public SourceFile source() {
    return source;
  }

  public String name() {
    return source.name();
  }

  /**
   * Returns the SHA-256 of the file's bytes, followed by those of the files that are read with it.
   */
  public String contentHash() throws IOException {
    List<ByteSource> parts = new ArrayList<>(List.of(source.bytes()));
    if (startsWith(ShapefileInput.MAGIC)) {
      SHAPEFILE_SIDECARS.forEach(
          extension -> source.sidecar(extension).ifPresent(part -> parts.add(part.bytes())));
    } else if (startsWith(GeoPackageInput.MAGIC)) {
      // While a program such as QGIS has the file open, its saved edits are only in this log.
      Path log = Path.of(source.localPath().toRealPath() + "-wal");
      if (Files.exists(log)) {
        parts.add(SourceFile.of(log).bytes());
      }
    }
    return ByteSource.concat(parts).hash(Hashing.sha256()).toString();
  }

  public InputOptions hints() {
    return hints;
  }

  public Spellings spellings() {
    return spellings;
  }

  /**
   * The values that its folders or its archive's descriptor give to all its rows. A value may be
   * null.
   */
  public Map<String, String> partitionKeys() {
    return partitionKeys(hints);
  }

  private Map<String, String> partitionKeys(InputOptions given) {
    Map<String, String> keys =
        new LinkedHashMap<>(given.noPartitionKeys() ? Map.of() : Partitions.keysOf(name()));
    source.description().ifPresent(table -> keys.putAll(table.constants()));
    return keys;
  }

  /** Every failure of the file itself is an IllegalArgumentException that starts with its name. */
  public void read(RowVisitor visitor) {
    blame(() -> visit(hints.box() == null ? visitor : hints.box().filtering(visitor, hints)));
  }

  /** Runs a check, and puts the file's name before the reason why it fails. */
  public void blame(Runnable check) {
    try {
      check.run();
    } catch (UncheckedIOException | IllegalArgumentException e) {
      Throwable cause = e instanceof UncheckedIOException ? e.getCause() : e;
      String reason = Objects.toString(cause.getMessage(), "it ends too soon");
      IllegalArgumentException named = new IllegalArgumentException(name() + ": " + reason);
      named.addSuppressed(cause);
      throw named;
    }
  }

  void visit(RowVisitor plain) {
    RowVisitor visitor = Partitions.adding(partitionKeys(), plain);
    try (InputStream in = open()) {
      String start = startOf(in);
      if (start.startsWith(PARQUET)) {
        ParquetInput.read(this, visitor);
      } else if (start.startsWith(ShapefileInput.MAGIC)) {
        ShapefileInput.read(source, hints, visitor);
      } else if (start.startsWith(GeoPackageInput.MAGIC)) {
        GeoPackageInput.read(source.localPath(), hints, visitor);
      } else if (start.startsWith("fgb\3")) {
        FlatGeobufInput.read(in, hints, visitor);
      } else if (GEOJSON.matcher(start).lookingAt()) {
        new GeoJsonInput(hints, visitor, members).read(in);
      } else if (XML.matcher(start).lookingAt() || (start.contains("\0") && !hasWideCharacters())) {
        throw new IllegalArgumentException(
            "not a Shapefile (.shp), GeoPackage, GeoParquet, FlatGeobuf, CSV or GeoJSON; give --encoding"
                + " for CSV in UTF-16, unpack a tar file or a nested archive, and load other formats with ogr2ogr");
      } else {
        CsvInput.read(in, start.startsWith(UTF_8_MARK) ? UTF_8 : encoding(), this, visitor);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes nothing from the stream. */
  private static String startOf(InputStream in) throws IOException {
    in.mark(SNIFFED_BYTES);
    String start = new String(in.readNBytes(SNIFFED_BYTES), ISO_8859_1);
    in.reset();
    return start;
  }

  /**
   * The heading with all the fields. In GeoJSON any feature may bring a new one, so all are read.
   */
  public Heading wholeHeading() {
    return wholeHeading.get();
  }

  private boolean isGeoJson() {
    try (InputStream in = open()) {
      return GEOJSON.matcher(startOf(in)).lookingAt();
    } catch (IOException _) {
      // The reading of the file reports it.
      return false;
    }
  }

  private FeatureMembers surveyMembers() {
    try (InputStream in = open()) {
      return GeoJsonInput.surveyMembers(in, hints);
    } catch (IOException | IllegalArgumentException _) {
      // The reading of this file fails the load too, and names the right file.
      return FeatureMembers.NONE;
    }
  }

  /** Whether the shapes that a field has as text are, by their numbers, not in degrees. */
  public boolean isProjected(String field) {
    return projectedFields.computeIfAbsent(field, _ -> FurtherShapeSurvey.isProjected(this, field));
  }

  private Heading headingOfAllFeatures() {
    Map<String, Column> fields = new LinkedHashMap<>();
    read(
        new RowVisitor() {
          @Override
          public void heading(Heading heading) {
            heading.fields().forEach(field -> fields.putIfAbsent(field.name(), field));
          }

          @Override
          public void row(InputRow row) {}
        });
    return Heading.ofFeatures(List.copyOf(fields.values()));
  }

  /** The heading of the first row. It reads no further. */
  public Heading firstHeading() {
    List<Heading> headings = new ArrayList<>();
    try {
      read(
          new RowVisitor() {
            @Override
            public void heading(Heading heading) {
              headings.add(heading);
              if (isParquet()) {
                throw new CancellationException();
              }
            }

            @Override
            public void row(InputRow row) {
              throw new CancellationException();
            }

            @Override
            public void block(RowBlock block) {
              throw new CancellationException();
            }
          });
    } catch (CancellationException _) {
      // That was the first row.
    }
    return headings.getLast();
  }

  /** What a person should know of how the file is read, though nothing shows that it is wrong. */
  public List<String> remarks() {
    List<String> remarks = new ArrayList<>();
    try {
      CsvLayout csv = isParquet() ? null : firstHeading().csv();
      if (csv != null && csv.hasTitle()) {
        remarks.add("its header is in line " + csv.headerLine() + "; the title above is left out");
      }
      if (hints.overrulesEncodings()
          && startsWith(ShapefileInput.MAGIC)
          && !source.sidecarText("cpg").isEmpty()) {
        remarks.add("--encoding overrules its .cpg, which says " + source.sidecarText("cpg"));
      }
      if (csv != null && isPlainOnDisk() && !hasWideCharacters() && !endsLine()) {
        remarks.add("its last line has no line end; if the file was cut short, so is that row");
      }
    } catch (IOException | IllegalArgumentException _) {
      // The load reports why the file cannot be read.
    }
    return remarks;
  }

  /** Reading the first row of such a file reads a whole group of rows. */
  private boolean isParquet() {
    return startsWith(PARQUET);
  }

  private boolean startsWith(String magic) {
    try {
      return new String(source.bytes().slice(0, magic.length()).read(), ISO_8859_1).equals(magic);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Charset encoding() {
    return source
        .description()
        .filter(_ -> !hints.overrulesEncodings())
        .map(DarwinCoreTable::encoding)
        .orElse(Objects.requireNonNullElse(hints.encoding(), UTF_8));
  }

  private boolean hasWideCharacters() {
    return encoding().name().matches("UTF-(16|32).*");
  }

  /** A compressed file shows by itself whether it was cut short. */
  private boolean isPlainOnDisk() {
    return source.bytes().sizeIfKnown().isPresent() && !isCompressed();
  }

  private boolean endsLine() throws IOException {
    byte last = source.bytes().slice(source.bytes().size() - 1, 1).read()[0];
    return last == '\n' || last == '\r';
  }

  private boolean isCompressed() {
    return name().endsWith(".gz") || startsWith(GZIP);
  }

  private InputStream open() throws IOException {
    InputStream in = source.bytes().openStream();
    return new BufferedInputStream(isCompressed() ? new GzipMembers(in) : in, BUFFER_BYTES);
  }
}
