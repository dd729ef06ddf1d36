package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.TestCluster.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CutOffTest {
  private static final String COUNT = "SELECT count(*) FROM numbers";

  private static Node behind(TcpProxy proxy, TestCluster cluster, String name) {
    InetSocketAddress address = FreePorts.onLoopback(FreePorts.take(1));
    return new Node(
        new NodeOptions(
            name,
            cluster.directory(name),
            address,
            HostAndPort.fromParts("127.0.0.1", address.getPort()),
            "localhost",
            proxy.address().toString(),
            Optional.empty(),
            Relocation.NONE));
  }

  /** The workers stay within the gateway's reach, so it could answer if it were willing to. */
  @Test
  void nodesCutOffFromTheCatalogGiveNoOldAnswerAndReturnByThemselves() throws Exception {
    int port = FreePorts.take(1);
    try (TestCluster cluster = new TestCluster(3);
        TcpProxy proxy = new TcpProxy(HostAndPort.fromString(cluster.ensemble().server(1)));
        Node gateway = behind(proxy, cluster, "gateway-1");
        Node worker = behind(proxy, cluster, "worker-4");
        SqlClient writer = new SqlClient(cluster.connect())) {
      Gateway.start(gateway, FreePorts.onLoopback(port), Optional.empty());
      Worker.start(worker);
      String url = TestCluster.urlOf(port);
      try (SqlClient reader = new SqlClient(DriverManager.getConnection(url))) {
        writer.run("CREATE TABLE numbers (n integer)");
        assertThat(reader.run(COUNT)).containsExactly("0");

        proxy.cut();
        writer.run("INSERT INTO numbers VALUES (1)");
        assertThat(reader.failure(COUNT)).isEqualTo("58000");
        writer.run("CREATE USER newcomer PASSWORD 'right'");
        String newcomer = url.substring(0, url.indexOf('?')) + "?user=newcomer&password=";
        assertThat(loginFailure(newcomer + "right")).isEqualTo("58000");
        await(
            () ->
                cluster.catalog().members().all().stream()
                    .filter(member -> !member.up())
                    .map(Member::name)
                    .sorted()
                    .toList()
                    .equals(List.of("gateway-1", "worker-4")));

        proxy.heal();
        await(() -> cluster.catalog().members().all().stream().allMatch(Member::up));
        assertThat(reader.run(COUNT)).containsExactly("1");
        DriverManager.getConnection(newcomer + "right").close();
        assertThat(loginFailure(newcomer + "wrong")).isEqualTo("28P01");
      }
    }
  }

  private static String loginFailure(String url) {
    return assertThrows(SQLException.class, () -> DriverManager.getConnection(url)).getSQLState();
  }

  @Test
  void testLoginAtACutOffGatewayIsRecordedThoughTheGatewayStops() throws Exception {
    try (TestCluster cluster = new TestCluster(1);
        TcpProxy proxy = new TcpProxy(HostAndPort.fromString(cluster.ensemble().server(1)));
        SqlClient auditor = new SqlClient(cluster.connect())) {
      auditor.run("CREATE USER visitor PASSWORD 'x'");
      try (Node gateway = behind(proxy, cluster, "gateway-1")) {
        int port = FreePorts.take(1);
        Gateway.start(gateway, FreePorts.onLoopback(port), Optional.empty());
        proxy.cut();
        // The driver must send no statement, since the gateway may by then send its clients away.
        String url = "jdbc:postgresql://127.0.0.1:" + port + "/geoquilt?assumeMinServerVersion=12";
        DriverManager.getConnection(url, "visitor", "x").close();
      }
      proxy.heal();
      try (Node gateway = behind(proxy, cluster, "gateway-1")) {
        int port = FreePorts.take(1);
        Gateway.start(gateway, FreePorts.onLoopback(port), Optional.empty());
        try (SqlClient there =
            new SqlClient(DriverManager.getConnection(TestCluster.urlOf(port)))) {
          assertThat(
                  there.run("SELECT action, times FROM system.audit WHERE user_name = 'visitor'"))
              .containsExactly("LOGIN|1");
        }
      }
    }
  }
}
