package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subquery that filters one table runs before outer joins multiply that table's rows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SemiJoinPushdownTest {
  private static final String QUERY =
      """
      SELECT r.id, count(DISTINCT p.id), count(DISTINCT s.id) FROM %s r
      LEFT JOIN parcels p ON ST_Intersects(r.geom, p.geom)
      LEFT JOIN sightings s ON ST_Intersects(r.geom, s.geom) %s GROUP BY r.id ORDER BY r.id""";

  private TestCluster cluster;
  private SqlClient analyst;

  @BeforeAll
  void start() throws SQLException {
    cluster = new TestCluster(1);
    analyst = new SqlClient(cluster.connect());
    analyst.run(
        """
        CREATE TABLE sightings AS SELECT i AS id, ST_Point(i % 50 * 0.2 + 0.1, i / 50 * 0.2 + 0.1, 4326) AS geom
          FROM generate_series(0, 2499) i;
        CREATE TABLE parcels AS SELECT i AS id, ST_Expand(ST_Point(i % 10 + 0.5, i / 10 + 0.5, 4326), 0.4) AS geom
          FROM generate_series(0, 99) i;
        CREATE TABLE reserves AS SELECT i AS id, ST_MakeEnvelope(4 * i, 0, 4 * i + 2, 2, 4326) AS geom
          FROM generate_series(0, 3) i;
        CREATE TABLE burns AS SELECT 0 AS id, ST_MakeEnvelope(0.2, 0.2, 0.8, 0.8, 4326) AS geom""");
  }

  @AfterAll
  void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE EXISTS (SELECT 1 FROM burns b WHERE ST_Intersects(b.geom, r.geom))",
        "WHERE NOT EXISTS (SELECT 1 FROM burns b WHERE ST_Intersects(b.geom, r.geom))",
        "WHERE r.id IN (SELECT id FROM burns)"
      })
  void testPlanIsThatOfAFilteredTable(String filter) throws SQLException {
    String written = QUERY.formatted("reserves", filter);
    String pushed = QUERY.formatted("(SELECT * FROM reserves r " + filter + ")", "");
    assertThat(analyst.run("EXPLAIN " + written)).isEqualTo(analyst.run("EXPLAIN " + pushed));
    assertThat(analyst.run(written)).isNotEmpty().isEqualTo(analyst.run(pushed));
  }

  @Test
  void testFilterOfThePaddedSideSeesTheNulls() throws SQLException {
    String exists = "EXISTS (SELECT 1 FROM burns b WHERE ST_Intersects(b.geom, p.geom))";
    assertThat(analyst.run(QUERY.formatted("reserves", "WHERE " + exists)))
        .containsExactly("0|1|100");
    assertThat(analyst.run(QUERY.formatted("reserves", "WHERE NOT " + exists)))
        .containsExactly("0|3|100", "1|4|100", "2|4|100", "3|0|0");
  }
}
