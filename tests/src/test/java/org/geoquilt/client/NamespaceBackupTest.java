package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schemas, indexes, and views whose tables have changed come back from a backup. */
@Tag("slow")
class NamespaceBackupTest extends RestoreFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE SCHEMA empty",
        "CREATE SCHEMA \"Odd\"\" one\"; CREATE TABLE \"Odd\"\" one\".t (id serial PRIMARY KEY);"
            + " INSERT INTO \"Odd\"\" one\".t DEFAULT VALUES; COMMENT ON COLUMN \"Odd\"\" one\".t.id IS 'x';"
            + " CREATE TABLE t AS SELECT 2 AS id",
        "CREATE SCHEMA a; CREATE TABLE a.b AS SELECT 1 AS n; CREATE TABLE \"a.b\" AS SELECT 2 AS n;"
            + " CREATE TABLE \"\"\"a\"\".\"\"b\"\"\" AS SELECT 3 AS n",
        "CREATE TABLE t (a int UNIQUE, \"B\" text, g geometry); CREATE UNIQUE INDEX ON t (a, \"B\");"
            + " CREATE INDEX ON t USING gist (g gist_geometry_ops_nd);"
            + " CREATE INDEX \"odd name\" ON t (lower(\"B\") DESC NULLS LAST, (a + -1)) INCLUDE (g)"
            + " WHERE a = ANY (ARRAY[1, 2]) AND \"B\" <> 'it''s'; ALTER TABLE t RENAME a TO \"select\"",
        "CREATE MATERIALIZED VIEW m AS SELECT 1 AS n; CREATE INDEX ON m (n)",
        "CREATE MATERIALIZED VIEW m AS SELECT 1 AS n, ST_MakeLine(ST_Point(1, 2)) AS track; CREATE UNIQUE INDEX ON m (n)",
        "CREATE TABLE pg_class AS SELECT 1 AS n; CREATE INDEX ON public.pg_class (n);"
            + " COMMENT ON TABLE public.pg_class IS 'x'"
      })
  void testDefinitionsAndRowsComeBack(String statements) throws Exception {
    sql.run(statements);
    List<String> before = trip.contents();
    List<String> indexes = sql.run("SELECT indexdef FROM pg_indexes ORDER BY 1");
    trip.run(backup);
    assertThat(trip.contents()).isEqualTo(before);
    assertThat(sql.run("SELECT indexdef FROM pg_indexes ORDER BY 1")).isEqualTo(indexes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME TO u; CREATE TABLE t AS SELECT 9 AS a, 9 AS b",
        "ALTER TABLE t RENAME TO w",
        "ALTER TABLE t RENAME TO pg_type",
        "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b",
        "ALTER TABLE t ADD c int DEFAULT 7",
        "CREATE SCHEMA s; ALTER TABLE t SET SCHEMA s; ALTER SCHEMA s RENAME TO \"S\"",
        "ALTER VIEW stars RENAME TO other; ALTER VIEW other RENAME TO stars; ALTER TABLE t RENAME b TO c"
      })
  void testViewsMeanTheSameAfterAChangeAndARestore(String change) throws Exception {
    sql.run(
        """
        CREATE TABLE t AS SELECT 1 AS a, 2 AS b;
        CREATE VIEW named AS SELECT t.a - b FROM t;
        CREATE VIEW stars AS TABLE t;
        CREATE VIEW twice AS SELECT x.a, y.q FROM ONLY public.t x LEFT JOIN t AS y (p, q) ON p = a;
        CREATE VIEW outside AS SELECT (SELECT c + a FROM t) FROM (SELECT 100 AS c) o;
        CREATE VIEW joined AS SELECT count(*) FROM t NATURAL JOIN (SELECT 1 AS a, 0 AS c) j;
        CREATE VIEW nested AS WITH w AS (SELECT 5 AS n) SELECT n + t.b + s.a FROM w, t, stars s
        """);
    String all = "SELECT * FROM named, stars, twice, outside, joined, nested";
    String expected = "-1|1|2|1|2|101|1|8";
    assertThat(sql.run(all)).containsExactly(expected);
    sql.run(change);
    assertThat(sql.run(all)).containsExactly(expected);
    trip.run(backup);
    assertThat(sql.run(all)).containsExactly(expected);
  }

  @Test
  void testFunctionsComeBackWithTheirViewsAndRights() throws Exception {
    sql.run(
        """
        CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 2 AS n, '8928308280fffff'::h3index AS cell;
        CREATE FUNCTION s."Half"(x double precision) RETURNS float8 RETURN x / 2;
        CREATE FUNCTION s.total() RETURNS bigint LANGUAGE sql AS 'SELECT sum(n) FROM s.t -- it''s all';
        CREATE VIEW s.v AS SELECT s."Half"(n), cell FROM s.t;
        REVOKE EXECUTE ON FUNCTION s.total FROM PUBLIC
        """);
    String definitions =
        "SELECT sql FROM system.definitions WHERE sql LIKE '%FUNCTION%' ORDER BY 1";
    List<String> before = sql.run(definitions);
    trip.run(backup);
    assertThat(sql.run("SELECT *, s.total() FROM s.v")).containsExactly("1|8928308280fffff|2");
    assertThat(sql.run(definitions)).hasSize(7).isEqualTo(before);
  }

  @Test
  void testFunctionComesBackWithItsCommentAndDefaults() throws Exception {
    String odd = "\"a.b\".\"O\"\"dd\"";
    sql.run(
        """
        CREATE FUNCTION f(a int, b text DEFAULT 'x') RETURNS text RETURN a || b;
        COMMENT ON FUNCTION f IS 'saved';
        CREATE SCHEMA "a.b";
        CREATE FUNCTION %1$s(geometry, name[], char(2), timestamptz) RETURNS int RETURN 1;
        COMMENT ON FUNCTION %1$s IS 'it''s odd'
        """
            .formatted(odd));
    String query =
        "SELECT f(1), description FROM pg_description JOIN pg_proc p ON p.oid = objoid ORDER BY 2";
    trip.run(backup);
    sql.run("DROP FUNCTION f; DROP SCHEMA \"a.b\" CASCADE");
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup).run();
      assertThat(sql.run(query)).containsExactly("1x|it's odd", "1x|saved");

      sql.run("COMMENT ON FUNCTION f IS 'later'");
      new Restore(connection, backup).run();
      assertThat(sql.run(query)).containsExactly("1x|it's odd", "1x|later");
    } finally {
      sql.run("DROP FUNCTION IF EXISTS f; DROP SCHEMA IF EXISTS \"a.b\" CASCADE");
    }
  }

  @Test
  void testSearchPathOfNeitherTheAuthorNorTheRestorerMatters() throws Exception {
    sql.run("CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 's'; CREATE TABLE t AS SELECT 'public'");
    sql.run("CREATE VIEW of_public AS TABLE t");
    sql.run("SET search_path = s; CREATE VIEW public.of_s AS TABLE t; RESET search_path");
    trip.backUp(backup);
    trip.empty();
    try (Connection connection = cluster.connect()) {
      new SqlClient(connection).run("SET search_path = s, public");
      new Restore(connection, backup).run();
    }
    assertThat(sql.run("SELECT * FROM of_public, of_s, t")).containsExactly("public|s|public");
  }
}
