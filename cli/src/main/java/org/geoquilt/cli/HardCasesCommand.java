package org.geoquilt.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import org.geoquilt.bench.hard.BlowUp;
import org.geoquilt.bench.hard.Giants;
import org.geoquilt.bench.hard.Hostile;
import org.geoquilt.bench.hard.Skew;
import org.geoquilt.bench.hard.Stopping;
import org.geoquilt.bench.mix.BenchClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "hard", description = "Measure a hard case, on a cluster that is otherwise empty.")
final class HardCasesCommand {
  @Command(description = "The busiest worker's share of a join of very uneven points.")
  void skew(
      @Mixin ServerOption target,
      @Option(names = "--points", defaultValue = "32000000", description = "In all.") int points,
      @Option(names = "--runs", defaultValue = "100", description = "After each load.") int runs)
      throws IOException, SQLException {
    try (BenchClient client = target.server().connect(0)) {
      Skew.run(client, points, runs, System.out);
    }
  }

  @Command(description = "The bytes that a giant polygon costs to load and to join.")
  void giants(
      @Mixin ServerOption target,
      @Option(names = "--vertices", defaultValue = "1000000", description = "Of it.") int vertices)
      throws IOException, SQLException {
    try (BenchClient client = target.server().connect(0)) {
      Giants.run(client, vertices, System.out);
    }
  }

  @Command(name = "blow-up", description = "The bytes exchanged by chains with a huge first join.")
  void blowUp(
      @Mixin ServerOption target,
      @Option(names = "--rows", defaultValue = "500000", description = "Of each input.") int rows)
      throws IOException, SQLException {
    try (BenchClient client = target.server().connect(0)) {
      BlowUp.run(client, rows, System.out);
    }
  }

  @Command(description = "How soon a cancel, a disconnect and a timeout free the workers.")
  void stopping(
      @Mixin ServerOption target,
      @Option(names = "--rows", defaultValue = "500000", description = "Of each input.") int rows)
      throws IOException, SQLException, InterruptedException {
    Stopping.run(target.server(), rows, System.out);
  }

  @Command(description = "What queries that want too much memory do to a bystander.")
  void hostile(
      @Mixin ServerOption target,
      @Option(names = "--only", defaultValue = ".*", description = "A pattern for their names.")
          String names,
      @Option(names = "--copies", defaultValue = "4", description = "Of each, at once.") int copies,
      @Option(names = "--timeout", defaultValue = "10", description = "In seconds.") int seconds)
      throws IOException, SQLException {
    Hostile.run(target.server(), names, copies, Duration.ofSeconds(seconds), System.out);
  }
}
