package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

class MissedCommitTest {
  /** The keeper reports a change, but not that of row 2, as if that writer's gateway had died. */
  @Test
  void testUpdateSkipsNoRowWhoseChangeTheKeeperHasMissed() throws Exception {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient ann = new SqlClient(cluster.connect());
        SqlClient bob = new SqlClient(cluster.connect())) {
      ann.run("CREATE TABLE t AS SELECT generate_series(1, 2) AS id, 0 AS n");
      AtomicBoolean isFirst = new AtomicBoolean(true);
      cluster
          .node("worker-1")
          .server()
          .serve(
              LockProtocol.CALL,
              call -> {
                if (!(call.operation() instanceof LockProtocol.Acquire)) {
                  return new LockProtocol.Done(List.of());
                }
                boolean changed =
                    isFirst.getAndSet(false) && bob.sees("UPDATE t SET n = 1 WHERE id = 2");
                return new LockProtocol.Decided(
                    changed
                        ? new LockOutcome.Changed(new long[0], new long[0], new long[0])
                        : new LockOutcome.Unchanged());
              });
      new GatewayMonitor(cluster.node("worker-1").client())
          .serveOn(cluster.node("worker-1").server());
      Catalog catalog = cluster.catalog();
      catalog
          .lockKeeper()
          .tryReplace(catalog.lockKeeper().read(), new LockKeeperTerm(catalog.newId(), "worker-1"));
      // The gateway took the role when it created the table, and must hear that it has lost it.
      cluster
          .node("worker-1")
          .client()
          .call(
              cluster.gateway(1).name(),
              LockProtocol.ANNOUNCE,
              catalog.lockKeeper().read(),
              Duration.ofSeconds(30));

      ann.run("UPDATE t SET n = n + 100");
      assertThat(isFirst).as("the keeper was never asked").isFalse();
      assertThat(ann.run("TABLE t ORDER BY id")).containsExactly("1|100", "2|101");
    }
  }
}
