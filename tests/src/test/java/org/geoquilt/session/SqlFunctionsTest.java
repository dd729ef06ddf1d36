package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks how functions in SQL are inlined, and which uses of them are refused. */
class SqlFunctionsTest {
  private static TestCluster cluster;
  private static SqlClient sql;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(1);
    sql = new SqlClient(cluster.connect());
    sql.run(
        """
        CREATE TABLE nests AS SELECT i AS id, ST_Point(i, i) AS geom FROM generate_series(1, 9) i;
        CREATE FUNCTION near(a geometry, b geometry) RETURNS boolean STRICT RETURN ST_DWithin(a, b, 2);
        CREATE FUNCTION square(x float8) RETURNS float8 RETURN x * x;
        CREATE FUNCTION above(low float8) RETURNS bigint RETURN (SELECT count(*) FROM nests WHERE id > low);
        CREATE FUNCTION total(n int) RETURNS bigint LANGUAGE sql AS 'SELECT sum(n) FROM nests';
        CREATE FUNCTION nested_total(n int) RETURNS bigint RETURN (SELECT sum((SELECT n FROM nests WHERE id = 1)) FROM nests);
        CREATE FUNCTION any_nest() RETURNS int LANGUAGE sql AS 'SELECT id FROM nests ORDER BY random()'
        """);
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @Test
  void testJoinThroughAFunctionHasThePlanOfItsBody() throws SQLException {
    String join = "EXPLAIN SELECT count(*) FROM nests a JOIN nests b ON ";
    assertThat(sql.run(join + "near(a.geom, b.geom)"))
        .isEqualTo(sql.run(join + "ST_DWithin(a.geom, b.geom, 2)"));
  }

  @Test
  void testGroupByFunctionWhoseBodyIsAQuery() throws SQLException {
    assertThat(
            sql.run("SELECT above(id / 5), count(*) FROM nests GROUP BY above(id / 5) ORDER BY 1"))
        .containsExactly("8|5", "9|4");
  }

  @Test
  void testRefreshViewOverTableFunction() throws SQLException {
    sql.run("CREATE FUNCTION ids() RETURNS TABLE(i int) LANGUAGE sql AS 'SELECT id FROM nests'");
    sql.run("CREATE MATERIALIZED VIEW listed AS SELECT * FROM ids()");
    try {
      sql.run("REFRESH MATERIALIZED VIEW listed");
      assertThat(sql.run("SELECT count(*) FROM listed")).containsExactly("9");
    } finally {
      sql.run("DROP MATERIALIZED VIEW listed; DROP FUNCTION ids()");
    }
  }

  @Test
  void testParametersOfAStatementAreArguments() throws SQLException {
    try (PreparedStatement query =
        sql.connection().prepareStatement("SELECT square(?) + above(?)")) {
      assertThat(query.getParameterMetaData().getParameterTypeName(2)).isEqualTo("float8");
      query.setInt(1, 10);
      query.setInt(2, 7);
      ResultSet rows = query.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat(rows.getInt(1)).isEqualTo(102);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT square(random())",
        "SELECT above(random()) FROM nests",
        "SELECT total(t.id) FROM nests t",
        "SELECT nested_total(t.id) FROM nests t",
        "SELECT any_nest() FROM nests",
        "SELECT above(count(*)) FROM nests",
        "SELECT above(row_number() OVER ()) FROM nests",
        "CREATE FUNCTION f(id int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM nests WHERE id = id'",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT 1'",
        "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'DELETE FROM nests RETURNING id'",
        "CREATE FUNCTION st_area(int) RETURNS int RETURN 1",
        "CREATE VIEW v AS SELECT above(1)",
        "CREATE TABLE t (n float8 CHECK (square(n) > 1))",
        "CREATE TABLE t (n float8 DEFAULT square(2))"
      })
  void testUseThatCannotBeInlinedFaithfullyIsRefused(String statement) {
    assertThat(sql.failure(statement)).isEqualTo("0A000");
  }

  @Test
  void testNamedOrOmittedArgumentsNeverReachAnotherOverload() throws SQLException {
    sql.run(
        """
        CREATE FUNCTION reach(metres float8) RETURNS text RETURN 'metres';
        CREATE FUNCTION reach(cells int) RETURNS text RETURN 'cells';
        CREATE FUNCTION half(n float8) RETURNS text RETURN 'real';
        CREATE FUNCTION half(n int) RETURNS text RETURN 'whole';
        CREATE FUNCTION pad(n int, width float8 DEFAULT 2) RETURNS text RETURN 'default';
        CREATE SCHEMA later;
        CREATE FUNCTION later.pad(n int, width int) RETURNS text RETURN 'later';
        SET search_path = public, later
        """);
    try {
      assertThat(sql.failure("SELECT reach(metres => 5)")).isEqualTo("0A000");
      assertThat(sql.failure("SELECT pad(1)")).isEqualTo("0A000");
      assertThat(sql.run("SELECT half(n => 1), half(n => 1.5), reach(5), public.pad(1), pad(1, 2)"))
          .containsExactly("whole|real|cells|default|later");
    } finally {
      sql.run("RESET search_path");
    }
  }

  @Test
  void testBodyCannotChangeItsCallersSession() {
    assertThat(
            sql.failure(
                "CREATE FUNCTION f() RETURNS text RETURN set_config('role', 'none', false)"))
        .isEqualTo("42501");
  }

  @Test
  void testRecursionIsRefused() {
    assertThat(sql.failure("CREATE FUNCTION f(n int) RETURNS int RETURN f(n - 1)"))
        .isEqualTo("54001");
    assertThat(sql.failure("CREATE FUNCTION f() RETURNS int RETURN (SELECT f())"))
        .isEqualTo("54001");
  }
}
