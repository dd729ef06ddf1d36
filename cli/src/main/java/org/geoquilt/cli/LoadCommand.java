package org.geoquilt.cli;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.load.FileRowSource;
import org.geoquilt.client.load.GatewayFailover;
import org.geoquilt.client.load.LoadProgress;
import org.geoquilt.client.load.RowSource;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.source.SourceResolver;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.type.Geometries;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "load",
    description = {
      "Load Shapefile, GeoPackage, GeoParquet, CSV, GeoJSON or FlatGeobuf files into a table, all or nothing.",
      "A new table gets the files' columns, and their geometry as geom. CSV needs a header. Its"
          + " geometry, if any, is WKT or a longitude and a latitude. It may be separated by commas,"
          + " tabs, semicolons or bars, and end in .gz."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Loaded.",
      "1:Failed, and nothing was loaded.",
      "2:The command line is wrong.",
      "3:Not known whether it was loaded; run it again with the same --label."
    },
    footer = {
      "%nExamples:%n  ./geoquilt load sightings 2025.csv 2026.csv --rejects bad.csv",
      "  ./geoquilt load sightings here/*.csv --writers 6 --label may --machine 2 --machines 8"
    })
final class LoadCommand implements Callable<Integer> {
  private static final String APPLICATION = "geoquilt load";
  private static final Pattern QUALIFIED =
      Pattern.compile("(\"[^\"]+\"|[^\".]+)\\.(\".+\"|[^\".]+)");

  @Parameters(
      index = "0",
      paramLabel = "TABLE",
      description = "Created, or else added to. It is in public, unless written as SCHEMA.TABLE.")
  String table;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "A file, a zip archive, a folder, s3://BUCKET/KEY or PREFIX, or - for standard input.")
  List<String> files;

  /**
   * Gains a swap in which no reader sees the table empty; that was not measured against a TRUNCATE
   * and a load. Off by default because it deletes the table's rows. Turn it on when the files are a
   * new edition of the whole table. See journal/files.md.
   */
  @Option(names = "--replace", description = "Swap the table's rows for these, in one step.")
  boolean replace;

  /**
   * Gains a load of polygons that would be refused; its gain and cost were not measured. Off by
   * default because it changes the shapes. Turn it on when their source cannot be mended. How rows
   * are checked is in journal/files.md.
   */
  @Option(names = "--make-valid", description = "Repair invalid polygons, as ST_MakeValid does.")
  boolean makeValid;

  /**
   * Gains a load that one bad row does not stop; that was not measured. Off by default because a
   * load that succeeds should hold every row. Give it when somebody will read the list. See
   * journal/files.md.
   */
  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description = "Load the good rows, and list the bad ones in this CSV file.")
  Path rejects;

  @Option(
      names = "--srid",
      paramLabel = "EPSG",
      description = "The coordinate system of a new table; 0 keeps the numbers as they are.")
  int srid = Geometries.WGS_84;

  @Option(
      names = "--label",
      paramLabel = "NAME",
      description =
          "Load at most once: under a committed label the same command does nothing, and another fails.")
  String label;

  @Option(
      names = "--writers",
      description =
          "Connections, among which the files are dealt. With several, or several machines, a load"
              + " that was cut short resumes under its --label.")
  int writers = 1;

  @Mixin ReadingOptions reading;
  @Mixin MachineOptions share;
  @Mixin ServerOption target;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    requireConsistentOptions();
    try (SourceResolver sources =
        new SourceResolver(System.getenv(), System.in, LoadReport::note)) {
      return run(load(reading.open(files, sources)));
    }
  }

  private int run(FileLoad load) throws IOException, SQLException, InterruptedException {
    LoadReport report = new LoadReport(load.label(), table);
    load.files().forEach(report::remarks);
    if (isBulk()) {
      return loadInBulk(load, report);
    }
    FileLoad.Outcome outcome;
    SQLWarning notices;
    try (Connection connection = target.server().open(APPLICATION);
        RowBar progress = new RowBar()) {
      outcome = load.run(connection, progress);
      notices = outcome instanceof FileLoad.Loaded ? connection.getWarnings() : null;
    }
    for (; notices != null; notices = notices.getNextWarning()) {
      LoadReport.note(notices.getMessage());
    }
    if (outcome instanceof FileLoad.Loaded loaded) {
      report.created(loaded.created());
      report.altered(loaded.alterations());
    }
    int code = report.of(outcome);
    if (outcome instanceof FileLoad.Loaded loaded) {
      report.setAside(loaded.rejected(), Objects.toString(rejects, null));
    }
    return code;
  }

  private boolean isBulk() {
    return writers != 1 || share.machines != 1;
  }

  private void requireConsistentOptions() {
    require(label == null || !label.isEmpty(), "--label must not be empty");
    require(
        reading.headerLine == null || reading.headerLine >= 1, "--header-line must be at least 1");
    require(writers >= 1, "--writers must be at least 1");
    require(
        share.machine >= 1 && share.machine <= share.machines,
        "--machine must be from 1 to --machines");
    require(!replace || !isBulk(), "--replace takes one writer on one machine");
    require(label != null || share.machines == 1, "give all the machines the same --label");
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), otherwise);
    }
  }

  private int loadInBulk(FileLoad load, LoadReport report)
      throws IOException, SQLException, InterruptedException {
    BulkLoad.WriterGroup group =
        new BulkLoad.WriterGroup(load.label(), share.machine, share.machines);
    BenchServer server = target.server();
    List<String> created = new ArrayList<>();
    FileRowSource source =
        new GatewayFailover(
                number -> server.open(number, APPLICATION), new LoadProgress(System.err::println))
            .attempt(0, connection -> source(load, created, connection));
    FileLoad.Outcome outcome = runInBulk(group, source, server);
    if (outcome instanceof FileLoad.Loaded) {
      report.created(created);
      report.altered(source.alterations());
    }
    int code = report.of(outcome);
    if (outcome instanceof FileLoad.Loaded) {
      report.setAside(source.rejected(), rejects == null ? null : rejects + ".*");
    }
    return code;
  }

  /** The list is given the columns of a table that the load will create. */
  private FileRowSource source(FileLoad load, List<String> created, Connection connection)
      throws SQLException {
    try (RowBar progress = new RowBar()) {
      if (share.machines == 1) {
        created.clear();
        created.addAll(load.createTable(connection, progress));
      }
      return load.source(connection, writers, share.machines);
    }
  }

  static FileLoad.Outcome runInBulk(
      BulkLoad.WriterGroup group, RowSource source, BenchServer server)
      throws IOException, SQLException, InterruptedException {
    try (LoadProgressLines lines = new LoadProgressLines()) {
      BulkLoad load =
          new BulkLoad(group, source, number -> server.open(number, APPLICATION), lines.progress());
      System.err.printf(
          "If this is cut short, resume it with --label %s, or give up with %s%n",
          group.label(), load.givingUp());
      return load.run();
    }
  }

  private FileLoad load(List<InputFile> inputs) throws IOException {
    for (String input : Iterables.concat(files, Lists.transform(inputs, InputFile::name))) {
      Path file = Path.of(input);
      if (rejects != null
          && Files.exists(rejects)
          && Files.exists(file)
          && Files.isSameFile(rejects, file)) {
        throw new IllegalArgumentException("--rejects would overwrite " + file);
      }
    }
    String name = Objects.toString(label, table + "-" + UUID.randomUUID());
    return new FileLoad(identifier(table), inputs, srid, replace, makeValid, rejects, name);
  }

  /** As SQL reads a name, so that the table is found under what the user typed. */
  private static String identifier(String typed) {
    Matcher parts = QUALIFIED.matcher(typed);
    return (parts.matches()
            ? new ListedName(unquoted(parts.group(1)), unquoted(parts.group(2)))
            : new ListedName(null, unquoted(typed)))
        .text();
  }

  private static String unquoted(String name) {
    return name.matches("\".+\"")
        ? name.substring(1, name.length() - 1)
        : name.toLowerCase(Locale.ROOT);
  }
}
