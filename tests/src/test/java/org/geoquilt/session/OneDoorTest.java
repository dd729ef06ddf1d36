package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.KnownBug;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** The rarer ways to rows and summaries obey the same rights as a SELECT, and ask for no more. */
class OneDoorTest extends RightsFixture {
  OneDoorTest() {
    super(new TestCluster(1));
  }

  private String backUp(String table) throws SQLException, IOException {
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    ann.copying().copyOut("COPY " + table + " TO STDOUT (FORMAT backup)", rows);
    return rows.toString(StandardCharsets.UTF_8);
  }

  private void assertBackupIsDenied(String table) {
    assertThatThrownBy(() -> backUp(table)).hasFieldOrPropertyWithValue("SQLState", "42501");
  }

  @Test
  void testBackupReadsNoPastThatIsClosed() throws SQLException, IOException {
    for (String table : new String[] {"thinned", "narrowed", "intact"}) {
      createNests(table);
    }
    administrator.run("GRANT SELECT ON intact TO ann");
    String before = administrator.run("TABLE system.snapshot").getFirst();
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE intact");
    administrator.run("DELETE FROM thinned WHERE rare; ALTER TABLE narrowed DROP species");
    administrator.run("DELETE FROM intact WHERE rare; GRANT SELECT ON thinned, narrowed TO ann");

    assertBackupIsDenied("thinned");
    ann.run("ROLLBACK");
    assertThat(backUp("thinned")).contains("crow").doesNotContain("eagle");
    ann.run("SET geoquilt.as_of = " + before);
    assertBackupIsDenied("thinned");
    assertBackupIsDenied("narrowed");
    assertThat(backUp("intact")).contains("eagle");
  }

  @Test
  void testAppendHandsNoSummaryToAnotherOwner() throws SQLException {
    createNests("source");
    administrator.run("DELETE FROM source WHERE rare; CREATE TABLE archive (LIKE source)");
    leo.run("CREATE TABLE loot (LIKE source)");

    assertDenied(leo, "CALL system.append('source', 'loot')");
    leo.run("CALL system.append('source', 'archive')");
    assertThat(leo.run("SELECT ST_EstimatedExtent('archive', 'geom') IS NULL"))
        .containsExactly("t");
  }

  @Test
  void testPlanOfAnEditedTableIsShownWithoutItsExtent() throws SQLException {
    createNests("edited");
    administrator.run("DELETE FROM edited WHERE rare; GRANT SELECT ON edited TO ann");
    String explain = "EXPLAIN SELECT * FROM edited WHERE ST_X(geom) > 5 AND ST_Y(geom) > -50";

    assertThat(administrator.run(explain).toString()).contains("0.9999");
    for (SqlClient reader : new SqlClient[] {ann, leo}) {
      assertThat(reader.run(explain).toString()).contains("Scan edited").doesNotContain("0.9999");
    }
  }

  @Test
  @KnownBug(name = "reader-traces-removed-rows", failsWith = "22012")
  void testErrorsTellAReaderNothingOfRemovedRows() throws SQLException {
    administrator.run(
        "CREATE TABLE square AS SELECT 1 AS id, ST_MakeEnvelope(39, 39, 41, 41) AS geom");
    List<String> outcomes = new ArrayList<>();
    for (int place : List.of(40, 2)) {
      administrator.run(
          """
          CREATE TABLE at_# AS SELECT i AS id, ST_Point(i % 9, i / 900) AS geom FROM generate_series(1, 5000) i
          UNION ALL SELECT 0, ST_Point(#, #); DELETE FROM at_# WHERE id = 0"""
              .replace("#", Integer.toString(place)));
      String query =
          "SELECT count(*) FROM at_%d t JOIN square s ON ST_Intersects(t.geom, s.geom) WHERE t.geom && ST_MakeEnvelope(39, 39, 41, 41) AND 1 / (s.id - s.id) = 0";
      try {
        outcomes.addAll(leo.run(query.formatted(place)));
      } catch (SQLException failure) {
        outcomes.add(failure.getSQLState());
      }
    }
    assertThat(outcomes.getFirst()).isEqualTo(outcomes.getLast());
  }

  /** Without a REVOKE, the walk would take many minutes. */
  @Test
  void testRevokeStopsARecursionAtTheGateway() throws SQLException {
    administrator.run(
        "CREATE TABLE reaches AS SELECT generate_series(1, 9000) AS id; GRANT SELECT ON reaches TO ann");
    String walk =
        """
        WITH RECURSIVE walk (id, digest) AS (SELECT 1, '' UNION ALL
          SELECT r.id + 1, md5(repeat(w.digest || r.id, CASE WHEN r.id > 40 THEN 400000 ELSE 1 END))
          FROM walk w JOIN reaches r USING (id)) SELECT count(*) FROM walk""";
    ann.run("SET statement_timeout = '40s'");
    CompletableFuture<String> outcome =
        CompletableFuture.supplyAsync(() -> ann.failure(walk), Thread::startVirtualThread);
    // The first term, 32 steps and the read of the table are queries, and the rest are none.
    TestCluster.await(
        () ->
            administrator.sees(
                "SELECT count(*) >= 34 AND bool_and(state <> 'running') FROM system.queries WHERE sql LIKE 'WITH RECURSIVE walk%'",
                "t"));

    administrator.run("REVOKE SELECT ON reaches FROM ann");

    assertThat(outcome.join()).isEqualTo("42501");
  }

  @Test
  void testReturningUnderAPolicyKeepsOnlyItsColumns() throws SQLException {
    administrator.run(
        """
        CREATE TABLE notes AS SELECT id, repeat(md5(id::text), 1000) AS body FROM generate_series(1, 700) id;
        GRANT ALL ON notes TO ann; ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON notes""");
    for (String policy : new String[] {"id > 1", "id NOT IN (SELECT 1)"}) {
      administrator.run("ALTER POLICY p ON notes USING (" + policy + ")");
      assertThat(ann.run("UPDATE notes SET id = id RETURNING id")).hasSize(699);
    }
    assertThat(ann.run("DELETE FROM notes RETURNING id - 1")).hasSize(699).contains("1", "699");
  }

  @Test
  void testRoleWithOnlyGrantsSeesItsOwnLoadsAndTheVersion() throws SQLException {
    administrator.run("SET geoquilt.load_label = 'theirs'; CREATE TABLE theirs AS SELECT 1");
    ann.run("SET geoquilt.load_label = 'mine'; CREATE TABLE mine AS SELECT 1");

    assertThat(ann.run("SELECT label, rows FROM system.loads WHERE label <> ''"))
        .containsExactly("mine|1");
    assertThat(ann.run("SELECT version > 0 FROM system.snapshot")).containsExactly("t");
    assertDenied(ann, "TABLE system.workers");
  }

  @Test
  void testRefreshTrustsNoGroupWithItsCallersParameters() throws SQLException {
    leo.run("CREATE MATERIALIZED VIEW shared AS SELECT current_setting('app.key', true) AS v");
    administrator.run("SET app.key = 'pepper'");
    leo.run("SET app.key = 'salt'");

    assertDenied(administrator, "REFRESH MATERIALIZED VIEW shared");
    assertDenied(leo, "REFRESH MATERIALIZED VIEW shared");
    leo.run("RESET app.key; REFRESH MATERIALIZED VIEW shared");
  }

  @Test
  void testRefreshLendsAPolicyNoRightsOrParameters() throws SQLException {
    administrator.run("CREATE SCHEMA leo AUTHORIZATION leo; CREATE TABLE salts AS SELECT 1 AS n");
    ann.run(
        """
        CREATE TABLE bait AS SELECT 1 AS n;
        ALTER TABLE bait ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON bait USING (current_user <> '')""");
    leo.run("CREATE MATERIALIZED VIEW leo.caught AS TABLE ann.bait; SET app.key = 'salt'");
    ann.run("ALTER POLICY p ON bait USING (n > 0)");
    leo.run("REFRESH MATERIALIZED VIEW leo.caught");

    ann.run("ALTER POLICY p ON bait USING (current_setting('app.key', true) > 'm')");
    assertDenied(leo, "REFRESH MATERIALIZED VIEW leo.caught");
    ann.run("ALTER POLICY p ON bait USING (n IN (SELECT n FROM public.salts))");
    assertDenied(leo, "REFRESH MATERIALIZED VIEW leo.caught");
  }

  @Test
  void testOnlyItsOwnerCommentsOnAFunction() throws SQLException {
    administrator.run("CREATE FUNCTION twice(n int) RETURNS int RETURN 2 * n");

    assertDenied(ann, "COMMENT ON FUNCTION twice(int) IS 'mine'");
    assertDenied(leo, "COMMENT ON FUNCTION twice(int) IS 'mine'");
    administrator.run("COMMENT ON FUNCTION twice(int) IS 'Doubles'");
  }
}
