package org.geoquilt.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.TestSize;
import org.geoquilt.expression.function.SpatialSignature;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Asks each query of rasters.sql about random tiles and shapes. The table {@code pairs} has a tile
 * with a shape and a point in each row, and {@code cover} is a tiled raster with {@code zones} and
 * {@code spots} on it.
 */
@Tag("peers")
class RastersAgainstPostgisTest {
  private static final long SEED = Long.getLong("seed", 66);

  private static Postgis postgis;
  private static TestCluster cluster;
  private static Connection theirs;
  private static Connection ours;

  @BeforeAll
  static void load() throws SQLException {
    postgis = new Postgis();
    cluster = new TestCluster(4);
    theirs = postgis.connect();
    ours = cluster.connect();
    RandomRasters draw = new RandomRasters(new Random(SEED));
    StringBuilder pairs = new StringBuilder();
    for (int id = 0; id < TestSize.briefOrFull(500, 800); id++) {
      pairs.append("%d,%s,\"%s\",%s\n".formatted(id, draw.tile(), draw.shape(), draw.point()));
    }
    StringBuilder cover = new StringBuilder();
    StringBuilder zones = new StringBuilder();
    StringBuilder spots = new StringBuilder();
    for (int id = 0; id < 100; id++) {
      double[] place = {0.5, -0.5, id % 10 * 8 - 40, Math.floorDiv(id, 10) * 8 - 40, 0, 0};
      cover.append(id + "," + draw.tile(place, 16, 16, 4, 5) + "\n");
      zones.append(id + ",\"" + draw.shape() + "\"\n");
      for (int spot = 0; spot < 20; spot++) {
        spots.append((20 * id + spot) + "," + draw.point() + "\n");
      }
    }
    new SqlClient(theirs).run("SET statement_timeout = 30000");
    for (Connection connection : List.of(theirs, ours)) {
      SqlClient client = new SqlClient(connection);
      client.run(
          """
          CREATE EXTENSION postgis_raster;
          CREATE TABLE pairs (id int, rast raster, geom geometry, pt geometry);
          CREATE TABLE cover (rid int, rast raster);
          CREATE TABLE zones (id int, geom geometry);
          CREATE TABLE spots (id int, geom geometry);
          SET client_min_messages = error
          """);
      client.copy("pairs", pairs + "-1,,,\n");
      client.copy("cover", cover + "-1,\n");
      client.copy("zones", zones.toString());
      client.copy("spots", spots.toString());
      client.run(
          "CREATE INDEX ON spots USING gist (geom); CREATE INDEX ON cover USING gist (ST_ConvexHull(rast)); ANALYZE");
    }
    dropLinesCutElsewhere();
  }

  /**
   * A line that leaves a tile ends on a pixel's very edge, so the last bit of that crossing decides
   * a pixel. Overlays need not agree in it, and where they differ by no more, the line is left out.
   */
  private static void dropLinesCutElsewhere() throws SQLException {
    String cuts =
        "SELECT id, ST_Normalize(ST_Intersection(rast::geometry, geom)) FROM pairs WHERE ST_Dimension(geom) = 1";
    List<String> lines = new SqlClient(theirs).run(cuts);
    List<String> others = new ArrayList<>(new SqlClient(ours).run(cuts));
    others.removeAll(lines);
    assertThat(others).hasSizeLessThan(lines.size() / 4);
    String isNear =
        "SELECT ST_HausdorffDistance(cut, '%2$s') < 1e-11 FROM ("
            + cuts
            + ") c (id, cut) WHERE id = %1$s";
    for (String row : others) {
      assertThat(new SqlClient(theirs).run(isNear.formatted((Object[]) row.split("\\|", -1))))
          .as(row)
          .containsExactly("t");
    }
    String ids = others.stream().map(row -> "," + row.replaceAll("\\|.*", "")).collect(joining());
    for (Connection connection : List.of(theirs, ours)) {
      new SqlClient(connection).run("DELETE FROM pairs WHERE id IN (NULL" + ids + ")");
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    theirs.close();
    ours.close();
    postgis.close();
    cluster.close();
  }

  @TestFactory
  Stream<DynamicTest> testEachQueryHasTheSameAnswer() throws IOException {
    return Resources.readLines(Resources.getResource(getClass(), "rasters.sql"), UTF_8).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("--"))
        .map(sql -> DynamicTest.dynamicTest(sql, () -> compare(sql)));
  }

  @Test
  void testEveryFunctionIsAsked() throws IOException {
    String queries = Resources.toString(Resources.getResource(getClass(), "rasters.sql"), UTF_8);
    assertThat(SpatialSignature.of(true))
        .allSatisfy(
            each -> assertThat(queries).containsIgnoringCase(each.name().replace("[]", "") + "("));
  }

  private static void compare(String sql) {
    Answer expected = Answer.of(theirs, sql);
    Answer found = Answer.of(ours, sql);
    assertThat(expected.state()).as("%s: %s", sql, expected.text()).isNull();
    assertThat(found.state()).as("%s: %s", sql, found.text()).isNull();
    // The statistics are a record here, and a composite type there.
    assertThat(found.types().replace("2249", "extension"))
        .as(sql)
        .isEqualTo(expected.types().replace("2249", "extension"));
    List<String> some = found.text().lines().toList();
    List<String> others = expected.text().lines().toList();
    // A tile's hexadecimal text must be the same to the last digit.
    boolean exact = !sql.matches("(?i).*(stats|bilinear).*");
    List<String> wrong =
        IntStream.range(0, Math.min(some.size(), others.size()))
            .filter(at -> !some.get(at).equals(others.get(at)))
            .filter(at -> exact || !Answer.isClose(some.get(at), others.get(at), 1e-9))
            .mapToObj(
                at ->
                    "\n  ours:    %.300s\n  PostGIS: %.300s"
                        .formatted(some.get(at), others.get(at)))
            .toList();
    assertThat(wrong.stream().limit(3))
        .as("%d rows of %s, with seed %d", wrong.size(), sql, SEED)
        .isEmpty();
    assertThat(some.size()).as(sql).isPositive().isEqualTo(others.size());
  }
}
