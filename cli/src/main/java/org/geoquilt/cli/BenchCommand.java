package org.geoquilt.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.mix.AtlasLoader;
import org.geoquilt.bench.mix.AtlasRowSource;
import org.geoquilt.bench.mix.Audit;
import org.geoquilt.bench.mix.SoloRun;
import org.geoquilt.bench.operator.GroupingBenchmark;
import org.geoquilt.bench.operator.LargeQueriesBenchmark;
import org.geoquilt.bench.operator.TightLoopBenchmark;
import org.geoquilt.bench.peak.AnswerChecker;
import org.geoquilt.bench.peak.WaitRecord;
import org.geoquilt.bench.placement.PlacementBenchmark;
import org.geoquilt.bench.timeline.TimeReport;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.client.load.RowSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description = {
      "Run the Atlas benchmark; with no command, its mix.",
      "It talks to the cluster in --dir, or to the Geoquilt or PostGIS that the PG variables name."
    },
    subcommands = {
      MixCommand.class,
      QuestionsCommand.class,
      HardCasesCommand.class,
      IsolationCommand.class
    })
final class BenchCommand implements Callable<Integer> {
  @Mixin MixCommand mix;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    return mix.call();
  }

  @Command(description = "Compare placements of a sample of Atlas. Needs no cluster.")
  void placement(
      @Option(names = "--scale", defaultValue = "1", description = "1 is production.") double scale,
      @Option(names = "--seed", defaultValue = "1", description = "Of the data.") long seed,
      @Option(
              names = "--workers",
              defaultValue = "400,1000",
              split = ",",
              description = "Cluster sizes.")
          List<Integer> sizes) {
    PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    sizes.forEach(workers -> PlacementBenchmark.run(new Atlas(scale, seed), workers, out));
  }

  @Command(description = "Time grouping, in nanoseconds per row. Needs no cluster.")
  void grouping() {
    GroupingBenchmark.run();
  }

  @Command(description = "Group, join and export more rows than fit in any node's memory.")
  void large(
      @Mixin ServerOption target,
      @Option(names = "--rows", defaultValue = "50000000", description = "Of the table.") long rows)
      throws IOException, SQLException, InterruptedException {
    LargeQueriesBenchmark.run(target.server(), rows);
  }

  @Command(description = "Time one pass over plain arrays of sightings. Needs no cluster.")
  void loop(
      @Option(names = "--rows", defaultValue = "10000000", description = "To read.") int rows) {
    new TightLoopBenchmark(rows).run(System.out);
  }

  @Command(description = "Create and fill the four tables.")
  void load(
      @Mixin ServerOption target,
      @Mixin AtlasOptions data,
      @Option(names = "--writers", defaultValue = "4", description = "Loads of the sightings.")
          int writers,
      // Gives PostGIS the indexes that a fair comparison needs; its gain from them was not
      // measured. Off by default because Geoquilt needs none, and they took 298 s for 10 million
      // sightings. Turn it on when the server is PostGIS. It has no journal entry; see
      // docs/benchmarks.md.
      @Option(names = "--postgis", description = "Then build PostGIS's indexes.") boolean postgis)
      throws IOException, SQLException, InterruptedException {
    AtlasLoader loader = new AtlasLoader(target.server(), data.atlas(), writers);
    loader.load(System.out);
    if (postgis) {
      loader.tunePostgis(System.out);
    }
  }

  @Command(description = "Load a large cluster: run it on each of several machines.")
  int bulk(
      @Mixin ServerOption target,
      @Mixin AtlasOptions data,
      @Mixin MachineOptions share,
      @Option(names = "--writers", defaultValue = "4", description = "Of sightings, on each.")
          int writers,
      @Option(names = "--label", defaultValue = "atlas", description = "Under which it resumes.")
          String label)
      throws IOException, SQLException, InterruptedException {
    BulkLoad.WriterGroup group = new BulkLoad.WriterGroup(label, share.machine, share.machines);
    new AtlasLoader(target.server(), data.atlas(), writers).createMissingTables();
    RowSource source = new AtlasRowSource(data.atlas(), group, writers);
    return new LoadReport(label, "Atlas").of(LoadCommand.runInBulk(group, source, target.server()));
  }

  @Command(description = "Check totals and sampled windows, at any scale, on regenerated rows.")
  int audit(
      @Mixin ServerOption target,
      @Mixin AtlasOptions data,
      @Mixin MachineOptions share,
      @Option(names = "--windows", defaultValue = "18", description = "How many.") int windows)
      throws IOException, SQLException {
    Audit audit = new Audit(data.atlas(), share.machine, share.machines, System.out);
    return audit.run(target.server(), windows) ? 0 : 1;
  }

  @Command(description = "Compare each answer with PostGIS's: for seed 1, before any mix.")
  int check(@Mixin ServerOption target, @Mixin AtlasOptions data) throws IOException, SQLException {
    return new SoloRun(target.server(), System.out).check(data.scale).isEmpty() ? 0 : 1;
  }

  @Command(
      name = "check-samples",
      description = "Check answers that `mix --save-samples` saved. Needs no cluster.")
  int checkSamples(
      @Mixin AtlasOptions data,
      @Parameters(paramLabel = "FILE", arity = "1..*", description = "A saved answer.")
          List<Path> files)
      throws IOException {
    return new AnswerChecker(data.atlas(), System.out).checkFiles(files) ? 0 : 1;
  }

  @Command(description = "Print one table of the waits that `mix --save-waits` saved.")
  int waits(
      @Option(names = "--from", defaultValue = "0", description = "The first second that counts.")
          double from,
      @Parameters(paramLabel = "FILE", arity = "1..*", description = "One for each machine.")
          List<Path> files)
      throws IOException {
    return WaitRecord.printAll(files, from, System.out) ? 0 : 1;
  }

  @Command(description = "Print a digest of each answer, which no mix, fault or move may change.")
  void answers(@Mixin ServerOption target, @Mixin AtlasOptions data)
      throws IOException, SQLException {
    new SoloRun(target.server(), System.out).digest(data.atlas());
  }

  @Command(description = "Say where the time went, from gateways' Flight Recorder files.")
  void timeline(
      @Option(names = "--from", defaultValue = "0", description = "In seconds since 1970.")
          long from,
      @Option(names = "--to", defaultValue = "9999999999", description = "Likewise.") long to,
      @Parameters(paramLabel = "FILE", arity = "1..*", description = "A recording.")
          List<Path> files)
      throws IOException {
    TimeReport timeline = new TimeReport(System.out);
    for (Path file : files) {
      timeline.read(file, Instant.ofEpochSecond(from), Instant.ofEpochSecond(to));
    }
    timeline.print();
  }

  @Command(description = "Time each query alone.")
  void solo(
      @Mixin ServerOption target,
      @Option(names = "--runs", defaultValue = "5", description = "Of each query.") int runs)
      throws IOException, SQLException {
    new SoloRun(target.server(), System.out).time(runs);
  }
}
