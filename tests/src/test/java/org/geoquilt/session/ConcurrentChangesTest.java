package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under READ COMMITTED, changes of one row or key take effect one after the other. */
class ConcurrentChangesTest {
  private static final TestCluster CLUSTER = new TestCluster(2, 3);
  private static final int CLIENTS = 4;
  private static final int TURNS = 5;
  private static final String INCREMENT = "UPDATE counts SET n = n + 1 WHERE id = 1";
  private static final String UPSERT =
      "INSERT INTO counts VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET n = counts.n + 1";

  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect(2));
    ann.run(
        """
        DROP TABLE IF EXISTS counts;
        CREATE TABLE counts (id int PRIMARY KEY, n int CHECK (n < 100));
        INSERT INTO counts VALUES (1, 0)
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
    bob.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"extended", "simple"})
  void testEachIncrementReturnsItsOwnNumber(String protocol) throws Exception {
    assertThat(race(protocol, _ -> INCREMENT + " RETURNING n"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, CLIENTS * TURNS).mapToObj(Integer::toString).toList());
  }

  @Test
  void testUpsertsOfNewKeysAllTakeEffect() throws Exception {
    race("extended", turn -> UPSERT.formatted(10 + turn));
    assertThat(ann.run("SELECT n, count(*) FROM counts WHERE id > 1 GROUP BY n"))
        .containsExactly(CLIENTS + "|" + TURNS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"extended", "simple"})
  void testExactlyOneClientInsertsEachKey(String protocol) throws Exception {
    String insert = "INSERT INTO counts VALUES (%d, 1) ON CONFLICT DO NOTHING RETURNING id";
    assertThat(race(protocol, turn -> insert.formatted(10 + turn)))
        .containsExactlyInAnyOrder("10", "11", "12", "13", "14");
  }

  @Test
  void testBlocksThatReadTheirChangesAllCommit() throws Exception {
    race("extended", _ -> "BEGIN; " + INCREMENT + " RETURNING n; TABLE counts; COMMIT");
    assertThat(ann.run("TABLE counts")).containsExactly("1|" + CLIENTS * TURNS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        INCREMENT + " RETURNING n; TABLE counts # " + INCREMENT + " # 1|2",
        "UPDATE counts SET n = 5 WHERE n = 0 # UPDATE counts SET n = 9 WHERE n = 0 # 1|5",
        "SET geoquilt.small_write_rows = 0; " + INCREMENT + " # " + INCREMENT + " # 1|2",
        INCREMENT + " # SET geoquilt.small_write_rows = 0; " + INCREMENT + " # 1|2",
        INCREMENT + " # DELETE FROM counts; INSERT INTO counts VALUES (1, 7) # 1|7",
        "DELETE FROM counts; INSERT INTO counts VALUES (2, 0) # " + INCREMENT + " # 2|0",
        INCREMENT
            + " # MERGE INTO counts USING (VALUES (1)) v (k) ON id = k"
            + " WHEN MATCHED THEN UPDATE SET n = n * 7 # 1|7",
        "DELETE FROM counts # INSERT INTO counts VALUES (1, 7) ON CONFLICT DO NOTHING # 1|7",
        INCREMENT
            + " # INSERT INTO counts VALUES (1, 0) ON CONFLICT (id)"
            + " DO UPDATE SET n = excluded.n WHERE counts.n <> excluded.n # 1|0",
        "INSERT INTO counts VALUES (2, 5) # INSERT INTO counts VALUES (2, 1)"
            + " ON CONFLICT (id) DO UPDATE SET n = counts.n + 1 # 1|0 2|6"
      })
  void testSecondChangeWaitsForTheFirst(String first, String second, String rows) throws Exception {
    ann.run("BEGIN; " + first);
    assertThat(bob.failure("SET LOCAL lock_timeout = 1; " + second)).isEqualTo("55P03");
    Future<?> waiting = start(bob, "BEGIN; " + second + "; TABLE counts; COMMIT");
    ann.run("COMMIT");
    waiting.get();
    assertThat(ann.run("TABLE counts ORDER BY id")).containsExactly(rows.split(" "));
  }

  @Test
  void testRollbackToSavepointReleasesLaterLocks() throws SQLException {
    ann.run("BEGIN; " + UPSERT.formatted(2) + "; SAVEPOINT s; " + INCREMENT + "; ROLLBACK TO s");
    bob.run(INCREMENT);
    assertThat(bob.failure("SET LOCAL lock_timeout = 1; " + UPSERT.formatted(2)))
        .isEqualTo("55P03");
    ann.run("COMMIT");
    assertThat(bob.run("TABLE counts ORDER BY id")).containsExactly("1|1", "2|1");
  }

  @Test
  void testDeadlockCostsOneTransaction() throws Exception {
    ann.run("INSERT INTO counts VALUES (2, 0)");
    String other = "UPDATE counts SET n = n + 1 WHERE id = 2";
    ann.run("BEGIN; " + INCREMENT);
    bob.run("BEGIN; " + other);
    List<Future<?>> both =
        List.of(start(ann, other + "; COMMIT"), start(bob, INCREMENT + "; COMMIT"));
    assertThat(both.stream().map(each -> catchThrowable(each::get)).filter(Objects::nonNull))
        .singleElement()
        .extracting(failure -> ((SQLException) failure.getCause()).getSQLState())
        .isEqualTo("40P01");
    assertThat(race("simple", _ -> "SELECT sum(n) FROM counts")).containsOnly("2");
  }

  @Test
  void testBlockThatLostItsLockSparesTheNewRow() throws SQLException {
    ann.run("BEGIN; " + INCREMENT);
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      bob.run("DELETE FROM counts; INSERT INTO counts VALUES (1, 7)");
    }
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");
    assertThat(bob.run("TABLE counts")).containsExactly("1|7");
  }

  @Test
  void testLoneStatementsNeedNoLocks() throws Exception {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      race("simple", _ -> INCREMENT);
    }
    assertThat(ann.run("TABLE counts")).containsExactly("1|" + CLIENTS * TURNS);
  }

  @Test
  void testRepeatableReadDoesNotRestart() throws SQLException {
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE counts");
    bob.run(UPSERT.formatted(2));
    assertThat(ann.failure(UPSERT.formatted(2) + "; COMMIT")).isEqualTo("40001");
  }

  private static Future<?> start(SqlClient client, String sql) {
    FutureTask<?> task = new FutureTask<>(() -> client.run(sql));
    Thread.startVirtualThread(task);
    return task;
  }

  /** Returns all the rows that the clients got. They begin each turn together. */
  private static List<String> race(String protocol, IntFunction<String> statement)
      throws Exception {
    CyclicBarrier start = new CyclicBarrier(CLIENTS);
    List<String> rows = Collections.synchronizedList(new ArrayList<>());
    String url = CLUSTER.url(1) + "&preferQueryMode=" + protocol;
    Callable<Void> work =
        () -> {
          try (SqlClient client = new SqlClient(DriverManager.getConnection(url))) {
            for (int turn = 0; turn < TURNS; turn++) {
              start.await(2, TimeUnit.MINUTES);
              rows.addAll(client.run(statement.apply(turn)));
            }
          }
          return null;
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(CLIENTS)) {
      for (Future<Void> each : threads.invokeAll(Collections.nCopies(CLIENTS, work))) {
        each.get();
      }
    }
    return rows;
  }
}
