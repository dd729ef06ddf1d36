package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.client.backup.Manifest;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks restores of a snapshot or a table into a cluster that has gone on since. */
class RestoreBesideOthersTest extends RestoreFixture {
  private void backUpWithSnapshot(String afterSnapshot) throws Exception {
    sql.run("CALL system.create_snapshot('s')");
    sql.run(afterSnapshot);
    trip.backUp(backup);
    sql.run("CALL system.release_snapshot('s')");
  }

  private List<String> restore(String snapshot, String... tables) throws Exception {
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add)
          .run(new RestoreSelection(Optional.ofNullable(snapshot), List.of(tables)));
    }
    return remarks;
  }

  @Test
  void testFunctionThatIsStillThereStopsNoRestore() throws Exception {
    sql.run(
        "CREATE SCHEMA s; CREATE FUNCTION s.one() RETURNS int RETURN 1; CREATE VIEW v AS SELECT s.one()");
    backUpWithSnapshot("DROP VIEW v");
    restore("s");

    assertThat(sql.run("TABLE v")).containsExactly("1");
  }

  @Test
  void testFunctionWithTheTablesNameIsNotTakenAlong() throws Exception {
    sql.run("CREATE TABLE nests (n int); CREATE SCHEMA s");
    sql.run("CREATE FUNCTION s.nests() RETURNS int RETURN 1");
    trip.backUp(backup);
    trip.empty();
    restore(null, "nests");

    assertThat(sql.run("SELECT name FROM system.definitions WHERE kind IN ('schema', 'function')"))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM t; ALTER TABLE t RENAME rare TO seldom  | 1
          ALTER TABLE t ADD later int; GRANT SELECT (later) ON t TO eve | 1
          GRANT SELECT (rare) ON t TO eve                     | 1
          GRANT SELECT (id) ON t TO eve WITH GRANT OPTION     | 1
          REVOKE SELECT (id) ON t FROM eve                    | 42501
          DELETE FROM t; ALTER POLICY common ON t USING (true) | 42501
          ALTER TABLE t DISABLE ROW LEVEL SECURITY            | 42501
          GRANT staff TO eve                | 42501
          CREATE POLICY more ON list USING (true)             | 42501
          GRANT USAGE ON SCHEMA s TO eve                      | 42501
          DROP TABLE t                                        | 42501
          """)
  void testSnapshotBringsTheRightsThatHeldBothThenAndAtTheBackup(String change, String seen)
      throws Exception {
    sql.run("DROP ROLE IF EXISTS eve, staff; CREATE ROLE eve; CREATE ROLE staff");
    sql.run(
        """
        CREATE TABLE t (id int, rare boolean); INSERT INTO t VALUES (1, false), (2, true);
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY common ON t USING (NOT rare);
        GRANT SELECT (id) ON t TO eve; CREATE TABLE list (id int); CREATE SCHEMA s
        """);
    backUpWithSnapshot(change);
    sql.run("DROP TABLE IF EXISTS t, list");
    restore("s");

    assertThat(sql.run("SELECT relrowsecurity FROM pg_class WHERE relname = 't'"))
        .containsExactly("t");
    try (SqlClient eve = new SqlClient(cluster.connect())) {
      eve.run("SET ROLE eve");
      String query = "SELECT id FROM t";
      assertThat(seen.equals("42501") ? List.of(eve.failure(query)) : eve.run(query))
          .containsExactly(seen);
      assertThat(eve.failure("SELECT rare FROM t")).isEqualTo("42501");
    }
  }

  @Test
  void testSnapshotGivesAGrantOptionOnlyIfItHeldOnBothDays() throws Exception {
    sql.run("DROP ROLE IF EXISTS ida; CREATE ROLE ida");
    sql.run(
        """
        CREATE SCHEMA s; CREATE TABLE s.t (id int); GRANT USAGE ON SCHEMA s TO ida;
        GRANT SELECT ON s.t TO ida; GRANT INSERT, DELETE ON s.t TO ida WITH GRANT OPTION""");
    backUpWithSnapshot(
        """
        GRANT SELECT ON s.t TO ida WITH GRANT OPTION; REVOKE GRANT OPTION FOR INSERT ON s.t FROM ida;
        GRANT USAGE ON SCHEMA s TO ida WITH GRANT OPTION""");
    trip.empty();
    restore("s");

    assertThat(
            sql.run(
                "SELECT privilege_type, is_grantable FROM information_schema.table_privileges WHERE grantee = 'ida'"))
        .containsExactlyInAnyOrder("SELECT|NO", "INSERT|NO", "DELETE|YES");
  }

  @Test
  void testTableWhosePolicyReadsAClosedOneIsClosedToo() throws Exception {
    sql.run("CREATE ROLE keepers");
    sql.run(
        """
        CREATE TABLE rare AS SELECT 2 AS id; ALTER TABLE rare ENABLE ROW LEVEL SECURITY;
        CREATE POLICY listed ON rare USING (true); CREATE POLICY kept ON rare TO keepers USING (true);
        CREATE TABLE t AS SELECT generate_series(1, 2) AS id; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY common ON t USING (id NOT IN (SELECT id FROM rare))
        """);
    trip.backUp(backup);
    sql.run("DROP TABLE t, rare");
    sql.run("DROP ROLE keepers");

    assertThat(restore(null, "rare", "t")).anyMatch(remark -> remark.contains("t would use rare"));
    try (SqlClient reader = new SqlClient(cluster.connect())) {
      reader.run("SET ROLE reader");
      assertThat(reader.run("TABLE t")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testViewThatReadsAClosedTableRunsAsItsReader(boolean ofSnapshot) throws Exception {
    sql.run("DROP ROLE IF EXISTS clerks, guards; CREATE ROLE clerks; CREATE ROLE guards");
    sql.run(
        """
        CREATE TABLE rare AS SELECT 2 AS id; ALTER TABLE rare ENABLE ROW LEVEL SECURITY;
        CREATE POLICY listed ON rare USING (true); CREATE POLICY kept ON rare TO clerks USING (true);
        CREATE TABLE t AS SELECT generate_series(1, 2) AS id; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE VIEW common AS SELECT id FROM t WHERE id NOT IN (SELECT id FROM rare);
        ALTER TABLE t OWNER TO guards; ALTER VIEW common OWNER TO guards
        """);
    sql.run("GRANT reader TO guards");
    backUpWithSnapshot("CREATE POLICY more ON rare USING (false)");
    sql.run("DROP VIEW common; DROP TABLE t, rare");
    sql.run("DROP ROLE clerks");
    restore(ofSnapshot ? "s" : null, "rare", "t", "common");

    try (SqlClient reader = new SqlClient(cluster.connect())) {
      reader.run("SET ROLE reader");
      assertThat(reader.run("TABLE common")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testMaterialisedViewOfAClosedListIsNotRefreshed(boolean ofSnapshot) throws Exception {
    sql.run("DROP ROLE IF EXISTS clerks, guards; CREATE ROLE clerks; CREATE ROLE guards");
    sql.run("GRANT reader TO guards");
    sql.run(
        """
        CREATE TABLE rare AS SELECT 2 AS id; ALTER TABLE rare ENABLE ROW LEVEL SECURITY;
        CREATE POLICY listed ON rare USING (true); CREATE POLICY kept ON rare TO clerks USING (true);
        CREATE TABLE t AS SELECT generate_series(1, 2) AS id; CREATE VIEW listed AS TABLE rare;
        CREATE MATERIALIZED VIEW common AS SELECT id FROM t EXCEPT TABLE rare;
        CREATE MATERIALIZED VIEW indirect AS SELECT id FROM t EXCEPT TABLE listed;
        CREATE MATERIALIZED VIEW own AS SELECT id FROM t EXCEPT TABLE rare;
        ALTER VIEW listed OWNER TO guards; ALTER MATERIALIZED VIEW common OWNER TO guards;
        ALTER MATERIALIZED VIEW indirect OWNER TO guards
        """);
    backUpWithSnapshot("CREATE POLICY more ON rare USING (false)");
    trip.empty();
    sql.run("DROP ROLE clerks");
    List<String> remarks =
        restore(ofSnapshot ? "s" : null, "rare", "t", "listed", "common", "indirect", "own");

    assertThat(sql.run("SELECT matviewname FROM pg_matviews")).containsExactly("own");
    assertThat(remarks).anyMatch(remark -> remark.contains("common would use rare"));
    sql.run("REFRESH MATERIALIZED VIEW own");
    assertThat(sql.run("TABLE common UNION TABLE indirect UNION TABLE own")).containsExactly("1");
  }

  @Test
  void testRefreshDoesNotReadAsTheAdministratorThroughAViewThatLostItsOwner() throws Exception {
    sql.run("CREATE ROLE leavers IN ROLE reader");
    sql.run(
        """
        CREATE TABLE t AS SELECT generate_series(1, 2) AS id; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY common ON t USING (id = 1);
        CREATE VIEW open AS TABLE t; ALTER VIEW open OWNER TO leavers;
        CREATE MATERIALIZED VIEW published AS TABLE open
        """);
    trip.backUp(backup);
    trip.empty();
    sql.run("DROP ROLE leavers");
    restore(null, "t", "open", "published");

    assertThat(sql.run("SELECT matviewname FROM pg_matviews")).isEmpty();
    assertThat(sql.run("TABLE published")).containsExactly("1");
  }

  @Test
  void testViewOfAListThatWasProtectedLaterRunsAsItsReader() throws Exception {
    sql.run("DROP ROLE IF EXISTS rangers; CREATE ROLE rangers; GRANT reader TO rangers");
    sql.run(
        """
        CREATE TABLE rare AS SELECT 2 AS id;
        CREATE TABLE t AS SELECT generate_series(1, 2) AS id; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE VIEW common AS SELECT id FROM t WHERE id NOT IN (SELECT id FROM rare);
        ALTER TABLE t OWNER TO rangers; ALTER VIEW common OWNER TO rangers
        """);
    backUpWithSnapshot(
        "ALTER TABLE rare ENABLE ROW LEVEL SECURITY; CREATE POLICY listed ON rare USING (true)");
    sql.run("DROP VIEW common; DROP TABLE t, rare");
    restore("s", "rare", "t", "common");

    try (SqlClient reader = new SqlClient(cluster.connect())) {
      reader.run("SET ROLE reader");
      assertThat(reader.run("TABLE common")).isEmpty();
    }
  }

  @Test
  void testTableComesBackBesideItsRenamedSelf() throws Exception {
    sql.run(
        """
        CREATE SCHEMA "A b"; SET search_path = "A b", public;
        CREATE TABLE t (id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY, geom geometry);
        CREATE INDEX ON t USING gist (geom); CREATE UNIQUE INDEX once ON t (n);
        GRANT USAGE ON SEQUENCE t_id_seq TO PUBLIC; INSERT INTO t DEFAULT VALUES""");
    trip.backUp(backup);
    sql.run("ALTER TABLE t RENAME TO spoilt; INSERT INTO spoilt DEFAULT VALUES");
    List<String> remarks = restore(null, "A b.t");

    assertThat(remarks).hasSize(2).anyMatch(remark -> remark.contains("called t_id_seq1"));
    assertThat(sql.run("INSERT INTO t DEFAULT VALUES RETURNING id, n")).containsExactly("2|2");
    assertThat(sql.run("INSERT INTO spoilt DEFAULT VALUES RETURNING id, n")).containsExactly("3|3");
    assertThat(sql.run("SELECT currval('t_id_seq'), currval('t_id_seq1')")).containsExactly("3|2");
    assertThat(sql.run("SELECT count(*) FROM pg_indexes WHERE tablename = 't'"))
        .containsExactly("3");
    assertThat(sql.run("SELECT has_sequence_privilege('public', 't_id_seq1', 'USAGE')"))
        .containsExactly("t");
    sql.run("RESET search_path");
  }

  @Test
  void testSnapshotLetsNoDroppedUserLogInAgain() throws Exception {
    sql.run("CREATE USER former PASSWORD 'secret' IN ROLE administrator");
    sql.run("CREATE TABLE t (n int); ALTER TABLE t OWNER TO former");
    backUpWithSnapshot("DROP TABLE t");
    sql.run("DROP USER former");
    sql.run("CREATE TABLE other (n int)");

    assertThat(restore("s")).singleElement().asString().contains("former");
    assertThat(
            sql.run(
                "SELECT rolname, rolcanlogin FROM pg_roles, pg_tables WHERE rolname = tableowner AND tablename = 't'"))
        .containsExactly("former|f");
  }

  @Test
  void testSnapshotGivesNoNumberAgainAfterALaterSetval() throws Exception {
    sql.run("CREATE TABLE t (id serial, n int); INSERT INTO t (n) VALUES (1), (2), (3)");
    backUpWithSnapshot("DELETE FROM t; SELECT setval('t_id_seq', 1)");
    trip.empty();
    restore("s");

    assertThat(sql.run("INSERT INTO t DEFAULT VALUES RETURNING id")).containsExactly("4");
  }

  /** Release 0.3 saved the sequences of a snapshot's dropped tables as if they were unused. */
  @Test
  void testSnapshotWhoseCountersWereLostGivesNoNumberAgain() throws Exception {
    sql.run(
        "CREATE TABLE t (id serial, down int GENERATED ALWAYS AS IDENTITY (INCREMENT -1), n int)");
    sql.run("INSERT INTO t (n) VALUES (1), (2), (3)");
    backUpWithSnapshot("DROP TABLE t");
    Manifest whole = Manifest.verified(backup).namedSnapshots().get("s");
    List<Manifest.Definition> unused =
        whole.definitions().stream()
            .map(
                each ->
                    new Manifest.Definition(
                        each.kind(), each.name(), each.sql().replace("3, true)", "1, false)")))
            .toList();
    Manifest spoiled = new Manifest(1, "", unused, whole.tables(), List.of());
    Files.delete(backup.resolve("manifest.json"));
    new Manifest(
            2,
            "",
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of("s", spoiled))
        .writeTo(backup);
    restore("s");

    assertThat(sql.run("INSERT INTO t DEFAULT VALUES RETURNING id, down")).containsExactly("4|-4");
  }

  @Test
  void testMaterialisedViewOverATableFunctionStaysOne() throws Exception {
    sql.run("CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 1 AS n");
    sql.run("CREATE FUNCTION s.f() RETURNS TABLE (n int) LANGUAGE sql AS 'SELECT n FROM s.t'");
    sql.run("CREATE MATERIALIZED VIEW s.m AS SELECT * FROM s.f()");
    trip.run(backup);
    sql.run("INSERT INTO s.t VALUES (2); REFRESH MATERIALIZED VIEW s.m");

    assertThat(sql.run("TABLE s.m")).hasSize(2);
  }

  /** Release 0.3 took name[] for text[], and so listed such a function. */
  @Test
  void testFunctionKeepsTheSignatureThatAnEarlierReleaseGaveIt() throws Exception {
    List<Manifest.Definition> definitions =
        List.of(
            new Manifest.Definition(
                "function",
                "may_read(text[])",
                "CREATE FUNCTION may_read(readers name[]) RETURNS boolean LANGUAGE sql AS 'SELECT current_user = ANY (readers)'"),
            new Manifest.Definition(
                "rights", "may_read(text[])", "ALTER FUNCTION may_read(text[]) OWNER TO geoquilt"));
    new Manifest(1, "", definitions, List.of(), List.of()).writeTo(backup);
    restore(null);

    assertThat(sql.run("SELECT may_read('{geoquilt}')")).containsExactly("t");
    sql.run("DROP FUNCTION may_read");
  }
}
