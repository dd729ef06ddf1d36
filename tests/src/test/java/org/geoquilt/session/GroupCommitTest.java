package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.metadata.CatalogSpace;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Small loads that arrive together, through several gateways, share their commits. */
class GroupCommitTest {
  private static final TestCluster CLUSTER = new TestCluster(3, 3);
  private static final int WRITERS = 12;

  private interface Writer {
    void write(SqlClient client, int number) throws SQLException;
  }

  private SqlClient admin;

  @BeforeEach
  void createTables() throws SQLException {
    admin = new SqlClient(CLUSTER.connect(3));
    admin.run(
        """
        DROP TABLE IF EXISTS keyed, plain;
        CREATE TABLE keyed (id int PRIMARY KEY, writer int, geom geometry);
        CREATE TABLE plain (id int, writer int)
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    admin.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  /** Runs the writers at once, on the gateways from this one to the third. */
  private static void concurrently(int firstGateway, Writer writer) throws Exception {
    List<Callable<Void>> all =
        IntStream.range(0, WRITERS)
            .<Callable<Void>>mapToObj(
                number ->
                    () -> {
                      try (SqlClient client =
                          new SqlClient(
                              CLUSTER.connect(firstGateway + number % (4 - firstGateway)))) {
                        writer.write(client, number);
                      }
                      return null;
                    })
            .toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(WRITERS)) {
      for (Future<Void> finished : threads.invokeAll(all)) {
        finished.get();
      }
    }
  }

  private static boolean succeeds(SqlClient client, String sql, String allowedFailure) {
    try {
      client.run(sql);
      return true;
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo(allowedFailure);
      return false;
    }
  }

  @Test
  void testConcurrentLoadsShareVersions() throws Exception {
    concurrently(
        1,
        (client, writer) -> {
          for (int id = 0; id < 20; id++) {
            client.run("SET geoquilt.load_label = 'shared-%d-%d'".formatted(writer, id));
            client.copy("plain", id + "," + writer + "\n");
          }
        });
    assertThat(admin.run("SELECT count(*), count(DISTINCT 100 * id + writer) FROM plain"))
        .containsExactly("240|240");
    assertThat(
            admin.run(
                "SELECT count(*), sum(rows), count(DISTINCT version) < 120 FROM system.loads WHERE label LIKE 'shared-%'"))
        .containsExactly("240|240|t");
  }

  @Test
  @Tag("slow")
  void testEachKeyHasOneWinnerAndLosersLeaveNothing() throws Exception {
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    concurrently(
        1,
        (client, writer) -> {
          for (int round = 0; round < 20; round++) {
            int id = 4 * round + writer % 4;
            String both =
                "INSERT INTO plain VALUES (%1$d, %2$d); INSERT INTO keyed VALUES (%1$d, %2$d, ST_Point(%1$d, %2$d))"
                    .formatted(id, writer);
            if (succeeds(client, both, "23505")) {
              acknowledged.add(id + "|" + writer);
            }
          }
        });
    assertThat(acknowledged).hasSize(80);
    assertThat(admin.run("SELECT id, writer FROM keyed"))
        .containsExactlyInAnyOrderElementsOf(acknowledged);
    assertThat(admin.run("SELECT id, writer FROM plain"))
        .containsExactlyInAnyOrderElementsOf(acknowledged);
  }

  @Test
  void testEachLabelHasOneWinner() throws Exception {
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    concurrently(
        1,
        (client, writer) -> {
          for (int id = 0; id < 20; id++) {
            client.run("SET geoquilt.load_label = 'raced-" + id + "'");
            if (succeeds(
                client, "INSERT INTO plain VALUES (%d, %d)".formatted(id, writer), "23G01")) {
              acknowledged.add(id + "|" + writer);
            }
          }
        });
    assertThat(acknowledged).hasSize(20);
    assertThat(admin.run("SELECT id, writer FROM plain"))
        .containsExactlyInAnyOrderElementsOf(acknowledged);
  }

  @Test
  void testNoIncrementIsLost() throws Exception {
    admin.run("INSERT INTO keyed SELECT i, 0, ST_Point(i, i) FROM generate_series(0, 5) i");
    AtomicInteger acknowledged = new AtomicInteger();
    concurrently(
        1,
        (client, writer) -> {
          for (int round = 0; round < 10; round++) {
            if (succeeds(
                client, "UPDATE keyed SET writer = writer + 1 WHERE id = " + writer % 6, "40001")) {
              acknowledged.incrementAndGet();
            }
          }
        });
    assertThat(acknowledged.get()).isGreaterThanOrEqualTo(60);
    assertThat(admin.run("SELECT count(*), sum(writer) FROM keyed"))
        .containsExactly("6|" + acknowledged);
  }

  @Test
  void testKeyOfLargeLoadFailsSmallOneThatWasOpen() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER);
        SqlClient clashing = new SqlClient(CLUSTER.connect(2));
        SqlClient harmless = new SqlClient(CLUSTER.connect(2))) {
      clashing.run("BEGIN; INSERT INTO keyed VALUES (7, 1, NULL)");
      harmless.run("BEGIN; INSERT INTO keyed VALUES (-7, 2, NULL)");
      admin.run("INSERT INTO keyed SELECT i, 0, NULL FROM generate_series(1, 5000) i");
      assertThat(clashing.failure("COMMIT")).isEqualTo("23505");
      harmless.run("COMMIT");
    }
    assertThat(admin.run("SELECT count(*), sum(writer) FROM keyed")).containsExactly("5001|2");
  }

  @Test
  void testLoadsThatWaitForRoomInTheCatalogCommitAfterADrop() throws Exception {
    CatalogSpace space = CLUSTER.catalog().space();
    admin.run("CREATE TABLE junk (id int)");
    CountDownLatch begun = new CountDownLatch(WRITERS - 1);
    space.report(10, 1);
    concurrently(
        1,
        (client, writer) -> {
          if (writer > 0) {
            int rows = writer % 2 == 0 ? 1 : 5000;
            client.run(
                "BEGIN; INSERT INTO plain SELECT 0, 0 FROM generate_series(1, " + rows + ")");
            begun.countDown();
            client.run("COMMIT");
            return;
          }
          try {
            Uninterruptibles.awaitUninterruptibly(begun, Duration.ofMinutes(1));
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            client.run("DROP TABLE junk");
          } finally {
            space.report(0, 10);
          }
        });
    assertThat(admin.run("SELECT count(*) FROM plain")).containsExactly("30005");
  }

  @Test
  void testLargeKeyedLoadCommitsBesideFeed() throws Exception {
    AtomicBoolean done = new AtomicBoolean();
    AtomicInteger fed = new AtomicInteger();
    concurrently(
        1,
        (client, writer) -> {
          if (writer == 0) {
            try {
              TestCluster.await(() -> fed.get() > 50);
              client.run("INSERT INTO keyed SELECT -i, 0, NULL FROM generate_series(1, 50000) i");
            } finally {
              done.set(true);
            }
          }
          while (!done.get()) {
            client.run("INSERT INTO keyed VALUES (" + fed.incrementAndGet() + ", 1, NULL)");
          }
        });
    assertThat(admin.run("SELECT count(DISTINCT id) FROM keyed"))
        .containsExactly(String.valueOf(50_000 + fed.get()));
  }

  @Test
  @Tag("slow")
  void testClientsLearnTheOutcomeWhenTheCommitterDies() throws Exception {
    AtomicBoolean done = new AtomicBoolean();
    AtomicInteger ids = new AtomicInteger();
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    concurrently(
        2,
        (client, writer) -> {
          if (writer == 0) {
            try {
              for (int round = 0; round < 3; round++) {
                awaitMore(acknowledged);
                CLUSTER.gateway(1).close();
                awaitMore(acknowledged);
                CLUSTER.kill("coordinator-1");
                CLUSTER.start("coordinator-1");
              }
            } finally {
              done.set(true);
            }
          }
          while (!done.get()) {
            int id = ids.incrementAndGet();
            if (succeeds(client, "INSERT INTO keyed VALUES (" + id + ", 0, NULL)", "58000")) {
              acknowledged.add(String.valueOf(id));
            }
          }
        });
    assertThat(admin.run("SELECT id FROM keyed")).containsExactlyInAnyOrderElementsOf(acknowledged);
  }

  @Test
  @Tag("slow")
  void testLoggedRowsSurviveRestartOfAllWorkers() throws SQLException, IOException {
    String[] workers = {"worker-1", "worker-2", "worker-3"};
    long tornLogs = 0;
    for (int round = 1; round <= 3; round++) {
      admin.run("INSERT INTO keyed VALUES (%1$d, 0, ST_Point(%1$d, 1))".formatted(round));
      admin.run("UPDATE keyed SET writer = 1 WHERE id = " + round);
      Stream.of(workers).parallel().forEach(CLUSTER::kill);
      for (String worker : workers) {
        try (DirectoryStream<Path> logs =
            Files.newDirectoryStream(CLUSTER.directory(worker).resolve("segments"), "*.wal")) {
          for (Path log : logs) {
            Files.write(log, Arrays.copyOf(Files.readAllBytes(log), 50), StandardOpenOption.APPEND);
            tornLogs++;
          }
        }
      }
      CLUSTER.start(workers);
      assertThat(admin.run("SELECT count(*), sum(writer) FROM keyed"))
          .containsExactly(round + "|" + round);
    }
    assertThat(tornLogs).isPositive();
  }

  private static void awaitMore(Set<String> acknowledged) {
    int wanted = acknowledged.size() + 50;
    TestCluster.await(() -> acknowledged.size() >= wanted);
  }
}
