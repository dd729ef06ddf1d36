package org.geoquilt.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.geoquilt.TestSize;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/** Compares whole tiles with PostGIS's byte for byte, and polygons vertex by vertex. */
@Tag("peers")
class VectorTilesAgainstPostgisTest {
  private static final String ROWS =
      """
       FROM (VALUES
        (1, 'owl', 1.5::real, 2.5::float8, true, 1.10, date '2026-01-02', '{"a": 1, "b": "x", "c": 0.5, "d": [1], "e": false}'::jsonb, 'POINT(3.7 -4.7)'::geometry),
        (-2, 'owl', NULL, 1.5, false, NULL, NULL, '{"a": -2.0, "n": null}', 'MULTILINESTRING((0 0,5 5),(9 9,1 2,3 4))'),
        (NULL, 'rosé', 1.5, NULL, NULL, 7, NULL, '7', 'POLYGON((0 0,9 0,0 9,0 0),(1 1,1 3,3 1,1 1))'),
        (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, 'MULTIPOINT(1 1,2 5)'),
        (4, 'lost', 0, 0, true, 0, NULL, NULL, NULL)) t (id, name, r, d, b, n, day, tags, geom)""";

  private static Postgis postgis;
  private static Connection theirs;
  private static TestCluster cluster;
  private static Connection ours;

  @BeforeAll
  static void start() throws SQLException {
    postgis = new Postgis();
    theirs = postgis.connect();
    cluster = new TestCluster(1);
    ours = cluster.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    ours.close();
    theirs.close();
    postgis.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_AsMVT(t)" + ROWS,
        "ST_AsMVT(t.*, 'nests', 512, 'geom', 'id')" + ROWS,
        "ST_AsMVT(t, NULL, NULL ORDER BY id, name) FILTER (WHERE b IS NOT FALSE)" + ROWS,
        "ST_AsMVT(t)" + ROWS + " WHERE false",
        "name, ST_AsMVT(t, 'a')" + ROWS + " GROUP BY name ORDER BY name",
        "round(ST_XMin(ST_TileEnvelope(3, 2, 1, margin => 64.0 / 4096)))",
        "ST_AsText(ST_AsMVTGeom('LINESTRING(-9 1,5 5)', ST_MakeEnvelope(0, 0, 8, 8), buffer => 64))"
      })
  void testAnswerIsTheSame(String selection) {
    Answer expected = Answer.of(theirs, "SELECT " + selection);
    assertThat(expected.state()).as(expected.text()).isNull();
    assertThat(Answer.of(ours, "SELECT " + selection)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0 0,0 99,1 101,100 100,100 0,0 0",
        "-7 130,-19 141,113 29,-7 130",
        "99 105,96 97,102 118,99 105",
        "39 51,35 116,145 76,39 51",
        "8 1,8 8,-4 4,5 -1,8 1",
        "1.5 4.1,2.4 8.4,2.6 0,1.5 4.1",
        "1.6 3.5,7.5 0.8,0.6 3.4,4.6 8.3,1.6 3.5",
        "2.8 6.4,3.3 0.7,9.5 1.3,3.2 6.8,2.8 6.4"
      })
  void testClippedCornersAndSliversHaveTheSameVertices(String ring) {
    testAnswerIsTheSame(
        "ST_AsText(ST_Normalize(ST_AsMVTGeom('POLYGON((%s))', ST_MakeEnvelope(0, 0, 100, 100), 100, 0)))"
            .formatted(ring));
  }

  /** The rings cross themselves and the frame. Rounding moves an edge by less than a unit. */
  @Test
  void testClippedPolygonsAreValidAndCoverTheSameArea() {
    Random random = new Random(1);
    for (int turn = 0; turn < 300; turn++) {
      List<String> ring =
          Stream.generate(() -> random.nextDouble(-500, 1500) + " " + random.nextDouble(-500, 1500))
              .limit(3 + turn % 12)
              .toList();
      String sql =
          "SELECT coalesce(ST_AsMVTGeom('POLYGON((%s,%s))', ST_MakeEnvelope(0, 0, 1000, 1000)), 'POLYGON EMPTY')"
              .formatted(String.join(",", ring), ring.getFirst());
      Geometry expected =
          (Geometry) TextFormat.parse(Type.GEOMETRY, Answer.of(theirs, sql).text().strip());
      Geometry found =
          (Geometry) TextFormat.parse(Type.GEOMETRY, Answer.of(ours, sql).text().strip());
      assertThat(found.isValid()).as(sql).isTrue();
      assertThat(OverlayNGRobust.overlay(found, expected, OverlayNG.SYMDIFFERENCE).getArea())
          .as(sql)
          .isLessThanOrEqualTo(Math.max(found.getLength(), expected.getLength()));
    }
  }

  @Test
  void testPartUnderAUnitWideHasTheSameVertices() {
    testAnswerIsTheSame(
        "ST_AsText(ST_Normalize(ST_AsMVTGeom('POLYGON((7.8 5.7,11.7 0.8,7.2 8.7,2.9 11.1,7.8 5.7))', ST_MakeEnvelope(0, 0, 10, 10), 10, 0)))");
  }

  @Test
  void testRingThatCrossesItselfHasTheSameVertices() {
    testAnswerIsTheSame(
        "ST_AsText(ST_Normalize(ST_AsMVTGeom('POLYGON((2.4 3.7,2.6 5.2,8.2 4.2,4.8 5.3,0.2 3.1,2.4 3.7))', ST_MakeEnvelope(0, 0, 10, 10), 10, 0)))");
  }

  /** The point that stood for the left face lay on a collapsed spike, and the face was lost. */
  @Test
  void testFaceWithACollapsedSpikeIsKept() {
    testAnswerIsTheSame(
        """
        ST_AsText(ST_Normalize(ST_AsMVTGeom('MULTIPOLYGON(((13 24,8 20,15 15,17 16,16 18,19 14,20 16,23 20,13 24)),
          ((25 27,24 26,23 28,21 24,16 19,30 18,30 20,25 27)))', ST_MakeEnvelope(0, 0, 40, 40), 40, 0)))""");
  }

  /** In so few units, rings often cross on a pixel's border, collapse, and leave the frame. */
  @ParameterizedTest
  @CsvSource({"2, 10, 0", "-6, 18, 2", "-12, 24, 8"})
  void testTangledRingsHaveTheSameVertices(double least, double greatest, int buffer) {
    Random random = new Random(2);
    for (int turn = 0; turn < TestSize.briefOrFull(300, 1500); turn++) {
      List<String> ring =
          Stream.generate(
                  () ->
                      random.nextDouble(least, greatest) + " " + random.nextDouble(least, greatest))
              .limit(3 + turn % 10)
              .toList();
      String sql =
          "SELECT ST_AsText(ST_Normalize(ST_AsMVTGeom('POLYGON((%s,%s))', ST_MakeEnvelope(0, 0, 12, 12), 12, %d)))"
              .formatted(String.join(",", ring), ring.getFirst(), buffer);
      assertThat(Answer.of(ours, sql)).as(sql).isEqualTo(Answer.of(theirs, sql));
    }
  }
}
