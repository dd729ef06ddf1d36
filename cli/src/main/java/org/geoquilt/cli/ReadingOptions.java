package org.geoquilt.cli;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.geoquilt.client.load.DateStyles;
import org.geoquilt.client.read.DecimalMark;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.RowBox;
import org.geoquilt.client.read.TextEncodings;
import org.geoquilt.client.read.ValueOptions;
import org.geoquilt.client.source.SourceResolver;
import org.geoquilt.data.type.DateOrder;
import picocli.CommandLine.Option;

/** The options of {@code load} that say how its files are read. */
final class ReadingOptions {
  @Option(
      names = "--from-srid",
      paramLabel = "EPSG",
      description = "The files' coordinate system. Default: what each says, or else 4326.")
  Integer fromSrid;

  @Option(
      names = "--wkt",
      paramLabel = "COLUMN",
      description = "Where the geometry is, if its name or its values do not tell.")
  String wkt;

  @Option(
      names = "--longitude",
      paramLabel = "COLUMN",
      description = "Where X is, if its name does not tell, as longitude, lon, lng and x do.")
  String longitude;

  @Option(names = "--latitude", paramLabel = "COLUMN", description = "Where Y is, likewise.")
  String latitude;

  @Option(
      names = "--no-geometry",
      description = "Take no column of CSV or Parquet for the geometry.")
  boolean noGeometry;

  @Option(
      names = "--bbox",
      paramLabel = "W,S,E,N",
      description =
          "Load only the rows whose geometry meets this box, in the files' own coordinates.")
  String box;

  @Option(
      names = "--no-partition-keys",
      description = "Make no columns of folders such as year=2020.")
  boolean noPartitionKeys;

  @Option(
      names = "--layer",
      paramLabel = "NAME",
      description = "The layer of a GeoPackage, or the file to take from an archive or a folder.")
  String layer;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description =
          "Of CSV and Shapefiles, such as LATIN1. Default: what each says, or PGCLIENTENCODING, or else UTF8.")
  String encoding;

  /**
   * Gains a load of files whose fields differ from the table's columns in both directions. Off by
   * default because that is also how a renamed field or a wrong file looks. Turn it on when the
   * source has really changed its fields. See journal/files-as-they-come.md.
   */
  @Option(
      names = "--add-columns",
      description =
          "Add the fields that the table lacks, even if the files lack some of its columns.")
  boolean addColumns;

  @Option(
      names = "--header-line",
      paramLabel = "N",
      description = "The line of a CSV file's header. Default: the first that is no title.")
  Integer headerLine;

  @Option(
      names = "--date-order",
      paramLabel = "ORDER",
      description =
          "DMY, MDY or YMD, for dates such as 02/04/2026. Default: the order in PGDATESTYLE,"
              + " PGOPTIONS or the role's DateStyle, or else the one that a column's dates prove.")
  DateOrder dateOrder;

  @Option(
      names = "--decimal-mark",
      paramLabel = "MARK",
      description =
          "point or comma, for numbers such as 1,234 in CSV. Default: what a file proves.")
  DecimalMark decimalMark;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description =
          "A value of CSV that means NULL in every column, such as -9999. May be repeated.")
  List<String> nulls = new ArrayList<>();

  @Option(
      names = "--text",
      paramLabel = "COLUMN",
      description = "Make this column of a new table text, whatever it holds. May be repeated.")
  List<String> textColumns = new ArrayList<>();

  /**
   * Gains a load into columns that are narrower than the files' values, and saves their check. Off
   * by default because it changes values. Turn it on when the lost digits, times of day, zones or
   * heights do not matter. See journal/files-keep-their-values.md.
   */
  @Option(
      names = "--round",
      description = "Round or cut a value that its column cannot hold exactly, as COPY does.")
  boolean round;

  /** Returns the files, with each folder or archive replaced by the files in it. */
  List<InputFile> open(List<String> arguments, SourceResolver sources) throws IOException {
    DateOrder order = dateOrder != null ? dateOrder : DateStyles.ofVariables(System.getenv());
    ValueOptions values =
        new ValueOptions(headerLine, order, decimalMark, nulls, textColumns, round);
    InputOptions hints =
        new InputOptions(
            fromSrid,
            wkt,
            longitude,
            latitude,
            noGeometry,
            noPartitionKeys,
            layer,
            charset(),
            encoding == null,
            addColumns,
            values,
            box == null ? null : RowBox.parse(box));
    List<InputFile> files = new ArrayList<>();
    for (String argument : arguments) {
      sources.resolve(argument, layer).forEach(file -> files.add(new InputFile(file, hints)));
    }
    return files;
  }

  /**
   * The variable is often set for other programs, so its values that change nothing are ignored.
   */
  private Charset charset() {
    String variable = System.getenv().getOrDefault("PGCLIENTENCODING", "");
    return encoding == null && variable.matches("(?i)|auto|SQL_ASCII|UNICODE|UTF-?8")
        ? null
        : TextEncodings.named(Objects.toString(encoding, variable));
  }
}
