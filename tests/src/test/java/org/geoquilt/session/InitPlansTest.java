package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.Set;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An uncorrelated subquery has one value in a statement, however many rows that changes. */
class InitPlansTest {
  private static final TestCluster CLUSTER = new TestCluster(2);
  private static final String UPSERT =
      "INSERT INTO plots SELECT generate_series(1, 80000) ON CONFLICT (id) DO UPDATE SET ";

  private static SqlClient client;

  @BeforeAll
  static void fill() throws SQLException {
    client = new SqlClient(CLUSTER.connect());
    client.run("CREATE ROLE surveyor");
    client.run(
        """
        CREATE TABLE plots (id int PRIMARY KEY, a float8, b float8);
        INSERT INTO plots SELECT generate_series(1, 80000);
        CREATE SEQUENCE imports;
        CREATE VIEW stamped AS SELECT id, (SELECT random()) AS stamp FROM plots
        """);
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPSERT + "a = (SELECT nextval('imports')), b = (SELECT nextval('imports'))",
        UPSERT
            + "a = (ARRAY(SELECT random()))[1], b = (SELECT -id FROM plots ORDER BY random() LIMIT 1)",
        UPSERT
            + "a = (SELECT random()), b = -1 WHERE EXISTS (SELECT FROM plots WHERE random() < 2)"
            + " AND 1 IN (SELECT 1 WHERE random() < 2)",
        UPSERT + "a = (SELECT stamp FROM stamped WHERE id = excluded.id), b = -1",
        "UPDATE plots SET a = (SELECT random()), b = (SELECT nextval('imports'))",
        "MERGE INTO plots USING generate_series(1, 80000) s ON s = id"
            + " WHEN MATCHED THEN UPDATE SET a = (SELECT random()), b = (SELECT nextval('imports'))"
      })
  void testEachSubqueryIsDrawnOnce(String change) throws SQLException {
    client.run(change);
    assertThat(client.run("SELECT a <> b, count(*) FROM plots GROUP BY a, b"))
        .containsExactly("t|80000");
  }

  /** A policy that draws one row shows that row to the whole statement. */
  @Test
  void testSubqueryOfAPolicyIsDrawnOnce() throws SQLException {
    client.run(
        """
        CREATE TABLE sides AS SELECT i AS id FROM generate_series(0, 2001) i;
        ALTER TABLE sides ENABLE ROW LEVEL SECURITY;
        CREATE POLICY one ON sides USING (id = (SELECT floor(random() * 2002)));
        GRANT ALL ON plots, sides TO surveyor; SET ROLE surveyor""");
    client.run(UPSERT + "a = (SELECT id FROM sides WHERE id < 2002 + excluded.id); RESET ROLE");
    assertThat(client.run("SELECT count(a) FROM plots GROUP BY a")).containsExactly("80000");
  }

  /** No one draw lets both the first and the last row pass. */
  @Test
  void testSubqueryOfACheckIsDrawnOnce() throws SQLException {
    client.run(
        """
        CREATE TABLE checked (id int); ALTER TABLE checked ENABLE ROW LEVEL SECURITY;
        CREATE POLICY ends ON checked WITH CHECK (id NOT IN (1, 10000) OR (id = 1) = (SELECT random() < 0.5));
        GRANT ALL ON checked TO surveyor; SET ROLE surveyor""");
    try {
      for (int attempt = 0; attempt < 16; attempt++) {
        assertThat(client.failure("INSERT INTO checked SELECT generate_series(1, 10000)"))
            .isEqualTo("42501");
      }
    } finally {
      client.run("RESET ROLE");
    }
  }

  @Test
  void testReturningDrawsItsSubqueryOnce() throws SQLException {
    assertThat(Set.copyOf(client.run("UPDATE plots SET a = 0 RETURNING (SELECT random())")))
        .hasSize(1);
  }

  @Test
  void testSubqueryStillFailsWithASecondRow() {
    assertThat(client.failure(UPSERT + "a = (SELECT random() FROM plots)")).isEqualTo("21000");
  }
}
