package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Distinct ids are counted where they lie only while that gives the right answer. */
@Tag("slow")
class UniqueColumnsTest {
  private static final String COUNTS =
      "SELECT p.kind, count(DISTINCT %1$s), count(DISTINCT %1$s) FILTER (WHERE s.n %% 3 = 0), count(*)"
          + " FROM spots s LEFT JOIN plots p ON ST_Intersects(p.g, s.g) GROUP BY p.kind ORDER BY 1";
  private static final String OF_IDS = COUNTS.formatted("p.id");

  /** The values of an expression are always sent. */
  private static final String PLAIN = COUNTS.formatted("-p.id");

  private final TestCluster cluster = new TestCluster(6);
  private SqlClient analyst;

  /** The plots overlap, and there are giants, points, and rows without an id or a place. */
  @BeforeEach
  void load() throws SQLException {
    analyst = new SqlClient(cluster.connect());
    analyst.run(
        """
        CREATE TABLE plots (id bigint, kind int, g geometry);
        CREATE TABLE spots (n int, g geometry);
        INSERT INTO plots SELECT nullif(i % 100, 7) / 100 + i * 1000000007::bigint, i % 3, CASE
          WHEN i % 5003 = 0 THEN ST_Segmentize(ST_MakeEnvelope(0, i / 200, 200, i / 200 + 3), 0.1)
          WHEN i % 1001 = 0 THEN ST_MakePoint(i % 200, i / 200)
          WHEN i % 1003 > 0 THEN ST_MakeEnvelope(i % 200, i / 200, i % 200 + 1, i / 200 + 1) END
        FROM generate_series(0, 39999) i;
        INSERT INTO spots SELECT i, ST_MakePoint(i % 200, i / 200) FROM generate_series(0, 39999) i""");
    cluster.catalog().setMinTiles(64);
    analyst.run("CALL system.rebalance()");
  }

  @AfterEach
  void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  @Test
  void testIdsAreCountedLocallyUntilOneRepeats() throws SQLException {
    long before = bytesSent();
    TestCluster.await(this::countsLocally);

    assertThat(bytesSent()).isLessThan(before / 2);
    assertThat(analyst.run(OF_IDS)).isEqualTo(analyst.run(PLAIN));
    analyst.run("SET geoquilt.gather_rows = 2");
    assertThat(analyst.run(OF_IDS)).as("shuffled").isEqualTo(analyst.run(PLAIN));
    analyst.run("RESET geoquilt.gather_rows");

    analyst.run("BEGIN; UPDATE plots SET id = id % (18000 * 1000000007::bigint)");
    assertThat(analyst.run(OF_IDS)).as("before the commit").isEqualTo(analyst.run(PLAIN));
    analyst.run("COMMIT");
    TestCluster.await(
        () ->
            countsLocally()
                || analyst.sees(
                    "SELECT count(*) >= 2 FROM system.queries WHERE sql LIKE '-- checks%' AND state IN ('finished', 'cancelled')",
                    "t"));
    assertThat(countsLocally()).isFalse();
    assertThat(analyst.run(OF_IDS)).as("after the commit").isEqualTo(analyst.run(PLAIN));
  }

  private boolean countsLocally() {
    return analyzed().contains(AggregateCall.COUNT_OF_KEYS);
  }

  private long bytesSent() {
    return Long.parseLong(analyzed().replaceAll("(?s).*Exchanged: (\\d+).*", "$1"));
  }

  private String analyzed() {
    try {
      return String.join("\n", analyst.run("EXPLAIN ANALYZE " + OF_IDS));
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
