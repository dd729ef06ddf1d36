package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.KnownBug;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ROLLBACK TO undoes all that came after its savepoint and nothing else, or ends the session. */
class SavepointsTest {
  private static final TestCluster CLUSTER = new TestCluster(2);
  private static final String DIFFERENTLY_NAMED =
      IntStream.range(0, 1500).mapToObj("SAVEPOINT s%d;"::formatted).collect(Collectors.joining());
  private static final String IDS = "SELECT id FROM t ORDER BY id";
  private static final String ENDLESS =
      "SELECT count(*) FROM generate_series(1, 99999) a, generate_series(1, 99999) b"
          + " WHERE md5(a::text || b) = ''";

  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(DriverManager.getConnection(CLUSTER.url(1) + "&preferQueryMode=simple"));
    bob = new SqlClient(CLUSTER.connect());
    bob.run(
        """
        DROP TABLE IF EXISTS t, u CASCADE;
        CREATE TABLE t (id int PRIMARY KEY);
        INSERT INTO t VALUES (1), (2)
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
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (8), (9)",
        "INSERT INTO t VALUES (9); TABLE t",
        "SET geoquilt.small_write_rows = 0; UPDATE t SET id = id + 10",
        "DELETE FROM t",
        "TRUNCATE t; INSERT INTO t VALUES (9)",
        "DROP TABLE t",
        "ALTER TABLE t ALTER id TYPE text",
        "ALTER TABLE t RENAME TO u; CREATE TABLE t (n int)",
        "CREATE TEMP TABLE u AS TABLE t",
        "SAVEPOINT s; DELETE FROM t; RELEASE s; SAVEPOINT later; INSERT INTO t VALUES (9)"
      })
  void whatFollowsASavepointIsUndone(String unwanted) throws SQLException {
    ann.run("BEGIN; SAVEPOINT s; " + unwanted + "; ROLLBACK TO s");
    ann.run("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (3); SAVEPOINT s");
    for (int round = 0; round < 2; round++) {
      ann.run(unwanted + "; ROLLBACK TO SAVEPOINT s");
    }
    ann.run("INSERT INTO t VALUES (4); COMMIT");
    assertThat(bob.run(IDS)).containsExactly("2", "3", "4");
    assertThat(ann.failure("TABLE u")).isEqualTo("42P01");
  }

  @Test
  void soIsWhatFailsHalfway() throws SQLException {
    ann.run("BEGIN; INSERT INTO t VALUES (3); SAVEPOINT s");
    assertThatThrownBy(() -> ann.copy("t", "9\n".repeat(50_000) + "x\n"))
        .hasMessageContaining("line 50001");
    assertThat(ann.failure("RELEASE s")).isEqualTo("25P02");
    assertThat(ann.failure("ROLLBACK TO other")).isEqualTo("3B001");
    ann.run("ROLLBACK TO s; SET geoquilt.small_write_rows = 0");
    assertThat(ann.failure("UPDATE t SET id = 10 / (id - 2)")).isEqualTo("22012");
    ann.run("ROLLBACK TO s; SET statement_timeout = 300");
    assertThat(ann.failure(ENDLESS)).isEqualTo("57014");
    ann.run("ROLLBACK TO s; COMMIT");
    assertThat(bob.run(IDS)).containsExactly("1", "2", "3");
  }

  @Test
  void aBlockThatDoesNotGoBackStoresNothing() throws SQLException {
    assertThat(ann.failure("BEGIN; DELETE FROM t; SAVEPOINT s; SELECT 1 / 0")).isEqualTo("22012");
    assertThat(ann.failure("COMMIT")).isEqualTo("40000");
    assertThat(ann.failure("BEGIN; ROLLBACK TO s")).isEqualTo("3B001");
    assertThat(ann.failure("ROLLBACK; SAVEPOINT s")).isEqualTo("25P01");
    assertThat(bob.run(IDS)).containsExactly("1", "2");
  }

  @Test
  void settingsCursorsAndUsersGoBackToo() throws SQLException {
    ann.run("BEGIN; SET app.mark = 'kept'; CREATE USER kept; DECLARE early CURSOR FOR " + IDS);
    ann.run("SAVEPOINT s; SET LOCAL app.mark = 'undone'; CREATE USER undone; FETCH 1 FROM early");
    ann.run("DECLARE late CURSOR FOR TABLE t; SET TRANSACTION READ ONLY; ROLLBACK TO s");
    assertThat(ann.failure("FETCH 1 FROM late")).isEqualTo("34000");
    ann.run("ROLLBACK TO s");
    assertThat(ann.run("FETCH 1 FROM early")).containsExactly("2");
    assertThat(ann.run("SHOW app.mark")).containsExactly("kept");
    ann.run("CREATE USER undone; ROLLBACK TO s; COMMIT");
    assertThat(bob.run("SELECT rolname FROM pg_roles")).contains("kept").doesNotContain("undone");
  }

  @Test
  void aSavepointCanOnlyBeMadeReadOnlyAndOnlyWhileItLasts() throws SQLException {
    assertThat(ann.failure("BEGIN READ ONLY; SAVEPOINT s; SET TRANSACTION READ WRITE"))
        .isEqualTo("25001");
    assertThat(
            ann.failure(
                "ROLLBACK; BEGIN; SAVEPOINT s; SET transaction_isolation = 'repeatable read'"))
        .isEqualTo("25001");
    ann.run(
        "ROLLBACK TO s; SET TRANSACTION READ ONLY; RELEASE s; DELETE FROM t WHERE id = 1; COMMIT");
    assertThat(bob.run(IDS)).containsExactly("2");
  }

  @Test
  void aCursorThatWasCancelledDoesNotSeemToHaveEnded() throws SQLException {
    ann.run("BEGIN; DECLARE early CURSOR FOR TABLE t; SAVEPOINT s; SET statement_timeout = 300");
    assertThat(ann.failure(ENDLESS)).isEqualTo("57014");
    ann.run("ROLLBACK TO s");
    assertThat(ann.run("FETCH ALL FROM early")).containsExactlyInAnyOrder("1", "2");
    ann.run("DECLARE slow CURSOR FOR " + ENDLESS + "; SAVEPOINT s; SET statement_timeout = 300");
    assertThat(ann.failure("FETCH ALL FROM slow")).isEqualTo("57014");
    assertThat(ann.failure("ROLLBACK TO s; FETCH ALL FROM slow")).isEqualTo("34000");
  }

  @Test
  void onlyTheConflictsOfWhatIsUndoneGoWithIt() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("BEGIN; INSERT INTO t VALUES (3); SAVEPOINT s; DELETE FROM t WHERE id <= 2");
      bob.run("DELETE FROM t WHERE id = 2");
      assertThat(ann.failure(IDS)).isEqualTo("40001");
      ann.run("ROLLBACK TO s");
      assertThat(ann.run(IDS)).containsExactly("1", "3");
      ann.run("DELETE FROM t WHERE id = 1; SAVEPOINT s");
      bob.run("DELETE FROM t WHERE id = 1");
      assertThat(ann.failure(IDS)).isEqualTo("40001");
      assertThat(ann.failure("ROLLBACK TO s; COMMIT")).isEqualTo("40001");
    }
  }

  @Test
  @Tag("slow")
  void aLongLoopOfSmallWritesCanGoBack() throws SQLException {
    ann.run("BEGIN; CREATE TABLE u (id int, geom geometry)");
    List<String> unwanted = List.of("SELECT 1", "TRUNCATE u", "DELETE FROM u", "DROP TABLE u");
    for (int id = 1; id <= 900; id++) {
      String insert = "SAVEPOINT s; INSERT INTO u VALUES (%d, ST_Point(%<d %% 170, 1))";
      ann.run(insert.formatted(id) + "; RELEASE s");
      if (id % 225 == 0) {
        ann.run(insert.formatted(0) + "; ROLLBACK TO s; INSERT INTO u VALUES (0); ROLLBACK TO s");
        ann.run(unwanted.get(id / 225 % 4) + "; ROLLBACK TO s; RELEASE s");
      }
    }
    ann.run("COMMIT");
    assertThat(bob.run("SELECT id FROM u ORDER BY oid"))
        .isEqualTo(bob.run("SELECT generate_series(1, 900)"));
  }

  /** Each row is too large to be kept for sorting it again. */
  private void insertOneByOne() throws SQLException {
    ann.run("ALTER TABLE t ADD filling text DEFAULT repeat('x', 270000)");
    ann.run("BEGIN; SAVEPOINT first");
    for (int id = 3; id <= 300; id++) {
      ann.run("INSERT INTO t VALUES (" + id + "); SAVEPOINT s");
    }
  }

  @Test
  @Tag("slow")
  void afterVeryManySavepointsWhatAddedNoRowsToTheirTableIsStillUndone() throws SQLException {
    insertOneByOne();
    assertThat(ann.failure("INSERT INTO t VALUES (NULL)")).isEqualTo("23502");
    for (String unwanted : List.of("SELECT 1", "DELETE FROM t", "TRUNCATE t")) {
      ann.run("ROLLBACK TO s; " + unwanted);
    }
    ann.run("ROLLBACK TO s; COMMIT");
    assertThat(bob.run("SELECT count(*) FROM t")).containsExactly("300");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t VALUES (0)", "TRUNCATE t"})
  @Tag("slow")
  void testWritesAreUndoneHoweverMuchCameBefore(String unwanted) throws SQLException {
    insertOneByOne();
    for (int id = 301; id <= 302; id++) {
      ann.run(unwanted + "; ROLLBACK TO s; TABLE t LIMIT 1; ROLLBACK TO s");
      ann.run("INSERT INTO t VALUES (" + id + "); SAVEPOINT s");
    }
    ann.run("COMMIT");
    assertThat(bob.run("SELECT id FROM t WHERE length(filling) = 270000 ORDER BY oid"))
        .isEqualTo(bob.run("SELECT generate_series(1, 302)"));
  }

  /** JDBC's autosave sets one before each statement, and releases none. */
  @Test
  void testSavepointAmongThoseOfADriverIsKept() throws SQLException {
    goBackAmong("SAVEPOINT other;".repeat(2000));
  }

  @Test
  @KnownBug(name = "rollback-to-ends-the-connection", failsWith = "whole transaction")
  void testSavepointAmongThousandsOfOtherNamesIsKept() throws SQLException {
    goBackAmong(DIFFERENTLY_NAMED);
  }

  private void goBackAmong(String others) throws SQLException {
    ann.run("BEGIN; INSERT INTO t VALUES (3);" + others + "SAVEPOINT s; DELETE FROM t;" + others);
    ann.run("ROLLBACK TO s");
    ann.run("COMMIT");
    assertThat(bob.run(IDS)).containsExactly("1", "2", "3");
  }

  @Test
  void whatCannotBeUndoneEndsTheSession() throws SQLException {
    String others = DIFFERENTLY_NAMED;
    ann.run("BEGIN; DELETE FROM t;" + others + "SAVEPOINT s;" + others);
    assertThatThrownBy(() -> ann.run("ROLLBACK TO s")).hasMessageContaining("whole transaction");
    assertThatThrownBy(() -> ann.run("ROLLBACK")).isInstanceOf(SQLException.class);
    assertThat(bob.run(IDS)).containsExactly("1", "2");
  }

  @Test
  @Tag("slow")
  void testGoingBackNeedsNoCatalog() throws SQLException {
    try (TestCluster cluster = new TestCluster(3, 1);
        SqlClient client = new SqlClient(cluster.connect(1))) {
      client.run("CREATE TABLE t (id int)");
      client.run("BEGIN; INSERT INTO t VALUES (1); TABLE t; SAVEPOINT first");
      client.run("INSERT INTO t VALUES (2); SAVEPOINT s; INSERT INTO t VALUES (3)");
      cluster.kill("coordinator-2");
      cluster.kill("coordinator-3");
      assertThat(client.run("ROLLBACK TO s")).isEmpty();
    }
  }

  @Test
  @Tag("slow")
  void theFirstOfVeryManySavepointsIsKept() throws SQLException {
    insertOneByOne();
    ann.run("SAVEPOINT s;".repeat(1000) + "ROLLBACK TO first; INSERT INTO t VALUES (3); COMMIT");
    assertThat(bob.run(IDS)).containsExactly("1", "2", "3");
  }
}
