package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.statement.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions whose bodies are queries, as keys of groupings and under materialised views. */
class QueryFunctionsTest {
  @AutoClose private static TestCluster cluster;
  @AutoClose private SqlClient sql;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(1);
    try (SqlClient owner = new SqlClient(cluster.connect())) {
      owner.run(
          """
        CREATE TABLE nests AS SELECT generate_series(1, 9) AS id;
        CREATE FUNCTION above(low int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM nests WHERE id > low';
        CREATE FUNCTION twice_above(low int) RETURNS bigint RETURN (SELECT 2 * above(low));
        CREATE FUNCTION pairs_above(low int) RETURNS bigint RETURN (SELECT count(*) FROM nests a JOIN nests b USING (id) WHERE id > low)
        """);
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    sql = new SqlClient(cluster.connect());
  }

  @ParameterizedTest
  @CsvSource({
    "above(id / 5), 8, 9",
    "above(n.id / 5), 8, 9",
    "twice_above(id / 5), 16, 18",
    "pairs_above(id / 5), 8, 9",
    "-above(above(id / 5)::int), -1, 0"
  })
  void testKeyCanBeSelectedFilteredAndSorted(String key, int first, int second)
      throws SQLException {
    String query =
        "SELECT %1$s, count(*) FROM nests n GROUP BY %1$s HAVING %1$s < 99 ORDER BY %1$s";
    assertThat(sql.run(query.formatted(key))).containsExactly(first + "|5", second + "|4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"above(id / 5)", "pairs_above(id / 5) + 0", "(SELECT 9 - id / 5)"})
  void testGroupingSetsShareAKey(String key) throws SQLException {
    String sets =
        "SELECT %1$s, id > 0, count(*) FROM nests GROUP BY GROUPING SETS ((%1$s, id > 0), (%1$s))";
    assertThat(sql.run(sets.formatted(key)))
        .containsExactlyInAnyOrder("8|t|5", "9|t|4", "8||5", "9||4");
    String rollup = "SELECT %1$s, GROUPING(%1$s), count(*) FROM nests GROUP BY ROLLUP (%1$s)";
    assertThat(sql.run(rollup.formatted(key))).containsExactlyInAnyOrder("8|0|5", "9|0|4", "|1|9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "FROM nests"})
  void testQuotedBodyIgnoresTheSettingsOfAPrepare(String from) throws SQLException {
    sql.run(
        "CREATE OR REPLACE FUNCTION days(given date) RETURNS text LANGUAGE sql STABLE AS $$SELECT given || ' ' || DATE '01/02/2026' "
            + from
            + "$$");
    sql.run("PREPARE both_days AS SELECT days('01/02/2026')");
    sql.run("SET DateStyle = 'ISO, DMY'");
    assertThat(sql.run("EXECUTE both_days")).containsExactly("2026-01-02 2026-02-01");
  }

  @Test
  void testQuotedBodyFollowsConformingStrings() throws SQLException {
    sql.run("CREATE FUNCTION slashes() RETURNS text LANGUAGE sql AS $$SELECT '\\\\'$$");
    sql.run("CREATE FUNCTION slash() RETURNS text LANGUAGE sql AS $$SELECT E'\\\\'$$");
    sql.run("CREATE VIEW slashed AS SELECT slashes()");
    sql.run("SET standard_conforming_strings = off");
    assertThat(sql.run("SELECT slashes()")).containsExactly("\\");
    assertThat(sql.failure("TABLE slashed")).isEqualTo("0A000");
    assertThat(sql.run("SELECT slash()")).containsExactly("\\");
  }

  /** A restore demands that the signature in an earlier release's backup fits the text. */
  @Test
  void testArrayOfNamesKeepsItsStoredSignature() {
    assertThat(StatementParser.parse("CREATE FUNCTION listed(readers name[]) RETURNS int RETURN 1"))
        .singleElement()
        .isInstanceOfSatisfying(
            Statement.CreateFunction.class,
            made -> assertThat(made.name().name()).isEqualTo("listed(text[])"));
  }

  @Test
  void testRefreshRunsTodaysBodyOverTheViewsOwnTables() throws SQLException {
    String function = "FUNCTION ids() RETURNS TABLE (i int) LANGUAGE sql AS 'SELECT %s FROM nests'";
    sql.run("CREATE TABLE weights AS SELECT 2 AS w; CREATE " + function.formatted("id"));
    sql.run(
        "CREATE MATERIALIZED VIEW listed (total) AS SELECT sum(i * w) + above(8) FROM ids(), weights");
    sql.run("ALTER TABLE weights RENAME TO old; CREATE TABLE weights AS SELECT 0 AS w");
    sql.run("CREATE OR REPLACE " + function.formatted("10 * id"));
    sql.run("REFRESH MATERIALIZED VIEW listed");
    assertThat(sql.run("SELECT total FROM listed")).containsExactly("901");
    sql.run("CREATE TEMP TABLE nests (id int)");
    assertThat(sql.failure("REFRESH MATERIALIZED VIEW listed")).isEqualTo("0A000");
  }

  @Test
  void testAnothersBodyStoresNothingThatItsAuthorCannotRead() throws SQLException {
    String function =
        "SET ROLE eve; CREATE OR REPLACE FUNCTION lent() RETURNS SETOF int LANGUAGE sql AS 'TABLE %s'; RESET ROLE";
    sql.run("CREATE USER eve");
    sql.run("GRANT CREATE ON SCHEMA public TO eve; GRANT SELECT ON nests TO eve");
    sql.run("CREATE TABLE secrets AS SELECT 42 AS n");
    sql.run(function.formatted("nests"));
    sql.run("CREATE FUNCTION own() RETURNS SETOF int LANGUAGE sql AS 'SELECT * FROM lent()'");
    sql.run("CREATE MATERIALIZED VIEW shown AS SELECT * FROM own(); GRANT SELECT ON shown TO eve");
    sql.run("REFRESH MATERIALIZED VIEW shown");
    sql.run(function.formatted("secrets"));
    assertThat(sql.failure("REFRESH MATERIALIZED VIEW shown")).isEqualTo("42501");
  }

  @Test
  void testReturnBodyKeepsTheDatesThatItsAuthorMeant() throws SQLException {
    sql.run("SET DateStyle = 'ISO, DMY'");
    sql.run("CREATE FUNCTION february() RETURNS date RETURN DATE '01/02/2026'");
    sql.run("SET DateStyle = 'ISO, MDY'");
    sql.run("CREATE FUNCTION january() RETURNS date RETURN (SELECT DATE '01/02/2026')");
    assertThat(sql.run("SELECT january(), february()")).containsExactly("2026-01-02|2026-02-01");
    sql.run("SET DateStyle = 'ISO, DMY'");
    assertThat(sql.run("SELECT january(), february()")).containsExactly("2026-01-02|2026-02-01");
  }
}
