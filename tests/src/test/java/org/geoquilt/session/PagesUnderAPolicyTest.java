package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Which rows a statement computes does not follow from the number of rows that are hidden. */
class PagesUnderAPolicyTest {
  /** The subquery fails for one visible row, which lies beyond every limit. */
  private static final String PAGE =
      "SELECT (SELECT k FROM (VALUES (2000), (2000)) b (k) WHERE b.k = a.id) FROM %s a ORDER BY id LIMIT %d";

  @Test
  void testPagesFailAlikeHoweverManyRowsAreHidden() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run("CREATE ROLE ann");
      for (int hidden : new int[] {1300, 2100}) {
        client.run(
            """
            CREATE TABLE nests%1$d AS SELECT id, id > 4000 AS rare FROM generate_series(1, 4000 + %1$d) id;
            ALTER TABLE nests%1$d ENABLE ROW LEVEL SECURITY;
            CREATE POLICY common ON nests%1$d USING (NOT rare);
            GRANT SELECT ON nests%1$d TO ann
            """
                .formatted(hidden));
      }
      client.run("SET ROLE ann");
      assertThat(outcomes(client, "nests1300")).isEqualTo(outcomes(client, "nests2100"));
    }
  }

  private static List<String> outcomes(SqlClient client, String table) {
    List<String> outcomes = new ArrayList<>();
    for (int limit = 100; limit <= 300; limit += 10) {
      try {
        outcomes.add(client.run(PAGE.formatted(table, limit)).size() + " rows");
      } catch (SQLException failure) {
        outcomes.add(failure.getSQLState());
      }
    }
    return outcomes;
  }
}
