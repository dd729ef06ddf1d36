package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.TestCluster.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A second gateway reaches the catalog and the only worker through links that can be cut. */
@Tag("slow")
class HalfAliveGatewayTest {
  private static final String COUNT = "SELECT count(*) FROM numbers";

  /** This is too many rows for the gateway to hold back, so the load has a lease in the catalog. */
  private static final String OPEN_LOAD =
      "BEGIN; INSERT INTO numbers SELECT generate_series(1, 50000)";

  private ProxiedGateway proxied;
  private TestCluster cluster;
  private TcpProxy toCatalog;
  private TcpProxy toWorker;
  private Node gateway;

  @BeforeEach
  void startProxies() throws Exception {
    proxied = new ProxiedGateway();
    cluster = proxied.cluster;
    toCatalog = proxied.toCatalog;
    toWorker = proxied.toWorker;
  }

  private void startGateway(String catalog) throws SQLException {
    gateway = proxied.start(catalog);
    try (SqlClient client = connect()) {
      client.run("CREATE TABLE numbers (n integer); INSERT INTO numbers VALUES (0)");
    }
  }

  @AfterEach
  void stop() throws Exception {
    proxied.close();
  }

  private SqlClient connect() throws SQLException {
    return new SqlClient(DriverManager.getConnection(TestCluster.urlOf(proxied.port)));
  }

  private void awaitReadiness(String page) {
    await(() -> gateway.monitor().page("/ready").body().equals(page + "\n"));
  }

  @Test
  void testGatewayWithoutWorkersSendsClientsAwayButEndsNoTransaction() throws Exception {
    startGateway(cluster.ensemble().server(1));
    try (SqlClient busy = connect();
        SqlClient idle = connect();
        SqlClient writer = connect()) {
      writer.run(OPEN_LOAD);

      toWorker.cut();
      awaitReadiness("cut off from the workers");
      await(() -> gateway.isolation().whyClientsMustLeave().isPresent());
      assertSentAway(busy);
      assertThat(assertThrows(SQLException.class, this::connect).getSQLState()).isEqualTo("58000");
      writer.run("SET application_name = 'still here'");

      toWorker.heal();
      awaitReadiness("ready");
      writer.run("COMMIT");
      assertThat(idle.run(COUNT)).containsExactly("50001");
    }
  }

  @Test
  void testGatewayWithoutCatalogIsNotReadyBeforeItsClientGivesUp() throws Exception {
    startGateway(toCatalog.address().toString());
    try (SqlClient client = connect()) {
      toCatalog.cut();
      awaitReadiness("cut off from the catalog");
      assertThat(gateway.catalog().isConnected()).isTrue();

      await(() -> gateway.isolation().whyClientsMustLeave().isPresent());
      assertSentAway(client);
    }
  }

  @Test
  void testLossOfAllWorkersSendsNobodyAway() throws Exception {
    startGateway(cluster.ensemble().server(1));
    try (SqlClient client = connect()) {
      toWorker.cut();
      cluster.node("worker-1").server().close();
      awaitReadiness("cut off from the workers");
      assertClientsStayFor(Duration.ofSeconds(8));
      assertThat(client.run("SELECT 1")).containsExactly("1");

      toWorker.close();
      cluster.kill("worker-1");
      awaitReadiness("ready");
      assertThat(client.failure(COUNT)).isEqualTo("58000");
    }
  }

  /** ZooKeeper's client would end its session after 13.3 s, which it sees at its next attempt. */
  @Test
  void testOutageOfTheCatalogCostsNoOpenLoad() throws Exception {
    startGateway(cluster.ensemble().server(1));
    try (SqlClient writer = connect()) {
      writer.run(OPEN_LOAD);

      cluster.kill("coordinator-1");
      awaitReadiness("cut off from the catalog");
      assertClientsStayFor(Duration.ofSeconds(18));
      cluster.start("coordinator-1");
      // The server keeps an abandoned session, and its lease, for one timeout.
      assertClientsStayFor(ZooKeeperStore.SESSION_TIMEOUT.plusSeconds(2));
      awaitReadiness("ready");

      writer.run("COMMIT");
      assertThat(writer.run(COUNT)).containsExactly("50001");
    }
  }

  @Test
  void testForcedRecoveryEndsAnOpenLoad() throws Exception {
    startGateway(cluster.ensemble().server(1));
    try (SqlClient writer = connect()) {
      writer.run(OPEN_LOAD);

      cluster.kill("coordinator-1");
      cluster.begin("coordinator-1", true).join();
      await(gateway.catalog()::isConnected);

      assertThat(writer.failure("COMMIT")).isEqualTo("58000");
      assertThat(writer.run(COUNT)).containsExactly("1");
    }
  }

  private static void assertSentAway(SqlClient client) throws SQLException {
    assertThat(client.failure("SELECT 1")).isEqualTo("58000");
    assertThat(client.connection().isClosed()).isFalse();
    assertThat(client.failure("SELECT 1")).isEqualTo("58000");
    assertThat(client.connection().isClosed()).isTrue();
  }

  private void assertClientsStayFor(Duration fault) {
    long end = System.nanoTime() + fault.toNanos();
    while (gateway.pause(Duration.ofMillis(50)) && System.nanoTime() - end < 0) {
      assertThat(gateway.isolation().whyClientsMustLeave()).isEmpty();
    }
  }
}
