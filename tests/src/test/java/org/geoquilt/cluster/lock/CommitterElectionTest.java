package org.geoquilt.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.TestCluster.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gateway that writes first commits the loads and keeps the locks, until it fails another. */
class CommitterElectionTest {
  private static final String FIRST = "coordinator-1";
  private static final String SECOND = "coordinator-2";

  private TestCluster cluster;
  private ServerSocket silence;
  private SqlClient first;
  private SqlClient second;

  @BeforeEach
  void start() throws IOException, SQLException {
    silence = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    cluster = new TestCluster(3, 3);
    first = new SqlClient(cluster.connect(1));
    second = new SqlClient(cluster.connect(2));
    first.run("CREATE TABLE t (id int, n int)");
    first.run("INSERT INTO t VALUES (1, 0)");
    await(() -> term().gateway().equals(cluster.gateway(1).name()));
  }

  @AfterEach
  void stop() throws IOException, SQLException {
    first.close();
    second.close();
    cluster.close();
    silence.close();
  }

  private LockKeeperTerm term() {
    return cluster.catalog().lockKeeper().read();
  }

  private void silenceEveryRoute(String caller, int gateway) {
    List.of(caller, "worker-1", "worker-2", "worker-3")
        .forEach(
            node -> cluster.cut(node, cluster.gateway(gateway).name(), silence.getLocalPort()));
  }

  /** The first call through a relay may be too slow, and cost the first gateway its role. */
  @Test
  void testGatewaysWithoutALinkShareTheirLocks() throws SQLException {
    cluster.cut(SECOND, cluster.gateway(1).name(), silence.getLocalPort());
    cluster.cut(FIRST, cluster.gateway(2).name(), silence.getLocalPort());
    for (int round = 0; round < 3; round++) {
      second.run("UPDATE t SET n = n + 1");
      first.run("UPDATE t SET n = n + 1");
    }

    for (List<SqlClient> pair : List.of(List.of(first, second), List.of(second, first))) {
      pair.getFirst().run("BEGIN; UPDATE t SET n = n + 1");
      assertThat(pair.getLast().failure("SET lock_timeout = '1500ms'; UPDATE t SET n = 0"))
          .isEqualTo("55P03");
      pair.getFirst().run("COMMIT");
    }
    assertThat(first.run("SELECT n FROM t")).containsExactly("8");
  }

  @Test
  void testTransactionOfALostGatewayCommitsIfTheWaiterLeftItsRow() throws SQLException {
    second.run("BEGIN; UPDATE t SET n = n + 1");
    silenceEveryRoute(FIRST, 2);

    first.run("SET lock_timeout = '60s'; BEGIN; UPDATE t SET n = n + 10; ROLLBACK");
    first.run("SET lock_timeout = '60s'; INSERT INTO t VALUES (2, 0); DELETE FROM t WHERE id = 2");

    second.run("COMMIT");
    assertThat(first.run("SELECT n FROM t")).containsExactly("1");
  }

  @Test
  void testLoadDeposesASilentCommitter() throws SQLException {
    silenceEveryRoute(SECOND, 1);

    second.run("INSERT INTO t VALUES (2, 0)");

    await(() -> term().gateway().equals(cluster.gateway(2).name()));
    first.run("INSERT INTO t VALUES (3, 0)");
    assertThat(first.run("SELECT id FROM t ORDER BY id")).containsExactly("1", "2", "3");
  }

  @Test
  void testCommitterThatIsCutOffFromTheWorkersLosesItsRole() throws SQLException {
    List.of("worker-1", "worker-2")
        .forEach(worker -> cluster.cut(FIRST, worker, silence.getLocalPort()));

    second.run("INSERT INTO t VALUES (2, 0)");

    await(() -> term().gateway().equals(cluster.gateway(2).name()));
    assertThat(second.run("SELECT id FROM t ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void testCommitterWhoseCatalogFailsAtOnceFailsNoLoadOfAnotherGateway() throws SQLException {
    second.run("INSERT INTO t VALUES (2, 0)");
    cluster.gateway(1).catalog().close();

    for (int load = 0; term().gateway().equals(cluster.gateway(1).name()); load++) {
      assertThat(load).as("loads before the role has moved").isLessThan(5000);
      second.run("INSERT INTO t VALUES (3, 0)");
    }

    assertThat(second.run("SELECT DISTINCT id FROM t ORDER BY id")).containsExactly("1", "2", "3");
  }

  /** The holder goes on renewing its lease, so only the keeper's verdict can end the wait. */
  @Test
  void testLocksOfALostGatewayGoToAWaiter() throws SQLException {
    second.run("BEGIN; UPDATE t SET n = n + 1");
    silenceEveryRoute(FIRST, 2);

    first.run("SET lock_timeout = '60s'; UPDATE t SET n = n + 10");

    assertThat(second.failure("COMMIT")).isEqualTo("40001");
    assertThat(first.run("SELECT n FROM t")).containsExactly("10");
  }
}
