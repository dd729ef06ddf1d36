package org.geoquilt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.bench.mix.ProbedSockets;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The protocol, through pgJDBC and, for what no driver would send, through a bare socket. */
class ProtocolTest {
  private static final TestCluster CLUSTER = new TestCluster(3);

  private SqlClient analyst;
  private Connection connection;

  @BeforeAll
  static void load() throws SQLException {
    try (SqlClient loader = new SqlClient(CLUSTER.connect())) {
      loader.createNumbers();
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    connection = CLUSTER.connect();
    analyst = new SqlClient(connection);
  }

  @AfterEach
  void disconnect() throws SQLException {
    analyst.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  /** From its sixth run on, the driver names the statement and asks for binary results. */
  @Test
  void parametersComeBackUnchangedInTextAndInBinary() throws SQLException {
    List<Object> values =
        List.of(
            true,
            -7,
            Long.MAX_VALUE,
            0.1f,
            1e-300,
            new BigDecimal("-12345.678900"),
            "naïve 'text'",
            LocalDate.of(1999, 12, 31),
            LocalDateTime.of(2024, 2, 29, 1, 2, 3, 456_789_000));
    try (PreparedStatement echo = connection.prepareStatement("SELECT ?" + ", ?".repeat(8))) {
      for (int run = 0; run < 8; run++) {
        for (int i = 0; i < values.size(); i++) {
          echo.setObject(i + 1, values.get(i));
        }
        ResultSet row = echo.executeQuery();
        assertThat(row.next()).isTrue();
        for (int i = 0; i < values.size(); i++) {
          assertThat((Object) row.getObject(i + 1, values.get(i).getClass()))
              .isEqualTo(values.get(i));
        }
      }
    }
  }

  @Test
  void aStatementIsDescribedWithoutRunning() throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SELECT n / 0 AS risky FROM numbers WHERE n = ?")) {
      assertThat(query.getParameterMetaData().getParameterType(1)).isEqualTo(Types.INTEGER);
      assertThat(query.getMetaData().getColumnLabel(1)).isEqualTo("risky");
    }
  }

  @Test
  void aPreparedStatementNeverDecodesRowsOfAnotherType() throws SQLException {
    analyst.run("CREATE TABLE shifting AS SELECT 1::bigint AS v");
    try (PreparedStatement query = connection.prepareStatement("SELECT v FROM shifting")) {
      for (int run = 0; run < 8; run++) {
        query.executeQuery().close();
      }
      analyst.run("DROP TABLE shifting; CREATE TABLE shifting AS SELECT 2.5::float8 AS v");
      ResultSet row = query.executeQuery();
      assertThat(row.next() ? row.getObject(1) : null).isEqualTo(2.5);
    }
  }

  @Test
  void twoPortalsAreFetchedInTurn() throws SQLException {
    connection.setAutoCommit(false);
    try (PreparedStatement up = connection.prepareStatement("SELECT n FROM numbers ORDER BY n");
        PreparedStatement down =
            connection.prepareStatement("SELECT n FROM numbers ORDER BY n DESC")) {
      up.setFetchSize(1000);
      down.setFetchSize(7777);
      ResultSet rising = up.executeQuery();
      ResultSet falling = down.executeQuery();
      for (int n = 0; n < 20_000; n++) {
        assertThat(rising.next() && falling.next()).isTrue();
        assertThat(List.of(rising.getInt(1), falling.getInt(1))).containsExactly(n, 19_999 - n);
      }
      assertThat(rising.next() || falling.next()).isFalse();
    }
  }

  @Test
  void aBatchThatFailsInTheMiddleLoadsNothing() throws SQLException {
    analyst.run("CREATE TABLE shares (share integer)");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO shares VALUES (6 / ?)")) {
      for (int divisor : List.of(2, 0, 3)) {
        insert.setInt(1, divisor);
        insert.addBatch();
      }
      assertThatThrownBy(insert::executeBatch).hasMessageContaining("division by zero");
    }
    assertThat(analyst.run("SELECT * FROM shares")).isEmpty();
  }

  @Test
  void copyLoadsOnlyWhatTheClientFinished() throws SQLException, IOException {
    analyst.run("CREATE TABLE notes (id integer, note text)");
    byte[] row = "9,lost\n".getBytes(UTF_8);
    CopyIn withdrawn = analyst.copying().copyIn("COPY notes FROM STDIN CSV");
    withdrawn.writeToCopy(row, 0, row.length);
    withdrawn.cancelCopy();
    try (SqlClient crashing = new SqlClient(CLUSTER.connect())) {
      CopyIn cut = crashing.copying().copyIn("COPY notes FROM STDIN CSV");
      cut.writeToCopy(row, 0, row.length);
      cut.flushCopy();
      crashing.connection().abort(Runnable::run);
    }
    TestCluster.await(() -> analyst.sees("SELECT 1 FROM system.loads WHERE state = 'running'"));

    assertThat(analyst.copy("notes", "1,\"a,b\"\n2,\n")).isEqualTo(2);
    StringWriter output = new StringWriter();
    analyst
        .copying()
        .copyOut("COPY (SELECT * FROM notes ORDER BY id) TO STDOUT CSV HEADER", output);
    assertThat(output).hasToString("id,note\n1,\"a,b\"\n2,\n");
  }

  @Test
  void aCancelRequestEndsTheQueryButNotTheSession() throws SQLException {
    CompletableFuture<String> failure = startEndless(analyst, "cancelled");
    connection.unwrap(PGConnection.class).cancelQuery();
    assertThat(failure.join()).isEqualTo("57014");
    assertThat(analyst.run("SELECT 1")).containsExactly("1");
  }

  @Test
  void aTimeoutEndsTheQuery() throws SQLException {
    analyst.run("SET statement_timeout = '300ms'");
    assertThatThrownBy(() -> analyst.run(SqlClient.ENDLESS))
        .hasMessageContaining("statement timeout");
  }

  @Test
  void aClientThatLeavesCancelsItsQuery() throws SQLException {
    try (SqlClient leaving = new SqlClient(CLUSTER.connect())) {
      CompletableFuture<String> failure = startEndless(leaving, "left");
      leaving.connection().abort(Runnable::run);
      failure.join();
    }
    TestCluster.await(() -> analyst.sees(stateOf("left"), "cancelled"));
  }

  @Test
  void aDriverPassesOverADeadGatewayAndReadsMetadata() throws SQLException {
    String url = CLUSTER.url(1).replace("//", "//127.0.0.1:1,") + "&targetServerType=primary";
    List<String> found = new ArrayList<>();
    try (Connection second = DriverManager.getConnection(url)) {
      assertThat(second.getMetaData().getPrimaryKeys(null, "public", "numbers").next()).isFalse();
      ResultSet tables =
          second.getMetaData().getTables(null, "public", "num%", new String[] {"TABLE"});
      while (tables.next()) {
        ResultSet columns = second.getMetaData().getColumns(null, null, tables.getString(3), "%");
        while (columns.next()) {
          found.add(tables.getString(3) + "." + columns.getString(4) + " " + columns.getString(6));
        }
      }
    }
    assertThat(found).containsExactly("numbers.n int4");
  }

  @Test
  void aResultNamesTheColumnsThatItShowsUnchanged() throws SQLException {
    analyst.run("CREATE TABLE keyed (v text, id serial); CREATE VIEW seen AS SELECT id FROM keyed");
    String sql = "SELECT k.id AS key, v, v || '', s.id FROM keyed k, seen s ORDER BY 1";
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      for (ResultSetMetaData columns :
          List.of(query.getMetaData(), query.executeQuery().getMetaData())) {
        List<String> found = new ArrayList<>();
        for (int i = 1; i <= columns.getColumnCount(); i++) {
          found.add(
              columns.getTableName(i) + " " + columns.isNullable(i) + columns.isAutoIncrement(i));
        }
        assertThat(found).containsExactly("keyed 0true", "keyed 1false", " 2false", "seen 1false");
      }
    }
  }

  @Test
  void aMessageOfAbsurdLengthEndsTheConnection() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), CLUSTER.port(1))) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(16);
      output.writeInt(StartupMessage.VERSION);
      output.writeBytes("user\0u\0\0p");
      output.writeInt(Integer.MAX_VALUE);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("FATAL", "08P01", "invalid message length");
    }
  }

  @Test
  void soDoesOneAfterTheLogin() throws IOException, SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            CLUSTER.url(1) + "&socketFactory=" + KeptSockets.class.getName())) {
      assertThat(connection.isValid(0)).isTrue();
      DataOutputStream output = new DataOutputStream(KeptSockets.last.getOutputStream());
      output.writeByte('Q');
      output.writeInt(Integer.MAX_VALUE);
      assertThat(new String(KeptSockets.last.getInputStream().readAllBytes(), UTF_8))
          .contains("FATAL", "08P01", "invalid message length");
    }
  }

  /** Lets a test take a connection over once the driver has logged in. */
  public static final class KeptSockets extends ProbedSockets {
    static volatile Socket last;

    @Override
    public Socket createSocket() throws IOException {
      last = super.createSocket();
      return last;
    }
  }

  /** Returns, once the query is running, the SQLSTATE with which it will end. */
  private static CompletableFuture<String> startEndless(SqlClient runner, String name)
      throws SQLException {
    runner.run("SET application_name = '" + name + "'");
    CompletableFuture<String> failure =
        CompletableFuture.supplyAsync(
            () -> runner.failure(SqlClient.ENDLESS), Thread::startVirtualThread);
    try (SqlClient watcher = new SqlClient(CLUSTER.connect())) {
      TestCluster.await(() -> failure.isDone() || watcher.sees(stateOf(name), "running"));
    }
    return failure;
  }

  private static String stateOf(String application) {
    return "SELECT state FROM system.queries WHERE application_name = '" + application + "'";
  }
}
