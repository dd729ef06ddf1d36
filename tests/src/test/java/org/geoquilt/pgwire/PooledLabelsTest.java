package org.geoquilt.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntConsumer;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Pooler;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Load labels behind PgBouncer, whose clients here all share one connection to the gateway. */
@Tag("peers")
class PooledLabelsTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"transaction, SET LOCAL", "session, SET"})
  void testLabelDoesNotReachNextClient(String mode, String set) throws Exception {
    List<String> stored =
        rowsAfter(
            mode,
            port -> {
              String load =
                  "BEGIN; " + set + " geoquilt.load_label = 'june'; INSERT INTO t VALUES (%s)";
              assertThat(send(port, load.formatted("NULL"))).isEqualTo("23502");
              assertThat(send(port, "INSERT INTO t VALUES (1)")).isEmpty();
              assertThat(send(port, load.formatted(2) + "; COMMIT")).isEmpty();
              assertThat(send(port, load.formatted(2) + "; COMMIT")).isEqualTo("23G01");
              assertThat(send(port, "INSERT INTO t VALUES (3)")).isEmpty();
            });
    assertThat(stored).containsExactly("1", "2", "3");
  }

  @Test
  void testLostBlockDoesNotFailTheCommitOfTheNextClient() throws Exception {
    List<String> stored =
        rowsAfter(
            "transaction",
            port -> {
              assertThat(send(port, "BEGIN; INSERT INTO t VALUES (NULL)")).isEqualTo("23502");
              assertThat(send(port, "COMMIT")).isEmpty();
            });
    assertThat(stored).isEmpty();
  }

  /** Gives the clients the port of a new pooler, and returns what they have stored. */
  private List<String> rowsAfter(String mode, IntConsumer clients) throws Exception {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient direct = new SqlClient(cluster.connect())) {
      direct.run("CREATE USER ann PASSWORD 'secret' IN ROLE loader");
      direct.run("CREATE TABLE t (n int NOT NULL)");
      try (Pooler pooler = new Pooler(directory, cluster.port(1), mode, 1)) {
        TestCluster.await(() -> send(pooler.port(), "SELECT 1").isEmpty());
        clients.accept(pooler.port());
      }
      return direct.run("SELECT n FROM t ORDER BY n");
    }
  }

  /** Sends SQL as a new client, and returns the SQLSTATE of its error, or else an empty text. */
  private static String send(int port, String sql) {
    String url = "jdbc:postgresql://127.0.0.1:%d/atlas?preferQueryMode=simple".formatted(port);
    try (SqlClient client = new SqlClient(DriverManager.getConnection(url, "ann", "secret"))) {
      try {
        client.run(sql);
        return "";
      } catch (SQLException failure) {
        // The pooler would not reuse a connection that is left in a transaction.
        client.run("ROLLBACK");
        throw failure;
      }
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }
}
