package org.geoquilt.peers;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The results that differ from PostGIS's because it has no single one. In each test, PostGIS gives
 * several answers for spellings of one question, and Geoquilt gives one of those, whether the shape
 * is a constant, is stored, or comes from a join.
 */
@Tag("peers")
class ShapesWithoutOneAnswerTest {
  private static Postgis postgis;
  private static Connection theirs;
  private static TestCluster cluster;
  private static Connection ours;

  @BeforeAll
  static void start() throws SQLException {
    postgis = new Postgis();
    theirs = postgis.connect();
    cluster = new TestCluster(2);
    ours = cluster.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    ours.close();
    theirs.close();
    postgis.close();
    cluster.close();
  }

  @Test
  void testHeightThatAnOverlayGuessesDependsOnWhereARingBegins() throws SQLException {
    assertOneOfSeveral(
        "ST_AsText(ST_Intersection($, 'POLYGON Z((1 1 50,4 4 10,3 1 33,1 1 50))'::geometry), 5)",
        spellings("2 2,0 4,2 3"));
  }

  @Test
  void testVertexWhereAHoleTouchesACutDependsOnWhereARingBegins() throws SQLException {
    assertOneOfSeveral(
        """
        (SELECT string_agg(piece, ';' ORDER BY piece) FROM (
          SELECT ST_AsText(ST_Normalize(ST_SnapToGrid(p, 1e-7)), 6) AS piece FROM ST_Subdivide($, 16) p) pieces)""",
        spellings(
            "9.1 5,8.44 7.89,5.77 9.38,2.98 8.49,1.12 6.41,1 3.54,2.71 1.03,5.82 0.35,8.19 2.33",
            "5 4,4.31 4.54,3.57 4.75,3.14 4,3.69 3.47,4.33 3.42",
            "6.92 6,6.62 6.37,6.1 6.29,6.22 5.8,6.67 5.48"));
  }

  @Test
  void testSpikeAcrossATilesEdgeDependsOnWhereItsRingBegins() throws SQLException {
    assertOneOfSeveral(
        "ST_AsText(ST_Normalize(ST_AsMVTGeom($, ST_MakeEnvelope(0, 0, 40, 40), 40, 0)))",
        spellings("20 30,30 20,30 -15,15 35,20 25,-10 30,40 30,20 30,-10 55"));
  }

  /** Mirroring and turning a lattice are exact, and so is undoing them. */
  @Test
  void testConcaveHullOfALatticeDependsOnHowItIsTurned() throws SQLException {
    String sites = "'MULTIPOINT(1 1,1 4,2 2,2 3,3 1,3 3,4 3)'::geometry";
    Set<String> hulls =
        Stream.of("1,0,0,1", "-1,0,0,1", "1,0,0,-1", "-1,0,0,-1", "0,1,1,0", "0,-1,-1,0")
            .map(
                "ST_AsText(ST_Normalize(ST_Affine(ST_ConcaveHull(ST_Affine($, %1$s, 0, 0), 0), %1$s, 0, 0)))"
                    ::formatted)
            .map(hull -> value(theirs, "SELECT " + hull.replace("$", sites)))
            .collect(toSet());
    assertThat(hulls)
        .hasSizeGreaterThan(1)
        .contains(inEveryPlan("ST_AsText(ST_Normalize(ST_ConcaveHull($, 0)))", sites));
  }

  private static void assertOneOfSeveral(String expression, List<String> spellings)
      throws SQLException {
    Set<String> answers =
        spellings.stream()
            .map(shape -> value(theirs, "SELECT " + expression.replace("$", shape)))
            .collect(toSet());
    assertThat(answers)
        .hasSizeGreaterThan(1)
        .contains(inEveryPlan(expression, spellings.getFirst()));
  }

  /** Returns Geoquilt's answer, which must be the same wherever the shape comes from. */
  private static String inEveryPlan(String expression, String shape) throws SQLException {
    String constant = value(ours, "SELECT " + expression.replace("$", shape));
    new SqlClient(ours)
        .run(
            """
            DROP TABLE IF EXISTS shapes, windows;
            CREATE TABLE shapes AS SELECT %s AS geom;
            CREATE TABLE windows AS SELECT ST_Expand(geom, 1) AS geom FROM shapes"""
                .formatted(shape));
    String stored = "SELECT " + expression.replace("$", "s.geom") + " FROM shapes s";
    assertThat(value(ours, stored)).isEqualTo(constant);
    assertThat(value(ours, stored + " JOIN windows w ON w.geom && s.geom")).isEqualTo(constant);
    return constant;
  }

  /** Returns the polygon of these open rings, first as it is, and then from each start each way. */
  private static List<String> spellings(String... rings) {
    return Lists.cartesianProduct(Stream.of(rings).map(ShapesWithoutOneAnswerTest::starts).toList())
        .stream()
        .map(all -> all.stream().collect(joining("),(", "'POLYGON((", "))'::geometry")))
        .toList();
  }

  private static List<String> starts(String ring) {
    List<String> vertices = new ArrayList<>(List.of(ring.split(",", -1)));
    List<String> starts = new ArrayList<>();
    for (int turn = 0; turn < vertices.size(); turn++) {
      for (List<String> path : List.of(vertices, vertices.reversed())) {
        starts.add(String.join(",", path) + "," + path.getFirst());
      }
      Collections.rotate(vertices, 1);
    }
    return starts;
  }

  private static String value(Connection database, String sql) {
    Answer answer = Answer.of(database, sql);
    assertThat(answer.state()).as("%s: %s", sql, answer.text()).isNull();
    return answer.text();
  }
}
