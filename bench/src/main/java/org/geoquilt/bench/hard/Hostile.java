package org.geoquilt.bench.hard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;

/**
 * Queries that want more memory than a small node has, or that compute for very long on one row.
 * Several copies of each run at once, while a bystander repeats an ordinary join.
 */
public final class Hostile implements AutoCloseable {
  /** The outcome of a query that did not fail. */
  public static final String ANSWERED = "ok";

  private static final String ORDINARY =
      """
      SELECT count(*), sum(p.id + s.id) FROM hostile_points p
      JOIN hostile_squares s ON ST_Intersects(p.geom, s.geom) WHERE s.id % 10 = 0""";

  /**
   * What became of one query.
   *
   * @param attackers for each copy, its SQLSTATE or {@link #ANSWERED}
   * @param bystander the same for each of its joins, of which the last began after the attack
   */
  public record Outcome(List<String> attackers, List<String> bystander, Duration took) {}

  private final BenchServer server;
  private final BenchClient client;
  private final Map<String, String> queries = new LinkedHashMap<>();
  private final String expected;

  /** Loads the tables that the queries read. */
  public Hostile(BenchServer server) throws SQLException, IOException {
    this.server = server;
    String file = Resources.toString(Resources.getResource(Hostile.class, "hostile.sql"), UTF_8);
    for (String entry : Splitter.on("-- ").omitEmptyStrings().split(file)) {
      List<String> nameAndText = Splitter.on('\n').limit(2).splitToList(entry);
      queries.put(nameAndText.getFirst(), nameAndText.getLast());
    }
    String numbers =
        IntStream.range(0, 100_000).mapToObj(n -> n + "").collect(Collectors.joining(","));
    queries.put(
        "a long IN list", "SELECT count(*) FROM hostile_points WHERE id IN (" + numbers + ")");
    queries.put(
        "a huge literal",
        "SELECT count(*) FROM hostile_points WHERE ST_Intersects(geom, 'LINESTRING(%s0 0)')"
            .formatted("0 0,1 1,".repeat(2_000_000)));
    client = server.connect(0);
    dropTables();
    for (String statement : Splitter.on(";\n").omitEmptyStrings().split(queries.remove("setup"))) {
      client.execute(statement);
    }
    expected = client.answer(ORDINARY);
  }

  /** Runs the queries whose names match a pattern. */
  public static void run(
      BenchServer server, String names, int copies, Duration timeout, PrintStream out)
      throws SQLException, IOException {
    try (Hostile hostile = new Hostile(server)) {
      for (String name :
          hostile.queries.keySet().stream().filter(each -> each.matches(names)).toList()) {
        Outcome outcome = hostile.attack(name, copies, timeout);
        out.printf(
            "%-34s %6d ms  %-24s bystander %s%n",
            name, outcome.took.toMillis(), tally(outcome.attackers), tally(outcome.bystander));
      }
    }
  }

  private static Map<String, Long> tally(List<String> outcomes) {
    return outcomes.stream().collect(Collectors.groupingBy(each -> each, Collectors.counting()));
  }

  /** Runs copies of the query of this name. A timeout of zero is none. */
  public Outcome attack(String name, int copies, Duration timeout) {
    long start = System.nanoTime();
    List<CompletableFuture<String>> attackers = new ArrayList<>();
    for (int copy = 0; copy < copies; copy++) {
      attackers.add(
          CompletableFuture.supplyAsync(
              () -> outcomeOf(queries.get(name), timeout), Thread::startVirtualThread));
    }
    CompletableFuture<Long> end =
        CompletableFuture.allOf(attackers.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> System.nanoTime());
    List<String> bystander = new ArrayList<>();
    for (boolean over = false; !over; ) {
      over = end.isDone();
      bystander.add(ordinaryJoin());
    }
    return new Outcome(
        attackers.stream().map(CompletableFuture::join).toList(),
        bystander,
        Duration.ofNanos(end.join() - start));
  }

  private String outcomeOf(String sql, Duration timeout) {
    try (BenchClient attacker = server.connect(0)) {
      attacker.execute("SET statement_timeout = " + timeout.toMillis());
      attacker.execute(sql);
      return ANSWERED;
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private String ordinaryJoin() {
    try {
      return client.answer(ORDINARY).equals(expected) ? ANSWERED : "wrong";
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private void dropTables() throws SQLException {
    for (String table : List.of("points", "squares", "circles", "texts", "comb", "giant")) {
      client.execute("DROP TABLE IF EXISTS hostile_" + table);
    }
  }

  @Override
  public void close() throws SQLException {
    try (client) {
      dropTables();
    }
  }
}
