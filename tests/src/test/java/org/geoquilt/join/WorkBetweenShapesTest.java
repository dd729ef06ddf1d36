package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

/** Stored shapes, whose values are kept with their segments, answer as computed ones do. */
class WorkBetweenShapesTest {
  private static final String TABLES =
      """
      CREATE TABLE dust AS SELECT ST_Point(i % 100 / 100.0, i / 10000.0, 4326) AS g FROM generate_series(0, 9999) i;
      CREATE TABLE plots (id int, day int, g geometry(Geometry, 4326));
      CREATE TABLE zones (id int, day int, g geometry(Geometry, 4326));
      INSERT INTO plots SELECT i, i % 30, CASE i % 11
          WHEN 0 THEN ST_Boundary(disc) WHEN 1 THEN ST_Expand(ST_SnapToGrid(centre, 0.125), 0.0625)
          WHEN 2 THEN ST_MakeLine(centre, ST_Translate(centre, 0.2, 0.07)) ELSE disc END
        FROM generate_series(0, 299) i, ST_Point(i % 17 / 17.0, i / 300.0, 4326) centre, ST_Buffer(centre, 0.02, 2) disc;
      INSERT INTO plots VALUES (300, 1, NULL), (301, 1, 'SRID=4326;POLYGON EMPTY');
      INSERT INTO zones SELECT i, i, CASE i % 7
          WHEN 0 THEN ST_Expand(ST_SnapToGrid(centre, 0.125), 0.1875) WHEN 1 THEN ST_Boundary(ST_Buffer(centre, 0.1))
          WHEN 2 THEN ST_Difference(ST_Buffer(centre, 0.2, 300), ST_Buffer(centre, 0.05)) ELSE ST_Buffer(centre, 0.11) END
        FROM generate_series(0, 20) i, ST_Point(i % 5 / 5.0 + 0.01, i / 21.0, 4326) centre;
      CREATE TABLE odd (id int, day int, g geometry(Geometry, 4326));
      INSERT INTO odd SELECT id, day, ST_Translate(ST_SetSRID(shape::geometry, 4326), ST_XMin(g), ST_YMin(g))
        FROM plots, (VALUES ('POLYGON((0 0,.02 .02,.02 0,0 .02,0 0))'), ('POLYGON((0 0,.02 0,.01 0,0 0))')) v (shape)
        WHERE id % 5 = 0
      """;

  private static final List<String> QUESTIONS =
      List.of(
          "SELECT p.id, z.id FROM {plots} p JOIN {zones} z ON ST_CoveredBy(p.g, z.g)",
          "SELECT p.id, z.id FROM {odd} p JOIN {zones} z ON ST_Within(p.g, z.g) OR ST_Overlaps(p.g, z.g)",
          "SELECT p.id, z.id FROM {plots} p LEFT JOIN {zones} z ON ST_Touches(z.g, p.g)",
          "SELECT id FROM {zones} z WHERE NOT EXISTS (SELECT FROM {plots} p WHERE ST_Crosses(p.g, z.g) AND p.day < 9)",
          """
          SELECT p.id, z.id, ST_Relate(p.g, z.g), ST_Contains(z.g, p.g), ST_Within(z.g, p.g),
            ST_Area(ST_Intersection(p.g, z.g)::geography), ST_Length(ST_Intersection(ST_Boundary(z.g), p.g)),
            ST_Area(ST_Difference(p.g, z.g)), ST_Area(ST_Difference(z.g, p.g))
          FROM {plots} p LEFT JOIN {zones} z ON ST_Intersects(p.g, z.g)""",
          "SELECT id, ST_Area(g::geography), ST_Centroid(g), ST_X(ST_Centroid(g)), ST_NPoints(g) FROM {plots} p",
          "SELECT p.id, z.id FROM {plots} p JOIN {zones} z ON ST_Contains(z.g, ST_Centroid(p.g))",
          """
          SELECT p.id, z.id, ST_Distance(p.g, z.g) FROM {plots} p JOIN {zones} z
          ON ST_DWithin(p.g, z.g, 0.03) AND p.day - z.day BETWEEN 1 AND 6""",
          "SELECT p.id, z.id, p.g @ z.g FROM {plots} p LEFT JOIN {zones} z ON p.g && z.g",
          "SELECT id FROM {odd} p WHERE ST_Within(g, ST_Buffer(ST_Point(0.5, 0.5, 4326), 0.3))",
          "SELECT id FROM {odd} p WHERE ST_CoveredBy(g, ST_MakeEnvelope(0.1, 0.2, 0.7, 0.9, 4326))",
          "SELECT id FROM {plots} p WHERE ST_DWithin(g::geography, 'POINT(0.4 0.6)', 30000)",
          "SELECT id FROM {plots} p WHERE g && ST_MakeEnvelope(0.1, 0.2, 0.7, 0.9, 4326)");

  @Test
  void testAnswersStayThoseOfComputedShapesThroughChanges() throws SQLException {
    try (TestCluster cluster = new TestCluster(4);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(TABLES);
      compare(analyst);
      analyst.run("DELETE FROM plots WHERE id % 9 = 0");
      analyst.run("UPDATE zones SET g = ST_Translate(g, 0.031, 0) WHERE id % 2 = 0");
      cluster.catalog().setMinTiles(64);
      analyst.run("CALL system.rebalance()");
      compare(analyst);
    }
  }

  @Test
  void testConditionFailsOnlyForPairsThatAreNear() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          """
          CREATE TABLE roads AS SELECT i AS id, ST_MakeLine(ST_Point(i, 0), ST_Point(i + 9, 9)) AS g
          FROM generate_series(0, 5999) i""");
      assertThat(
              analyst.run(
                  """
                  SELECT count(*) FROM roads a JOIN roads b
                  ON ST_DWithin(a.g, b.g, 1) AND 10 / (a.id - b.id - 5) < 0"""))
          .containsExactly("17998");
    }
  }

  @Test
  void testWindowFromASubqueryGoesBelowANearestNeighbourJoin() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(TABLES);
      String window = "ST_DWithin(d.g, (SELECT g FROM zones WHERE id = 10), 0.01)";
      String inside = analyst.run("SELECT count(*) FROM dust d WHERE " + window).getFirst();
      String query =
          "SELECT count(*) FROM dust d, LATERAL (SELECT id FROM plots p ORDER BY p.g <-> d.g LIMIT 1) n WHERE "
              + window;
      assertThat(analyst.run(query)).containsExactly(inside);
      assertThat(String.join("\n", analyst.run("EXPLAIN ANALYZE " + query)))
          .containsPattern("nearest search of a run: " + inside + "\\b");
    }
  }

  /** The second run finds what the first has kept. */
  private static void compare(SqlClient analyst) throws SQLException {
    for (String question : QUESTIONS) {
      List<String> expected =
          analyst.run(
              question.replaceAll(
                  "\\{(\\w+)}", "(SELECT id, day, ST_GeomFromEWKB(ST_AsEWKB(g)) AS g FROM $1)"));
      assertThat(expected).as(question).isNotEmpty();
      for (int run = 0; run < 2; run++) {
        assertThat(analyst.run(question.replaceAll("[{}]", "")))
            .as(question)
            .containsExactlyInAnyOrderElementsOf(expected);
      }
    }
  }
}
