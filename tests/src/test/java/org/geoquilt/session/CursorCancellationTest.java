package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** What stops one statement does not stop the cursors that it was not reading. */
class CursorCancellationTest {
  @Test
  void testCursorOutlivesTimeoutUnderLaterSavepoint() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient ann = new SqlClient(cluster.connect())) {
      ann.createNumbers();
      ann.run("BEGIN; DECLARE c CURSOR FOR SELECT n FROM numbers ORDER BY n");
      assertThat(ann.run("FETCH 10 FROM c")).hasSize(10);
      ann.run("SAVEPOINT s; SET LOCAL statement_timeout = '1s'");
      assertThat(ann.failure(SqlClient.ENDLESS)).isEqualTo("57014");
      ann.run("ROLLBACK TO s");
      assertThat(ann.run("FETCH ALL FROM c")).hasSize(19_990).startsWith("10").endsWith("19999");
    }
  }
}
