package org.geoquilt.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.TestCluster.await;

import com.google.common.io.Resources;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.geoquilt.peers.Pooler;
import org.geoquilt.pgwire.BareClient;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever makes a gateway refuse, nothing that a driver sends inside its commit gets an error. */
@Tag("slow")
class CommitBesideRefusalTest {
  private static final String SESSIONS = " FROM pg_stat_activity WHERE usename = 'ann'";
  private static final List<String> RESETS =
      List.of(
          "",
          "ROLLBACK",
          "SELECT pg_advisory_unlock_all()",
          "CLOSE ALL",
          "UNLISTEN *",
          "RESET ALL",
          "DEALLOCATE ALL",
          "DISCARD ALL",
          "DISCARD TEMP",
          "DISCARD SEQUENCES",
          "SET SESSION AUTHORIZATION DEFAULT",
          "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
          "SET SESSION search_path TO public");

  enum Refusal {
    WITHOUT_WORKERS,
    WITHOUT_CATALOG,
    STOPPING,
    TERMINATED,
    LOCKED_OUT,
    IDLE_TOO_LONG
  }

  private ProxiedGateway proxied;
  private Node gateway;
  private SqlClient administrator;

  @BeforeEach
  void start() throws Exception {
    proxied = new ProxiedGateway();
    administrator = new SqlClient(proxied.cluster.connect());
    administrator.run("CREATE USER ann PASSWORD 'secret' IN ROLE loader");
    administrator.run("CREATE TABLE notes (n int)");
    gateway = proxied.start(proxied.toCatalog.address().toString());
  }

  @AfterEach
  void stop() throws Exception {
    administrator.close();
    proxied.close();
  }

  /** The refusal begins after each driver's COMMIT, and before the last message of its call. */
  @Tag("peers")
  @ParameterizedTest
  @EnumSource
  void testDriversReportSuccessOrALostConnection(Refusal refusal, @TempDir Path directory)
      throws Exception {
    if (refusal == Refusal.IDLE_TOO_LONG) {
      administrator.run("ALTER ROLE ann SET idle_session_timeout = '10s'");
    }
    List<String> outcomes = new ArrayList<>();
    try (Pooler pooler = new Pooler(directory, proxied.port, "transaction", 4)) {
      await(() -> listens(pooler.port()));
      Process python = startDrivers(proxied.port, pooler.port());
      try (BufferedReader printed = python.inputReader();
          Connection direct = commitByJdbc(proxied.port);
          Connection pooled = commitByJdbc(pooler.port())) {
        assertThat(printed.readLine()).isEqualTo("committed");
        begin(refusal);
        python.getOutputStream().close();
        outcomes.add(reset(direct));
        String ofPooled = reset(pooled);
        outcomes.addAll(printed.lines().toList());
        outcomes.add(ofPooled);
      } finally {
        python.destroyForcibly();
      }
    }

    assertThat(administrator.run("SELECT count(*) FROM notes")).containsExactly("8");
    assertThat(outcomes).hasSize(8).isSubsetOf("success", "lost");
    if (refusal == Refusal.WITHOUT_WORKERS) {
      assertThat(outcomes.subList(0, 4)).as("without the pooler").containsOnly("success");
    }
  }

  @Test
  void testGatewayThatIsCutOffRefusesOnlyWork() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    List<BareClient> clients = new ArrayList<>();
    for (int table = 0; table < 12; table++) {
      administrator.run("CREATE TABLE t%d AS SELECT 1 AS n".formatted(table));
      clients.add(new BareClient(TestCluster.urlOf(proxied.port)));
      clients.getLast().query("BEGIN; TRUNCATE t" + table);
    }
    begin(Refusal.WITHOUT_WORKERS);

    for (int table = 0; table < clients.size(); table++) {
      try (BareClient client = clients.get(table)) {
        assertThat(send(client, "COMMIT", random)).containsExactly("COMMIT");
        for (int step = 0; step < 20; step++) {
          String reset = RESETS.get(random.nextInt(RESETS.size()));
          assertThat(send(client, reset, random)).as(reset).noneMatch(tag -> tag.matches("\\d.*"));
          assertThat(client.message('C', "Sold").message('H').sync()).isEmpty();
        }
        assertThat(client.query("BEGIN; CLOSE ALL; RESET ALL; ROLLBACK")).endsWith("ROLLBACK");
        assertThat(client.query("DEALLOCATE missing")).containsExactly("26000");
        assertThat(send(client, "INSERT INTO notes VALUES (1)", random)).containsExactly("58000");
        assertThat(administrator.run("TABLE t" + table)).isEmpty();
      }
    }
  }

  private static List<String> send(BareClient client, String sql, SplittableRandom random)
      throws IOException {
    return random.nextBoolean()
        ? client.query(sql)
        : client.open("", sql).message('D', "P").message('E', "", 0).sync();
  }

  private void begin(Refusal refusal) throws SQLException {
    switch (refusal) {
      case WITHOUT_WORKERS -> proxied.toWorker.cut();
      case WITHOUT_CATALOG -> proxied.toCatalog.cut();
      case STOPPING -> gateway.finishWork(Duration.ofHours(1));
      case TERMINATED -> administrator.run("SELECT pg_terminate_backend(pid)" + SESSIONS);
      case LOCKED_OUT -> administrator.run("ALTER USER ann NOLOGIN");
      case IDLE_TOO_LONG -> {}
    }
    if (refusal == Refusal.WITHOUT_WORKERS || refusal == Refusal.WITHOUT_CATALOG) {
      await(() -> gateway.isolation().whyClientsMustLeave().isPresent());
    } else {
      await(() -> administrator.sees("SELECT count(*)" + SESSIONS, "0"));
    }
  }

  private static Process startDrivers(int port, int poolerPort) throws IOException {
    String script =
        Resources.toString(
            Resources.getResource(CommitBesideRefusalTest.class, "interrupted_commits.py"), UTF_8);
    ProcessBuilder builder =
        new ProcessBuilder(
            "/usr/bin/python3", "-c", script, String.valueOf(port), String.valueOf(poolerPort));
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGUSER",
                "ann",
                "PGPASSWORD",
                "secret",
                "PGDATABASE",
                "atlas"));
    return builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }

  private static Connection connect(int port) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:%d/atlas?prepareThreshold=0".formatted(port);
    return DriverManager.getConnection(url, "ann", "secret");
  }

  private static boolean listens(int port) {
    try (Connection _ = connect(port)) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private static Connection commitByJdbc(int port) throws SQLException {
    Connection connection = connect(port);
    connection.setAutoCommit(false);
    new SqlClient(connection).run("INSERT INTO notes VALUES (1)");
    connection.commit();
    return connection;
  }

  /** Makes the calls by which a pool takes a connection back. */
  private static String reset(Connection connection) {
    try {
      connection.setAutoCommit(true);
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      connection.setSchema(null);
      return "success";
    } catch (SQLException failure) {
      return failure.getSQLState().startsWith("08") ? "lost" : failure.getSQLState();
    }
  }
}
