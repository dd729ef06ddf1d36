package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the transcript {@code sequences.sql} cannot show, since it has one session and one user. */
class SequencesTest {
  private static final TestCluster CLUSTER = new TestCluster(3);
  private static final String DRAW = "INSERT INTO t DEFAULT VALUES RETURNING id";

  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run("DROP TABLE IF EXISTS t, u CASCADE; DROP SEQUENCE IF EXISTS s CASCADE");
    ann.run("CREATE SEQUENCE s; CREATE TABLE t (id serial PRIMARY KEY, n int)");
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

  @Test
  void testConcurrentSessionsShareAllNumbersWithoutAGap() throws Exception {
    Callable<List<String>> drawing =
        () -> {
          List<String> numbers = new ArrayList<>();
          try (SqlClient client = new SqlClient(CLUSTER.connect())) {
            for (int round = 1; round <= 20; round++) {
              numbers.addAll(
                  client.run("SELECT nextval('s') FROM generate_series(1, " + round + ")"));
            }
          }
          return numbers;
        };
    List<Long> all = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      for (Future<List<String>> each :
          threads.invokeAll(List.of(drawing, drawing, drawing, drawing))) {
        each.get().forEach(number -> all.add(Long.valueOf(number)));
      }
    }
    assertThat(all)
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, 840).boxed().toList());
  }

  @Test
  void testCurrvalBelongsToItsSessionUntilDiscarded() throws SQLException {
    ann.run("SELECT nextval('s')");
    assertThat(bob.failure("SELECT currval('s')")).isEqualTo("55000");
    bob.run("SELECT nextval('s')");
    assertThat(ann.run("SELECT currval('s'), lastval()")).containsExactly("1|1");
    ann.run("DISCARD SEQUENCES");
    bob.run("DISCARD ALL");
    assertThat(ann.failure("SELECT lastval()")).isEqualTo("55000");
    assertThat(bob.failure("SELECT currval('s')")).isEqualTo("55000");
  }

  @Test
  void testLateralLimitDrawsOnlyForItsRows() throws SQLException {
    ann.run("INSERT INTO t (n) SELECT generate_series(1, 100)");
    String nearest = "SELECT nextval('s') AS drawn FROM t ORDER BY abs(n - x) LIMIT 2";
    assertThat(
            ann.run("SELECT max(drawn) FROM generate_series(1, 3) x, LATERAL (" + nearest + ") q"))
        .containsExactly("6");
    assertThat(ann.run("SELECT nextval('s')")).containsExactly("7");
  }

  @Test
  void testDefinitionsRestoreSequencesWithTheirOwnersAndPositions() throws SQLException {
    ann.run(
        """
        ALTER SEQUENCE s INCREMENT -2 MINVALUE -9 CYCLE RESTART 5;
        CREATE TABLE u (a int GENERATED ALWAYS AS IDENTITY (START 70), b text DEFAULT 'x' || nextval('s'));
        ALTER TABLE t ALTER n SET DEFAULT nextval('u_a_seq'); INSERT INTO u DEFAULT VALUES""");
    String dump =
        "SELECT format('CALL system.define(%L, %L, %L)', kind, name, sql) FROM system.definitions"
            + " WHERE kind IN ('sequence', 'table') ORDER BY position";
    List<String> definitions = ann.run(dump);
    ann.run("DROP TABLE t, u; DROP SEQUENCE s");
    ann.run(String.join("; ", definitions));
    assertThat(ann.run(dump)).containsExactlyInAnyOrderElementsOf(definitions);
    assertThat(ann.run("INSERT INTO u DEFAULT VALUES RETURNING a, b")).containsExactly("71|x3");
    assertThat(ann.run("INSERT INTO t DEFAULT VALUES RETURNING id, n")).containsExactly("1|72");
  }

  @Test
  void testExplainAndDescribeDrawNothing() throws SQLException {
    ann.run("EXPLAIN SELECT nextval('s') FROM t");
    try (PreparedStatement next = ann.connection().prepareStatement("SELECT nextval(?)")) {
      next.setString(1, "s");
      assertThat(next.getMetaData().getColumnTypeName(1)).isEqualTo("int8");
      for (int expected = 1; expected <= 8; expected++) {
        try (ResultSet row = next.executeQuery()) {
          assertThat(row.next()).isTrue();
          assertThat(row.getLong(1)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void testReaderCanReadButNotChangeASequence() throws SQLException {
    ann.run("CREATE USER viewer PASSWORD 'secret' IN ROLE reader; COMMIT");
    ann.run("CREATE VIEW next_s AS SELECT nextval('s')");
    try (SqlClient viewer =
        new SqlClient(
            DriverManager.getConnection(CLUSTER.url(1) + "&user=viewer&password=secret"))) {
      assertThat(viewer.run("SELECT last_value, is_called FROM s")).containsExactly("1|f");
      for (String change :
          List.of(
              "SELECT nextval('s')",
              "SELECT setval('s', 5)",
              "TABLE next_s",
              "ALTER SEQUENCE s RESTART")) {
        assertThat(viewer.failure(change)).as(change).isEqualTo("42501");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT setval('t_id_seq', 1)",
        "ALTER SEQUENCE t_id_seq RESTART",
        "ALTER SEQUENCE t_id_seq MAXVALUE 3 CYCLE",
        "ALTER SEQUENCE t_id_seq INCREMENT -1",
        "INSERT INTO t VALUES (13); ALTER SEQUENCE t_id_seq RESTART 13",
        "ALTER SEQUENCE t_id_seq INCREMENT 10; COMMIT; INSERT INTO t VALUES (13); COMMIT;"
            + " SELECT setval('t_id_seq', 3)",
        "BEGIN; ALTER SEQUENCE t_id_seq INCREMENT 10; INSERT INTO t VALUES (13);"
            + " SELECT setval('t_id_seq', 3)",
        "ALTER SEQUENCE s INCREMENT 2; ALTER TABLE t ALTER id SET DEFAULT nextval('s');"
            + " SELECT setval('s', 1)"
      })
  void testRepeatedNumberViolatesTheKey(String change) throws SQLException {
    ann.run("INSERT INTO t (n) VALUES (1), (2), (3)");
    ann.run(change);
    assertThat(ann.failure(DRAW)).isEqualTo("23505");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "ALTER SEQUENCE t_id_seq INCREMENT 10; COMMIT; INSERT INTO t VALUES (13) | 23",
        "BEGIN; ALTER SEQUENCE t_id_seq INCREMENT 10; INSERT INTO t VALUES (13) | 23",
        "ALTER SEQUENCE s INCREMENT 2; ALTER TABLE t ALTER id SET DEFAULT nextval('s') | 5"
      })
  void testSequenceWithAnotherIncrementPassesTheStoredKeys(String change, String next)
      throws SQLException {
    ann.run("INSERT INTO t (n) VALUES (1), (2), (3)");
    ann.run(change);
    assertThat(ann.run(DRAW)).containsExactly(next);
  }

  @Test
  void testNumberDrawnAgainBesideAnOpenTransactionViolatesTheKey() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("BEGIN; " + DRAW);
      bob.run("SELECT setval('t_id_seq', 1, false)");
      assertThat(bob.run(DRAW)).containsExactly("1");
      assertThat(ann.failure("COMMIT")).isEqualTo("23505");
    }
  }

  @Test
  void testSetvalOverridesTheValuesGivenBeforeIt() throws SQLException {
    ann.run("BEGIN; INSERT INTO t VALUES (500); SELECT setval('t_id_seq', 7); COMMIT");
    ann.run("UPDATE t SET n = 1; ALTER TABLE t ADD m int");
    assertThat(ann.run(DRAW)).containsExactly("8");
  }

  @Test
  void testCopyNumbersSeveralColumnsAndTables() throws Exception {
    ann.run(
        "CREATE TABLE u (a bigint DEFAULT nextval('s'), b serial, code text DEFAULT 'u' || nextval('t_id_seq'), n int)");
    ann.copy("u (n)", "7\n".repeat(50_000));
    assertThat(ann.run("SELECT count(DISTINCT a), max(a), max(b), count(DISTINCT code) FROM u"))
        .containsExactly("50000|50000|50000|50000");
    assertThat(ann.run(DRAW)).containsExactly("50001");
  }

  @Test
  void testDropConflictsWithANewDefaultThatNamesTheSequence() throws SQLException {
    ann.run("BEGIN; CREATE TABLE u (n int DEFAULT nextval('s'))");
    bob.run("DROP SEQUENCE s");
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");
  }

  @Test
  void testDefinitionsFollowARenamedAndMovedSequence() throws SQLException {
    ann.run(
        "CREATE TABLE u (n int DEFAULT nextval('s')); CREATE VIEW v AS SELECT nextval('s'), is_called FROM s");
    ann.run(
        "CREATE SCHEMA far; ALTER SEQUENCE s SET SCHEMA far; ALTER SEQUENCE far.s RENAME TO r; CREATE SEQUENCE s START 70");
    assertThat(bob.run("INSERT INTO u DEFAULT VALUES RETURNING n")).containsExactly("1");
    assertThat(bob.run("TABLE v")).containsExactly("2|t");
    ann.run("DROP SCHEMA far CASCADE");
    assertThat(bob.run("INSERT INTO u DEFAULT VALUES RETURNING n"))
        .hasSize(1)
        .doesNotContain("3", "70");
    assertThat(bob.failure("TABLE v")).isEqualTo("42P01");
  }

  @Test
  void testTemporarySequenceIsItsSessionsOwn() throws SQLException {
    ann.run("CREATE TEMP SEQUENCE own; CREATE TEMP TABLE scratch (id serial)");
    assertThat(ann.run("INSERT INTO scratch DEFAULT VALUES RETURNING id")).containsExactly("1");
    assertThat(ann.failure("CREATE TABLE u (n int DEFAULT nextval('own'))")).isEqualTo("0A000");
    assertThat(bob.failure("SELECT nextval('own')")).isEqualTo("42P01");
    assertThat(bob.run("SELECT sequencename FROM pg_sequences ORDER BY 1"))
        .containsExactly("s", "t_id_seq");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT setval(''s'', 9, true)",
        "ALTER SEQUENCE s OWNED BY t.n",
        "CREATE SEQUENCE s"
      })
  void testBackupCannotChangeAnExistingSequence(String forged) throws SQLException {
    assertThat(ann.failure("CALL system.define('sequence', 's', '" + forged + "')"))
        .isEqualTo("42P07");
    assertThat(ann.run("SELECT nextval('s')")).containsExactly("1");
  }
}
