package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under READ COMMITTED, changes of one row or key take effect one after the other. */
class ConcurrentChangesTest {
  private static final TestCluster CLUSTER = new TestCluster(3);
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
    bob = new SqlClient(CLUSTER.connect());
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
  void testBlockIsReplayedAtItsCommit() throws SQLException {
    ann.run("BEGIN; " + UPSERT.formatted(2) + "; SAVEPOINT s; " + INCREMENT);
    bob.run(UPSERT.formatted(2) + ";" + INCREMENT);
    ann.run("COMMIT");
    assertThat(bob.run("TABLE counts ORDER BY id")).containsExactly("1|2", "2|2");
  }

  @Test
  void testBlockIsReplayedAtItsNextStatement() throws SQLException {
    ann.run("BEGIN; INSERT INTO counts VALUES (2, 7); " + INCREMENT);
    bob.run(INCREMENT);
    assertThat(ann.run("TABLE counts ORDER BY id")).containsExactly("1|2", "2|7");
    ann.run("COMMIT");
    assertThat(bob.run("TABLE counts ORDER BY id")).containsExactly("1|2", "2|7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INCREMENT + " RETURNING n",
        INCREMENT + " AND n = 0",
        "DELETE FROM counts WHERE n < 5",
        INCREMENT + "; SELECT n FROM counts",
        INCREMENT + "; SET LOCAL timezone = 'Asia/Tokyo'",
        INCREMENT + "; SAVEPOINT s; INSERT INTO counts VALUES (5, 5); ROLLBACK TO s"
      })
  void testBlockThatCannotBeReplayedFails(String statements) throws SQLException {
    ann.run("BEGIN; " + statements);
    bob.run(INCREMENT);
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");
    assertThat(bob.run("TABLE counts")).containsExactly("1|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE counts SET n = 50 WHERE n = 0",
        "MERGE INTO counts USING (VALUES (0)) v (m) ON n = m WHEN MATCHED THEN UPDATE SET n = 50"
      })
  void testUpdateByConditionSparesLaterRows(String update) throws SQLException {
    ann.run("BEGIN; " + update);
    bob.run(INCREMENT + "; INSERT INTO counts VALUES (2, 0)");
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");
    assertThat(bob.run("TABLE counts ORDER BY id")).containsExactly("1|1", "2|0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lastval()", "currval('notes_id_seq')"})
  void testReplayBeginsWithTheSameCurrentValues(String parent) throws SQLException {
    ann.run("DROP TABLE IF EXISTS notes; CREATE TABLE notes (id serial, parent bigint)");
    ann.run("INSERT INTO notes DEFAULT VALUES");
    ann.run("BEGIN; INSERT INTO notes (parent) VALUES (" + parent + "); " + INCREMENT);
    bob.run(INCREMENT);
    ann.run("COMMIT");
    assertThat(bob.run("SELECT parent FROM notes WHERE id > 1")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE counts",
        "DROP TABLE counts; CREATE TABLE counts (id int PRIMARY KEY, n int)"
      })
  void testReplaySparesReloadedTable(String emptying) throws SQLException {
    ann.run("BEGIN; DELETE FROM counts WHERE id = 1");
    bob.run(emptying + "; INSERT INTO counts VALUES (1, 7)");
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");
    assertThat(bob.run("TABLE counts")).containsExactly("1|7");
  }

  @Test
  void testDeleteByKeyIsReplayed() throws SQLException {
    ann.run("BEGIN; DELETE FROM counts WHERE id = 1");
    bob.run(INCREMENT);
    ann.run("COMMIT");
    assertThat(bob.run("TABLE counts")).isEmpty();
  }

  @Test
  void testReplayMeetsConstraint() throws SQLException {
    ann.run("BEGIN; " + INCREMENT);
    bob.run("UPDATE counts SET n = 99");
    assertThat(ann.failure("COMMIT")).isEqualTo("23514");
    assertThat(bob.run("TABLE counts")).containsExactly("1|99");
  }

  @Test
  void testRepeatableReadIsNotReplayed() throws SQLException {
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; " + UPSERT.formatted(2));
    bob.run(UPSERT.formatted(2));
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");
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
