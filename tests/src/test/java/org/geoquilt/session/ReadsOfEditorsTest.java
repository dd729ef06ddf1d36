package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What QGIS and GDAL read between an edit and its commit. An error would lose the edit. */
@Tag("slow")
class ReadsOfEditorsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT count(*) FROM pg_stats WHERE schemaname='public' AND tablename='t' AND attname='g' @ 0
          SELECT domain_name, domain_schema FROM information_schema.columns WHERE table_name='t' AND column_name='n' @ |
          SELECT ST_EstimatedExtent('public', 't', 'g') @ BOX(1 2,1 2)
          SELECT make_time(n, 3, 4.5), make_time(24, 0, 0), make_time(1, 59, 60) FROM t @ 02:03:04.5|24:00:00|02:00:00
          DECLARE c CURSOR FOR SELECT n FROM t; MOVE 500 IN c; FETCH ABSOLUTE 1 IN c @ 2
          DECLARE c CURSOR WITH HOLD FOR SELECT n FROM t; MOVE 2000 IN c; MOVE ABSOLUTE 0 IN c; FETCH 1 c @ 2
          """)
  void aReadLeavesTheEdit(String statements, String expected) throws SQLException {
    try (SqlClient editor = new SqlClient(CLUSTER.connect())) {
      editor.run("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 AS n, ST_Point(1, 2) AS g");
      editor.run("BEGIN; UPDATE t SET n = 2");
      int last = statements.lastIndexOf(';') + 1;
      if (last > 0) {
        editor.run(statements.substring(0, last));
      }
      assertThat(editor.run(statements.substring(last))).containsExactly(expected);
      editor.run("COMMIT");
      assertThat(editor.run("SELECT n FROM t")).containsExactly("2");
    }
  }

  @Test
  void aPlanCanBeHadAsJson() throws SQLException {
    try (SqlClient editor = new SqlClient(CLUSTER.connect())) {
      String query = "SELECT \"a b\" FROM generate_series(1, 3) \"a b\" WHERE random() > 0";
      String plan = editor.run("EXPLAIN (FORMAT JSON) " + query).getFirst();
      assertThat(
              editor.run(
                  "SELECT json_array_elements_text($$%s$$::json -> 0 -> 'Plan' -> 'Lines')"
                      .formatted(plan)))
          .isEqualTo(editor.run("EXPLAIN " + query));
    }
  }

  @Test
  void aTimeOutsideTheDayIsRefused() throws SQLException {
    try (SqlClient editor = new SqlClient(CLUSTER.connect())) {
      assertThat(editor.failure("SELECT make_time(24, 0, 0.5)")).isEqualTo("22008");
      assertThat(editor.failure("SELECT make_time(-1, 0, 0)")).isEqualTo("22008");
      assertThat(editor.failure("SELECT make_time(1, 60, 0)")).isEqualTo("22008");
    }
  }
}
