package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.cluster.controller.LayerWatch;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionsTest {
  private static final TestCluster CLUSTER = new TestCluster(3);
  private static final String IDS = "SELECT id FROM plots ORDER BY id";

  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run(
        """
        DROP TABLE IF EXISTS plots, copies;
        CREATE TABLE plots (id integer NOT NULL, geom geometry(Geometry, 4326));
        INSERT INTO plots VALUES (1, 'POINT(1 1)'), (2, 'POLYGON((-9 -9, 9 -9, 9 9, -9 -9))')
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

  @Test
  void aReplacementIsSeenByItsAuthorAtOnceAndByOthersOnlyWhole() throws SQLException {
    ann.run("BEGIN; DELETE FROM plots WHERE id = 2");
    ann.copy("plots", "3,POINT(3 3)\n4,\n");
    ann.run("DELETE FROM plots WHERE id = 4");
    assertThat(ann.run(IDS)).containsExactly("1", "3");
    assertThat(bob.run(IDS)).containsExactly("1", "2");
    ann.run("COMMIT");
    assertThat(bob.run(IDS)).containsExactly("1", "3");

    ann.run("BEGIN; TRUNCATE plots; INSERT INTO plots VALUES (5, NULL); ROLLBACK");
    assertThat(ann.run(IDS)).containsExactly("1", "3");
  }

  @Test
  void tablesAreMadeAndFilledFromQueries() throws SQLException {
    ann.run("CREATE TABLE copies AS SELECT id * 10 AS id, geom FROM plots");
    ann.run("INSERT INTO copies SELECT id + 1, geom FROM copies");
    assertThat(
            bob.run(
                "SELECT c.id FROM copies c JOIN plots p ON ST_Intersects(p.geom, c.geom) WHERE p.id = 1 ORDER BY 1"))
        .containsExactly("10", "11", "20", "21");
  }

  @Test
  void statementsThatArriveTogetherFailTogether() throws SQLException {
    assertThat(ann.failure("CREATE TABLE copies (id int); DELETE FROM plots; SELECT 1 / 0"))
        .isEqualTo("22012");
    assertThat(ann.failure("SELECT * FROM copies")).isEqualTo("42P01");
    assertThat(ann.run(IDS)).containsExactly("1", "2");
  }

  @Test
  void aFailedBlockAcceptsOnlyItsEndAndCommitsNothing() throws SQLException {
    ann.run("BEGIN; SET application_name = 'doomed'; INSERT INTO plots VALUES (3, NULL)");
    assertThat(ann.failure("INSERT INTO plots VALUES (NULL, NULL)")).isEqualTo("23502");
    assertThat(ann.failure("SELECT 1")).isEqualTo("25P02");
    assertThat(ann.failure("END")).isEqualTo("40000");
    assertThat(ann.run(IDS)).containsExactly("1", "2");
    assertThat(ann.run("SHOW application_name")).doesNotContain("doomed");
  }

  @Test
  void nothingThatWasToBeUndoneIsEverCommitted() throws SQLException {
    ann.run("BEGIN; SAVEPOINT kept; RELEASE kept; SAVEPOINT undone; TRUNCATE plots");
    ann.run("ROLLBACK TO undone; END");
    assertThat(ann.run(IDS)).containsExactly("1", "2");
  }

  @Test
  void aBadRowLeavesNothingBehind() throws SQLException {
    String rows = "7,POINT(0 0)\n".repeat(10_000) + "8,\"LINESTRING(0 0,1 NaN)\"\n";
    assertThatThrownBy(() -> ann.copy("plots", rows + rows))
        .hasMessageContainingAll("not finite", "line 10001, column geom");
    assertThat(ann.failure("INSERT INTO plots VALUES (8, 'LINESTRING(0 0,1 NaN)')"))
        .isEqualTo("22023");
    assertThat(ann.run(IDS)).containsExactly("1", "2");
  }

  @Test
  void appendsNeverConflictButDeletesDo() throws SQLException {
    ann.run("BEGIN; INSERT INTO plots VALUES (3, NULL)");
    bob.run("INSERT INTO plots VALUES (4, NULL)");
    ann.run("COMMIT");
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("BEGIN; DELETE FROM plots WHERE id <= 2");
      bob.run("DELETE FROM plots WHERE id = 2");
      assertThat(ann.failure("COMMIT")).isEqualTo("40001");
    }
    assertThat(ann.run(IDS)).containsExactly("1", "3", "4");
  }

  @Test
  @Tag("slow")
  void aTruncationSparesLaterAppendsThoughTheTableIsDueForCompaction() throws SQLException {
    ann.run("BEGIN; TRUNCATE plots; INSERT INTO plots VALUES (5, NULL)");
    bob.run("INSERT INTO plots VALUES (3, NULL)");
    bob.run("CREATE TABLE copies AS SELECT * FROM plots");
    bob.run("INSERT INTO copies VALUES (4, NULL)");
    LayerWatch.awaitOneLayer(CLUSTER, "copies");

    ann.run("COMMIT");

    assertThat(bob.run(IDS)).containsExactly("3", "5");
    LayerWatch.awaitOneLayer(CLUSTER, "plots");
  }

  @Test
  void aTruncationFollowsACompactionSinceItsSnapshot() throws SQLException {
    bob.run("INSERT INTO plots VALUES (3, NULL)");
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE copies (id int)");
    LayerWatch.awaitOneLayer(CLUSTER, "plots");
    ann.run("TRUNCATE plots");
    bob.run("INSERT INTO plots VALUES (4, NULL)");

    ann.run("COMMIT");

    assertThat(bob.run(IDS)).containsExactly("4");
  }

  @Test
  @Tag("slow")
  void aLateTruncationRemovesEarlierLoadsIfItSeesThemAndOtherwiseFails() throws SQLException {
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO plots VALUES (5, NULL)");
    bob.run("INSERT INTO plots VALUES (3, NULL)");
    LayerWatch.awaitOneLayer(CLUSTER, "plots");
    assertThat(ann.failure("TRUNCATE plots")).isEqualTo("40001");
    assertThat(bob.run(IDS)).containsExactly("1", "2", "3");

    ann.run("ROLLBACK; BEGIN; INSERT INTO plots VALUES (5, NULL)");
    bob.run("INSERT INTO plots VALUES (4, NULL)");
    LayerWatch.awaitOneLayer(CLUSTER, "plots");
    ann.run("TRUNCATE plots; INSERT INTO plots VALUES (6, NULL); TRUNCATE plots");
    ann.run("INSERT INTO plots VALUES (7, NULL)");
    assertThat(ann.run(IDS)).containsExactly("7");

    ann.run("COMMIT");

    assertThat(bob.run(IDS)).containsExactly("7");
  }

  @Test
  void eachQueryOfAReaderSeesTheLatestLoadUnlessItAsksForOneSnapshot() throws SQLException {
    ann.run("BEGIN");
    assertThat(ann.run(IDS)).hasSize(2);
    bob.run("INSERT INTO plots VALUES (3, NULL)");
    assertThat(ann.run(IDS)).hasSize(3);
    ann.run("COMMIT");

    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY");
    assertThat(ann.run(IDS)).hasSize(3);
    bob.run("INSERT INTO plots VALUES (4, NULL)");
    assertThat(ann.run(IDS)).hasSize(3);
    assertThat(ann.failure("TRUNCATE plots")).isEqualTo("25006");
  }

  @Test
  void aCursorKeepsItsSnapshotAndEndsWithItsTransaction() throws SQLException {
    ann.run(
        "BEGIN; DECLARE brief CURSOR FOR " + IDS + "; DECLARE held CURSOR WITH HOLD FOR " + IDS);
    bob.run("TRUNCATE plots");
    assertThat(ann.run("FETCH 0 FROM brief")).isEmpty();
    assertThat(ann.run("FETCH 1 FROM brief")).containsExactly("1");
    ann.run("COMMIT");
    assertThat(ann.failure("FETCH ALL FROM brief")).isEqualTo("34000");
    assertThat(ann.run("FETCH ALL FROM held")).containsExactly("1", "2");
  }

  @Test
  void serialColumnsCountPastEveryValueThatWasGiven() throws SQLException {
    ann.run("CREATE TABLE copies (fid serial PRIMARY KEY, name text)");
    ann.copy("copies (name)", "a\nb\n");
    bob.run("INSERT INTO copies VALUES (10, 'c')");
    assertThat(ann.run("INSERT INTO copies (name) VALUES ('d') RETURNING fid"))
        .containsExactly("11");
    assertThat(ann.run("SELECT * FROM copies ORDER BY 1"))
        .containsExactly("1|a", "2|b", "10|c", "11|d");
  }

  @Test
  void aColumnThatBecomesSerialCountsPastTheValuesThatItHas() throws SQLException {
    ann.run("CREATE TABLE copies (fid int PRIMARY KEY, name text)");
    ann.run("INSERT INTO copies VALUES (1, 'a'), (7, 'b')");
    ann.run("ALTER TABLE copies ALTER COLUMN fid ADD GENERATED BY DEFAULT AS IDENTITY");
    bob.run("INSERT INTO copies (name) VALUES ('c')");
    assertThat(ann.run("SELECT * FROM copies ORDER BY 1")).containsExactly("1|a", "7|b", "8|c");
  }

  @Test
  void aKeyIsCheckedAgainstStoredRowsAndWithinALoad() throws SQLException {
    ann.run("CREATE TABLE keyed (fid serial PRIMARY KEY, a text, b int, UNIQUE (a, b))");
    ann.run("INSERT INTO keyed (a, b) VALUES ('x', 1), ('x', NULL), ('x', NULL)");
    assertThat(ann.failure("INSERT INTO keyed VALUES (2, 'y', 1)")).isEqualTo("23505");
    assertThat(ann.failure("INSERT INTO keyed VALUES (7, 'y', 1), (7, 'z', 1)")).isEqualTo("23505");
    assertThat(ann.failure("INSERT INTO keyed (a, b) VALUES ('x', 1)")).isEqualTo("23505");
    ann.run("DELETE FROM keyed WHERE fid = 2; INSERT INTO keyed VALUES (2, 'y', 1)");
    assertThat(ann.run("SELECT fid, a FROM keyed ORDER BY 1")).containsExactly("1|x", "2|y", "3|x");
  }

  @Test
  void ofTwoConcurrentLoadsOfOneKeyTheSecondToCommitFails() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("CREATE TABLE raced (fid serial PRIMARY KEY, name text)");
      ann.run("BEGIN; INSERT INTO raced (name) VALUES ('numbered')");
      bob.run("INSERT INTO raced VALUES (1, 'chosen')");
      assertThat(ann.failure("COMMIT")).isEqualTo("23505");

      ann.run("BEGIN; INSERT INTO raced VALUES (5, 'late')");
      bob.run("INSERT INTO raced VALUES (5, 'early')");
      assertThat(ann.failure("COMMIT")).isEqualTo("23505");

      ann.run("BEGIN; INSERT INTO raced VALUES (6, 'late')");
      bob.run("INSERT INTO raced VALUES (7, 'early')");
      ann.run("COMMIT");
      assertThat(ann.run("SELECT * FROM raced ORDER BY 1"))
          .containsExactly("1|chosen", "5|early", "6|late", "7|early");
    }
  }

  @Test
  void anAlterationAndAConcurrentLoadNeverLoseEachOthersWork() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("CREATE TABLE altered (n int); INSERT INTO altered VALUES (1)");
      ann.run("BEGIN; ALTER TABLE altered ALTER n TYPE bigint");
      bob.run("INSERT INTO altered VALUES (2)");
      assertThat(ann.failure("COMMIT")).isEqualTo("40001");

      bob.run("BEGIN; INSERT INTO altered VALUES (2)");
      ann.run("ALTER TABLE altered ADD UNIQUE (n)");
      assertThat(bob.failure("COMMIT")).isEqualTo("40001");

      bob.run("BEGIN; INSERT INTO altered VALUES (3)");
      ann.run("ALTER TABLE altered ADD COLUMN m int DEFAULT 7");
      assertThat(bob.failure("COMMIT")).isEqualTo("40001");
      assertThat(bob.run("SELECT * FROM altered ORDER BY 1")).containsExactly("1|7", "2|7");

      ann.run("BEGIN; ALTER TABLE altered ADD COLUMN k int DEFAULT 8");
      bob.run("INSERT INTO altered VALUES (3)");
      ann.run("COMMIT");
      assertThat(bob.run("SELECT * FROM altered ORDER BY 1"))
          .containsExactly("1|7|8", "2|7|8", "3|7|8");

      ann.run("DELETE FROM altered WHERE n > 1");
      ann.run("BEGIN; ALTER TABLE altered ADD COLUMN u int DEFAULT 9 UNIQUE");
      bob.run("INSERT INTO altered VALUES (4)");
      assertThat(ann.failure("COMMIT")).isEqualTo("23505");
    }
  }

  @Test
  void testSecondOfTwoUpdatesWithoutKeyFails() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)");
      ann.run("BEGIN; UPDATE counter SET n = n + 1");
      bob.run("UPDATE counter SET n = n + 10");
      assertThat(ann.failure("COMMIT")).isEqualTo("40001");
      assertThat(ann.run("TABLE counter")).containsExactly("10");
    }
  }

  @Test
  void aTemporaryTableIsItsSessionsAloneAndEndsWithIt() throws SQLException {
    try (SqlClient cat = new SqlClient(CLUSTER.connect())) {
      cat.run("CREATE TEMP TABLE scratch AS SELECT 1 AS n");
      assertThat(cat.run("TABLE scratch")).containsExactly("1");
      assertThat(bob.failure("TABLE scratch")).isEqualTo("42P01");
    }
    TestCluster.await(
        () ->
            CLUSTER.catalog().latest().tables().stream()
                .noneMatch(table -> table.name().endsWith("scratch")));
  }

  @Test
  void aTemporaryTableIsNeverMistakenForALastingOne() throws SQLException {
    ann.run("CREATE TEMP TABLE IF NOT EXISTS plots (id int); TRUNCATE plots");
    assertThat(bob.run(IDS)).containsExactly("1", "2");

    ann.run("CREATE TEMP TABLE copies (id int); CREATE TEMP TABLE IF NOT EXISTS copies (id int)");
    ann.run("ALTER TABLE copies ADD COLUMN n int");
    bob.run("CREATE TABLE copies (id int)");
    ann.run("INSERT INTO public.copies VALUES (1)");
    assertThat(bob.run("TABLE copies")).containsExactly("1");
    bob.run("DROP TABLE copies");
    assertThat(ann.run("TABLE copies")).isEmpty();
  }

  @Test
  void aNewValueMayNeitherRepeatNorDropRows() throws SQLException {
    String retype = "ALTER TABLE plots ALTER id TYPE bigint USING ";
    assertThat(ann.failure("UPDATE plots SET id = generate_series(8, 9)")).isEqualTo("0A000");
    assertThat(ann.failure("UPDATE plots SET geom = (ST_Dump(geom)).geom")).isEqualTo("0A000");
    assertThat(ann.failure(retype + "generate_series(2, id)")).isEqualTo("0A000");
    assertThat(ann.failure(retype + "unnest(ARRAY[id, id])")).isEqualTo("0A000");
    ann.run("UPDATE plots SET id = (SELECT sum(n) FROM generate_series(1, plots.id) n)");
    ann.run(retype + "id * 2");
    assertThat(ann.run(IDS)).containsExactly("2", "6");
  }

  @Test
  void noValueIsStoredButTheOneThatWasAskedFor() throws SQLException {
    String doubled =
        "CREATE TABLE copies (id serial, n int DEFAULT 5, d int GENERATED ALWAYS AS (n * 2) STORED)";
    assertThat(
            ann.failure(
                doubled + "; ALTER TABLE copies ADD e int GENERATED ALWAYS AS (d + 1) STORED"))
        .isEqualTo("0A000");
    ann.run(doubled + "; INSERT INTO copies VALUES (DEFAULT, DEFAULT)");
    assertThat(ann.failure("INSERT INTO copies (n) (VALUES (DEFAULT))")).isEqualTo("0A000");
    assertThat(ann.failure("UPDATE copies SET id = NULL")).isEqualTo("23502");
    assertThat(bob.run("SELECT concat_ws(' ', id, n, d) FROM copies")).containsExactly("1 5 10");
  }

  @Test
  void aRowWithoutColumnsIsRefused() {
    assertThat(ann.failure("CREATE TABLE bare (); INSERT INTO bare DEFAULT VALUES"))
        .isEqualTo("0A000");
  }

  @Test
  void aSettingThatCouldNotBeHonouredIsRefused() {
    assertThat(ann.failure("SET DateStyle TO German")).isEqualTo("0A000");
    assertThat(ann.failure("SET TIME ZONE 'Europe/Atlantis'")).isEqualTo("22023");
    assertThat(ann.failure("SELECT set_config('search_path', 'a b', false)")).isEqualTo("22023");
    assertThat(ann.failure("SET statement_timeout = 'soon'")).isEqualTo("22023");
    assertThat(ann.failure("SET geoquilt.load_lable = 'x'")).isEqualTo("42704");
  }

  @Test
  void testReadOnlyBlockWritesOnlyTemporaryTables() throws Exception {
    ann.run("CREATE TEMP TABLE scratch (id serial, n int)");
    ann.run(
        "BEGIN READ ONLY; INSERT INTO scratch (n) VALUES (1), (2); DELETE FROM scratch WHERE n = 1");
    ann.copy("scratch", "0,7\n");
    assertThat(ann.run("SELECT nextval('scratch_id_seq')")).containsExactly("3");
    ann.run("UPDATE scratch SET n = -n; COMMIT");
    assertThat(ann.run("TABLE scratch ORDER BY id")).containsExactly("0|-7", "2|-2");

    ann.run("CREATE SEQUENCE lasting");
    ann.run("CREATE TEMP TABLE numbered (id int DEFAULT nextval('lasting'))");
    ann.run("INSERT INTO numbered DEFAULT VALUES");
    ann.run("BEGIN READ ONLY; INSERT INTO numbered VALUES (1); COMMIT");
    for (String write :
        List.of(
            "DELETE FROM plots",
            "TRUNCATE scratch",
            "INSERT INTO numbered VALUES (50)",
            "INSERT INTO scratch (n) VALUES (nextval('lasting'))")) {
      assertThat(ann.failure("BEGIN READ ONLY; DELETE FROM scratch; " + write))
          .as(write)
          .isEqualTo("25006");
      ann.run("ROLLBACK");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"n int DEFAULT 2 CHECK (own.n > 0)", "n int DEFAULT nextval('own_id_seq')"})
  void testNewTableNamesItselfAndItsSequence(String column) throws SQLException {
    ann.run("BEGIN; CREATE TABLE own (id serial, " + column + "); ALTER TABLE own RENAME TO later");
    assertThat(ann.run("INSERT INTO later DEFAULT VALUES RETURNING *")).containsExactly("1|2");
  }
}
