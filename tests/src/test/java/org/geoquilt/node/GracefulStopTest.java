package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.TestCluster.await;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

class GracefulStopTest {
  private static final Duration UNLIMITED = Duration.ofHours(1);

  @Test
  void aGatewayLetsATransactionEndAndTakesNothingNew() throws SQLException {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient idle = new SqlClient(cluster.connect());
        SqlClient busy = new SqlClient(cluster.connect())) {
      busy.run("BEGIN; CREATE TABLE kept AS SELECT 1 AS n");
      CompletableFuture<Void> finished =
          CompletableFuture.runAsync(
              () -> cluster.gateway(1).finishWork(UNLIMITED), Thread::startVirtualThread);
      await(() -> isGone(idle));

      assertThatThrownBy(cluster::connect).isInstanceOf(SQLException.class);
      assertThat(busy.run("INSERT INTO kept VALUES (2) RETURNING n")).containsExactly("2");
      assertThat(finished).isNotDone();
      busy.run("COMMIT");
      finished.join();
      assertThat(cluster.catalog().pin().snapshot().table("kept").orElseThrow().rows())
          .isEqualTo(2);
    }
  }

  private static boolean isGone(SqlClient analyst) {
    try {
      analyst.run("SELECT 1");
      return false;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).isIn("57P01", "08006");
      return true;
    }
  }
}
