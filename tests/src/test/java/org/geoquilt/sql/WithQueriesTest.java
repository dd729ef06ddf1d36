package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The uses of a WITH query agree, because its rows depend on their logical order and never on
 * arrival. The two tables were loaded alike, and lie in opposite orders.
 */
@Tag("slow")
class WithQueriesTest {
  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    connection = cluster.connect();
    for (String direction : new String[] {"asc", "desc"}) {
      String create =
          """
          CREATE TABLE rows_%1$s AS SELECT i AS id, i %% 2 AS k,
            ST_Point(row_number() OVER (ORDER BY i %1$s), 1) AS place, ST_Point(1, 1) AS geom
          FROM generate_series(1, 6) i ORDER BY i""";
      assertThat(Transcript.answer(connection, create.formatted(direction))).isEqualTo("changed 6");
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT id AS v FROM t LIMIT 1; 1|1
          SELECT id AS v FROM t OFFSET 4; 5|2
          SELECT id AS v FROM t ORDER BY k DESC LIMIT 1 OFFSET 1; 3|1
          SELECT DISTINCT ON (k) id AS v FROM t; 1|2
          SELECT id - row_number() OVER () AS v FROM t; 0|36
          SELECT id - lag(id) OVER (ORDER BY k) + rank() OVER (ORDER BY k) AS v FROM t; -1|9
          SELECT first_value(id) OVER (ORDER BY k) AS v FROM t; 2|36
          SELECT sum(id) OVER (ORDER BY k) AS v FROM t; 12|18
          SELECT string_agg(id::text, '') AS v FROM t; 123456|1
          SELECT (SELECT u.id FROM t u WHERE u.k = t.k LIMIT 1) AS v FROM t; 1|18
          SELECT (SELECT u.id FROM t u ORDER BY u.geom <-> t.geom LIMIT 1) AS v FROM t; 1|36
          WITH inside AS (SELECT id FROM t LIMIT 1) SELECT id AS v FROM inside; 1|1
          """)
  void theOrderInWhichRowsArriveDoesNotMatter(String query, String answer) {
    for (String table : new String[] {"rows_asc", "rows_desc"}) {
      String sql = usedTwice(query.replaceAll("\\bt\\b", table));
      assertThat(Transcript.answer(connection, sql)).as(sql).endsWith("[" + answer + "]");
    }
  }

  @Test
  void breakingTiesKeepsPeersTogether() {
    String query = "SELECT last_value(id) OVER (ORDER BY id) AS v FROM rows_asc";
    assertThat(Transcript.answer(connection, usedTwice(query))).endsWith("[1|6]");
    assertThat(
            Transcript.answer(
                connection,
                usedTwice("SELECT last_value(id) OVER (ORDER BY k) AS v FROM rows_desc")))
        .endsWith("[5|18]");
    assertThat(Transcript.answer(connection, "WITH w AS (" + query + ") SELECT sum(v) FROM w"))
        .endsWith("[21]");
  }

  private static String usedTwice(String query) {
    return "WITH w AS (" + query + ") SELECT min(x.v::text), count(*) FROM w x JOIN w y USING (v)";
  }
}
