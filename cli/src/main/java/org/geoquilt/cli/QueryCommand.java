package org.geoquilt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.client.UnknownOutcomeException;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import org.geoquilt.client.source.OutputPlace;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "query",
    description = {
      "Run a query, and print its rows or write them as GeoParquet, GeoJSON or CSV.",
      "GeoParquet and GeoJSON are in longitude and latitude; CSV has shapes as WKT."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every row was written.",
      "1:Failed; the --output file is as it was.",
      "2:The command line is wrong.",
      "3:The --output files may be old or new; run it again."
    },
    footer = "%nExample:%n  ./geoquilt query 'SELECT name, geom FROM reserves' -o reserves.parquet")
final class QueryCommand implements Callable<Integer> {
  private static final int MOST_FILES = 1000;

  @Parameters(paramLabel = "SQL", description = "One query, or - to read it from standard input.")
  String sql;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      converter = Addresses.OfOutput.class,
      description = "Where to write: a path, or s3://BUCKET/KEY. Default: standard output.")
  OutputPlace place;

  /** The local file for that place, or null. */
  private Path output;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "table, csv, geojson or geoparquet. Default: by the file's extension, or table.")
  ExportFormat format;

  @Option(
      names = "--files",
      paramLabel = "N",
      description = "Write N files of equal shares side by side, as FILE-1-of-N and so on.")
  Integer files;

  @Mixin ServerOption target;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    try (OutputPlace _ = place) {
      output = place == null ? null : place.path();
      return write();
    } catch (UnknownOutcomeException e) {
      return UnknownOutcome.report(
          e.getMessage(), "Run it again before you use the output: that replaces every file.");
    }
  }

  private int write() throws IOException, SQLException, InterruptedException {
    if (files != null && (output == null || files < 1 || files > MOST_FILES)) {
      throw new ParameterException(
          spec.commandLine(), "--files needs --output, and is from 1 to " + MOST_FILES);
    }
    String text = sql.equals("-") ? standardInput() : sql;
    ExportFormat chosen =
        format != null ? format : output == null ? ExportFormat.TABLE : ExportFormat.of(output);
    Export export = new Export(text, chosen);
    String application = "geoquilt query %08x".formatted(ThreadLocalRandom.current().nextInt());
    if (files != null) {
      writeFiles(export, application);
      return 0;
    }
    long rows;
    try (Connection connection = target.server().open(application);
        QueryBar progress = new QueryBar(target.server(), application, output != null)) {
      // System.out would hide a full disk or a closed pipe.
      rows =
          output == null
              ? export.to(connection, new FileOutputStream(FileDescriptor.out), progress)
              : export.toFile(connection, output, progress);
    }
    if (output != null) {
      place.publish();
      System.out.printf("Wrote %s to %s.%n", RowBar.rows(rows), place.nameOf(output));
    }
    return 0;
  }

  private void writeFiles(Export export, String application) throws IOException, SQLException {
    long rows;
    try (Connection connection = target.server().open(application);
        QueryBar progress = new QueryBar(target.server(), application, true)) {
      rows = export.toFiles(connection, output, files, progress);
    }
    place.publish();
    System.out.printf(
        "Wrote %s to %s ... %s.%n",
        RowBar.rows(rows),
        place.nameOf(Export.numbered(output, 1, files)),
        Export.numbered(output, files, files).getFileName());
  }

  private static String standardInput() throws IOException {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(System.in.readAllBytes())).toString();
    } catch (CharacterCodingException _) {
      throw new IllegalArgumentException("the query on standard input is not UTF-8");
    }
  }
}
