package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.geoquilt.client.ParallelClients;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of {@code geoquilt.load_label}. The two clients are at different gateways. */
class LoadLabelsTest {
  private static final TestCluster CLUSTER = new TestCluster(3, 1);
  private static final String COMMITTED = "23G01";
  private static final String REFUSED = "55000";
  private static final String ROWS = "SELECT n FROM t ORDER BY n";
  private static final String INSERT = "INSERT INTO t VALUES (2)";
  private static final String DEFINITIONS = "SELECT sql FROM system.definitions ORDER BY 1";

  private final String label = UUID.randomUUID().toString();
  private final String set = "SET geoquilt.load_label = '" + label + "'";
  private SqlClient first;
  private SqlClient second;

  @BeforeAll
  static void createUser() throws SQLException {
    try (SqlClient administrator = new SqlClient(CLUSTER.connect())) {
      administrator.run("CREATE USER bob PASSWORD 'secret' IN ROLE loader");
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    first = new SqlClient(CLUSTER.connect(1));
    second = new SqlClient(CLUSTER.connect(2));
    first.run(
        """
        DROP TABLE IF EXISTS t, staged, target, made;
        CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1);
        CREATE TABLE staged AS SELECT 7 AS n; CREATE TABLE target (n int)
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    first.close();
    second.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  private List<String> record(String columns) throws SQLException {
    return second.run("SELECT %s FROM system.loads WHERE label = '%s'".formatted(columns, label));
  }

  private static SqlClient bob(String options) throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(CLUSTER.url(1) + "&user=bob&password=secret" + options));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT,
        INSERT + " RETURNING n",
        "UPDATE t SET n = n + 10",
        "DELETE FROM t WHERE false",
        "TRUNCATE t",
        "ALTER TABLE t ALTER n TYPE bigint USING n + 1",
        "CREATE TABLE made AS TABLE t",
        "INSERT INTO t TABLE staged; DROP TABLE staged",
        "CALL system.append('staged', 'target')"
      })
  void testRetryOfCommittedLoadFailsAndChangesNothing(String load) throws SQLException {
    first.run(set + "; " + load);
    assertThat(record("state")).containsExactly("committed");
    List<String> rows = first.run(ROWS);
    assertThat(second.failure(set + "; " + load)).isEqualTo(COMMITTED);
    assertThat(first.run(ROWS)).isEqualTo(rows);
  }

  @Test
  void testEveryWriteFailsUnderCommittedLabel() throws SQLException {
    first.run(set + "; " + INSERT);
    List<String> definitions = first.run(DEFINITIONS);
    second.run(set);
    for (String write :
        List.of(
            "INSERT INTO t TABLE staged",
            "DROP TABLE t",
            "DROP TABLE IF EXISTS missing",
            "DROP TABLE missing",
            "CREATE TABLE made (n int)",
            "CREATE TEMP TABLE made (n int)",
            "CREATE VIEW made AS TABLE t",
            "CREATE INDEX ON t (n)",
            "CREATE SEQUENCE made",
            "ALTER TABLE t ADD m int",
            "ALTER TABLE t RENAME TO made",
            "COMMENT ON TABLE t IS 'new'",
            "CREATE USER carl")) {
      assertThat(second.failure(write)).as(write).isEqualTo(COMMITTED);
    }
    assertThatThrownBy(() -> second.copy("t", "3\n")).hasMessageContaining("already committed");
    assertThat(second.run(ROWS)).containsExactly("1", "2");
    assertThat(first.run(DEFINITIONS)).isEqualTo(definitions);
  }

  @Test
  void testErrorNamesVersionRowsAndUser() throws SQLException {
    try (SqlClient bob = bob("")) {
      bob.run(set + "; INSERT INTO t VALUES (2), (3)");

      assertThatThrownBy(() -> bob.run(set + "; " + INSERT))
          .hasMessageContaining("version " + record("version").getFirst() + ", 2 rows, by bob");
    }
  }

  /** The retry has passed the check at its first write when the first attempt commits. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMMIT",
        INSERT + "; COMMIT",
        "CREATE TABLE made (n int)",
        "INSERT INTO t TABLE staged",
        "UPDATE t SET n = -n; COMMIT"
      })
  void testRetryThatRacesItsFirstAttempt(String rest) throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      second.run(set + "; BEGIN; INSERT INTO t VALUES (3)");
      first.run(
          set + "; INSERT INTO t VALUES (2), (3); CREATE TABLE made (n int); DROP TABLE staged");
      assertThat(second.failure(rest)).isEqualTo(COMMITTED);
      assertThat(first.run(ROWS)).containsExactly("1", "2", "3");
    }
  }

  @Test
  void testDefinitionIsCheckedAgainAtCommit() throws SQLException {
    second.run(set + "; BEGIN; DROP TABLE staged");
    first.run(set + "; " + INSERT);
    assertThat(second.failure("COMMIT")).isEqualTo(COMMITTED);
    assertThat(first.run("TABLE staged")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {INSERT, "CREATE TABLE made AS TABLE t", "CALL system.append('staged', 'target')"})
  void testOnlyOneOfConcurrentAttemptsSucceeds(String load) throws Exception {
    List<String> answers = new CopyOnWriteArrayList<>();
    ParallelClients.run(
        9,
        number -> {
          try (SqlClient client = new SqlClient(CLUSTER.connect(1 + number % 3))) {
            client.run(set + "; " + load);
            answers.add("stored");
          } catch (SQLException refusal) {
            answers.add(refusal.getSQLState());
          }
        });
    assertThat(answers).containsOnly("stored", COMMITTED).containsOnlyOnce("stored");
  }

  @Test
  void testSystemLoadsHasOneRowForLabel() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      first.run(set + "; SET geoquilt.load_digest = 'any text'");
      assertThat(record("state")).isEmpty();
      first.run("BEGIN; " + INSERT);
      try (SqlClient bob = bob("")) {
        bob.run(set + "; BEGIN; " + INSERT);
        assertThat(record("state")).containsExactly("running");
        first.run("COMMIT");
        assertThat(record("state, rows, user_name = current_user, digest, tables"))
            .containsExactly("committed|1|t|any text|{t}");
      }
      assertThat(first.run("SHOW geoquilt.load_digest")).containsExactly("");
    }
  }

  @Test
  void testSystemLoadsFollowsTablesByIdentity() throws SQLException {
    first.run(set + "; " + INSERT);
    first.run("ALTER TABLE t ADD m int; ALTER TABLE t RENAME TO made; CREATE TABLE t (n int)");
    assertThat(record("tables")).containsExactly("{made}");
    first.run("DROP TABLE made");
    assertThat(record("tables")).containsExactly("{}");
  }

  @Test
  void testDefinitionsAndQueriesLeaveLabelToNextLoad() throws SQLException {
    first.run(set);
    first.run("DROP TABLE staged");
    first.run("ALTER TABLE t ADD m int");
    first.run(ROWS);
    assertThat(record("state")).isEmpty();
    first.run(INSERT);
    first.run("INSERT INTO t VALUES (3), (4)");
    assertThat(record("rows")).containsExactly("1");
    assertThat(first.run(ROWS)).containsExactly("1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1)",
        "INSERT INTO t VALUES (",
        "SELECT 1 / 0",
        "BEGIN; " + INSERT + "; ROLLBACK",
        "BEGIN; SAVEPOINT s; " + INSERT + "; ROLLBACK TO s; COMMIT"
      })
  void testWritesAreRefusedAfterErrorOrRollback(String failing) throws SQLException {
    for (String clearing : List.of("RESET geoquilt.load_label", "RESET ALL", "DISCARD ALL", set)) {
      first.run(set);
      try {
        first.run(failing);
      } catch (SQLException expected) {
        assertThat(expected.getSQLState()).isIn("23505", "42601", "22012");
      }
      assertThat(first.failure(INSERT)).isEqualTo(REFUSED);
      assertThat(first.failure("DROP TABLE t")).isEqualTo(REFUSED);
      assertThat(first.run(ROWS)).containsExactly("1");
      assertThat(record("state")).isEmpty();
      first.run(clearing);
      first.run("INSERT INTO target VALUES (1)");
    }
    assertThat(record("state")).containsExactly("committed");
  }

  @Test
  void testLabelThatIsRolledBackStillRefusesWrites() throws SQLException {
    first.run("BEGIN; " + set + "; ROLLBACK");
    assertThat(first.failure(INSERT)).isEqualTo(REFUSED);
    first.run("BEGIN; RESET geoquilt.load_label; ROLLBACK");
    assertThat(first.failure(INSERT)).isEqualTo(REFUSED);

    second.run("BEGIN; SAVEPOINT s; " + set + "; ROLLBACK TO s");
    assertThat(second.failure(INSERT)).isEqualTo(REFUSED);
  }

  @Test
  void testWritesAreRefusedAfterSetOfLabelFails() throws SQLException {
    for (String failing :
        List.of(
            "SET geoquilt.load_label = '" + "x".repeat(201) + "'",
            "SET geoquilt.load_label = june 2026",
            set + "; misspelt")) {
      assertThat(first.failure(failing)).isNotNull();
      assertThat(first.failure(INSERT)).as(failing).isEqualTo(REFUSED);
      first.run("RESET geoquilt.load_label");
    }
    assertThat(first.failure("BEGIN; SELECT 1 / 0")).isEqualTo("22012");
    assertThat(first.failure(set)).isEqualTo("25P02");
    first.run("ROLLBACK");
    assertThat(first.failure(INSERT)).isEqualTo(REFUSED);
  }

  @Test
  void testRowsOfTemporaryTablesLeaveLabelToNextLoad() throws SQLException {
    first.run(set);
    for (String step :
        List.of(
            "CREATE TEMP TABLE scratch AS SELECT 5 AS n",
            "TRUNCATE scratch",
            "INSERT INTO scratch VALUES (1), (9)",
            "UPDATE scratch SET n = n + 1",
            "DELETE FROM scratch WHERE n = 10",
            "ALTER TABLE scratch ALTER n TYPE bigint")) {
      first.run(step);
    }
    first.copy("scratch", "3\n");
    assertThat(record("state")).isEmpty();
    first.run("INSERT INTO t TABLE scratch");
    assertThat(record("rows, tables")).containsExactly("2|{t}");
  }

  @Test
  void testFailedLoadIsNotMistakenForEarlierCommittedLabel() throws SQLException {
    first.run(set + "; " + INSERT);
    first.run(set);
    assertThat(first.failure("SET geoquilt.load_label = 'next'; INSERT INTO t VALUES (1)"))
        .isEqualTo("23505");
    assertThat(first.failure("INSERT INTO t VALUES (3)")).isEqualTo(REFUSED);
  }

  @Test
  void testLoadGoesOnAfterRollbackToSavepoint() throws SQLException {
    first.run(set + "; BEGIN; SAVEPOINT s");
    assertThat(first.failure("INSERT INTO t VALUES (NULL)")).isEqualTo("23502");
    first.run("ROLLBACK TO s; " + INSERT + "; COMMIT");
    first.run("INSERT INTO t VALUES (3)");
    assertThat(record("rows")).containsExactly("1");
  }

  @Test
  void testLocalLabelLeavesNothingOnConnection() throws SQLException {
    String begin = "BEGIN; " + set.replace("SET", "SET LOCAL");
    first.run(begin + "; " + INSERT + "; COMMIT");
    assertThat(first.failure(begin + "; " + INSERT)).isEqualTo(COMMITTED);
    first.run("ROLLBACK");
    first.run("INSERT INTO t VALUES (3)");
    assertThat(first.run(ROWS)).containsExactly("1", "2", "3");
  }

  @Test
  void testResetAfterErrorDoesNotRestoreStartupLabel() throws SQLException {
    try (SqlClient bob = bob("&options=-c+geoquilt.load_label%3D" + label)) {
      assertThat(bob.failure("INSERT INTO t VALUES (NULL)")).isEqualTo("23502");
      assertThat(bob.failure(INSERT)).isEqualTo(REFUSED);
      bob.run("RESET geoquilt.load_label; " + INSERT);
    }
    assertThat(record("state")).isEmpty();
  }

  @Test
  void testTransactionHasOneLabel() throws SQLException {
    first.run(set + "; BEGIN; " + INSERT + "; SET geoquilt.load_label = 'other'");
    assertThat(first.failure("COMMIT")).isEqualTo("25001");
    assertThat(first.run(ROWS)).containsExactly("1");
  }

  @Test
  void testOnlyAdministratorForgetsLabels() throws SQLException {
    first.run(set + "; " + INSERT);
    long version = Long.parseLong(record("version").getFirst());
    String forget = "CALL system.forget_labels(%d)";
    try (SqlClient bob = bob("")) {
      assertThat(bob.failure(forget.formatted(version + 1))).isEqualTo("42501");
      assertThat(bob.failure("CALL system.restore_labels('x', '1', '', '', '{}')"))
          .isEqualTo("42501");
    }
    first.run(forget.formatted(version));
    assertThat(record("state")).containsExactly("committed");
    first.run(forget.formatted(version + 1));
    assertThat(record("state")).isEmpty();
    second.run(set + "; INSERT INTO t VALUES (3)");
    assertThat(first.run(ROWS)).containsExactly("1", "2", "3");
  }

  @Test
  void testLocalLabelLeavesThatOfTheSessionToTheNextLoad() throws SQLException {
    first.run(set);
    first.run(
        "BEGIN; SET LOCAL geoquilt.load_label = 'local " + label + "'; " + INSERT + "; COMMIT");
    first.run("INSERT INTO t VALUES (3)");
    second.run(set);
    assertThat(second.failure("INSERT INTO t VALUES (4)")).isEqualTo(COMMITTED);
  }

  @Test
  void testLocalLabelThatIsUndoneRefusesTheRestOfItsBlock() throws SQLException {
    String local = "SET LOCAL geoquilt.load_label = 'producer:" + label + ":1'";
    first.run("BEGIN; SAVEPOINT s; " + local + "; " + INSERT + "; ROLLBACK TO s");
    assertThat(first.failure(INSERT)).isEqualTo(REFUSED);
    first.run("ROLLBACK TO s; " + local + "; " + INSERT + "; COMMIT");
    assertThat(second.failure("BEGIN; " + local + "; " + INSERT)).isEqualTo(COMMITTED);
  }

  @Test
  void testLocalLabelThatCannotBeSetRefusesTheRestOfItsBlock() throws SQLException {
    for (String value : List.of("june 2026", "'" + "x".repeat(201) + "'")) {
      first.run("BEGIN; SAVEPOINT s");
      assertThat(first.failure("SET LOCAL geoquilt.load_label = " + value)).isNotNull();
      first.run("ROLLBACK TO s");
      assertThat(first.failure(INSERT)).as(value).isEqualTo(REFUSED);
      first.run("ROLLBACK");
      first.run("INSERT INTO target VALUES (1)");
    }
  }
}
