package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Postgis;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rewrite of an aggregate keeps its value to the last digit, at every size. */
@Tag("slow")
class ExactAggregatesTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 2);

  /** The first forces the rewrites for large tables, and the second forbids them. */
  private static final List<Integer> GATHER_ROWS = List.of(0, 1 << 18);

  private static final List<String> READERS =
      List.of(
          "md5(ST_AsEWKB(%s))",
          "ST_Area(%s)",
          "ST_Length(%s)",
          "ST_Perimeter(%s)",
          "ST_NumGeometries(%s)",
          "ST_NPoints(%s)",
          "ST_Area(%s::geography)",
          "ST_Length(%s::geography)",
          "ST_Centroid(%s)",
          "ST_ConvexHull(%s)",
          "ST_Envelope(%s)",
          "ST_OrientedEnvelope(%s)",
          "ST_YMin(%s)");

  private static final List<String> SHAPES =
      List.of(
          "g FROM plots",
          "g FROM roads",
          "g FROM odds",
          "g FROM sites",
          "ST_Centroid(g) FROM plots",
          "ST_Translate(ST_Force3D(g), 0, 0, id) FROM plots",
          "CASE WHEN id = 5 THEN ST_Force3D(g) ELSE g END FROM plots",
          "CASE WHEN id = 5 THEN ST_SetSRID(g, 4326) ELSE g END FROM plots");

  private static TestCluster cluster;
  private static SqlClient sql;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    sql = new SqlClient(cluster.connect());
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  private static void load(String tables) throws SQLException {
    sql.run(tables);
    cluster.catalog().setMinTiles(16);
    sql.run("CALL system.rebalance()");
  }

  /**
   * An array of the shapes is beyond every rewrite, and an aggregate that is read whole beyond
   * most.
   */
  @Test
  void testRewritesKeepEveryDigit() throws SQLException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      UnevenMap map = new UnevenMap(seed);
      load(map.tables());
      SoftAssertions all = new SoftAssertions();
      for (String shapes : SHAPES) {
        for (String reader : READERS) {
          String aggregate =
              map.pick("ST_Union(g)", "ST_Union(g)", "ST_Collect(g)")
                  + (map.oneIn(5) ? " FILTER (WHERE n > 0)" : "");
          String rows =
              " FROM (SELECT k, n, %s) t (k, n, g) %s"
                  .formatted(shapes, map.pick("", "GROUP BY k", "GROUP BY k", "WHERE k < 0"));
          compare(seed, reader, aggregate, rows, all);
        }
      }
      all.assertAll();
    }
  }

  private static void compare(
      int seed, String reader, String aggregate, String rows, SoftAssertions all)
      throws SQLException {
    sql.run("RESET geoquilt.gather_rows");
    String ofWhole = "SELECT %s FROM (SELECT %s AS whole %s LIMIT 1000) s";
    String expected = answer(ofWhole.formatted(reader.formatted("whole"), aggregate, rows));
    for (int limit : GATHER_ROWS) {
      sql.run("SET geoquilt.gather_rows = " + limit);
      String query = "SELECT " + reader.formatted(aggregate) + rows;
      all.assertThat(answer(query))
          .as("seed %d, gather_rows %d: %s", seed, limit, query)
          .isEqualTo(expected);
    }
  }

  private static String answer(String query) {
    String answer = Transcript.answer(sql.connection(), query);
    assertThat(answer).as(query).doesNotStartWith("error XX").doesNotStartWith("error 42");
    return answer.substring(answer.indexOf('[') + 1);
  }

  /** Equal values that print differently, in groups whose keys do so too. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "mode() WITHIN GROUP (ORDER BY n DESC)",
        "sum(DISTINCT n), count(*)",
        "percentile_disc(0.5) WITHIN GROUP (ORDER BY v)",
        "percentile_cont(0.5) WITHIN GROUP (ORDER BY v DESC)",
        "percentile_disc(0.5) WITHIN GROUP (ORDER BY -v::real)"
      })
  void testRewritesKeepTheSpellingOfValues(String aggregates) throws SQLException {
    sql.run(
        """
        DROP TABLE IF EXISTS spelt;
        CREATE TABLE spelt AS SELECT CASE i % 4 WHEN 0 THEN '-0'::float8 WHEN 1 THEN 0 WHEN 2 THEN 1 END AS k,
          round((i % 3)::numeric, i % 4) AS n,
          CASE WHEN i % 5 > 1 THEN 0::float8 ELSE (i % 5 - 0.5) * i END AS v
        FROM generate_series(1, 900) i;
        UPDATE spelt SET v = '-0' WHERE v = 0 AND k = 1; RESET geoquilt.gather_rows""");
    String query = "SELECT k, " + aggregates + " FROM spelt GROUP BY k ORDER BY k";
    List<String> expected = sql.run(query);
    for (int limit : List.of(0, 100)) {
      sql.run("SET geoquilt.gather_rows = " + limit);
      assertThat(sql.run(query)).as("gather_rows %d", limit).isEqualTo(expected);
    }
  }

  @Test
  void testLargeTablesAreStillRewritten() throws SQLException {
    load(new UnevenMap(0).tables() + "SET geoquilt.gather_rows = 0");
    assertThat(sql.run("EXPLAIN SELECT ST_Area(ST_Union(g)) FROM plots").toString())
        .contains("array_agg");
    assertThat(sql.run("EXPLAIN SELECT ST_Area(ST_Collect(g)) FROM plots").toString())
        .contains("sum");
    assertThat(sql.run("EXPLAIN SELECT ST_ConvexHull(ST_Union(g)) FROM sites").toString())
        .contains("hull_of_union");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_Union(g) FROM (VALUES ('LINESTRING(0 0, 1 1)'::geometry), ('LINESTRING(9 9, 9 9)')) t (g)",
        "ST_Collect(g) FROM (VALUES ('POLYGON((0 0, 1 0, 1 1, 0 0), (8 8, 9 8, 9 9, 8 8))'::geometry)) t (g)"
      })
  void testEnvelopeIsThatOfTheWholeValue(String aggregate) throws SQLException {
    assertThat(sql.run("SELECT ST_AsText(ST_Envelope(" + aggregate.replace(" FROM", ")) FROM")))
        .containsExactly("POLYGON((0 0,0 1,1 1,1 0,0 0))");
  }

  /** PostGIS's slivers depend on the order of its overlays, so no perimeter of a union is asked. */
  @Test
  @Tag("peers")
  void testMeasuresAgreeWithPostgis() throws SQLException {
    try (Postgis postgis = new Postgis();
        SqlClient reference = new SqlClient(postgis.connect())) {
      for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
        String tables = new UnevenMap(seed).tables();
        reference.run(tables);
        load(tables);
        for (String measure :
            List.of(
                "ST_Length(ST_Union(g)) FROM roads",
                "ST_Area(ST_Union(g)) FROM plots",
                "ST_Area(ST_Union(g)) FROM (SELECT * FROM odds WHERE ST_IsValid(g)) t",
                "ST_Area(ST_Difference(ST_Union(g), 'POLYGON((0 -9, 9 9, 90 0, 0 -9))')) FROM plots",
                "ST_NumGeometries(ST_Union(g)) FROM sites",
                "ST_Area(ST_ConvexHull(ST_Union(g))) FROM plots",
                "ST_Perimeter(ST_Collect(g)) FROM odds",
                "ST_Length(ST_Collect(g)) FROM odds",
                "ST_X(ST_Centroid(ST_Collect(g))) FROM plots",
                "ST_X(ST_Centroid(ST_Collect(g))) FROM sites")) {
          assertAgrees(seed, "SELECT " + measure + " GROUP BY k ORDER BY k", reference);
        }
      }
    }
  }

  private static void assertAgrees(int seed, String query, SqlClient reference)
      throws SQLException {
    List<Double> expected = numbers(reference.run(query));
    for (int limit : GATHER_ROWS) {
      sql.run("SET geoquilt.gather_rows = " + limit);
      assertThat(numbers(sql.run(query)))
          .hasSameSizeAs(expected)
          .zipSatisfy(
              expected,
              (ours, theirs) ->
                  assertThat(ours)
                      .as("seed %d, gather_rows %d: %s", seed, limit, query)
                      .isCloseTo(theirs, within(1e-9 * (1 + Math.abs(theirs)))));
    }
  }

  /** NULL becomes a number that no measure has. */
  private static List<Double> numbers(List<String> rows) {
    return rows.stream().map(row -> row.isEmpty() ? -1e9 : Double.parseDouble(row)).toList();
  }
}
