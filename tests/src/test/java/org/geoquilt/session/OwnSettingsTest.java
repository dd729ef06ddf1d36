package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parameters that an application names, and the one that changes how strings are read. */
class OwnSettingsTest {
  @AutoClose private static TestCluster cluster;
  @AutoClose private SqlClient sql;

  @BeforeAll
  static void start() {
    cluster = new TestCluster(1);
  }

  @BeforeEach
  void connect() throws SQLException {
    sql = new SqlClient(cluster.connect());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; SET LOCAL app.region = 'north'; COMMIT",
        "BEGIN; SET app.region = 'north'; ROLLBACK",
        "BEGIN; SAVEPOINT s; SET app.region = 'north'; ROLLBACK TO s",
        "SELECT set_config('app.region', 'north', true)",
        "SET app.region = 'north'; RESET ALL"
      })
  void testNameOutlivesItsValue(String steps) throws SQLException {
    assertThat(sql.failure("SHOW app.region")).isEqualTo("42704");
    sql.run(steps);
    assertThat(sql.run("SELECT current_setting('app.region', true) = ''")).containsExactly("t");
    assertThat(sql.run("SHOW app.region")).containsExactly("");
  }

  @Test
  void testNamesWithoutValuesCountTowardsTheLimit() throws SQLException {
    String names = "SELECT set_config('a.%s' || i, '', true) FROM generate_series(1, 300) i";
    sql.run(names.formatted("b"));
    sql.run(names.formatted("b"));
    assertThat(sql.failure(names.formatted("c"))).isEqualTo("54000");
  }

  /** The scripts of GDAL's PGDump begin so. */
  @Test
  void testBackslashesEscapeWhileStringsDoNotConform() throws SQLException {
    sql.run("SET standard_conforming_strings = OFF");
    assertThat(sql.run("SHOW standard_conforming_strings")).containsExactly("off");
    sql.run("CREATE TEMP TABLE paths (given text, usual text DEFAULT 'c\\\\d')");
    sql.run("INSERT INTO paths VALUES ('a\\\\b\\'s')");
    sql.run("PREPARE put AS INSERT INTO paths VALUES ($1)");
    sql.run("EXECUTE put('e\\\\f')");
    sql.run("RESET standard_conforming_strings");
    sql.run("INSERT INTO paths VALUES ('g\\\\h')");
    assertThat(sql.run("TABLE paths ORDER BY 1"))
        .containsExactly("a\\b's|c\\d", "e\\f|c\\d", "g\\\\h|c\\d");
    assertThat(sql.failure("ALTER ROLE ALL SET standard_conforming_strings = off"))
        .isEqualTo("0A000");
  }

  @Test
  void testAllIdentifiersAreQuotedOnRequest() throws SQLException {
    sql.run("SET quote_all_identifiers = true");
    assertThat(
            sql.run(
                "SELECT quote_ident(n), format('%s', 1) FROM (VALUES ('a'), ('b\"'::name)) v (n) ORDER BY n"))
        .containsExactly("\"a\"|1", "\"b\"\"\"|1");
    assertThat(sql.failure("SELECT format('%I', 'a')")).isEqualTo("0A000");
    sql.run("RESET quote_all_identifiers");
    assertThat(sql.run("SELECT quote_ident('a'), format('%I', 'a')")).containsExactly("a|a");
  }
}
