package org.geoquilt.bench.hard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.node.TestCluster;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.routing.ReplicaSelector;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The hard cases in small, judged by rows and bytes. Each case checks its own answers. */
@Tag("slow")
class HardCasesTest {
  private static final int WORKERS = 8;

  private final TestCluster cluster = new TestCluster(WORKERS);
  private BenchClient client;

  @BeforeEach
  void connect() throws SQLException {
    client =
        new BenchServer(
                List.of("127.0.0.1:" + cluster.port(1)),
                "geoquilt",
                "geoquilt",
                TestCluster.PASSWORD)
            .connect(0);
  }

  @AfterEach
  void stop() throws SQLException {
    client.close();
    cluster.close();
  }

  @Test
  void skewedPointsAreSharedEvenlyAndNoneIsExchanged() throws SQLException, IOException {
    int points = 240_000;
    try (Skew skew = new Skew(client, points)) {
      for (int load = 0; load < Skew.LOADS; load++) {
        skew.load();
        assertThat(skew.join().exchangedBytes())
            .as("far under a byte a point")
            .isLessThan(points / 4);
      }
      client.execute("CALL system.rebalance()");
      assertThat(mostPointsOnOneWorker()).isLessThanOrEqualTo(points / WORKERS * 5 / 4);
    }
  }

  /** A client cannot see row ids, but any distinct numbers slice a hot coordinate as they do. */
  private long mostPointsOnOneWorker() throws SQLException {
    List<List<String>> points = client.rows("SELECT ST_X(geom), ST_Y(geom) FROM skew_points");
    long[] keys = new long[points.size()];
    for (int row = 0; row < keys.length; row++) {
      List<String> point = points.get(row);
      keys[row] = Grid.key(Double.parseDouble(point.get(0)), Double.parseDouble(point.get(1)), row);
    }
    Layout layout = cluster.catalog().refreshLayout();
    return ReplicaSelector.divide(layout, KeyRanges.ALL, layout.workers(), Map.of())
        .shares()
        .values()
        .stream()
        .mapToLong(share -> Arrays.stream(keys).filter(share::contains).count())
        .max()
        .orElseThrow();
  }

  @Test
  void aGiantIsStoredAboutTwiceAndIsNotSentToJoinIt() throws SQLException, IOException {
    cluster.catalog().setMinTiles(1500);
    Giants.Figures figures = new Giants(client, 100_000).measure();
    assertThat(figures.tiles()).isGreaterThan(500);
    assertThat(figures.perReplica()).isLessThanOrEqualTo(2.5);
    assertThat(figures.giantWithGiant()).isLessThan(0.5);
  }

  @Test
  void aJoinThatBlowsUpIsNotExchanged() throws SQLException, IOException {
    int squares = 40_000;
    for (BlowUp.Chain chain : new BlowUp(client, squares).measure()) {
      assertThat(chain.pairs()).isGreaterThanOrEqualTo(50L * 2 * squares);
      assertThat(chain.share()).as(chain.third()).isLessThan(0.02);
    }
  }
}
