package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Searches among shapes that no stored geometry is like: with NaN, overlaps or stray latitudes. */
@Tag("slow")
class IrregularShapesTest {
  /** It holds 24 by 16 of the spots, and a third of those twice. */
  private static final String OVERLAPPING =
      "ST_Collect(ST_MakeEnvelope(0, 0, 8, 8, 4326), ST_MakeEnvelope(4, 0, 12, 8, 4326))";

  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void load() throws SQLException {
    cluster = new TestCluster(5);
    analyst = new SqlClient(cluster.connect());
    analyst.run(
        """
        CREATE TABLE cells AS
          SELECT i AS id, ST_MakeEnvelope(i % 20, i / 20, i % 20 + 1, i / 20 + 1, 4326) AS g FROM generate_series(0, 399) i;
        CREATE TABLE fixes AS
          SELECT i AS id, (i % 40 / 2.0 + 0.25)::float8 AS x, (i / 40 / 2.0 + 0.25)::float8 AS y FROM generate_series(0, 1599) i;
        CREATE TABLE spots AS SELECT id, ST_Point(x, y, 4326) AS g FROM fixes;
        CREATE TABLE places AS SELECT id, g::geography AS g FROM spots;
        CREATE TABLE rides AS
          SELECT id, CASE WHEN id % 8 > 0 THEN g END AS start, CASE WHEN id % 5 > 0 THEN g END AS finish FROM spots
        """);
    analyst.run(
        "CREATE TABLE covers AS SELECT 1 AS id, ST_Segmentize(%s, 0.04)::geography AS g"
            .formatted(OVERLAPPING));
    cluster.catalog().setMinTiles(256);
    analyst.run("CALL system.rebalance()");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  /** One shape across the antimeridian makes the table's bulge unbounded, as an upgrade does. */
  @Test
  void aJoinAtTheGatewayFetchesOnlyTheShapesThatStray() throws SQLException {
    analyst.run(
        """
        CREATE TABLE patches AS
          SELECT i AS id, ST_Expand(ST_Point(i % 100 / 5.0, i / 100 / 5.0, 4326), 0.01)::geography AS g
          FROM generate_series(0, 9999) i
          UNION ALL SELECT -1, 'POLYGON((179 0,-179 0,-179 1,179 1,179 0))'""");
    answers(
        """
        SELECT count(p.id), min(p.id) AS fetched_least FROM (
          SELECT ST_Point(CASE WHEN id = 0 THEN 180 ELSE id / 5.0 END, 0.4, 4326)::geography AS g
          FROM fixes ORDER BY id LIMIT 5) q
        LEFT JOIN patches p ON ST_DWithin(p.g, q.g, 100)""",
        "5|-1");
    List<String> bytes =
        analyst.run(
            "SELECT exchanged_bytes FROM system.queries WHERE sql LIKE '%fetched' || '_least%'");
    assertThat(bytes)
        .singleElement()
        .satisfies(sum -> assertThat(Long.parseLong(sum)).isLessThan(200_000));
  }

  /** The arc between the ends of each rope runs about a quarter of a degree north of their box. */
  @Test
  void aCircleFindsEdgesThatLeaveTheirBoxes() throws SQLException {
    analyst.run(
        """
        CREATE TABLE ropes AS
          SELECT i AS id, ST_MakeLine(ST_Point(0, 40 + i / 100.0, 4326), ST_Point(16, 40 + i / 100.0, 4326)) AS g
          FROM generate_series(0, 999) i""");
    for (String latitude : List.of("40.3", "45", "50.25")) {
      String centre = "'POINT(8 %s)'::geography".formatted(latitude);
      List<String> measured =
          analyst.run(
              "SELECT id FROM (SELECT id, ST_Distance(g::geography, %s) AS d FROM ropes OFFSET 0) t WHERE d + id * 0 <= 3000 ORDER BY 1"
                  .formatted(centre));
      assertThat(measured).isNotEmpty();
      assertThat(
              analyst.run(
                  "SELECT id FROM ropes WHERE ST_DWithin(g::geography, %s, 3000) ORDER BY 1"
                      .formatted(centre)))
          .isEqualTo(measured);
    }
  }

  @Test
  void nullShapesAreNotCountedInAJoinByEitherColumn() throws SQLException {
    String counts = "SELECT count(*), count(start), count(finish) FROM rides ";
    answers(counts + "JOIN cells ON ST_Intersects(g, finish)", "1280|1120|1280");
    answers(counts + "JOIN cells ON ST_Intersects(g, start)", "1400|1400|1120");
    answers(counts + "LEFT JOIN cells ON ST_Intersects(g, finish)", "1600|1400|1280");
    answers(
        counts + "WHERE NOT EXISTS (SELECT FROM cells WHERE ST_Intersects(g, finish))",
        "320|280|0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_Point('NaN', y, 4326)",
        "ST_Point(x, 'NaN', 4326)",
        "ST_Point('Infinity', y, 4326)",
        "ST_Point(x, '-Infinity', 4326)",
        "ST_MakeLine(ST_Point('NaN', y, 4326), ST_Point(x, 'NaN', 4326))"
      })
  void aShapeThatIsNowhereLosesNoOtherRowsPairs(String odd) throws SQLException {
    String fixes =
        "(SELECT id, CASE id WHEN 777 THEN %s ELSE ST_Point(x, y, 4326) END AS g FROM fixes OFFSET 0) f"
            .formatted(odd);
    for (String gathered : List.of("DEFAULT", "0")) {
      analyst.run("SET geoquilt.gather_rows = " + gathered);
      for (String on : List.of("ST_Contains(c.g, f.g)", "c.g && f.g", "c.g <-> f.g < 0.1")) {
        answers("SELECT count(*) FROM %s JOIN cells c ON %s".formatted(fixes, on), "1599");
        answers("SELECT count(c.id) FROM %s LEFT JOIN cells c ON %s".formatted(fixes, on), "1599");
        answers("SELECT count(f.id) FROM cells c LEFT JOIN %s ON %s".formatted(fixes, on), "1599");
      }
      answers(
          "SELECT count(*) FROM %s JOIN places p ON ST_DWithin(p.g, f.g::geography, 9)"
              .formatted(fixes),
          "1599");
      answers(
          """
          SELECT count(*) FILTER (WHERE n.id = s.id) FROM spots s,
            LATERAL (SELECT id FROM %s ORDER BY s.g <-> f.g, id LIMIT 1) n WHERE s.id %% 7 = 0"""
              .formatted(fixes),
          "228");
    }
    analyst.run("RESET geoquilt.gather_rows");
  }

  @Test
  void aPointWithANaNTakesNothingFromTheOthersOfACollection() throws SQLException {
    for (String order : List.of("id", "id DESC")) {
      answers(
          """
          SELECT count(*) FROM cells WHERE ST_Intersects(g, (
            SELECT ST_Collect(ST_Point(CASE id WHEN 0 THEN 'NaN' ELSE x END, y, 4326) ORDER BY %s) FROM fixes WHERE id < 9))"""
              .formatted(order),
          "5");
    }
  }

  @Test
  void aPointWithANaNSpoilsNoBoxes() throws SQLException {
    answers(
        "SELECT ST_Extent(ST_Point(CASE id WHEN 777 THEN 'NaN' ELSE x END, y))::text FROM fixes",
        "BOX(0.25 0.25,19.75 19.75)");
    answers(
        "SELECT count(*) FROM fixes f JOIN cells ON g && ST_Expand(ST_Point(CASE f.id WHEN 777 THEN 'NaN' ELSE x END, y), 0.1)",
        "1599");
  }

  /** Holes that overlap, that are nested, that cross the shell, and one beside it. */
  @ParameterizedTest
  @CsvSource({
    "'(1 1,5 1,5 5,1 5,1 1),(3 3,7 3,7 7,3 7,3 3)', 288",
    "'(1 1,9 1,9 9,1 9,1 1),(3 3,7 3,7 7,3 7,3 3)', 144",
    "'(8 8,12 8,12 12,8 12,8 8)', 384",
    "'(11 1,15 1,15 5,11 5,11 1)', 400"
  })
  void aPolygonIsItsShellWithoutAnyOfItsHoles(String holes, String held) throws SQLException {
    String polygon = "'SRID=4326;POLYGON((0 0,10 0,10 10,0 10,0 0),%s)'::geometry".formatted(holes);
    for (String shape : List.of(polygon, "ST_Segmentize(%s, 0.04)".formatted(polygon))) {
      String computed =
          "(SELECT ST_Translate(%s, id, 0) AS o FROM cells WHERE id = 0) c".formatted(shape);
      for (String test :
          List.of("ST_Intersects(o, g)", "ST_Contains(o, g)", "ST_Distance(o, g) < 0.1")) {
        answers("SELECT count(*) FROM %s, spots WHERE %s".formatted(computed, test), held);
        answers("SELECT count(*) FILTER (WHERE %s) FROM %s, spots".formatted(test, computed), held);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {9, 0.04})
  void onTheGlobeAHoleBesideItsShellIsSearchedToo(double edge) throws SQLException {
    analyst.run(
        """
        DROP TABLE IF EXISTS swapped;
        CREATE TABLE swapped AS SELECT ST_Segmentize(
          'POLYGON((0 0,5 0,5 5,0 5,0 0),(11 1,15 1,15 5,11 5,11 1))'::geometry, %s)::geography AS o"""
            .formatted(edge));
    for (String query :
        List.of(
            "count(*) FILTER (WHERE ST_Intersects(o, g)) FROM swapped, places",
            "count(*) FROM swapped JOIN places ON ST_Intersects(o, g)",
            "count(o) FROM places LEFT JOIN swapped ON ST_DWithin(o, g, 9)",
            "count(*) FROM places WHERE ST_Intersects((SELECT o FROM swapped), g)",
            "164 * count(*) FROM swapped WHERE EXISTS (SELECT FROM places WHERE id = 185 AND ST_Intersects(o, g))",
            "164 * count(*) FROM swapped WHERE ST_Intersects(o, 'POINT(12 2)'::geography)")) {
      answers("SELECT " + query, "164");
    }
  }

  @Test
  void soIsOneBesideATinyShell() throws SQLException {
    analyst.run(
        """
        CREATE TABLE specks AS SELECT ST_Multi(ST_Translate(
          'POLYGON((0 0,0.001 0,0 0.001,0 0),(11 1,12 1,12 2,11 2,11 1))'::geometry, 0, id))::geography AS o FROM cells WHERE id < 3""");
    String on = "ON ST_DWithin(o, g, 9)";
    answers("SELECT count(o) FROM places LEFT JOIN specks " + on, "12");
    answers("SELECT count(g) FROM specks LEFT JOIN places " + on, "12");
  }

  @Test
  void aWindowWithoutBoundsHoldsEveryPoint() throws SQLException {
    answers(
        "SELECT count(*) FROM spots WHERE ST_Intersects(g, ST_MakeEnvelope('-inf', '-inf', 'inf', 'inf', 4326))",
        "1600");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "ST_Segmentize(%s, 0.04)", "ST_Collect(%1$s, %1$s)"})
  void partsThatOverlapHoldWhatAnyOfThemDoes(String form) throws SQLException {
    String shape = form.formatted(OVERLAPPING);
    String computed = "(SELECT ST_Translate(%s, id, 0) AS o FROM cells WHERE id = 0) c";
    for (String test :
        List.of(
            "ST_Intersects(g, %s)",
            "ST_Within(g, %s)",
            "ST_DWithin(g, %s, 0.1)",
            "g <-> %s = 0",
            "ST_Covers(%s, ST_Expand(g, 0.1))")) {
      answers("SELECT count(*) FROM spots WHERE " + test.formatted(shape), "384");
      answers(
          "SELECT count(o) FROM spots LEFT JOIN %s ON %s"
              .formatted(computed.formatted(shape), test.formatted("o")),
          "384");
    }
  }

  @Test
  void soDoThoseOfAStoredGiantGeography() throws SQLException {
    for (String test :
        List.of(
            "ST_Intersects(p.g, c.g)",
            "ST_DWithin(p.g, c.g, 10)",
            "ST_Intersects(p.g::geometry, c.g::geometry)")) {
      answers("SELECT count(*) FROM places p JOIN covers c ON " + test, "384");
      answers("SELECT count(c.id) FROM places p LEFT JOIN covers c ON " + test, "384");
      answers("SELECT count(p.id) FROM covers c LEFT JOIN places p ON " + test, "384");
    }
    answers("SELECT count(*) FROM covers WHERE ST_Intersects(g, 'POINT(6 4)')", "1");
    answers(
        """
        SELECT count(*) FROM places p,
          LATERAL (SELECT ST_Distance(p.g, c.g) AS d FROM covers c ORDER BY p.g <-> c.g LIMIT 1) n WHERE d = 0""",
        "384");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_DWithin(a.g::geography, b.g::geography, 9)",
        "ST_DistanceSphere(a.g, b.g) < 9",
        "ST_DistanceSpheroid(a.g, b.g) < 9"
      })
  void aLatitudeBeyondThePoleIsFoundWhereItIsFoldedTo(String on) throws SQLException {
    analyst.run(
        """
        DROP TABLE IF EXISTS folded;
        CREATE TABLE folded AS SELECT id, ST_Point(x, CASE id % 2 WHEN 0 THEN y ELSE 180 - y END, 4326) AS g FROM fixes
        """);
    String few = "(SELECT * FROM %s WHERE id BETWEEN 500 AND 519 OFFSET 0)";
    for (String[] tables : new String[][] {{"folded", "spots"}, {"spots", "folded"}}) {
      String join = "SELECT count(a.id + b.id) FROM %s a LEFT JOIN %s b ON " + on;
      answers(join.formatted(few.formatted(tables[0]), tables[1]), "20");
      answers(join.formatted(tables[0], few.formatted(tables[1])), "20");
      answers(join.formatted(tables[0], "(SELECT * FROM " + tables[1] + " WHERE id < 20)"), "20");
    }
  }

  @Test
  void aPointExactlyAtTheLimitIsWithinIt() throws SQLException {
    analyst.run(
        """
        CREATE TABLE fences AS
          SELECT n, ST_MakeLine(ST_Point(999 * n, 0), ST_Point(1003 * n, 3 * n)) AS g FROM generate_series(5, 44) n
          UNION ALL SELECT -n, ST_MakeEnvelope(-999 * n, 0, -998 * n, n) FROM generate_series(5, 44) n;
        CREATE TABLE poles AS
          SELECT 5.0::float8 * d AS d, ST_Point(999 * n + 4 - 3 * d, 3 + 4 * d) AS g FROM generate_series(5, 44) n, generate_series(1, 9) d
          UNION ALL SELECT d, ST_Point(2 - 999 * n, -d) FROM generate_series(5, 44) n, generate_series(1, 9) d
        """);
    answers("SELECT count(*) FROM poles p JOIN fences f ON ST_DWithin(p.g, f.g, d)", "720");
    answers("SELECT count(*) FROM poles p JOIN fences f ON ST_Distance(p.g, f.g) < d", "0");
    answers(
        "SELECT count(*) FROM poles p JOIN fences f ON ST_DWithin(p.g, f.g, 7) AND d = 7", "40");
  }

  @Test
  void anEdgeBetweenAntipodesIsAnError() {
    String world = "ST_MakeEnvelope(-180, -90, 180, 90, 4326)::geography";
    for (String test : List.of("ST_Intersects(g, %s)", "g && %s", "ST_Area(%s) > id")) {
      assertThatThrownBy(
              () -> analyst.run("SELECT count(*) FROM places WHERE " + test.formatted(world)))
          .hasMessageContaining("Antipodal");
    }
  }

  @Test
  void everyKindOfSortPutsShapesInTheOrderOfTheirComparison() throws SQLException {
    String steps = "SELECT g, lag(g) OVER (ORDER BY g) AS before FROM spots";
    for (String gathered : List.of("DEFAULT", "0")) {
      analyst.run("SET geoquilt.gather_rows = " + gathered);
      answers(
          "SELECT count(*) FILTER (WHERE before < g), avg(before <-> g) < 1 FROM (%s) s"
              .formatted(steps),
          "1599|t");
      List<String> all = analyst.run("SELECT id FROM spots ORDER BY g");
      assertThat(analyst.run("SELECT id FROM spots ORDER BY g LIMIT 9"))
          .isEqualTo(all.subList(0, 9));
      answers("SELECT string_agg(id::text, ',' ORDER BY g) FROM spots", String.join(",", all));
    }
    analyst.run("RESET geoquilt.gather_rows");
  }

  @Test
  void onlyARestoreStoresSuchAnEdge() throws SQLException, IOException {
    analyst.run("CREATE TABLE routes (g geography)");
    String line = "SRID=4326;LINESTRING(9 9,10 20,-170 -20)";
    try (Connection connection = cluster.connect()) {
      CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(() -> analyst.run("INSERT INTO routes VALUES ('" + line + "')"))
          .hasMessageContaining("Antipodal");
      assertThatThrownBy(() -> copy.copyIn("COPY routes FROM STDIN", new StringReader(line)))
          .hasMessageContaining("Antipodal");
      String stored = analyst.run("SELECT '" + line + "'::geometry").getFirst();
      copy.copyIn("COPY routes FROM STDIN (FORMAT backup)", new StringReader(stored + "\n"));
    }
    analyst.run("INSERT INTO routes VALUES ('LINESTRING(-180 0,0 1,180 0)')");
    assertThat(analyst.run("SELECT g FROM routes ORDER BY g")).hasSize(2);
  }

  @Test
  void aLineOfTwoAntipodesIsStoredAndHasALengthButNoMiddle() throws SQLException {
    analyst.run("CREATE TABLE meridians AS SELECT 'LINESTRING(5 -90,5 90)'::geography AS g");
    answers("SELECT round(ST_Length(g))::int FROM meridians", "20003931");
    for (String call : List.of("ST_Segmentize(g, 1e6)", "ST_Centroid(g)")) {
      assertThatThrownBy(() -> analyst.run("SELECT " + call + " FROM meridians"))
          .hasMessageContaining("Antipodal");
    }
  }

  /** The distances are PostGIS's. */
  @ParameterizedTest
  @CsvSource({"4171, 85179.926", "4979, 85179.926", "4267, 85179.794", "4277, 85172.606"})
  void anySystemOfDegreesHasDistancesOnItsSphere(int srid, String metres) throws SQLException {
    answers(
        "SELECT round(ST_DistanceSphere(ST_Point(5, 40, %d), ST_Point(6, 40, %1$d))::numeric, 3)"
            .formatted(srid),
        metres);
    String table = "spots" + srid;
    analyst.run(
        "CREATE TABLE %s AS SELECT id, ST_SetSRID(g, %d) AS g FROM spots".formatted(table, srid));
    String pairs = " FROM %s a, %1$s b WHERE a.id < 40".formatted(table);
    String near = "ST_DistanceSphere(a.g, b.g) < 55595";
    assertThat(analyst.run("SELECT count(*)" + pairs + " AND " + near))
        .isEqualTo(analyst.run("SELECT count(*) FILTER (WHERE " + near + ")" + pairs));
  }

  @Test
  void aColumnCannotBeABox3d() {
    for (String sql :
        List.of("CREATE TABLE boxes (b box3d)", "ALTER TABLE spots ALTER g TYPE box3d")) {
      assertThatThrownBy(() -> analyst.run(sql)).hasMessageContaining("column of type box3d");
    }
  }

  @Test
  void aBox3dTakesNoZ() throws SQLException {
    answers("SELECT count(*) FROM spots WHERE g && 'BOX3D(0 0,1 1)'::box3d AND g && g::box3d", "4");
    assertThatThrownBy(() -> analyst.run("SELECT ST_Force3D(g)::box3d FROM spots"))
        .hasMessageContaining("box3d with Z");
  }

  private static void answers(String query, String row) throws SQLException {
    assertThat(analyst.run(query)).as(query).containsExactly(row);
  }
}
