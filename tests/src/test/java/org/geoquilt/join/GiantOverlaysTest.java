package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/** Overlays with stored giants, of which each worker holds only some fragments. */
@Tag("slow")
class GiantOverlaysTest {
  private static final String TABLES =
      """
      CREATE TABLE dust AS SELECT ST_Point(i % 200 / 2.0, i / 400.0) AS g FROM generate_series(0, 39999) i;
      CREATE TABLE plots AS
        SELECT i AS id, ST_Buffer(ST_Point(i % 20 * 5, i / 20 * 5), CASE WHEN i % 67 = 0 THEN 30 ELSE 2 END, 2) AS g
        FROM generate_series(0, 399) i;
      CREATE TABLE giants (id int, g geometry);
      INSERT INTO giants VALUES
        (1, ST_Difference(ST_Buffer(ST_Point(50, 50), 45, 5000), ST_Buffer(ST_Point(40, 50), 20, 500))),
        (2, ST_Force3D(ST_Buffer(ST_Point(20, 20), 15, 300))),
        (3, ST_Boundary(ST_Buffer(ST_Point(70, 70), 15, 300)))
      """;

  private static final String PAIRS =
      """
      SELECT a.id, b.id, ST_Intersection(a.g, b.g), ST_Difference(a.g, b.g), ST_NDims(ST_Intersection(b.g, a.g))
      FROM plots a JOIN giants b ON ST_Intersects(a.g, b.g) ORDER BY 1, 2""";

  @Test
  void theyAreThoseOfTheWholeShapesWhicheverWorkerMakesThem() throws SQLException {
    try (TestCluster cluster = new TestCluster(9);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(TABLES);
      List<String> first = analyst.run(PAIRS);
      cluster.catalog().setMinTiles(512);
      analyst.run("CALL system.rebalance()");
      assertThat(analyst.run(PAIRS)).isEqualTo(first);
      cluster.kill("worker-4");
      assertThat(analyst.run(PAIRS)).isEqualTo(first);

      List<String> plots = analyst.run("SELECT g FROM plots ORDER BY id");
      List<Geometry> giants =
          analyst.run("SELECT ST_Force2D(g) FROM giants ORDER BY id").stream()
              .map(GiantOverlaysTest::shape)
              .toList();
      assertThat(first).hasSizeGreaterThan(250);
      for (String pair : first) {
        String[] fields = pair.split("\\|", -1);
        Geometry plot = shape(plots.get(Integer.parseInt(fields[0])));
        Geometry giant = giants.get(Integer.parseInt(fields[1]) - 1);
        assertThat(shape(fields[2]).norm())
            .isEqualTo(OverlayNGRobust.overlay(plot, giant, OverlayNG.INTERSECTION).norm());
        assertThat(shape(fields[3]).norm())
            .isEqualTo(OverlayNGRobust.overlay(plot, giant, OverlayNG.DIFFERENCE).norm());
        assertThat(fields[4]).isEqualTo(fields[1].equals("2") ? "3" : "2");
      }
    }
  }

  /** Each plot on a border between workers used to cost a task at the giant's home. */
  @Test
  void testPlotsOnBordersShareTheirCalls() throws SQLException {
    try (TestCluster cluster = new TestCluster(12);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          """
          CREATE TABLE plots AS
            SELECT ST_Expand(ST_Point(i % 150 * 0.4 + 20.1, i / 150 * 0.4 + 20.1), 0.25) AS g FROM generate_series(0, 22499) i;
          CREATE TABLE giants AS SELECT ST_Expand(ST_Point(i * 0.001, -20), 0.01) AS g FROM generate_series(1, 5000) i;
          INSERT INTO giants VALUES (ST_Buffer(ST_Point(50, 50), 45, 5000))
          """);
      cluster.catalog().setMinTiles(512);
      analyst.run("CALL system.rebalance()");
      String query =
          "SELECT round(sum(ST_Area(ST_Intersection(a.g, b.g)))) FROM plots a JOIN giants b ON ST_Intersects(a.g, b.g)";
      assertThat(analyst.run(query)).containsExactly("5625");
      assertThat(String.join("\n", analyst.run("EXPLAIN ANALYZE " + query)))
          .containsPattern(", tasks: \\d{1,2}\\b");

      // The disc has 320 kB, and every remote probe that found it used to return all of that.
      analyst.run("SET geoquilt.use_rims = off; SET application_name = 'cold'");
      assertThat(analyst.run(query)).containsExactly("5625");
      analyst.run("RESET application_name");
      String bytes =
          "SELECT max(exchanged_bytes) FROM system.queries WHERE application_name = 'cold'";
      assertThat(Long.parseLong(analyst.run(bytes).getFirst())).isLessThan(320_000);
    }
  }

  private static Geometry shape(String hex) {
    return (Geometry) TextFormat.parse(Type.GEOMETRY, hex);
  }
}
