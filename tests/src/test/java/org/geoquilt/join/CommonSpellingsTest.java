package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Spellings that once read every row. Each must be planned as a search, and answer as it does of
 * the same rows behind a step that no condition passes.
 */
@Tag("slow")
class CommonSpellingsTest {
  private static final String PLACE = "ST_Point(179.2, 61.3, 4326)";
  private static final String PLOT = "(SELECT g FROM plots WHERE id = 7 LIMIT 1)";
  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void load() throws SQLException {
    cluster = new TestCluster(4);
    analyst = new SqlClient(cluster.connect());
    analyst.run(
        """
        CREATE TABLE points AS
          SELECT i AS id, i % 7 AS kind,
                 CASE WHEN i % 100 > 0 THEN ST_Point((i % 60) / 8.0 + 176 - 360 * (i % 60 / 33), 58 + i / 60 / 8.0, 4326) END AS g
          FROM generate_series(0, 2999) i;
        CREATE TABLE plots AS SELECT (id / 31)::bigint AS id, ST_Buffer(g, 0.3) AS g FROM points WHERE id % 31 = 5 AND abs(ST_X(g)) < 179.5
        """);
    cluster.catalog().setMinTiles(32);
    analyst.run("CALL system.rebalance()");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  private static Stream<Arguments> spellings() {
    Stream<String> filters =
        Stream.of(
            "ST_DistanceSphere(g, ST_Point(180, 60, 4326)) < 30000",
            "20000 >= ST_DistanceSpheroid(" + PLACE + ", g)",
            "ST_X(g) BETWEEN 177 AND 178.5 AND ST_Y(g) > 61",
            "ST_Y(g) = 60.125",
            "ST_X(g) > 500",
            "ST_Intersects(g, " + PLOT + ")",
            "ST_Intersects(g, (SELECT g FROM plots WHERE id = -1 LIMIT 1))",
            "ST_DWithin(g::geography, ST_Centroid(" + PLOT + ")::geography, 15000)",
            "ST_DWithin(g, " + PLACE + ", (SELECT 0.05 * max(kind) FROM points))");
    Stream<String> orders =
        Stream.of(
            "ORDER BY g <-> " + PLACE + ", id LIMIT 7",
            "ORDER BY g::geography <-> ST_Point(180, 60, 4326)::geography, id LIMIT 5 OFFSET 2",
            "WHERE kind = 3 ORDER BY ST_DistanceSphere(g, ST_Point(10, -40, 4326)), id LIMIT 3",
            "WHERE id % 100 = 0 OR id = 5 ORDER BY g <-> " + PLACE + ", id LIMIT 4",
            "ORDER BY g <-> " + PLOT + ", id LIMIT 40");
    return Stream.of(
            filters.map(
                filter ->
                    Arguments.of(
                        "SELECT id FROM @ a WHERE " + filter + " ORDER BY id", "spatial join")),
            orders.map(order -> Arguments.of("SELECT id FROM @ a " + order, "ever wider searches")),
            Stream.of(
                Arguments.of(
                    "SELECT a.id, b.id FROM @ a, plots b ORDER BY a.g <-> ST_StartPoint(ST_Boundary(b.g)), 1, 2 LIMIT 3",
                    "ever wider searches"),
                Arguments.of(
                    "SELECT a.id, b.id FROM plots b LEFT JOIN @ a ON a.id = b.id WHERE b.id IN (3, 7, 9) ORDER BY 2",
                    "Filter: in(points.id, 3, 7, 9)")))
        .flatMap(some -> some);
  }

  @ParameterizedTest
  @MethodSource("spellings")
  void isASearchWithTheSameAnswer(String query, String inThePlan) throws SQLException {
    String plain = query.replace("@", "points");
    assertThat(analyst.run(plain))
        .isEqualTo(analyst.run(query.replace("@", "(SELECT * FROM points LIMIT 9999)")));
    assertThat(String.join("\n", analyst.run("EXPLAIN " + plain))).contains(inThePlan);
  }

  @Test
  void aFilterIsNotCarriedToTheRowsThatAnOuterJoinKeeps() throws SQLException {
    assertThat(
            analyst.run(
                "SELECT count(*) FROM points a LEFT JOIN plots b ON a.id = b.id AND b.id < 9"))
        .containsExactly("3000");
  }
}
