package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare forms of SQL, with the answers that PostgreSQL gives. */
class SmallDifferencesTest {
  @AutoClose private static TestCluster cluster;
  @AutoClose private SqlClient sql;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    try (SqlClient owner = new SqlClient(cluster.connect())) {
      owner.run(
          "CREATE TABLE plots AS SELECT i AS id, 0.5 AS share, ST_Point(i % 2, 0) AS geom FROM generate_series(1, 60) i");
      owner.run(
          """
          CREATE FUNCTION draw() RETURNS float8 RETURN random();
          CREATE FUNCTION lucky(share numeric) RETURNS boolean RETURN draw() < share""");
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    sql = new SqlClient(cluster.connect());
  }

  /** A row of the sampled side has all its 30 partners, or none. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "plots a JOIN plots b ON a.id % 2 = b.id % 2 AND random() < a.share",
        "plots b JOIN plots a ON ST_Intersects(a.geom, b.geom) AND random() < a.share",
        "plots b LEFT JOIN plots a ON ST_Intersects(a.geom, b.geom) AND random() < a.share",
        "plots a RIGHT JOIN plots b ON ST_Intersects(a.geom, b.geom) AND random() < a.share",
        "plots a JOIN generate_series(1, 30) b ON random() < a.share",
        "plots a JOIN plots b ON a.geom && b.geom WHERE ST_X(ST_Centroid(ST_GeneratePoints(ST_MakeEnvelope(0, 0, 1, a.id), 1))) < 0.5",
        "plots a JOIN plots b ON a.id % 2 = b.id % 2 WHERE lucky(a.share)",
        "plots a JOIN plots b ON a.id % 2 = b.id % 2 WHERE random() < (SELECT c.share FROM plots c WHERE c.id = a.id)",
        "plots a JOIN plots b ON a.id % 2 = b.id % 2 WHERE (SELECT random() < a.share)",
        "(SELECT x.id, x.share + 0 AS share FROM plots x, plots b WHERE x.id % 2 = b.id % 2) a WHERE random() < a.share",
        "plots b, plots a, plots c WHERE a.id % 2 = b.id % 2 AND c.id = b.id AND random() < a.share"
      })
  void testVolatileConditionOnOneSideIsAskedOnceForEachOfItsRows(String join) throws SQLException {
    assertThat(sql.run("SELECT count(*) FROM " + join + " GROUP BY a.id"))
        .containsOnly("30")
        .hasSizeLessThan(60);
  }

  @Test
  void testUnknownFunctionInFromIsReportedBeforeItsColumns() {
    assertThat(sql.failure("SELECT s.id FROM nosuch(1) s")).isEqualTo("42883");
    assertThat(sql.failure("SELECT id FROM (SELECT 1 AS a) t, nosuch(t.a)")).isEqualTo("42883");
    assertThat(sql.failure("SELECT s.id FROM generate_series(1, 2) s")).isEqualTo("42703");
    assertThat(sql.failure("SELECT s.id FROM current_setting('TimeZone') s")).isEqualTo("42703");
    assertThat(sql.failure("SELECT s.id FROM format_type(23, 1) s")).isEqualTo("42703");
  }

  @Test
  void testVolatileConditionWithoutColumnsIsAskedForEachPair() throws SQLException {
    assertThat(
            sql.run(
                "SELECT DISTINCT count(*) FROM plots a JOIN plots b ON random() < 0.5 GROUP BY a.id"))
        .hasSizeGreaterThan(1);
  }

  @Test
  void testRecursionThatReadsItselfTwiceIsRefused() {
    assertThat(
            sql.failure(
                "WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT a.n + b.n FROM r a, r b WHERE a.n < 4) TABLE r"))
        .isEqualTo("42P19");
  }

  /**
   * PostgreSQL rejects these. But earlier releases stored them, and every backup parses stored SQL.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) OVER w FROM plots WINDOW w AS (ORDER BY id), w AS ()",
        "SELECT count(*) OVER (w ORDER BY share) FROM plots WINDOW w AS (ORDER BY id)",
        "SELECT count(*) OVER (w PARTITION BY share) FROM plots WINDOW w AS (PARTITION BY id)",
        "SELECT percentile_disc(1 ORDER BY id DESC) WITHIN GROUP (ORDER BY id) FROM plots"
      })
  void testTwoClausesOfOneKindAreRefused(String query) {
    assertThatThrownBy(() -> sql.run(query))
        .isInstanceOfSatisfying(
            SQLException.class,
            e ->
                assertThat(e.getSQLState())
                    .isEqualTo(query.contains("WINDOW") ? "42P20" : "42601"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void testArgumentOfExecuteIsNoSet(int rows) throws SQLException {
    sql.run("PREPARE echo(int) AS SELECT $1");
    assertThat(sql.failure("EXECUTE echo(generate_series(1, " + rows + "))")).isEqualTo("0A000");
  }

  @Test
  void testUntypedDivisorHasTheTypeOfItsDividend() throws SQLException {
    assertThat(sql.run("SELECT mod(7, '2'), pg_typeof(mod('7', 2::int8))"))
        .containsExactly("1|bigint");
  }

  @Test
  void testCheckMayNameItsTable() throws SQLException {
    sql.run(
        "CREATE TABLE checked (a int CHECK (checked.a > 0)); ALTER TABLE checked RENAME TO renamed");
    assertThat(sql.failure("INSERT INTO renamed VALUES (0)")).isEqualTo("23514");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ST_AsText(ST_ReducePrecision('POINT(0.15 0.35)', 0.1), 9)                      | POINT(0.1 0.3)
          ST_IsClosed('LINESTRING(0 0,1 0,1 1,-0 0)'::geometry)                          | f
          ST_NPoints(ST_Boundary('LINESTRING(0 0,1 0,1 1,-0 0)'))                        | 2
          """)
  void testHalvesAndNegativeZeros(String value, String expected) throws SQLException {
    assertThat(sql.run("SELECT " + value)).containsExactly(expected);
  }

  @Test
  void testArrayOfNamesHoldsNames() throws SQLException {
    sql.run("CREATE TABLE labels (names name[]); INSERT INTO labels VALUES ('{éa}')");
    assertThat(
            sql.run(
                "SELECT upper(names[1]), pg_typeof(names), length((ARRAY[repeat('a', 70)]::name[])[1]) FROM labels"))
        .containsExactly("éA|name[]|63");
  }

  @Test
  void testAlterTableAddsColumnsBeforeTheirRules() throws SQLException {
    sql.run("CREATE TABLE grown AS SELECT 1 AS a");
    sql.run("ALTER TABLE grown ADD UNIQUE (b), ALTER b SET DEFAULT 3, ADD b int DEFAULT 2");
    sql.run("INSERT INTO grown VALUES (4)");
    assertThat(sql.run("TABLE grown ORDER BY a")).containsExactly("1|2", "4|3");
    assertThat(sql.failure("ALTER TABLE grown ADD d int DEFAULT 1, ALTER d DROP DEFAULT"))
        .isEqualTo("42703");
  }

  @Test
  void testAlterTableChangesTypesBeforeItAddsColumns() throws SQLException {
    sql.run("CREATE TABLE trees AS SELECT '7' AS feet");
    sql.run(
        "ALTER TABLE trees ALTER feet TYPE float8 USING feet::float8, ADD inches float8 GENERATED ALWAYS AS (feet * 12) STORED");
    assertThat(sql.run("TABLE trees")).containsExactly("7|84");
  }

  @Test
  void testCopyDoesNotFillAMaterializedView() throws SQLException {
    sql.run("CREATE MATERIALIZED VIEW unfilled AS SELECT 1 AS a WITH NO DATA");
    assertThatThrownBy(() -> sql.copy("unfilled", "2\n")).hasMessageContaining("changing the view");
  }

  @Test
  void testRestoredDefinitionMayHaveTwoClausesOfOneKind() throws SQLException {
    sql.run(
        """
        CALL system.define('function', 'doubled()', 'CREATE FUNCTION doubled() RETURNS int8
          RETURN (SELECT count(*) OVER w WINDOW w AS (ORDER BY 1), w AS ())')""");
    assertThat(sql.run("SELECT doubled()")).containsExactly("1");
  }

  @Test
  void testJsonbTakesSubscripts() throws SQLException {
    assertThat(
            sql.run(
                """
        SELECT j['a'], j['a'][1], j['a']['-2'], j[7], j['none'] IS NULL
        FROM (SELECT '{"a": [4, 5], "7": true}'::jsonb AS j) v"""))
        .containsExactly("[4, 5]|5|4|true|t");
    assertThat(sql.failure("SELECT (ARRAY['[1]'::jsonb])[1][0]")).isEqualTo("0A000");
  }

  @Test
  void testChangedSettingsAreListedAsPsqlAsks() throws SQLException {
    sql.run("SET lock_timeout = '7s'");
    assertThat(
            sql.run(
                """
        SELECT name, current_setting(name) FROM pg_settings
        WHERE source <> 'default' AND setting IS DISTINCT FROM boot_val AND name ~ 'timeout' ORDER BY 1"""))
        .containsExactly("lock_timeout|7s");
  }

  @Test
  void testCleaningRestoreMayDropAnExtension() throws SQLException {
    sql.run("DROP EXTENSION IF EXISTS postgis; CREATE EXTENSION IF NOT EXISTS postgis");
    assertThat(sql.failure("DROP EXTENSION postgis CASCADE")).isEqualTo("0A000");
  }

  @Test
  void testTileHasAKeyForEachOfTwoColumnsOfOneName() throws SQLException {
    assertThat(sql.run("SELECT ST_AsMVT(v) FROM (SELECT 1 AS a, 2 AS a, ST_Point(1, 1)) v"))
        .containsExactly(
            "\\x1a2b0a0764656661756c74120d120400000101180122030902021a01611a016122022801220228022880207802");
  }

  @Test
  void testIndexAfterADroppedColumnIsListed() throws SQLException {
    sql.run(
        "CREATE TABLE thinned (a int, b int, c text); ALTER TABLE thinned DROP a; CREATE INDEX thinned_i ON thinned (b, c)");
    try {
      assertThat(
              sql.run(
                  "SELECT attname FROM pg_attribute WHERE attrelid = 'thinned_i'::regclass ORDER BY attnum"))
          .containsExactly("b", "c");
    } finally {
      sql.run("DROP TABLE thinned");
    }
  }

  @Test
  void testTableHasASize() throws SQLException {
    assertThat(sql.run("SELECT pg_table_size('plots') > 0")).as("has a size").containsExactly("t");
    sql.run("CREATE TABLE weighed (id int, digest text); CREATE VIEW unweighed AS TABLE weighed");
    assertThat(sql.run("SELECT pg_table_size('weighed')")).containsExactly("0");
    sql.run("INSERT INTO weighed SELECT i, md5(i::text) FROM generate_series(1, 20000) i");
    // A digest has 16 bytes of entropy, and its text 32 bytes.
    assertThat(
            sql.run(
                """
                SELECT relname, pg_total_relation_size(oid) / 20000 BETWEEN 16 AND 80,
                  pg_indexes_size(oid), pg_relation_size(oid) <= pg_database_size(current_database())
                FROM pg_class WHERE relname LIKE '%weighed' ORDER BY 1
                """))
        .containsExactly("unweighed|f|0|t", "weighed|t|0|t");
    assertThat(sql.failure("SELECT pg_table_size('never_made')")).isEqualTo("42P01");
    sql.run("DROP TABLE weighed CASCADE");
  }

  @Test
  void testSizesAreWrittenInUnits() throws SQLException {
    assertThat(
            sql.run(
                """
                SELECT pg_size_pretty(n) FROM unnest(
                  ARRAY[10239, 10240, -10752, 10485247, 10485248, 9223372036854775807, NULL]) n
                """))
        .containsExactly("10239 bytes", "10 kB", "-11 kB", "10239 kB", "10 MB", "8192 PB", "");
  }

  @Test
  void testTypeInAMissingSchemaIsNotFound() throws SQLException {
    assertThat(sql.run("SELECT to_regtype('nowhere.int4') IS NULL"))
        .as("is no type")
        .containsExactly("t");
    assertThat(sql.run("SELECT to_regtype('pg_catalog.int4'), to_regtype('public.geometry[]')"))
        .containsExactly("integer|geometry[]");
    assertThat(sql.failure("SELECT 'nowhere.int4'::regtype")).isEqualTo("3F000");
  }

  @Test
  void testVolatileConditionOverAViewIsAskedOnceForEachRowOfItsSide() throws SQLException {
    sql.run(
        "CREATE TEMP VIEW pairs AS SELECT a.id, a.share FROM plots a JOIN plots b ON a.id % 2 = b.id % 2");
    assertThat(sql.run("SELECT count(*) FROM pairs WHERE random() < share GROUP BY id"))
        .as("all or no partners")
        .containsOnly("30");
    String join = "SELECT a.id, a.share FROM plots a JOIN plots b ON a.id % 2 = b.id % 2";
    for (String sample :
        List.of(
            "SELECT count(*) FROM (SELECT id, share / 1 AS s FROM pairs) p WHERE random() < s GROUP BY id",
            "SELECT count(*) FROM pairs p JOIN plots c USING (id) WHERE random() < p.share GROUP BY id",
            "WITH p AS (" + join + ") SELECT count(*) FROM p WHERE random() < share GROUP BY id")) {
      assertThat(sql.run(sample)).as(sample).containsOnly("30");
    }
    assertThat(
            sql.run(
                "WITH p AS MATERIALIZED ("
                    + join
                    + ") SELECT count(*) < 30 FROM p WHERE random() < share GROUP BY id"))
        .contains("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM pairs p WHERE random() < (SELECT c.share FROM plots c WHERE c.id = p.id) GROUP BY id",
        "SELECT count(*) FROM pairs WHERE random() < share * (SELECT min(id) FROM plots) GROUP BY id",
        "SELECT count(*) FROM pairs p WHERE (SELECT random() < p.share) GROUP BY id",
        "SELECT count(*) FROM pairs WHERE random() < share OR id IN (SELECT -id FROM plots) GROUP BY id",
        "SELECT count(*) FROM pairs WHERE random() < share AND id IN (SELECT id FROM plots) GROUP BY id",
        "SELECT n FROM (SELECT (SELECT count(*) FROM pairs p WHERE id = 1 AND random() < (SELECT p.share)) n) t WHERE n > 0 UNION SELECT 30"
      })
  void testVolatileConditionOverAViewIsAskedOnceBesideASubquery(String sample) throws SQLException {
    sql.run(
        "CREATE TEMP VIEW pairs AS SELECT a.id, a.share FROM plots a JOIN plots b ON a.id % 2 = b.id % 2");
    assertThat(sql.run(sample)).containsOnly("30").hasSizeLessThan(60);
  }

  /** Each outer row gets a sample of its own, in which a sampled row has all its 30 partners. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT count(*) FROM plots a JOIN plots b ON a.id % 2 = b.id % 2 WHERE random() < a.share AND a.id <= o) FROM generate_series(21, 60) o",
        "SELECT (SELECT count(*) FROM plots b JOIN plots a ON a.geom && b.geom WHERE random() < a.share AND o.id > 0) FROM plots o",
        "SELECT (SELECT count(*) FROM plots a LEFT JOIN plots b ON a.geom && b.geom WHERE lucky(a.share) AND o.id > 0) FROM plots o",
        "SELECT count(*) FROM plots o, LATERAL (SELECT FROM plots a, plots b, plots c WHERE a.geom && b.geom AND c.id = b.id AND random() < a.share AND o.id > 0) n GROUP BY o.id",
        "SELECT (SELECT count(*) FROM plots a JOIN plots b ON a.geom && b.geom WHERE ascii(md5(gen_random_uuid()::text)) < 112 * a.share AND o.id > 0) FROM plots o",
        "SELECT (SELECT count(*) FROM plots b JOIN plots a ON a.geom && b.geom WHERE ascii(md5(gen_random_uuid()::text)) < 112 * a.share AND o.id > 0) FROM plots o",
        "SELECT (SELECT count(*) FROM plots b JOIN plots a ON a.geom && b.geom WHERE ST_X(ST_Centroid(ST_GeneratePoints(ST_MakeEnvelope(0, 0, 1, 1 + a.id), 1))) < 0.5 AND o.id > 0) FROM plots o",
        "SELECT count(*) FROM plots o, LATERAL (SELECT FROM plots m, LATERAL (SELECT FROM plots b JOIN plots a ON a.geom && b.geom WHERE random() < a.share AND m.id + o.id > 0) i WHERE m.id = 1) n GROUP BY o.id",
        "SELECT count(*) FROM plots o, LATERAL (SELECT FROM (SELECT * FROM plots WHERE id = o.id) m, LATERAL (SELECT FROM plots b JOIN plots a ON a.geom && b.geom WHERE random() < a.share AND m.id > 0) i) n GROUP BY o.id",
        "SELECT 30 * count(*) FROM plots o WHERE EXISTS (SELECT FROM plots a JOIN plots b ON a.geom && b.geom WHERE random() < a.share AND a.id = o.id) GROUP BY o.id % 20"
      })
  void testSampleInACorrelatedSubqueryIsDrawnForEachOuterRowAndRowOfItsSide(String sample)
      throws SQLException {
    List<String> counts = sql.run(sample);
    assertThat(counts).allMatch(count -> Integer.parseInt(count) % 30 == 0);
    assertThat(Set.copyOf(counts)).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT (SELECT count(*) FROM plots a JOIN plots b ON a.geom && b.geom WHERE random() < a.share AND m.id > 0) FROM plots m WHERE m.id = o.id) FROM plots o",
        "SELECT (SELECT (SELECT count(*) FROM plots b JOIN plots a ON a.geom && b.geom WHERE random() < a.share AND m.id > 0) FROM plots m WHERE m.id = 1 AND o.id > 0) FROM plots o"
      })
  void testSampleThatCannotKeepItsSideIsRefused(String sample) {
    assertThat(sql.failure(sample)).isEqualTo("0A000");
  }
}
