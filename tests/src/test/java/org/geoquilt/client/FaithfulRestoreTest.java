package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a cluster has accepted comes back from its backup as it was. */
class FaithfulRestoreTest extends RestoreFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE MATERIALIZED VIEW m AS SELECT n, ST_Point(n % 70, n / 70) FROM generate_series(1, 7000) n",
        "CREATE TABLE t AS SELECT n, ST_Point(sin(n), cos(n)) FROM generate_series(1, 7000) n;"
            + " DELETE FROM t WHERE n % 9 = 0; UPDATE t SET n = -n WHERE n % 5 = 0; INSERT INTO t VALUES (0)",
        "CREATE TABLE t AS SELECT max(c), array_agg(c) FROM (SELECT 'elm'::char(4) AS c) s",
        "CREATE TABLE t AS SELECT 1 AS a FROM generate_series(1, 3); ALTER TABLE t DROP a",
        "CREATE TABLE t AS SELECT FROM generate_series(1, 3); CREATE VIEW v AS SELECT FROM t;"
            + " CREATE MATERIALIZED VIEW m AS TABLE v",
        "CREATE TABLE a (n int); CREATE VIEW v AS SELECT 'a'::regclass::text;"
            + " CREATE TABLE d (o oid DEFAULT 'a'::regclass); ALTER TABLE a ADD b int",
        "CREATE TABLE t (a geometry, b geometry) WITH (tile_by = b); ALTER TABLE t SET (tile_by = a)",
        "CREATE TABLE t AS SELECT 1 AS \"*\", 2 AS \"constraint\", ARRAY[1] AS oid",
        "CREATE TABLE t (a int[] DEFAULT ARRAY[1, 2], b numeric(5, -2) DEFAULT -100); INSERT INTO t DEFAULT VALUES",
        "CREATE TABLE a_name_that_leaves_no_room_for_those_of_its_table_s_constraints"
            + " (a int PRIMARY KEY, b int UNIQUE CHECK (b > 0))",
        "CREATE TABLE t AS SELECT json_build_object(repeat('k', 51000), 1e1200) AS a,"
            + " ARRAY[json_build_array((repeat('[', 100) || repeat(']', 100))::json)] AS b",
        "CREATE TABLE t AS SELECT g, g AS h, ARRAY[g] AS i FROM (SELECT ST_Collect(ARRAY[(repeat('GEOMETRYCOLLECTION(', 64)"
            + " || 'POINT(3 4)' || repeat(')', 64))::geometry]) AS g) s; INSERT INTO t SELECT g FROM t; DELETE FROM t WHERE h IS NULL"
      })
  void oddTablesComeBack(String statements) throws Exception {
    sql.run(statements);
    List<String> before = trip.contents();
    trip.run(backup);
    assertThat(trip.contents()).isEqualTo(before);
  }

  @Test
  void rowsThatAreLoadedLaterComeAfterTheRestoredOnes() throws Exception {
    sql.run("CREATE TABLE t AS SELECT n, ST_Point(9 - n, n) FROM generate_series(1, 3) n");
    sql.run("INSERT INTO t VALUES (4, 'POINT(0 0)')");
    trip.run(backup);
    sql.run("INSERT INTO t VALUES (5, 'POINT(7 0)'); UPDATE t SET n = 6 WHERE n = 2");
    assertThat(sql.run("SELECT array_agg(n) FROM t")).containsExactly("{1,3,4,5,6}");
  }

  @Test
  void aCheckOfTheClockKeepsItsOldRowsAndGuardsNewOnes() throws Exception {
    sql.run("BEGIN");
    String moment = Quoting.literal(sql.run("SELECT now()").getFirst());
    sql.run(
        "CREATE TABLE t (due timestamptz CHECK (due >= now())); INSERT INTO t VALUES ("
            + moment
            + "); COMMIT");
    trip.run(backup);
    assertThat(sql.run("SELECT count(*) FROM t")).containsExactly("1");
    assertThat(sql.failure("INSERT INTO t VALUES (" + moment + ")")).isEqualTo("23514");
  }

  @Test
  void aCheckThatHoldsOnlyInItsWritersZoneKeepsItsRows() throws Exception {
    try (SqlClient east = new SqlClient(cluster.connect())) {
      east.run("SET TIME ZONE 'Asia/Tokyo'");
      east.run("CREATE TABLE t (at timestamptz, day date, CHECK (at::date = day))");
      east.run("INSERT INTO t VALUES ('2021-03-04 01:00', '2021-03-04')");
    }
    trip.run(backup);
    assertThat(sql.run("SELECT day FROM t")).containsExactly("2021-03-04");
  }

  @Test
  void generatedColumnsAreNotComputedAgain() throws Exception {
    sql.run("CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 7)");
    redefine("t", table -> table.withRules(List.of(new TableRule.Generated("b", "a + 1"))));
    trip.run(backup);
    sql.run("INSERT INTO t VALUES (2)");
    assertThat(sql.run("TABLE t ORDER BY a")).containsExactly("1|7", "2|3");
  }

  @Test
  void definitionsMayReadAParameterThatOtherSessionsLack() throws Exception {
    try (SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          """
          SET app.zone = 'east';
          CREATE TABLE t (n int, zone text DEFAULT current_setting('app.zone'));
          CREATE TABLE c (zone text CHECK (zone = current_setting('app.zone')));
          INSERT INTO t VALUES (1); INSERT INTO c VALUES ('east');
          CREATE VIEW v AS SELECT n FROM t WHERE zone = current_setting('app.zone');
          CREATE MATERIALIZED VIEW m AS TABLE v
          """);
      trip.run(backup);
      sql.run("INSERT INTO t VALUES (2, 'west'); ALTER TABLE t ALTER n SET DEFAULT 0");
      sql.copy("t", "3,west\n");
      assertThat(sql.failure("INSERT INTO t VALUES (4, DEFAULT)")).isEqualTo("42704");
      analyst.run("INSERT INTO t VALUES (5); REFRESH MATERIALIZED VIEW m");
      assertThat(analyst.run("TABLE m ORDER BY n")).containsExactly("1", "5");
    }
  }

  @Test
  void aViewKeepsTheTypesThatAnEarlierReleaseGaveIt() throws Exception {
    sql.run("CREATE TABLE t AS SELECT 'ash'::varchar(9) AS a");
    for (String kind : List.of("VIEW v", "MATERIALIZED VIEW m")) {
      sql.run("CREATE " + kind + " AS SELECT array_agg(a::text) AS all_a FROM t");
      boolean stored = kind.endsWith("m");
      TableRule rule = new TableRule.View("SELECT array_agg(a) FROM t", List.of("t"), stored, true);
      redefine(stored ? "m" : "v", view -> view.withRules(List.of(rule)));
    }
    assertThat(sql.run("TABLE v")).containsExactly("{ash}");
    trip.run(backup);
    sql.run("INSERT INTO t VALUES ('elm'); REFRESH MATERIALIZED VIEW m");
    assertThat(sql.run("SELECT *, pg_typeof(v.all_a)::text FROM v, m"))
        .containsExactly("{ash,elm}|{ash,elm}|text[]");
  }

  @Test
  void aRestoredViewCanBeReplaced() throws Exception {
    String view =
        "CREATE OR REPLACE VIEW v AS SELECT 1::numeric(5) AS n, NULL::geography(point) AS g";
    sql.run(view);
    trip.run(backup);
    sql.run(view);
  }

  @Test
  void aBoxKeepsAllItsDigitsAndItsCorners() throws Exception {
    String boxes =
        "SELECT Box2D(ST_Point(1 / 3e5::float8, 1e-300)) AS b UNION ALL SELECT ST_Expand('BOX(0 0,2 2)'::box2d, -5)";
    String corners = "SELECT ST_XMin(b), ST_YMax(b), b FROM %s s ORDER BY 1";
    List<String> computed = sql.run(corners.formatted("(" + boxes + ")"));
    sql.run("CREATE TABLE t AS " + boxes);
    assertThat(sql.run(corners.formatted("t"))).isEqualTo(computed);
    trip.run(backup);
    assertThat(sql.run(corners.formatted("t"))).isEqualTo(computed);
  }

  @Test
  void aRecursionKeepsAModifierOnlyIfItsStepDoes() throws Exception {
    String table =
        "CREATE TABLE %s AS WITH RECURSIVE r (s, n) AS (SELECT 'x'::varchar(2), 0"
            + " UNION ALL SELECT %s, n + 1 FROM r WHERE n < 3) TABLE r";
    sql.run(table.formatted("grown", "(s || 'x')::varchar") + ";" + table.formatted("kept", "s"));
    assertThat(sql.run("SELECT name FROM system.definitions WHERE sql LIKE '%varying(2)%'"))
        .containsExactly("kept");
    trip.run(backup);
    assertThat(sql.run("SELECT max(s) FROM grown")).containsExactly("xxxx");
  }

  @Test
  void aSumThatOutgrowsNumericIsNotStoredAsAnotherNumber() {
    assertThat(sql.failure("CREATE TABLE t AS SELECT sum(9e131071) FROM generate_series(1, 2)"))
        .isEqualTo("22003");
  }

  @Test
  void updatesCannotNestAShapeWithoutEnd() throws SQLException {
    sql.run("CREATE TABLE t AS SELECT 'POINT(1 1)'::geometry AS g");
    String deeper = "UPDATE t SET g = " + "ST_Collect(ARRAY[".repeat(40) + "g" + "])".repeat(40);
    for (int round = 0; round < 6; round++) {
      sql.run(deeper);
    }
    assertThat(sql.failure(deeper)).isEqualTo("54000");
    assertThat(sql.run("SELECT ST_NPoints(g) FROM t")).containsExactly("1");
  }

  @Test
  void definitionsThatFillSeveralCatalogTransactionsComeBackInOne() throws Exception {
    for (int view = 0; view < 6; view++) {
      sql.run("CREATE VIEW v%d AS SELECT length('%s')".formatted(view, "\u20ac".repeat(1_000_000)));
    }
    trip.run(backup);
    assertThat(sql.run("TABLE v0 UNION ALL TABLE v5")).containsExactly("1000000", "1000000");
  }

  @Test
  void anyParameterOfAnyUserComesBack() throws Exception {
    sql.run("CREATE USER odd PASSWORD 'secret'");
    try (Connection own =
        DriverManager.getConnection(cluster.url(1).replaceAll("\\?.*", ""), "odd", "secret")) {
      for (String name :
          List.of("\"a..b\"", "\".a.b.\"", "\"x\"\".\"\"y\"", "\"a..\"." + "b".repeat(63))) {
        new SqlClient(own).run("ALTER ROLE CURRENT_USER SET " + name + " = ' TO ''x'");
      }
    }
    List<String> before = trip.contents();
    trip.backUp(backup);
    sql.run("DROP USER odd");
    trip.restore(backup);
    assertThat(trip.contents()).isEqualTo(before);
    sql.run("DROP USER odd");
  }

  @Test
  void theDefaultsOfRolesDoNotStopARestore() throws Exception {
    sql.run("CREATE TABLE t AS SELECT 1");
    sql.run("ALTER ROLE ALL SET default_transaction_read_only = on");
    try {
      trip.run(backup);
    } finally {
      sql.run("ALTER ROLE ALL RESET ALL");
    }
    assertThat(sql.run("TABLE t")).containsExactly("1");
  }

  @Test
  void onlyAnAdministratorMayPassOverATablesRules() throws Exception {
    sql.run("CREATE USER lou PASSWORD 'secret' IN ROLE loader");
    sql.run("CREATE TABLE t (n int CHECK (n > 0))");
    try (Connection own =
        DriverManager.getConnection(cluster.url(1).replaceAll("\\?.*", ""), "lou", "secret")) {
      SqlClient lou = new SqlClient(own);
      assertThatThrownBy(() -> lou.copying().copyIn("COPY t FROM STDIN (FORMAT backup)"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
      assertThat(lou.failure("CALL system.define('table', 'u', 'CREATE TABLE u ()')"))
          .isEqualTo("42501");
    } finally {
      sql.run("DROP USER lou");
    }
  }

  /** As an earlier release may have left it. */
  private static void redefine(String name, UnaryOperator<Table> change) {
    try (Lease lease = cluster.catalog().openWrite()) {
      cluster
          .catalog()
          .update(
              lease,
              base -> new CatalogChange(base.withTable(change.apply(base.requireTable(name)))));
    }
  }
}
