package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare questions about a session, its catalogs and its views, answered as by PostgreSQL. */
@Tag("slow")
class SmallAnswersTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String WITH_INDEX =
      "WITH i AS (SELECT indkey FROM pg_index WHERE indrelid = 't'::regclass) ";

  private static SqlClient client;

  @BeforeAll
  static void load() throws SQLException {
    client = new SqlClient(CLUSTER.connect());
    client.run("CREATE TABLE t (id serial PRIMARY KEY, g geometry(Point, 4326))");
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    CLUSTER.close();
  }

  @Test
  void theTemporarySchemaIsSearchedFirst() throws SQLException {
    String schemas = "SELECT current_schemas(true), current_schemas(false)";
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      assertThat(other.run(schemas)).containsExactly("{pg_catalog,public}|{public}");
      other.run("CREATE TEMP TABLE scratch (n int)");
      assertThat(other.run(schemas).getFirst())
          .matches("\\{pg_temp_[0-9]+,pg_catalog,public}\\|\\{public}");
    }
  }

  @Test
  void aSettingIsShownInItsUsualForm() throws SQLException {
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      other.run("SET default_transaction_read_only = true; SET statement_timeout = 90000");
      assertThat(other.run("SHOW transaction_read_only")).containsExactly("on");
      assertThat(other.run("SHOW ALL")).contains("statement_timeout|90s");
      assertThat(other.run("SELECT setting FROM pg_settings WHERE name = 'statement_timeout'"))
          .containsExactly("90000");
    }
  }

  @Test
  void twoUntypedArgumentsOfSubstringAreNoPositions() throws SQLException {
    assertThat(client.failure("SELECT substring('abcdef' FROM '2' FOR '1')")).isEqualTo("0A000");
    assertThat(
            client.run(
                "SELECT substring('abc', '2', 1), substring('abc', 2, '1'), substr('abc', '2', '1'), substring('abc', NULL, NULL)"))
        .containsExactly("b|b|b|");
  }

  /** A NULL would pass through {@code ST_SetSRID}, and be stored in place of each shape. */
  @Test
  void anUnknownColumnHasNoSrid() throws SQLException {
    assertThat(client.run("SELECT Find_SRID('public', 't', 'g'), Find_SRID('', 't', NULL) IS NULL"))
        .containsExactly("4326|t");
    assertThat(
            client.run(
                "SELECT Find_SRID(f_table_schema::text, f_table_name::text, f_geometry_column::text)"
                    + " FROM geometry_columns"))
        .containsExactly("4326");
    assertThat(client.failure("SELECT Find_SRID('public', 't', 'geom')")).isEqualTo("22023");
  }

  @Test
  void everyViewThatCanBeMadeCanBeRead() throws SQLException {
    client.run("CREATE VIEW v0 AS SELECT 7 AS n");
    for (int depth = 1; depth < 16; depth++) {
      client.run("CREATE VIEW v%d AS TABLE v%d".formatted(depth, depth - 1));
    }
    assertThat(client.run("TABLE v15")).containsExactly("7");
    assertThat(client.failure("CREATE VIEW v16 AS TABLE v15")).isEqualTo("54001");
  }

  @Test
  void theColumnsOfAnIndexAreAVectorThatStartsAtZero() throws SQLException {
    client.run("CREATE TABLE pair (a int, b int, c int, PRIMARY KEY (c, a))");
    String from = " FROM (SELECT indkey FROM pg_index WHERE indrelid = 'pair'::regclass) i(k)";
    assertThat(
            client.run(
                "SELECT k, k[0], k[1:], (k::int[])[1], array_upper(k, 1), 3 = ANY (k)" + from))
        .containsExactly("3 1|3|{1}|1|1|t");
    assertThat(client.run("SELECT unnest(k), generate_subscripts(k, 1)" + from))
        .containsExactly("3|0", "1|1");
  }

  @Test
  void anArrayKeepsTheBoundsOfAVector() throws SQLException {
    String keys = "SELECT indkey::int2[] FROM pg_index WHERE indrelid = 't'::regclass";
    assertThat(client.run("SELECT array_lower(k, 1) FROM (" + keys + ") i(k)"))
        .containsExactly("0");
    client.run("CREATE VIEW key_numbers (k) AS " + keys);
    assertThat(client.run("SELECT k[0], generate_subscripts(k, 1) FROM key_numbers"))
        .containsExactly("1|0");
    assertThat(client.run("SELECT i, k[i] FROM key_numbers, generate_subscripts(k, 1) i"))
        .containsExactly("0|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT array_lower((SELECT indkey::int[]), 1) FROM i",
        "SELECT array_lower(k, 1) FROM i, LATERAL (SELECT indkey::int[]) l(k)",
        "SELECT array_lower(max(indkey::int[]), 1) FROM i",
        "SELECT count(*) FROM i WHERE indkey NOT IN (TABLE i)",
        "SELECT count(*) FROM i WHERE json_build_object('k', indkey::int[]) IS NULL",
        "SELECT array_lower(k::int[], 1) FROM (TABLE i UNION TABLE i) u(k)",
        "SELECT array_lower(indkey[0:] || 5::int2, 1) - 1 FROM i"
      })
  void soDoesOneThatIsPassedOn(String query) throws SQLException {
    assertThat(client.run(WITH_INDEX + query)).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT array_lower(indkey || 5::int2, 1) FROM i",
        "SELECT indkey::int2[] FROM i",
        "SELECT indkey::int2[]::text FROM i",
        "SELECT indkey = ARRAY[1::int2] FROM i",
        "SELECT 1 WHERE ARRAY[1::int2] IN (SELECT indkey::int2[] FROM i)",
        "SELECT 1 FROM i WHERE NOT indkey::int2[] = ANY (SELECT ARRAY[1::int2])",
        "SELECT count(*) FROM (SELECT indkey::int[] FROM i UNION SELECT ARRAY[1]) u"
      })
  void whatNeedsTheBoundsInAValueIsRefused(String query) {
    assertThat(client.failure(WITH_INDEX + query)).isEqualTo("0A000");
  }

  @Test
  void aVectorIsStoredOnlyAsASlice() throws SQLException {
    client.run("CREATE TABLE slices AS " + WITH_INDEX + "SELECT indkey[0:] AS k FROM i");
    assertThat(client.run("SELECT k[1] FROM slices")).containsExactly("1");
    for (String write : List.of("CREATE TABLE vectors AS ", "INSERT INTO slices ")) {
      assertThat(client.failure(write + WITH_INDEX + "TABLE i")).isEqualTo("0A000");
    }
  }

  @Test
  void onlyWhatWasDeclaredSoIsAnIdentity() throws SQLException {
    String kind =
        "SELECT attidentity, atthasdef FROM pg_attribute WHERE attrelid = 'ids'::regclass AND attnum = 1";
    client.run("CREATE TABLE ids (n int GENERATED BY DEFAULT AS IDENTITY)");
    client.run("ALTER TABLE ids RENAME n TO m; INSERT INTO ids VALUES (5)");
    assertThat(client.run(kind)).containsExactly("d|f");
    client.run("DROP TABLE ids; CREATE TABLE ids (n bigserial)");
    assertThat(client.run(kind)).containsExactly("|t");
  }

  @Test
  void anUnknownColumnHasNoSequence() {
    assertThat(client.failure("SELECT pg_get_serial_sequence('t', 'ID')")).isEqualTo("42703");
    assertThat(client.failure("SELECT pg_get_serial_sequence('u', 'id')")).isEqualTo("42P01");
  }

  @Test
  void theSeparatorsOfAnotherLanguageAreNotKnown() throws SQLException {
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      other.run("SET lc_numeric = 'en_US.UTF-8'");
      assertThat(other.run("SELECT to_char(1234.5, 'FM9G999D9')")).containsExactly("1,234.5");
      assertThat(
              other.failure("SELECT set_config('lc_numeric', 'de_DE', true), to_char(1.5, '9D9')"))
          .isEqualTo("0A000");
      other.run("SET lc_numeric = 'de_DE.UTF-8'");
      assertThat(other.run("SELECT to_char(1234.5, 'FM9,999.9')")).containsExactly("1,234.5");
      assertThat(other.failure("SELECT to_char(1234.5, 'FM9G999D9')")).isEqualTo("0A000");
    }
  }

  @Test
  void aStoredRegclassJoinsWithAnOid() throws SQLException {
    client.run("CREATE TABLE chosen AS SELECT 't'::regclass AS r");
    assertThat(
            client.run(
                "SELECT relname FROM chosen JOIN pg_class c ON c.oid = r WHERE r = 't'::regclass"))
        .containsExactly("t");
    assertThat(client.run("SELECT relname FROM pg_class WHERE oid IN (TABLE chosen)"))
        .containsExactly("t");
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/Oslo, 2020-06-01, CEST cest",
    "Europe/London, 1970-01-15, BST bst",
    "America/Sao_Paulo, 2020-06-01, -03 -03",
    "Pacific/Guam, 1999-06-01, GST gst",
    "Pacific/Guam, 2020-06-01, ChST chst"
  })
  void aZoneHasItsAbbreviation(String zone, String day, String printed) throws SQLException {
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      other.run("SET TimeZone = '%s'".formatted(zone));
      assertThat(other.run("SELECT to_char('%s'::timestamptz, 'TZ tz')".formatted(day)))
          .containsExactly(printed);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH RECURSIVE r(n) AS (SELECT 'é'::name::text UNION TABLE r) SELECT upper(n) = 'é' FROM r",
        "SELECT upper(n) = 'é' FROM made",
        "SELECT upper(n) = 'é' FROM collated",
        "CREATE TEMP TABLE x AS TABLE collated; SELECT upper(n) = 'é' FROM x",
        "ALTER TABLE made RENAME n TO m; CREATE TEMP TABLE x (LIKE made); INSERT INTO x TABLE made; SELECT m !~* 'É' FROM x",
        "ALTER TABLE made ALTER n TYPE text; SELECT upper(n) = 'É' FROM made"
      })
  void aNameHasOnlyAsciiLettersEverywhere(String sql) throws SQLException {
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      other.run("CREATE TEMP TABLE made (n) AS SELECT 'é'::name::text");
      other.run("CREATE TEMP VIEW collated (n) AS SELECT 'é' COLLATE \"C\"");
      for (String step : Splitter.on("; ").split(sql)) {
        assertThat(other.run(step)).isEqualTo(step.contains("SELECT") ? List.of("t") : List.of());
      }
    }
  }

  @Test
  void aCastOfAnArrayLeavesTheCatalogsReadable() throws SQLException {
    client.run("CREATE TABLE rounded AS SELECT ARRAY[1.25]::numeric(4, 1)[] AS a");
    assertThat(client.run("TABLE rounded")).containsExactly("{1.3}");
    assertThat(
            client.run(
                "SELECT sql FROM system.definitions WHERE (kind, name) = ('table', 'rounded')"))
        .containsExactly("CREATE TABLE \"rounded\" (\"a\" numeric[])");
    assertThat(client.failure("CREATE TABLE declared (a numeric(4, 1)[])")).isEqualTo("0A000");
  }

  @Test
  void aDefinitionKeepsTheCollationOfAColumn() throws SQLException {
    client.run("CREATE TABLE dumped (n, t) AS SELECT 'é'::name::varchar(9), 'é'");
    String sql = client.run("SELECT sql FROM system.definitions WHERE name = 'dumped'").getFirst();
    client.run("DROP TABLE dumped");
    client.run("CALL system.define('table', 'dumped', '" + sql + "')");
    client.run("INSERT INTO dumped VALUES ('é', 'é')");
    assertThat(client.run("SELECT upper(n), upper(t) FROM dumped")).containsExactly("é|É");
  }

  @Test
  void aViewAndACommentKeepTheLettersOfAName() throws SQLException {
    client.run("CREATE VIEW letters (n, t) AS SELECT 'é'::name::text, 'é'");
    client.run("COMMENT ON VIEW letters IS 'é'");
    assertThat(
            client.run(
                """
                SELECT upper(n), upper(t), upper(description), upper(obj_description(objoid, 'pg_class'))
                FROM letters, pg_description WHERE objoid = 'letters'::regclass"""))
        .containsExactly("é|É|é|é");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT min(clock_timestamp()) < max(clock_timestamp()) FROM generate_series(1, 100000)",
        "SELECT clock_timestamp() > statement_timestamp() FROM (SELECT count(*) FROM t) q",
        "WITH w AS (SELECT clock_timestamp() AS at) SELECT a.at = b.at AND a.at > now() FROM w a, w b",
        "SELECT upper('é'::name) = 'é'",
        "SELECT 'É'::name !~* 'é'",
        "SELECT upper(n) = 'é' FROM (SELECT 'é'::name::text) q(n)",
        "SELECT initcap('éa'::name) = 'éA' AND 'É'::name NOT ILIKE 'é' AND 'A'::name ILIKE 'a'",
        "SELECT upper(relname::text || 'é') = 'Té' FROM pg_class WHERE relname = 't'",
        "SELECT upper('é'::name COLLATE \"default\") = 'É'",
        "SELECT indkey[indnatts - 1] IS NOT NULL FROM pg_index WHERE indrelid = 't'::regclass",
        "SELECT attidentity = '' FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum = 1",
        "SELECT (1, 2) BETWEEN (1, 1.5) AND (1, 2.5)",
        "SELECT ((1, NULL::int) BETWEEN (1, 1) AND (2, 3)) IS NULL",
        "SELECT (2, NULL) BETWEEN SYMMETRIC (3, 0) AND (1, 0)"
      })
  void holdsInPostgresql(String sql) throws SQLException {
    assertThat(client.run(sql)).containsExactly("t");
  }
}
