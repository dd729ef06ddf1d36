package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.TestCluster.await;

import java.sql.DriverManager;
import java.sql.SQLException;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.postgresql.copy.CopyOut;

/** A gateway that cannot hear of a dropped user does not go on serving her. */
@Tag("slow")
class RightsAcrossCutsTest {
  private static final int ROWS = 400_000;

  private ProxiedGateway proxied;
  private Node gateway;
  private SqlClient elsewhere;

  @BeforeEach
  void start() throws Exception {
    proxied = new ProxiedGateway();
    gateway = proxied.start(proxied.toCatalog.address().toString());
    elsewhere = new SqlClient(proxied.cluster.connect());
  }

  @AfterEach
  void stop() throws Exception {
    elsewhere.close();
    proxied.close();
  }

  private SqlClient logInEve(String role) throws SQLException {
    elsewhere.run("CREATE USER eve PASSWORD 'x' IN ROLE " + role);
    String url = "jdbc:postgresql://127.0.0.1:" + proxied.port + "/geoquilt";
    return new SqlClient(DriverManager.getConnection(url, "eve", "x"));
  }

  /** Returns once the gateway has given up its connection to the catalog. */
  private void cutOff() {
    proxied.toCatalog.cut();
    await(() -> !gateway.catalog().isConnected());
  }

  /** Its rows are far more than the sockets hold. */
  private CopyOut beginCopy(SqlClient reader) throws SQLException {
    elsewhere.run(
        "CREATE TABLE nests AS SELECT repeat(md5(n::text), 8) FROM generate_series(1, %d) n"
            .formatted(ROWS));
    CopyOut copy = reader.copying().copyOut("COPY nests TO STDOUT");
    assertThat(copy.readFromCopy()).isNotNull();
    return copy;
  }

  private static int countRest(CopyOut copy) throws SQLException {
    int rows = 0;
    while (copy.readFromCopy() != null) {
      rows++;
    }
    return rows;
  }

  @Test
  void testRunningQueryOfADroppedUserGetsNoFurtherRows() throws SQLException {
    try (SqlClient eve = logInEve("reader")) {
      CopyOut copy = beginCopy(eve);
      cutOff();
      elsewhere.run("DROP USER eve");
      assertThatThrownBy(() -> countRest(copy)).isInstanceOf(SQLException.class);
    }
  }

  @Test
  void testRunningQueryGoesOnAfterACut() throws Exception {
    try (SqlClient eve = logInEve("reader")) {
      CopyOut copy = beginCopy(eve);
      cutOff();
      proxied.toCatalog.heal();
      assertThat(countRest(copy)).isEqualTo(ROWS - 1);
    }
  }

  @Test
  void testDroppedAdministratorSeesAndStopsNobody() throws SQLException {
    try (SqlClient eve = logInEve("administrator")) {
      eve.run("BEGIN");
      String seeing = "SELECT query FROM pg_stat_activity WHERE usename = 'geoquilt'";
      elsewhere.run("SELECT 1 AS earlier");
      await(() -> answerOf(eve, seeing).contains("earlier"));
      cutOff();
      elsewhere.run("DROP USER eve");
      String pid = elsewhere.run("SELECT pg_backend_pid() AS secret").getFirst();

      await(() -> !answerOf(eve, seeing).contains("secret"));
      answerOf(eve, "SELECT pg_terminate_backend(" + pid + ")");
      assertThat(elsewhere.run("SELECT 1")).containsExactly("1");
    }
  }

  private static String answerOf(SqlClient client, String sql) {
    try {
      return client.run(sql).toString();
    } catch (SQLException refused) {
      return refused.getSQLState();
    }
  }
}
