package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the literals and parameters of a prepared statement mean. */
class PreparedValuesTest {
  @AutoClose private static TestCluster cluster;
  @AutoClose private SqlClient sql;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(1);
    try (SqlClient owner = new SqlClient(cluster.connect())) {
      owner.run(
          """
        CREATE TABLE fixes AS SELECT i, timestamptz '2026-01-01 00:00Z' + i * interval '1 hour' AS seen FROM generate_series(0, 47) i;
        CREATE TABLE permits AS SELECT timestamptz '2026-01-01 08:00Z' AS opened, date '2026-01-03' AS closed
        """);
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    sql = new SqlClient(cluster.connect());
  }

  @Test
  void testLiteralKeepsTheSettingsOfItsPrepare() throws SQLException {
    sql.run("SET TimeZone = 'UTC'; CREATE TEMP TABLE own AS TABLE fixes");
    sql.run("PREPARE purge AS DELETE FROM own WHERE seen < '2026-01-02 00:00'");
    sql.run("PREPARE days AS SELECT DATE '01/02/2026', $1::date, '01/02/2026'::text::date");
    sql.run("SET TimeZone = 'America/Lima'; SET DateStyle = 'ISO, DMY'");
    sql.run("EXECUTE purge");
    assertThat(sql.run("SELECT count(*) FROM own")).containsExactly("24");
    assertThat(sql.run("EXECUTE days('01/02/2026')"))
        .containsExactly("2026-01-02|2026-02-01|2026-02-01");
  }

  @Test
  void testViewsAndDefaultsIgnoreTheSettingsOfAPrepare() throws SQLException {
    sql.run("CREATE TEMP TABLE days (given date, usual date DEFAULT '01/02/2026')");
    sql.run("CREATE TEMP VIEW fixed AS SELECT DATE '03/04/2026' AS day");
    sql.run("SET DateStyle = 'ISO, DMY'");
    sql.run(
        "PREPARE put AS INSERT INTO days VALUES ('13/02/2026', DEFAULT), ((TABLE fixed), DEFAULT)");
    sql.run("SET DateStyle = 'ISO, MDY'; SET TimeZone = 'UTC'");
    sql.run("EXECUTE put");
    assertThat(sql.run("TABLE days"))
        .containsExactlyInAnyOrder("2026-02-13|2026-01-02", "2026-03-04|2026-01-02");
  }

  @ParameterizedTest
  @ValueSource(strings = {"? BETWEEN opened AND closed", "(?, 1) IN ((opened, 1), (closed, 1))"})
  void testParameterThatIsComparedTwiceHasOneType(String condition) throws SQLException {
    try (PreparedStatement query =
        sql.connection().prepareStatement("SELECT " + condition + " FROM permits")) {
      assertThat(valueOf(query, "2026-01-03 12:00")).isEqualTo("f");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          current_setting(?)                                       | text    | bytea_output | hex
          current_setting('no.such', ?) IS NULL                    | bool    | true         | t
          current_schemas(?)                                       | bool    | false        | {public}
          has_table_privilege('fixes', ?)                          | text    | SELECT       | t
          has_database_privilege('any', ?)                         | text    | CONNECT      | t
          'abc' LIKE ANY (?)                                       | _text   | {x%,a%}      | t
          (NULL::int = ALL (?)) IS NULL                            | _int4   | {1,4}        | t
          3 > ALL (?)                                              | _int4   | {1,4}        | f
          percentile_cont(?::float8[]) WITHIN GROUP (ORDER BY i)   | _float8 | {0.5,NULL,1} | {23.5,NULL,47}
          percentile_disc(?::float8[]) WITHIN GROUP (ORDER BY -i)  | _float8 | {0,0.5}      | {-47,-24}
          """)
  void testStatementIsDescribedWithoutItsValues(
      String item, String type, String value, String expected) throws SQLException {
    try (PreparedStatement query =
        sql.connection().prepareStatement("SELECT (" + item + ") FROM fixes")) {
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo(type);
      assertThat(valueOf(query, value)).isEqualTo(expected);
    }
  }

  private static String valueOf(PreparedStatement query, String untyped) throws SQLException {
    query.setObject(1, untyped, Types.OTHER);
    ResultSet rows = query.executeQuery();
    assertThat(rows.next()).isTrue();
    return rows.getString(1);
  }
}
