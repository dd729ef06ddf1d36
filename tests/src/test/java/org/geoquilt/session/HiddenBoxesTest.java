package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A test of noninterference, with expressions that fail for rows which the analyst may see. Joins
 * spare rows by the boxes of their neighbours and by their table's widest shape, and both count
 * hidden rows. Each pair of tables shows her the same rows.
 */
class HiddenBoxesTest extends RightsFixture {
  HiddenBoxesTest() {
    super(new TestCluster(3));
  }

  @BeforeAll
  void createTables() throws SQLException {
    try (SqlClient owner = new SqlClient(cluster.connect())) {
      owner.run(
          """
          CREATE TABLE marks AS SELECT id, ST_Point(id % 200 / 5.0, id / 200 / 5.0, 4326) AS geom FROM generate_series(0, 39999) id;
          CREATE TABLE zones AS SELECT id, ST_Expand(ST_Point(id % 40, id / 40, 4326), 0.5) AS geom FROM generate_series(0, 1599) id;
          CREATE TABLE spots AS SELECT id, ST_Point(60 + id / 1000.0, 60, 4326) AS geom FROM generate_series(1, 2000) id;
          GRANT SELECT ON marks, zones, spots TO ann""");
      String small =
          "SELECT id, false AS rare, ST_Expand(geom, 0.1) AS geom FROM marks WHERE id % 5 = 0";
      guard(owner, "narrow", small, "ST_MakeEnvelope(-100, -60, -99.9, -59.9, 4326)");
      guard(owner, "wide", small, "ST_MakeEnvelope(-100, -60, -60, -20, 4326)");
      String few =
          """
          SELECT id, false AS rare, geom FROM zones WHERE id < 400
          UNION ALL SELECT 400, false, ST_MakeEnvelope(-100, -60, -30, -59, 4326)""";
      guard(owner, "far", few, "ST_Expand(ST_Point(5, 5, 4326), 0.1)");
      guard(owner, "near", few, "ST_Expand(ST_Point(61, 60, 4326), 0.1)");
    }
  }

  private static void guard(SqlClient owner, String table, String visible, String hidden)
      throws SQLException {
    owner.run(
        """
        CREATE TABLE %1$s AS %2$s UNION ALL SELECT -1, true, %3$s;
        ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY;
        CREATE POLICY common ON %1$s USING (NOT rare);
        GRANT SELECT ON %1$s TO ann"""
            .formatted(table, visible, hidden));
  }

  /** The condition fails for the one mark #, which lies on the diagonal, ever farther away. */
  @ParameterizedTest
  @ValueSource(strings = {"marks m, zones z, $ v", "$ m, zones z, zones v"})
  void testErrorsDoNotTellTheWidthOfAHiddenShape(String tables) {
    String query =
        """
        SELECT count(*) FROM %s JOIN %s ON ST_Intersects(m.geom, z.geom) AND z.id IN (82, # / 1005 * 41)
          AND (CASE WHEN m.id = # THEN m.id::text || z.id || 'x' ELSE '1' END)::int > 0
        WHERE EXISTS (SELECT FROM %s WHERE ST_Intersects(m.geom, v.geom) AND v.id <> z.id + 9
          AND ST_Intersects(v.geom, ST_MakeEnvelope(2, 2, 3, 3, 4326)))"""
            .formatted((Object[]) tables.split(",", -1));
    assertThat(IntStream.of(2, 10, 20, 30, 39))
        .map(degrees -> query.replace("#", Integer.toString(degrees * 1005)))
        .allSatisfy(each -> assertThat(outcome(each, "wide")).isEqualTo(outcome(each, "narrow")));
  }

  /** Each asks about the place of one table's hidden shape, where no other row lies. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "$ t WHERE ST_Intersects(geom, ST_Point(61, 60, 4326))",
        "$ t WHERE ST_DWithin(geom, ST_Point(61, 60, 4326), 1)",
        "$ t JOIN zones z ON ST_Intersects(t.geom, z.geom) WHERE t.geom && ST_Point(61, 60, 4326)",
        "$ t JOIN (SELECT * FROM spots WHERE id < 1001 LIMIT 1000) s ON ST_Intersects(t.geom, s.geom) WHERE true",
        "$ t JOIN spots s ON ST_Intersects(t.geom, s.geom) WHERE true",
        "spots s JOIN $ t ON ST_DWithin(t.geom, s.geom, 0.1) WHERE true"
      })
  void testErrorsDoNotTellThePlaceOfAHiddenShape(String rows) {
    String query = "SELECT count(*) FROM " + rows + " AND 1 / (t.id - t.id) = 0";
    assertThat(outcome(query, "near")).isEqualTo(outcome(query, "far"));
  }

  /** So a map's view with such a condition need not read the whole table. */
  @Test
  void testConditionIsTestedOnlyWithinAWindow() {
    String query =
        "SELECT id FROM $ WHERE ST_Intersects(geom, ST_Point(2, 0, 4326)) AND 2 / (id - 1) = 2";
    assertThat(outcome(query, "near")).isEqualTo(List.of("2").toString());
  }

  private String outcome(String query, String table) {
    try {
      return ann.run(query.replace("$", table)).toString();
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }
}
