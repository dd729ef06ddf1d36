package org.geoquilt.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.apache.zookeeper.util.PemReader;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.node.FreePorts;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.security.CertificateAuthority;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.Secrets;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of real processes, since ZooKeeper takes its TLS settings for a whole process. */
@Tag("slow")
class TlsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int PORT = FreePorts.take(30);

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static ClusterTopology shape;
  private static Certificates member;

  /** Of another cluster, but trusting this one, so that any refusal is the server's. */
  private static Certificates stranger;

  @BeforeAll
  static void start() throws Exception {
    cluster = new LocalCluster(directory, System.out);
    shape =
        cluster.up(new LocalCluster.Request(2, null, 3, PORT, null, null, false, null, null, true));
    member = cluster.keys().certificates().orElseThrow();
    stranger =
        new CertificateAuthority(directory.resolve("other"))
            .issue(List.of("localhost"), Duration.ofDays(1));
    Files.copy(member.authority(), stranger.authority(), StandardCopyOption.REPLACE_EXISTING);
  }

  @AfterAll
  static void stop() throws InterruptedException {
    cluster.down();
  }

  private static SqlClient connect(Map<String, String> changes) throws IOException, SQLException {
    Map<String, String> variables = cluster.keys().variables(shape);
    variables.putAll(changes);
    return new SqlClient(BenchServer.of(variables).open("test"));
  }

  /** It has no certificate of its own. */
  private static SSLContext trusting() throws IOException, GeneralSecurityException {
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(PemReader.loadTrustStore(member.authority().toFile()));
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  @Test
  void clientsAreServedOverTlsAndOnlySo() throws Exception {
    try (SqlClient analyst = connect(Map.of())) {
      analyst.createNumbers();
      assertThat(analyst.run("SELECT count(*) FROM numbers")).containsExactly("20000");
    }
    String url =
        "jdbc:postgresql://localhost:" + PORT + "/g?channelBinding=require&sslmode=require";
    DriverManager.getConnection(url, "geoquilt", Secrets.passwordIn(cluster.keys().passwordFile()))
        .close();
    assertThatThrownBy(() -> connect(Map.of("PGSSLMODE", "disable")))
        .hasMessageContaining("only TLS");
  }

  /** libpq 18 sends a cancel over TLS, and reports a failure if the socket ends before TLS does. */
  @Test
  void testCancelEndsTlsInGoodOrder() throws Exception {
    try (Socket plain = new Socket("localhost", PORT)) {
      plain.getOutputStream().write(HexFormat.of().parseHex("0000000804d2162f"));
      assertThat(plain.getInputStream().read()).isEqualTo('S');
      try (SSLSocket secure =
          (SSLSocket) trusting().getSocketFactory().createSocket(plain, "localhost", PORT, true)) {
        // This version sends nothing after its handshake, and shows the type of each record.
        secure.setEnabledProtocols(new String[] {"TLSv1.2"});
        secure.getOutputStream().write(HexFormat.of().parseHex("0000001004d2162e0000000100000002"));
        int alertRecord = 21;
        assertThat(plain.getInputStream().read()).isEqualTo(alertRecord);
      }
    }
  }

  @Test
  void theConsoleIsServedOverTlsAndOnlySo() throws Exception {
    try (HttpClient http = HttpClient.newBuilder().sslContext(trusting()).build()) {
      HttpRequest secure =
          HttpRequest.newBuilder(URI.create("https://" + shape.consoleAddress())).build();
      HttpRequest plain =
          HttpRequest.newBuilder(URI.create("http://" + shape.consoleAddress())).build();
      assertThat(http.send(secure, BodyHandlers.ofString()).body()).contains("Geoquilt");
      assertThatThrownBy(() -> http.send(plain, BodyHandlers.ofString()))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void onlyMembersReachTheCatalog() {
    assertThat(canCommit(Optional.of(member), ZooKeeperStore.USUAL_TIMEOUT)).isTrue();
    assertThat(canCommit(Optional.of(stranger), PATIENCE)).isFalse();
    assertThat(canCommit(Optional.empty(), PATIENCE)).isFalse();
  }

  private static boolean canCommit(Optional<Certificates> certificates, Duration patience) {
    try (ZooKeeperStore store =
        new ZooKeeperStore(shape.ensemble().servers(), patience, certificates)) {
      return store.canCommit();
    }
  }

  @Test
  void onlyMembersCallAWorker() {
    assertThatThrownBy(() -> call(Optional.of(member))).hasMessageContaining("does not serve");
    assertThatThrownBy(() -> call(Optional.of(stranger))).hasMessageNotContaining("does not serve");
    assertThatThrownBy(() -> call(Optional.empty())).hasMessageNotContaining("does not serve");
  }

  /** Only a caller that was let in learns that there is no such method. */
  private static void call(Optional<Certificates> certificates) {
    String address = "127.0.0.1:" + shape.workerPorts().getFirst();
    try (RpcClient client = new RpcClient(_ -> Optional.of(address), certificates)) {
      client.call(
          "worker-1",
          new RpcMethod.Unary<>("no/Such", EmptyMessage.class, EmptyMessage.class),
          new EmptyMessage(),
          Duration.ofMinutes(1));
    }
  }

  /** Each takes calls, ZooKeeper's clients and votes, and the leader takes followers too. */
  @Test
  void everyPortOfACoordinatorDemandsACertificate() throws Exception {
    int refusals = 0;
    for (HostAndPort address : shape.ensemble().addresses()) {
      for (int port = address.getPort(); port < address.getPort() + Ensemble.PORTS; port++) {
        try (Socket socket = trusting().getSocketFactory().createSocket(address.getHost(), port)) {
          assertThatThrownBy(() -> socket.getInputStream().read())
              .isInstanceOfAny(SSLException.class, SocketException.class);
          refusals++;
        } catch (ConnectException _) {
          assertThat(port).isEqualTo(address.getPort() + 2);
        }
      }
    }
    assertThat(refusals).isEqualTo(10);
  }

  @Test
  void aNodeDoesNotStartWithTheCertificateOfAnotherAuthority() {
    assertThatThrownBy(stranger::verified).hasMessageContaining("cannot be used");
  }

  @Test
  void secretsAreTheirOwnersAlone() throws IOException {
    for (Path file :
        List.of(
            cluster.keys().passwordFile(),
            cluster.keys().environmentFile(),
            cluster.keys().passwordFile().resolveSibling("lock"),
            member.member(),
            directory.resolve("certificates/authority.pem"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }
}
