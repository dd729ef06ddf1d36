package org.geoquilt.bench.peak;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.mix.AtlasLoader;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.bench.mix.Mix;
import org.geoquilt.bench.peak.FaultyConnections.Plant;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Peak's client passes a sound cluster, and finds each fault that is planted in front of one. */
@Tag("slow")
class PeakTest {
  private static final Atlas ATLAS = new Atlas(0.0001, 7);
  private static final Duration LENGTH = Duration.ofSeconds(4);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Plant NO_FAULT = (sql, server) -> server.run(sql);
  private static final String INSERT_SIGHTINGS = "INSERT INTO sightings";
  private static final List<String> FAULTS =
      List.of("wrong", "lost", "unseen", "doubled", "torn", "phantom");

  private static final PeakTraffic EVERYTHING =
      new PeakTraffic(40, 30, 16, 10, 4, Duration.ofSeconds(2), LENGTH, PATIENCE, 1, 20);
  private static final PeakTraffic FEED_ONLY = writesOnly(5, 0);
  private static final PeakTraffic CORRECTIONS_ONLY = writesOnly(0, 3);

  private static TestCluster cluster;
  private static BenchServer server;

  /** What a run returned and printed. */
  private record Outcome(boolean passed, String printed) {
    String field(String name) {
      String line = printed.lines().toList().getLast().replaceFirst("^(PEAK|SHARE) ", "");
      Map<String, String> fields = Splitter.on(' ').withKeyValueSeparator('=').split(line);
      return fields.get(name);
    }

    long count(String name) {
      return Long.parseLong(field(name));
    }

    void assertPassed() {
      assertThat(passed).as(printed).isTrue();
      assertThat(FAULTS).as(printed).allMatch(fault -> count(fault) == 0);
    }

    /** The run failed with exactly one fault of this kind. */
    void assertFound(String fault) {
      assertThat(passed).as(printed).isFalse();
      assertThat(count(fault)).as(printed).isEqualTo(1);
    }
  }

  private static PeakTraffic writesOnly(double feed, double corrections) {
    return new PeakTraffic(0, 0, 16, feed, corrections, Duration.ZERO, LENGTH, PATIENCE, 1, 0);
  }

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(3);
    String gateway = "127.0.0.1:" + cluster.port(1);
    server = new BenchServer(List.of(gateway), "geoquilt", "geoquilt", TestCluster.PASSWORD);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void loadAtlas() throws SQLException, InterruptedException {
    for (AtlasTable table : AtlasTable.values()) {
      execute("DROP TABLE IF EXISTS " + table.sqlName());
    }
    new AtlasLoader(server, ATLAS, 1).load(new PrintStream(OutputStream.nullOutputStream()));
  }

  /** Runs a statement behind the client's back, and without its label. */
  private static void execute(String sql) throws SQLException {
    try (BenchClient client = server.connect(0)) {
      client.execute(sql);
    }
  }

  private static Outcome run(PeakTraffic traffic, Plant plant) throws InterruptedException {
    return run(FaultyConnections.plant(Gateways.of(server), plant), traffic);
  }

  private static Outcome run(Gateways gateways, PeakTraffic traffic) throws InterruptedException {
    return run(gateways, traffic, ClientSetup.ALONE);
  }

  private static Outcome run(Gateways gateways, PeakTraffic traffic, ClientSetup setup)
      throws InterruptedException {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    boolean passed =
        new Peak(gateways, ATLAS, traffic, setup, new PrintStream(printed, true, UTF_8)).run();
    return new Outcome(passed, printed.toString(UTF_8));
  }

  /** A fault in the first statement of some kind, and in no other. */
  private static Plant once(Predicate<String> kind, Plant fault) {
    AtomicBoolean planted = new AtomicBoolean();
    return (sql, sound) ->
        kind.test(sql) && !planted.getAndSet(true) ? fault.run(sql, sound) : sound.run(sql);
  }

  private static Plant once(String prefix, Plant fault) {
    return once(sql -> sql.startsWith(prefix), fault);
  }

  @Test
  void testSoundClusterPassesRunAfterRun() throws SQLException, InterruptedException {
    Outcome first = run(EVERYTHING, NO_FAULT);
    Outcome second = run(EVERYTHING, NO_FAULT);

    for (Outcome outcome : List.of(first, second)) {
      outcome.assertPassed();
      assertThat(outcome.count("answers_checked")).as(outcome.printed).isPositive();
      assertThat(outcome.count("writes_checked")).as(outcome.printed).isPositive();
      assertThat(outcome.field("rows_after")).isNotEqualTo(outcome.field("rows_before"));
    }
    assertThat(second.field("rows_before")).isEqualTo(first.field("rows_after"));

    Mix.Traffic closedLoop = new Mix.Traffic(2, LENGTH, Duration.ofSeconds(1), 1, 10);
    Mix mix = new Mix(server, ATLAS, closedLoop, System.out);
    assertThat(mix.run() && mix.verify(server)).isTrue();
  }

  @Test
  void testFindsAnswerThatIsAlwaysWrong() throws InterruptedException {
    Plant dropsSomeRows =
        (sql, sound) ->
            sound.run(
                sql.contains("ST_Intersects")
                    ? sql.replace(
                        "FROM sightings s", "FROM (SELECT * FROM sightings WHERE id % 100 > 0) s")
                    : sql);

    Outcome outcome = run(EVERYTHING, dropsSomeRows);

    assertThat(outcome.passed).isFalse();
    assertThat(outcome.count("wrong")).as(outcome.printed).isPositive();
  }

  @Test
  void testFindsAnswerThatIgnoresTheFeed() throws InterruptedException {
    run(FEED_ONLY, NO_FAULT).assertPassed();
    String withoutFeed =
        "FROM (SELECT * FROM sightings WHERE id < %d) s"
            .formatted(ATLAS.firstFeedId(AtlasTable.SIGHTINGS));

    Outcome outcome =
        run(EVERYTHING, (sql, sound) -> sound.run(sql.replace("FROM sightings s", withoutFeed)));

    assertThat(outcome.passed).isFalse();
    assertThat(outcome.count("wrong")).as(outcome.printed).isPositive();
  }

  @Test
  void testFindsLostLoad() throws InterruptedException {
    run(FEED_ONLY, once(INSERT_SIGHTINGS, (_, _) -> false)).assertFound("lost");
  }

  @Test
  void testFindsDoubledLoad() throws InterruptedException {
    Plant twice =
        (sql, sound) -> {
          execute(sql);
          return sound.run(sql);
        };

    run(FEED_ONLY, once(INSERT_SIGHTINGS, twice)).assertFound("doubled");
  }

  @Test
  void testFindsLoadWithoutItsLastRow() throws InterruptedException {
    Plant shortened = (sql, sound) -> sound.run(sql.substring(0, sql.lastIndexOf(", (")));

    run(FEED_ONLY, once(INSERT_SIGHTINGS, shortened)).assertFound("torn");
  }

  @Test
  void testFindsLoadWithoutItsBurn() throws InterruptedException {
    run(FEED_ONLY, once("INSERT INTO burns", (_, _) -> false)).assertFound("torn");
  }

  @Test
  void testFindsRefusedLoadThatWasStored() throws InterruptedException {
    run(FEED_ONLY, once(INSERT_SIGHTINGS, failsAfterwards("58000"))).assertFound("phantom");
  }

  @Test
  void testFindsLoadThatIsSeenLate() throws InterruptedException {
    Plant hidesTheFeed =
        (sql, sound) ->
            sound.run(sql.replace("FROM sightings WHERE", "FROM sightings WHERE false AND"));
    Predicate<String> isProbe = sql -> sql.contains("FEED_SIGHTINGS") && !sql.contains("id < ");

    Outcome outcome =
        run(
            FEED_ONLY,
            (sql, sound) -> (isProbe.test(sql) ? hidesTheFeed : NO_FAULT).run(sql, sound));

    assertThat(outcome.passed).isFalse();
    assertThat(outcome.count("unseen")).as(outcome.printed).isPositive();
    assertThat(outcome.count("lost")).as(outcome.printed).isZero();
  }

  @Test
  void testFindsLostCorrection() throws InterruptedException {
    run(CORRECTIONS_ONLY, once("DELETE", (_, _) -> 1)).assertFound("lost");
  }

  @Test
  void testFindsDoubledCorrection() throws InterruptedException {
    Plant twice = (sql, sound) -> sound.run(sql.replace("+ 1000", "+ 2000"));

    Outcome outcome = run(CORRECTIONS_ONLY, twice);

    assertThat(outcome.passed).isFalse();
    assertThat(outcome.count("doubled")).as(outcome.printed).isPositive();
  }

  @Test
  void testWritesOfUnknownOutcomeAreStoredOnce() throws InterruptedException {
    Outcome outcome = run(writesOnly(4, 1), losesConnections());

    outcome.assertPassed();
    assertThat(outcome.count("failed")).as(outcome.printed).isPositive();
    assertThat(outcome.count("unresolved")).as(outcome.printed).isZero();
  }

  @Test
  void testFailoverSendsWritesAgainAndStoresThemOnce() throws InterruptedException {
    Outcome outcome = runWithFailover(writesOnly(4, 1), losesConnections());

    outcome.assertPassed();
    assertThat(outcome.printed).containsPattern("errors: .*08006");
    assertThat(outcome.count("failed")).as(outcome.printed).isZero();
    assertThat(outcome.count("unresolved")).as(outcome.printed).isZero();
  }

  @Test
  void testFailoverReportsTheFailedAttemptAndItsTime() throws InterruptedException {
    Plant failsLate =
        (_, _) -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
          throw new SQLException("planted", "58000");
        };

    Outcome outcome = runWithFailover(FEED_ONLY, once(INSERT_SIGHTINGS, failsLate));

    outcome.assertPassed();
    assertThat(Double.parseDouble(outcome.field("worst"))).isGreaterThanOrEqualTo(2);
    assertThat(outcome.field("sent_again")).as(outcome.printed).isEqualTo("1");
  }

  @Test
  void testFailoverFindsRefusedLoadThatWasStored() throws InterruptedException {
    runWithFailover(FEED_ONLY, once(INSERT_SIGHTINGS, failsAfterwards("58000")))
        .assertFound("phantom");
  }

  @Test
  void testFailoverFindsLoadThatIsStoredAgain() throws InterruptedException {
    Plant losesOne = once(INSERT_SIGHTINGS, failsAfterwards("08006"));
    Plant ignoresLabels =
        (sql, sound) -> sql.contains("load_label") ? false : losesOne.run(sql, sound);

    runWithFailover(FEED_ONLY, ignoresLabels).assertFound("doubled");
  }

  @Test
  void testFailoverFindsLoadThatIsWronglyCalledStored() throws InterruptedException {
    AtomicReference<String> victim = new AtomicReference<>();
    Plant neverStoresOne =
        (sql, sound) -> {
          if (sql.equals(victim.get())) {
            throw new SQLException("planted", "23G01");
          } else if (sql.startsWith(INSERT_SIGHTINGS) && victim.compareAndSet(null, sql)) {
            throw new SQLException("planted", "08006");
          }
          return sql.contains("load_label") ? false : sound.run(sql);
        };

    runWithFailover(FEED_ONLY, neverStoresOne).assertFound("lost");
  }

  private static Outcome runWithFailover(PeakTraffic traffic, Plant plant)
      throws InterruptedException {
    Gateways sound = Gateways.of(server);
    try (Failover failover = Failover.watch(sound)) {
      return run(FaultyConnections.plant(sound.with(failover), plant), traffic);
    }
  }

  private static Plant failsAfterwards(String state) {
    return (sql, sound) -> {
      sound.run(sql);
      throw new SQLException("planted", state);
    };
  }

  /** Of four writes, one loses its connection after it has run, and one before. */
  private static Plant losesConnections() {
    AtomicInteger writes = new AtomicInteger();
    return (sql, sound) -> {
      if (!sql.matches("(?s)(INSERT|UPDATE|DELETE).*")) {
        return sound.run(sql);
      }
      int turn = writes.getAndIncrement() % 4;
      Object result = turn == 1 ? null : sound.run(sql);
      if (turn <= 1) {
        throw new SQLException("planted", "08006");
      }
      return result;
    };
  }

  @Test
  void testServerThatNeverAnswersMissesEveryQuery() throws InterruptedException {
    CountDownLatch end = new CountDownLatch(1);
    Plant hangs =
        (sql, sound) -> {
          if (sql.contains("ST_") && !sql.contains("UNION ALL")) {
            Uninterruptibles.awaitUninterruptibly(end);
          }
          return sound.run(sql);
        };
    PeakTraffic traffic =
        new PeakTraffic(2, 100, 1, 0, 0, Duration.ZERO, LENGTH, Duration.ofSeconds(15), 1, 0);

    try {
      Outcome outcome = run(traffic, hangs);

      assertThat(outcome.count("unanswered")).as(outcome.printed).isBetween(340L, 460L);
      assertThat(outcome.field("on_time_percent")).isEqualTo("0.0");
      assertThat(outcome.field("query_p99")).isEqualTo("inf");
    } finally {
      end.countDown();
    }
  }

  private static ClientSetup fresh(int machine, int machines, String start, Path waits) {
    return new ClientSetup(
        machine,
        machines,
        true,
        Optional.ofNullable(start),
        Optional.empty(),
        Optional.ofNullable(waits));
  }

  @Test
  void testMachinesWaitForTheSignalAndGiveOneTable(@TempDir Path directory)
      throws ExecutionException, InterruptedException, IOException, SQLException {
    String start = "SELECT count(*) FROM go";
    List<Path> files = List.of(directory.resolve("1"), directory.resolve("2"));
    List<Future<Outcome>> machines = new ArrayList<>();
    CountDownLatch waiting = new CountDownLatch(files.size());
    AtomicBoolean signalled = new AtomicBoolean();
    Queue<String> early = new ConcurrentLinkedQueue<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Path file : files) {
        AtomicBoolean asked = new AtomicBoolean();
        Plant watches =
            (sql, sound) -> {
              // A poll fails while the table is missing, and ends in a rollback.
              if (sql.equals("ROLLBACK")) {
                if (!asked.getAndSet(true)) {
                  waiting.countDown();
                }
              } else if (!sql.equals(start) && !signalled.get()) {
                early.add(sql);
              }
              return sound.run(sql);
            };
        Gateways gateways = FaultyConnections.plant(Gateways.of(server), watches);
        ClientSetup setup = fresh(machines.size() + 1, files.size(), start, file);
        machines.add(threads.submit(() -> run(gateways, EVERYTHING, setup)));
      }
      waiting.await();
      signalled.set(true);
      execute("CREATE TABLE go (id int)");
    }

    assertThat(early).isEmpty();
    Outcome first = machines.getFirst().get();
    first.assertPassed();
    assertThat(first.count("writes_checked")).as(first.printed).isPositive();
    Outcome second = machines.getLast().get();
    assertThat(second.field("loads_per_s")).isEqualTo("0.0");
    assertThat(second.count("failed")).as(second.printed).isZero();
    ByteArrayOutputStream table = new ByteArrayOutputStream();
    WaitRecord.printAll(files, 0, new PrintStream(table, true, UTF_8));
    assertThat(queriesDue(table.toString(UTF_8)))
        .isEqualTo(queriesDue(first.printed) + queriesDue(second.printed))
        .isBetween(60, 110);
  }

  private static int queriesDue(String printed) {
    return Pattern.compile("\n +1  query +(\\d+)")
        .matcher(printed)
        .results()
        .mapToInt(row -> Integer.parseInt(row.group(1)))
        .sum();
  }

  @Test
  void testFreshRunFindsLostLoad() throws InterruptedException {
    Gateways faulty =
        FaultyConnections.plant(Gateways.of(server), once(INSERT_SIGHTINGS, (_, _) -> false));

    run(faulty, FEED_ONLY, fresh(1, 1, null, null)).assertFound("lost");
  }

  @Test
  void testFreshRunFailsOnAServerThatIsNot() throws InterruptedException {
    run(FEED_ONLY, NO_FAULT).assertPassed();

    Outcome outcome = run(Gateways.of(server), CORRECTIONS_ONLY, fresh(1, 1, null, null));

    assertThat(outcome.count("phantom")).as(outcome.printed).isPositive();
  }

  @Test
  void testDiscardedAnswerIsReadToItsEnd() throws SQLException {
    String rows = "SELECT 1 / (n - %d) FROM generate_series(1, 300000) n";
    try (BenchClient client = server.connect(0)) {
      client.receiveAndDiscard(rows.formatted(0));

      assertThatThrownBy(() -> client.receiveAndDiscard(rows.formatted(300_000)))
          .hasFieldOrPropertyWithValue("SQLState", "22012");
    }
  }

  @Test
  void testRefusesAtlasOfAnotherSeed() {
    Peak peak = new Peak(Gateways.of(server), new Atlas(0.0001, 8), FEED_ONLY, System.out);

    assertThatThrownBy(peak::run).hasMessageContaining("give --seed");
  }
}
