package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * VALUES of plain literals take a short cut in the planner, which brackets around a value prevent.
 */
@Tag("slow")
class LiteralInsertsTest {
  private static final List<String> TYPES =
      List.of(
          "int2",
          "int8",
          "numeric(5,1)",
          "float4",
          "text",
          "varchar(3)",
          "bool",
          "date",
          "timestamptz",
          "jsonb",
          "int[]",
          "geometry(Point,4326)");
  private static final List<String> LITERALS =
      List.of(
          "0",
          "-0.0",
          "12.35",
          "-32768",
          "32768",
          "1e3",
          "-9223372036854775808",
          "NULL",
          "''",
          "'t'",
          "' 12 '",
          "'2026-02-03'",
          "'{1,2}'",
          "'POINT(1 2)'");

  private static String outcome(SqlClient client, String rows) throws SQLException {
    try {
      client.run("BEGIN; INSERT INTO t VALUES " + rows);
      return client.run("SELECT * FROM t ORDER BY n").toString();
    } catch (SQLException failure) {
      return failure.getSQLState() + " " + failure.getMessage();
    } finally {
      client.run("ROLLBACK");
    }
  }

  @Test
  void testShortCutStoresAndRefusesTheSame() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient client = new SqlClient(cluster.connect())) {
      for (String type : TYPES) {
        client.run(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (n int, v " + type + ", d int DEFAULT 7)");
        assertThat(outcome(client, "(1, NULL)")).isEqualTo("[1||7]");
        assertThat(outcome(client, "(1, NULL), (2)")).startsWith("42601");
        for (String literal : LITERALS) {
          assertThat(outcome(client, "(1, %s), (2, NULL)".formatted(literal)))
              .as("%s as %s", literal, type)
              .isEqualTo(outcome(client, "((1), %s), (2, NULL)".formatted(literal)));
        }
      }
    }
  }
}
