package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a transaction sees of others' loads, and that it destroys none that it has not seen. */
class IsolationLevelsTest {
  private static final TestCluster CLUSTER = new TestCluster(3);
  private static final String IDS = "SELECT id FROM nests ORDER BY id";
  private static final String REPEATABLE = "BEGIN ISOLATION LEVEL REPEATABLE READ";

  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    bob.run(
        """
        DROP TABLE IF EXISTS nests, notes, copies, late CASCADE;
        CREATE TABLE notes (id serial, n int);
        CREATE TABLE nests (id int, geom geometry);
        INSERT INTO nests VALUES (1, 'POINT(1 1)')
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

  /** A load must not wait, unless the block still has the table altered, or copied and emptied. */
  private void loadBeside(String block, String load) throws SQLException {
    if (block
        .replaceAll("SAVEPOINT s.*ROLLBACK TO s", "")
        .matches(".*(ALTER TABLE|AS TABLE nests; TRUNCATE) nests.*")) {
      ForgetfulKeeper.runPastLocks(CLUSTER, bob, load);
    } else {
      bob.run("SET lock_timeout = '30s'");
      bob.run(load);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMP TABLE scratch (id int)",
        "INSERT INTO notes (n) VALUES (1)",
        "UPDATE nests SET geom = 'POINT(5 5)'",
        "ALTER TABLE nests RENAME geom TO place",
        "SELECT setval('notes_id_seq', 7)",
        "SELECT pg_export_snapshot()",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ"
      })
  void readCommittedSeesEveryLoadWhateverItDidBefore(String before) throws SQLException {
    ann.run("BEGIN");
    ann.run(before);
    loadBeside(
        before, "INSERT INTO nests VALUES (2, 'POINT(2 2)'); CREATE TABLE late AS SELECT 3 AS id");
    assertThat(ann.run(IDS)).containsExactly("1", "2");
    assertThat(ann.run("TABLE late")).containsExactly("3");
    ann.run("COMMIT");
    assertThat(bob.run(IDS)).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({"DELETE FROM nests, 2", "TRUNCATE nests, 1"})
  void emptyingLeavesNoEarlierLoadBehind(String emptying, int rounds) throws SQLException {
    ann.run("BEGIN; INSERT INTO nests VALUES (2, NULL)");
    for (int round = 0; round < rounds; round++) {
      bob.run("INSERT INTO nests VALUES (3, 'POINT(3 3)')");
      ann.run(emptying);
      assertThat(ann.run(IDS)).isEmpty();
    }
    loadBeside(emptying, "INSERT INTO nests VALUES (4, NULL)");
    ann.run("COMMIT");
    assertThat(bob.run(IDS)).containsExactly("4");
  }

  @Test
  void aDeletionDoesNotConflictWithOneThatItHasSeen() throws SQLException {
    ann.run("BEGIN; INSERT INTO nests VALUES (2, NULL), (3, NULL)");
    bob.run("UPDATE nests SET id = 10");
    ann.run("UPDATE nests SET id = id + 1; DELETE FROM nests WHERE id = 3; COMMIT");
    assertThat(bob.run(IDS)).containsExactly("4", "11");
  }

  @Test
  void aLaterStatementHidesNoConflict() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("BEGIN; UPDATE nests SET id = id + 1 RETURNING id");
      bob.run("UPDATE nests SET id = id + 10");
      assertThat(ann.failure("SELECT * FROM notes; COMMIT")).isEqualTo("40001");
      ann.run("ROLLBACK; BEGIN; INSERT INTO nests VALUES (2, NULL)");
      bob.run("ALTER TABLE nests ADD UNIQUE (id)");
      assertThat(ann.failure("SELECT * FROM notes; COMMIT")).isEqualTo("40001");
      ann.run("ROLLBACK; BEGIN; CREATE VIEW seen AS SELECT id FROM nests");
      bob.run("ALTER TABLE nests RENAME id TO other");
      assertThat(ann.failure("SELECT * FROM notes; COMMIT")).isEqualTo("40001");
      assertThat(bob.run("SELECT other FROM nests")).containsExactly("11");
    }
  }

  @Test
  void aLaterStatementHidesNoDuplicateOfASerialNumber() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      bob.run("CREATE TABLE copies (id serial PRIMARY KEY, n int)");
      ann.run("BEGIN; INSERT INTO copies (n) VALUES (1)");
      bob.run("INSERT INTO copies VALUES (1, 2)");
      assertThat(ann.failure("SELECT * FROM notes; COMMIT")).isEqualTo("23505");
    }
  }

  @Test
  void aSubqueryAmongValuesSeesEveryLoadToo() throws SQLException {
    ann.run("BEGIN; INSERT INTO notes (n) VALUES (0)");
    bob.run("INSERT INTO nests VALUES (2, NULL)");
    ann.run("INSERT INTO notes (n) VALUES ((SELECT count(*) FROM nests))");
    bob.run("CREATE TABLE late ()");
    ann.run("INSERT INTO notes (n) VALUES (length('late'::regclass::text)); COMMIT");
    assertThat(bob.run("SELECT n FROM notes ORDER BY 1")).containsExactly("0", "2", "4");
  }

  @Test
  void aCursorKeepsItsSnapshotWhileItsTransactionMovesOn() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("BEGIN; INSERT INTO nests VALUES (2, NULL); DECLARE early CURSOR FOR " + IDS);
      bob.run("TRUNCATE nests");
      assertThat(ann.run(IDS)).containsExactly("2");
      assertThat(ann.run("FETCH ALL early")).containsExactly("1", "2");
    }
  }

  @Test
  void aCopyThatTakesATablesPlaceHasEveryEarlierLoad() throws SQLException {
    ann.run("BEGIN; INSERT INTO notes (n) VALUES (1)");
    bob.run("INSERT INTO nests VALUES (2, NULL)");
    ann.run("CREATE TABLE copies AS TABLE nests; DROP TABLE nests");
    ann.run("ALTER TABLE copies RENAME TO nests; COMMIT");
    assertThat(bob.run(IDS)).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", REPEATABLE})
  void aLoadThatCameAfterTheCopyIsNotDestroyedWithTheOriginal(String begin) throws SQLException {
    for (String removal : new String[] {"DROP TABLE nests", "TRUNCATE nests"}) {
      ann.run(begin + "; CREATE TABLE copies AS TABLE nests");
      bob.run("INSERT INTO nests VALUES (2, NULL)");
      assertThat(ann.failure(removal + "; COMMIT")).isEqualTo("40001");
      ann.run("ROLLBACK");
    }
    assertThat(bob.run(IDS)).containsExactly("1", "2", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT 1 | INSERT INTO notes (n) SELECT count(*) FROM nests",
        "SELECT 1 | ALTER TABLE nests ALTER id TYPE bigint",
        "ALTER TABLE nests ALTER id TYPE bigint | SELECT 1",
        "CREATE TABLE late AS TABLE nests; DROP TABLE nests; ALTER TABLE late RENAME TO nests"
            + " | SELECT 1"
      })
  void norIsItWhateverElseBecameOfTheOriginal(String others, String own) throws SQLException {
    ann.run("BEGIN; CREATE TABLE copies AS TABLE nests");
    bob.run("INSERT INTO nests VALUES (2, NULL)");
    bob.run(others);
    ann.run(own);
    assertThatThrownBy(() -> ann.run("DROP TABLE nests; COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(bob.run(IDS)).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE nests RENAME TO late; CREATE TABLE nests AS TABLE late | SELECT 1",
        "CREATE TABLE copies AS TABLE nests"
            + " | ALTER TABLE nests RENAME TO late; ALTER TABLE copies RENAME TO nests",
        "CREATE TABLE copies AS TABLE nests | ALTER TABLE nests ALTER id TYPE bigint;"
            + " ALTER TABLE nests RENAME TO late; ALTER TABLE copies RENAME TO nests",
        "CREATE TABLE copies AS TABLE nests; TRUNCATE nests | DROP TABLE nests",
        "CREATE TABLE copies AS TABLE nests; TRUNCATE nests | TRUNCATE nests",
        "ALTER TABLE nests RENAME TO late; TABLE late"
            + " | CREATE TABLE nests AS SELECT 1 AS id; DROP TABLE late",
        "ALTER TABLE nests RENAME TO late; SAVEPOINT s; TABLE late; ROLLBACK TO s"
            + " | CREATE TABLE nests AS SELECT 1 AS id; DROP TABLE late",
        "ALTER TABLE nests RENAME id TO n; TABLE nests | DROP TABLE nests",
        "ALTER TABLE nests ALTER id SET DEFAULT 1; TABLE nests | TRUNCATE nests",
        "ALTER TABLE nests ALTER id DROP DEFAULT; TABLE nests | TRUNCATE nests",
        "ALTER TABLE nests RENAME id TO n; TABLE nests | ALTER TABLE nests DROP n",
        "ALTER TABLE nests RENAME id TO n; UPDATE nests SET n = n * 1000 | SELECT 1",
        "ALTER TABLE nests ALTER id SET DEFAULT 1; CREATE TABLE copies AS TABLE nests"
            + " | DELETE FROM nests",
        "TRUNCATE nests; CREATE TABLE copies AS TABLE nests | DELETE FROM nests",
        "TRUNCATE nests; CREATE TABLE copies AS TABLE nests"
            + " | ALTER TABLE nests ALTER id TYPE bigint; DELETE FROM nests",
        "CREATE TABLE copies AS TABLE nests; TRUNCATE nests | ALTER TABLE nests RENAME id TO n;"
            + " ALTER TABLE nests ALTER n TYPE bigint; DELETE FROM nests",
        "CREATE TABLE copies AS TABLE nests; TRUNCATE nests"
            + " | INSERT INTO copies TABLE nests; TRUNCATE nests",
        "CREATE TABLE copies AS TABLE nests; TRUNCATE nests"
            + " | INSERT INTO copies TABLE nests; DELETE FROM nests",
        "UPDATE notes SET n = nests.id FROM nests | TRUNCATE nests",
        "CREATE MATERIALIZED VIEW seen AS TABLE nests | TRUNCATE nests",
        "CREATE MATERIALIZED VIEW seen AS TABLE nests WITH NO DATA; REFRESH MATERIALIZED VIEW seen"
            + " | TRUNCATE nests"
      })
  @Tag("slow")
  void norHoweverItWasCopiedOrIsReplaced(String before, String after) throws SQLException {
    ann.run("BEGIN; " + before);
    loadBeside(before, "INSERT INTO nests VALUES (2, NULL)");
    assertThatThrownBy(() -> ann.run(after + "; COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(bob.run(IDS)).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE nests RENAME TO late | CREATE TABLE copies AS TABLE late",
        "DELETE FROM notes; SAVEPOINT s; ALTER TABLE nests RENAME TO late; TABLE late;"
            + " ROLLBACK TO s | CREATE TABLE copies AS TABLE nests; TRUNCATE nests",
        "SAVEPOINT s; ALTER TABLE nests RENAME TO late; TABLE late; ROLLBACK TO s"
            + " | CREATE TABLE copies AS TABLE nests; DROP TABLE nests",
        "COMMENT ON TABLE nests IS 'old'; TABLE nests | CREATE TABLE copies AS TABLE nests",
        "ALTER TABLE notes RENAME n TO m; TABLE nests | CREATE TABLE copies AS TABLE nests",
        "CREATE TABLE copies AS TABLE nests; TRUNCATE nests | ALTER TABLE nests ADD k int;"
            + " SAVEPOINT s; DELETE FROM nests; ROLLBACK TO s; INSERT INTO copies SELECT id FROM nests",
        "UPDATE nests SET id = id | CREATE TABLE copies AS TABLE nests; TRUNCATE nests"
      })
  void aCopyThatHasTheLoadIsNoConflict(String before, String after) throws SQLException {
    ann.run("BEGIN; " + before);
    loadBeside(before, "INSERT INTO nests VALUES (2, NULL)");
    ann.run(after + "; COMMIT");
    assertThat(bob.run("SELECT id FROM copies ORDER BY id")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", REPEATABLE})
  void aLoadThatCameAfterTheDropIsNotDestroyedByTheCommit(String begin) throws SQLException {
    ann.run(begin + "; DROP TABLE nests");
    ForgetfulKeeper.runPastLocks(CLUSTER, bob, "INSERT INTO nests VALUES (2, NULL)");
    assertThat(ann.failure("SELECT * FROM notes; COMMIT")).isEqualTo("40001");
    assertThat(bob.run(IDS)).containsExactly("1", "2");
  }

  @Test
  void repeatableReadKeepsTheSnapshotOfItsFirstQuery() throws SQLException {
    ann.run(REPEATABLE + "; RESET ALL; SELECT now()");
    bob.run("INSERT INTO nests VALUES (2, NULL)");
    ann.run("INSERT INTO nests VALUES (3, NULL)");
    assertThat(ann.run(IDS)).containsExactly("1", "3");
    assertThat(ann.failure("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")).isEqualTo("25001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESET ALL",
        "SET default_transaction_read_only = off",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE"
      })
  void aReadOnlyTransactionStaysSo(String change) throws SQLException {
    ann.run("SET default_transaction_read_only = on");
    ann.run("BEGIN; " + change);
    assertThat(ann.failure("DELETE FROM nests")).isEqualTo("25006");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET TRANSACTION READ WRITE",
        "BEGIN READ WRITE",
        "SET transaction_read_only TO DEFAULT",
        "SET transaction_isolation = 'repeatable read'",
        "SELECT set_config('transaction_read_only', 'off', true)"
      })
  void modesAreSettledByTheFirstQuery(String change) throws SQLException {
    ann.run("BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ ONLY, ISOLATION LEVEL READ COMMITTED");
    assertThat(ann.failure(change)).isEqualTo("25001");
    ann.run("ROLLBACK");
    ann.run("BEGIN READ ONLY; SET TRANSACTION READ WRITE; DELETE FROM nests; COMMIT");
  }

  @Test
  void testLockTableTakesNoSnapshot() throws SQLException {
    ann.run(REPEATABLE + "; LOCK TABLE nests IN ACCESS SHARE MODE");
    bob.run("INSERT INTO nests VALUES (2, NULL)");
    assertThat(ann.run(IDS)).containsExactly("1", "2");
    ann.run("LOCK TABLE nests IN ACCESS SHARE MODE");
    bob.run("INSERT INTO nests VALUES (3, NULL)");
    assertThat(ann.run(IDS)).containsExactly("1", "2");
  }
}
