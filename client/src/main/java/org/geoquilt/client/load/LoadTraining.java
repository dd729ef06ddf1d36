package org.geoquilt.client.load;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.ParsedRows;
import org.geoquilt.client.source.SourceResolver;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.geom.Envelope;

/**
 * Does with made-up files all that a load does without a cluster, so that the JDK's ahead-of-time
 * cache gets the classes and the profiles of that work.
 */
public final class LoadTraining {
  private static final int ROWS = 150_000;
  private static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType(
          """
          message rows {
            optional int64 id; optional int32 kind; optional int32 day (DATE);
            optional double size; optional binary name (STRING); optional binary geom;
          }""");
  private static final String GEO =
      "{\"primary_column\": \"geom\", \"columns\": {\"geom\": {\"encoding\": \"WKB\"}}}";

  private LoadTraining() {}

  /** The directory takes the files. */
  public static void run(Path directory) throws IOException {
    try (SourceResolver sources = new SourceResolver(Map.of(), System.in, _ -> {})) {
      for (Path path : List.of(csv(directory), parquet(directory))) {
        InputOptions none = new InputOptions(null, null, null, null);
        fit(new InputFile(sources.resolve(path.toString(), null).getFirst(), none));
      }
    }
  }

  private static void fit(InputFile file) {
    var _ = file.remarks();
    List<InputFile> files = InputFile.together(List.of(file), List.of());
    FileLoad load = new FileLoad("t", files, Geometries.WGS_84, false, false, null, "training");
    var _ = InputDigest.of(load);
    TargetColumns columns =
        TargetColumns.plain(
            new SchemaInference(files, TargetColumns.NONE, RowCounter.SILENT).columns(load.srid()));
    RowFitter fitter = new RowFitter(load, file, columns, new ColumnNaming(columns));
    ParallelRowReader.read(
        file,
        new ParallelRowReader.Stages<RowSender.Fitted>() {
          @Override
          public void heading(Heading heading) {
            fitter.heading(heading);
          }

          @Override
          public Function<ParsedRows, RowSender.Fitted> task() {
            return rows -> RowSender.fit(fitter, rows, file);
          }

          @Override
          public void accept(RowSender.Fitted fitted) {
            if (fitted.failure() != null || !fitted.badRows().isEmpty()) {
              throw new IllegalStateException("a made-up row is bad", fitted.failure());
            }
          }
        });
  }

  private static Path csv(Path directory) throws IOException {
    Path file = directory.resolve("rows.csv");
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("id,kind,day,size,name,geom\n");
      for (int row = 0; row < ROWS; row++) {
        String size = row % 1000 == 0 ? "" : row % 97 + ".5";
        String shape = HexFormat.of().formatHex(shape(row));
        out.write(String.join(",", row + "," + row % 300, day(row) + "", size, name(row), shape));
        out.write('\n');
      }
    }
    return file;
  }

  private static Path parquet(Path directory) throws IOException {
    Path file = directory.resolve("rows.parquet");
    try (ParquetWriter<Group> out =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withConf(new PlainParquetConfiguration())
            .withType(SCHEMA)
            .withExtraMetaData(Map.of("geo", GEO))
            .withCompressionCodec(CompressionCodecName.SNAPPY)
            .build()) {
      for (int row = 0; row < ROWS; row++) {
        Group values =
            new SimpleGroup(SCHEMA)
                .append("id", (long) row)
                .append("kind", row % 300)
                .append("day", (int) day(row).toEpochDay())
                .append("name", name(row))
                .append("geom", Binary.fromConstantByteArray(shape(row)));
        out.write(row % 1000 == 0 ? values : values.append("size", row / 7.0));
      }
    }
    return file;
  }

  private static LocalDate day(int row) {
    return LocalDate.EPOCH.plusDays(row % 999);
  }

  private static String name(int row) {
    return "name " + row % 20;
  }

  /** The last fifth are polygons. */
  private static byte[] shape(int row) {
    double x = row % 170 + 0.25;
    double y = row % 80 + 0.25;
    return row < ROWS / 5 * 4
        ? Ewkb.writePoint(x, y, 0)
        : Ewkb.write(Geometries.factory(0).toGeometry(new Envelope(x, x + 1, y, y + 1)));
  }
}
