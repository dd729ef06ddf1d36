package org.geoquilt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URLEncoder;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Too many connections, and those that say too little, while a bystander goes on working. */
class HostileConnectionsTest {
  private static final TestCluster CLUSTER = new TestCluster(2);
  private static SqlClient bystander;

  private final List<AutoCloseable> opened = new ArrayList<>();

  @BeforeAll
  static void start() throws SQLException {
    bystander = new SqlClient(CLUSTER.connect());
    bystander.createNumbers();
    bystander.run("CREATE USER eve PASSWORD 'e' IN ROLE loader");
  }

  @AfterAll
  static void stop() throws SQLException {
    bystander.close();
    CLUSTER.close();
  }

  /** The attack is still on when this begins. */
  @AfterEach
  void othersDidNotNotice() throws Exception {
    try (SqlClient newcomer = new SqlClient(CLUSTER.connect());
        Socket browser =
            open(CLUSTER.consolePort(1), "GET / HTTP/1.0\r\nHost: localhost\r\n\r\n")) {
      assertThat(bystander.run("SELECT count(*) FROM numbers")).containsExactly("20000");
      assertThat(newcomer.run("SELECT count(*) FROM numbers")).containsExactly("20000");
      assertThat(rest(browser)).startsWith("HTTP/1.1 200");
    } finally {
      for (AutoCloseable each : opened) {
        each.close();
      }
    }
  }

  private Socket open(int port, String firstBytes) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    opened.add(socket);
    socket.getOutputStream().write(firstBytes.getBytes(UTF_8));
    return socket;
  }

  private SqlClient eve(String options) throws SQLException {
    String url =
        CLUSTER.url(1).replaceFirst("\\?.*", "?options=" + URLEncoder.encode(options, UTF_8));
    SqlClient eve = new SqlClient(DriverManager.getConnection(url, "eve", "e"));
    opened.add(() -> eve.connection().abort(Runnable::run));
    return eve;
  }

  /** All that comes until the server hangs up. */
  private static String rest(Socket socket) throws IOException {
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    try {
      socket.getInputStream().transferTo(received);
    } catch (SocketException _) {
      // It hung up on bytes that it had not read.
    }
    return received.toString(UTF_8);
  }

  @Test
  void aFloodOfStrangersPushesOutItself() throws IOException {
    Socket first = open(CLUSTER.port(1), "");
    for (int count = 0; count < PgServer.MAX_STRANGERS + 100; count++) {
      open(CLUSTER.port(1), "");
      open(CLUSTER.consolePort(1), count % 2 == 0 ? "" : "GET / HTTP/1.1\r\nHo");
    }
    assertThat(rest(first)).contains("FATAL", "57014");
  }

  @Test
  @Tag("slow")
  void sendingAByteNowAndThenBuysNoTime() throws IOException {
    List<Socket> slow =
        List.of(
            open(CLUSTER.port(1), "\0\0\40\0"),
            open(CLUSTER.consolePort(1), "GET / HTTP/1.1\r\nHost: "),
            open(
                CLUSTER.consolePort(1),
                "POST /api/run?id=1 HTTP/1.1\r\nHost: localhost\r\nGeoquilt-Console: 1\r\nAuthorization: Basic ZXZlOmU=\r\nContent-Length: 9000\r\n\r\n"));
    Socket silent = open(CLUSTER.consolePort(1), "");
    slow.forEach(socket -> Thread.startVirtualThread(() -> drip(socket)));
    assertThat(rest(slow.getFirst())).contains("canceling authentication due to timeout");
    for (Socket socket : List.of(slow.get(1), slow.get(2), silent)) {
      assertThat(rest(socket)).isEmpty();
    }
  }

  private static void drip(Socket socket) {
    try {
      while (!socket.isClosed()) {
        socket.getOutputStream().write('a');
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(700));
      }
    } catch (IOException _) {
      // The server has had enough.
    }
  }

  @Test
  void aHugeLengthIsRefusedBeforeItsBytesCome() throws IOException {
    assertThat(rest(open(CLUSTER.port(1), "\177\177\177\177"))).contains("FATAL", "08P01");
    assertThat(
            rest(
                open(
                    CLUSTER.consolePort(1),
                    "GET / HTTP/1.1\r\nHost: localhost\r\nA: " + "a".repeat(40_000))))
        .isEmpty();
  }

  @Test
  @Tag("slow")
  void oneUserCannotTakeEveryConnection() throws SQLException {
    assertThatThrownBy(
            () -> {
              for (int count = 0; count <= SessionRegistry.MAX_SESSIONS_OF_A_USER; count++) {
                eve("");
              }
            })
        .hasFieldOrPropertyWithValue("SQLState", "53300");
    bystander.run("CREATE USER ann PASSWORD 'a'");
    DriverManager.getConnection(CLUSTER.url(1).replaceFirst("\\?.*", ""), "ann", "a").close();
  }

  @Test
  void aClientThatStopsInALoadIsDroppedAndLoadsNothing() throws SQLException {
    SqlClient eve =
        eve("-c idle_in_transaction_session_timeout=500 -c geoquilt.load_label=stalled");
    CopyIn copy = eve.copying().copyIn("COPY numbers FROM STDIN");
    copy.writeToCopy("1\n".getBytes(UTF_8), 0, 2);
    copy.flushCopy();
    TestCluster.await(
        () -> bystander.sees("SELECT count(*) FROM system.loads WHERE label = 'stalled'", "0"));
    assertThatThrownBy(copy::endCopy).isInstanceOf(SQLException.class);
  }

  @Test
  @Tag("slow")
  void aClientThatStopsReadingIsDroppedAndItsQueryWithIt() throws SQLException {
    eve("-c idle_in_transaction_session_timeout=500")
        .copying()
        .copyOut("COPY (SELECT a.n AS unread FROM numbers a, numbers b) TO STDOUT");
    TestCluster.await(
        () ->
            bystander.sees(
                "SELECT state FROM system.queries WHERE sql LIKE 'COPY%unread%'", "cancelled"));
  }

  @Test
  void anIdleClientIsToldWhyItIsDropped() throws SQLException {
    SqlClient idle = eve("");
    idle.run("SET idle_session_timeout = 200");
    assertThatThrownBy(() -> idle.connection().unwrap(PGConnection.class).getNotifications(0))
        .hasFieldOrPropertyWithValue("SQLState", "57P05");
  }

  /** They compute at the gateway, and there are more of them than processors. */
  @Test
  void statementsThatNeverEndShareTheGateway() throws SQLException {
    String endless = "SELECT count(*) FROM generate_series(1, 1000000000000)";
    int copies = Runtime.getRuntime().availableProcessors() + 1;
    for (int copy = 0; copy < copies; copy++) {
      SqlClient eve = eve("");
      Thread.startVirtualThread(() -> eve.failure(endless));
    }
    TestCluster.await(
        () ->
            bystander.sees(
                "SELECT count(*) FROM system.queries WHERE state = 'running' AND sql = '"
                    + endless
                    + "'",
                String.valueOf(copies)));
  }
}
