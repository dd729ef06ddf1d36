package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.KnownBug;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What PostgreSQL does, where a fix of a session's state has left a remainder. */
class OpenSessionBugsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private SqlClient client;

  @BeforeEach
  void connect() throws SQLException {
    client = new SqlClient(CLUSTER.connect());
  }

  @AfterEach
  void disconnect() throws SQLException {
    client.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  @KnownBug(name = "rolled-back-value-moves-the-serial", failsWith = "never stored")
  void aGivenValueThatIsRolledBackMovesNoCounter() throws SQLException {
    client.run("CREATE TABLE numbered (id serial)");
    client.run("BEGIN");
    client.run("INSERT INTO numbered VALUES (1000000)");
    client.run("INSERT INTO numbered DEFAULT VALUES");
    client.run("ROLLBACK");
    assertThat(client.run("INSERT INTO numbered DEFAULT VALUES RETURNING id").getFirst())
        .as("the million was never stored")
        .hasSizeLessThan(7);
  }

  @Test
  @KnownBug(name = "label-does-not-cover-a-lone-drop", failsWith = "does not exist")
  void theRetryOfALoneDropSparesATableMadeSince() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      client.run("CREATE TABLE own AS SELECT 1 AS n");
      client.run("SET geoquilt.load_label = 'drop'");
      client.run("DROP TABLE own");
      client.run("RESET geoquilt.load_label");
    }
    assertThat(client.run("TABLE own")).containsExactly("1");
  }
}
