package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A giant that many rows share crosses the network a few times, and not with each of them. */
@Tag("slow")
class RepeatedGiantsTest {
  private static final int WORKERS = 6;
  private static final TestCluster CLUSTER = new TestCluster(WORKERS);
  private static SqlClient analyst;

  @BeforeAll
  static void load() throws SQLException {
    analyst = new SqlClient(CLUSTER.connect());
    analyst.run(
        """
        CREATE TABLE dust AS SELECT ST_Point(i % 100 + 0.5, i / 100 + 0.5) AS g FROM generate_series(0, 9999) i;
        CREATE TABLE strips AS SELECT ST_MakeEnvelope(1, 2 * i + 1, 99, 2 * i + 1.5) AS g FROM generate_series(0, 39) i;
        CREATE TABLE coast AS SELECT ST_Segmentize(ST_MakeEnvelope(0, 0, 100, 100), 0.0025) AS g;
        CREATE TABLE park AS SELECT ST_Segmentize(ST_MakeEnvelope(0, 0, 100, 100), 0.2) AS g
        """);
    CLUSTER.catalog().setMinTiles(256);
    analyst.run("CALL system.rebalance()");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    CLUSTER.close();
  }

  private static long exchanged(String query, String answer) throws SQLException {
    assertThat(analyst.run(query)).containsExactly(answer);
    return Long.parseLong(
        analyst
            .run("SELECT exchanged_bytes FROM system.queries WHERE sql = '" + query + "'")
            .getFirst());
  }

  @Test
  void inTheAnswersToRemoteProbes() throws SQLException {
    String query =
        "SELECT sum(ST_NPoints(ST_Collect(s.g, c.g)) / 160000) FROM strips s LEFT JOIN coast c ON ST_Intersects(s.g, c.g)";
    assertThat(exchanged(query, "40")).isLessThan(6L * WORKERS * 16 * 160_000);
  }

  @Test
  void asTheProbeOfAnEdgeThatFollowsADistanceJoin() throws SQLException {
    String query =
        "SELECT count(d.g) FROM park p LEFT JOIN dust d ON ST_DWithin(p.g, d.g, 0.01) JOIN strips s ON ST_Intersects(p.g, s.g)";
    assertThat(exchanged(query, "400000")).isLessThan(20 << 20);
  }
}
