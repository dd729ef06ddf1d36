package org.geoquilt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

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
      "2:The command line is wrong."
    },
    footer = "%nExample:%n  ./geoquilt query 'SELECT name, geom FROM reserves' -o reserves.parquet")
final class QueryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SQL", description = "One query, or - to read it from standard input.")
  String sql;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Where to write. Default: standard output.")
  Path output;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "table, csv, geojson or geoparquet. Default: by the file's extension, or table.")
  ExportFormat format;

  @Mixin ServerOption target;

  @Override
  public Integer call() throws IOException, SQLException {
    String text = sql.equals("-") ? new String(System.in.readAllBytes(), UTF_8) : sql;
    ExportFormat chosen =
        format != null ? format : output == null ? ExportFormat.TABLE : ExportFormat.of(output);
    Export export = new Export(text, chosen);
    String application = "geoquilt query %08x".formatted(ThreadLocalRandom.current().nextInt());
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
      System.out.printf("Wrote %s to %s.%n", RowBar.rows(rows), output);
    }
    return 0;
  }
}
