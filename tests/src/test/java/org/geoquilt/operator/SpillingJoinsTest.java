package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Equi-joins whose sides are several times their user's memory. */
@Tag("slow")
class SpillingJoinsTest {
  private static final TestCluster CLUSTER = new TestCluster(3);
  private static final String COUNT = "SELECT count(*), count(a.note || b.note) FROM item a ";
  private static SqlClient analyst;

  @BeforeAll
  static void load() throws SQLException {
    try (SqlClient administrator = new SqlClient(CLUSTER.connect())) {
      administrator.run(
          """
          CREATE TABLE item AS SELECT id, CASE WHEN id % 1000 = 0 THEN id END AS parent,
            repeat(md5(id::text), 5) AS note FROM generate_series(1, 300000) id
          """);
      administrator.run("CREATE USER frugal PASSWORD 'x' IN ROLE reader");
      administrator.run("ALTER ROLE frugal SET geoquilt.memory_limit = '32MB'");
    }
    String url = "jdbc:postgresql://127.0.0.1:" + CLUSTER.port(1) + "/geoquilt";
    analyst = new SqlClient(DriverManager.getConnection(url, "frugal", "x"));
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    CLUSTER.close();
  }

  @Test
  void plainly() throws SQLException {
    assertThat(analyst.run(COUNT + "JOIN item b USING (id)")).containsExactly("300000|300000");
  }

  @ParameterizedTest
  @CsvSource({"INNER, 300|300", "LEFT, 300000|300", "FULL, 599700|300"})
  void withKeysThatAreMostlyNull(String kind, String answer) throws SQLException {
    assertThat(analyst.run(COUNT + kind + " JOIN item b USING (parent)")).containsExactly(answer);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM item ORDER BY parent",
        "SELECT id, note FROM item UNION ALL SELECT -i, '' FROM generate_series(1, 3) i",
        "SELECT * FROM item OFFSET 0 LIMIT 300000",
        "SELECT id, note || random() AS note FROM item",
        "SELECT id, repeat('x', 160) || id AS note FROM generate_series(1, 300000) id"
      })
  void withASideThatEndsAtTheGateway(String side) throws SQLException {
    assertThat(analyst.run(COUNT + "LEFT JOIN (" + side + ") b USING (id)"))
        .containsExactly("300000|300000");
  }

  @Test
  void withALeftSideThatCannotBeMadeAgain() throws SQLException {
    assertThat(
            analyst.run(
                """
                SELECT count(*), count(a.note || b.note)
                FROM (SELECT * FROM item WHERE random() < 2) a LEFT JOIN item b USING (id)
                """))
        .containsExactly("300000|300000");
  }

  /** A limit makes the rows few, but not small. */
  @ParameterizedTest
  @CsvSource({"LEFT, 130000|130000", "FULL, 300000|130000"})
  void withALimitOnTheLeft(String kind, String answer) throws SQLException {
    assertThat(
            analyst.run(
                """
                SELECT count(*), count(a.note || b.note)
                FROM (SELECT * FROM item LIMIT 130000) a %s JOIN item b USING (id)
                """
                    .formatted(kind)))
        .containsExactly(answer);
  }

  /** The rows are a number each, and would fit many times over. */
  @Test
  void withKeysThatAreComputedAndLong() throws SQLException {
    String join =
        """
        SELECT count(*) FROM generate_series(1, 60000) a JOIN generate_series(1, 60000) b
        ON repeat(md5(a::text), 21) = repeat(md5(b::text), 21)\
        """;
    assertThat(analyst.run(join)).containsExactly("60000");
    assertThat(
            analyst.run(
                "SELECT spilled_bytes > 0 FROM system.queries WHERE sql = '%s'".formatted(join)))
        .containsExactly("t");
  }

  @Test
  void twiceInARow() throws SQLException {
    assertThat(
            analyst.run(
                COUNT
                    + """
                    LEFT JOIN (SELECT * FROM item ORDER BY parent) b USING (id)
                    LEFT JOIN item c ON c.id = b.id + 1 WHERE c.note > a.note IS NOT NULL
                    """))
        .containsExactly("299999|299999");
  }
}
