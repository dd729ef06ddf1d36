package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which of equal values a group shows, on random rows: one of its own, and the same in whatever
 * order the rows arrive. An exchange relies on that when it makes a lost file again.
 */
@Tag("slow")
class EqualValuesTest {
  private static final int ROWS = 150;

  /** Each gives one value in a spelling that depends on the number s. */
  private static final List<String> SPELLINGS =
      List.of(
          "round(4, s)",
          "make_interval(0, 2 - s, 0, 30 * s)",
          "(1 - s) * 0::float8",
          "jsonb_build_object('n', round(4, s))",
          "ARRAY[round(4, s), NULL]",
          "ROW(1, round(4, s))",
          "rpad('x', s + 1)::bpchar");

  private static TestCluster cluster;
  private static Connection connection;

  /** Two tables with the same rows, which lie in opposite orders. */
  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    connection = cluster.connect();
    Random random = new Random(1);
    StringJoiner rows = new StringJoiner(", ");
    for (int i = 0; i < ROWS; i++) {
      rows.add(
          "(%d, %d, %d, %d)"
              .formatted(i, random.nextInt(50), random.nextInt(3), random.nextInt(3)));
    }
    for (String table : List.of("ahead", "back")) {
      String create =
          "CREATE TABLE %s AS SELECT k, s, t, ST_Point(%s, 1) AS geom FROM (VALUES %s) v(i, k, s, t)"
              .formatted(table, table.equals("ahead") ? "i" : ROWS + " - i", rows);
      assertThat(Transcript.answer(connection, create)).isEqualTo("changed " + ROWS);
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT k, v FROM r",
        "SELECT k, v FROM r GROUP BY ROLLUP (v), k HAVING grouping(v) = 0",
        "SELECT k, v FROM r UNION SELECT k, v FROM r",
        "SELECT k, v FROM r EXCEPT ALL SELECT DISTINCT k, v FROM r",
        "SELECT k, mode() WITHIN GROUP (ORDER BY v) AS v FROM r GROUP BY k",
        "SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY v) AS v FROM r GROUP BY k"
      })
  void aKeyOrAChosenValue(String groups) {
    SPELLINGS.forEach(spelling -> check(groups, spelling, "k, v"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"min(v)", "max(v)", "sum(DISTINCT v)", "(array_agg(DISTINCT v))[1]"})
  void anAggregate(String call) {
    for (String spelling : SPELLINGS.subList(0, 2)) {
      check("SELECT k, " + call + " AS v FROM r GROUP BY k", spelling, "k, v");
    }
  }

  @Test
  void allKeysComeFromOneRow() {
    check("SELECT DISTINCT k, v, w FROM r", SPELLINGS.getFirst(), "k, v, w");
  }

  private static void check(String groups, String spelling, String columns) {
    String text = "concat_ws('/', " + columns + ")";
    String with =
        "WITH r AS (SELECT k, %s AS v, round(9, t) AS w FROM $table) ".formatted(spelling);
    String shown = "SELECT %s FROM (%s) g".formatted(text, groups);
    String ahead = answer(with + shown, "ahead");
    assertThat(ahead)
        .as(with + shown)
        .doesNotStartWith("error")
        .isEqualTo(answer(with + shown, "back"));
    assertThat(answer(with + shown + " EXCEPT SELECT " + text + " FROM r", "ahead"))
        .as(with + shown)
        .endsWith("[]");
  }

  private static String answer(String sql, String table) {
    return Transcript.answer(connection, sql.replace("$table", table));
  }
}
