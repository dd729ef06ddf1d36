package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import org.geoquilt.metadata.WriteMark;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What {@code settle} reads. */
@Tag("slow")
class CoordinatorHealthTest {
  record Vote(boolean counts) {}

  private static final String DOWN =
      "SELECT name FROM system.coordinators WHERE state <> 'up' ORDER BY 1";

  @Test
  void aSessionWithTheCatalogDoesNotShowACoordinatorAsUp() throws SQLException {
    try (TestCluster cluster = new TestCluster(3, 1);
        SqlClient client = new SqlClient(cluster.connect())) {
      TestCluster.await(() -> client.sees(DOWN));

      RpcMethod.Unary<WriteMark, Vote> ask =
          new RpcMethod.Unary<>("control/Vote", WriteMark.class, Vote.class);
      WriteMark unseen = new WriteMark(cluster.catalog().mark().revision() + 1_000_000);
      assertThat(
              cluster
                  .gateway(1)
                  .client()
                  .call("coordinator-2", ask, unseen, Duration.ofMinutes(3))
                  .counts())
          .isFalse();

      cluster.node("coordinator-2").server().close();
      assertThat(client.run(DOWN)).contains("coordinator-2");

      cluster.node("coordinator-3").finishWork(Duration.ZERO);
      assertThat(client.run(DOWN)).contains("coordinator-2", "coordinator-3");
    }
  }
}
