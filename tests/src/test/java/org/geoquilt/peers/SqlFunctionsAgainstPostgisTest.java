package org.geoquilt.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.io.Resources;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the lines of {@code sql_functions.sql} on both systems, and compares rows or SQLSTATEs. */
@Tag("peers")
class SqlFunctionsAgainstPostgisTest {
  @Test
  void testEveryStatementHasTheSameOutcome() throws Exception {
    List<String> script =
        Resources.readLines(Resources.getResource(getClass(), "sql_functions.sql"), UTF_8);
    try (Postgis postgis = new Postgis();
        Connection theirs = postgis.connect();
        TestCluster cluster = new TestCluster(1);
        Connection ours = cluster.connect()) {
      assertSoftly(
          softly -> {
            for (String sql : script) {
              Answer found = run(ours, sql);
              Answer expected = run(theirs, sql);
              softly
                  .assertThat(Objects.toString(found.state(), found.text()))
                  .as("%s: %s", sql, found.text())
                  .isEqualTo(Objects.toString(expected.state(), expected.text()));
            }
          });
    }
  }

  private static Answer run(Connection connection, String sql) {
    try {
      return new Answer(null, "", new SqlClient(connection).run(sql).toString());
    } catch (SQLException e) {
      return new Answer(e.getSQLState(), "", e.getMessage());
    }
  }
}
