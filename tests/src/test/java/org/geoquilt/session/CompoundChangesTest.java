package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of an upsert, a MERGE or a change with RETURNING are one statement. */
class CompoundChangesTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String DRAWN = "WITH b AS (SELECT nextval('s') AS n) ";
  private static final String BASIN =
      "WITH RECURSIVE b AS (SELECT id FROM t WHERE id = 1"
          + " UNION ALL SELECT t.id FROM t JOIN b ON t.id = b.id + 1) ";

  @AutoClose private SqlClient ann;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    ann.run(
        """
        DROP TABLE IF EXISTS t, u; DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s;
        CREATE TABLE t (id int PRIMARY KEY, batch bigint); INSERT INTO t VALUES (1, 0), (2, 0)
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DRAWN + "INSERT INTO t SELECT 3, n FROM b",
        DRAWN + "UPDATE t SET batch = (SELECT n FROM b) WHERE id = 1",
        "WITH a (n) AS (SELECT nextval('s')), b AS (TABLE a) INSERT INTO t SELECT 3, n FROM a",
        "WITH RECURSIVE b AS (SELECT nextval('s') AS n) INSERT INTO t SELECT 3, n FROM b",
        "WITH t AS (SELECT nextval('s') AS n FROM t WHERE id = 1), b AS (TABLE t)"
            + " INSERT INTO t SELECT 3, n FROM t"
      })
  void testReturningReadsTheRowsOfWithThatTheChangeRead(String change) throws SQLException {
    assertThat(ann.run(change + " RETURNING batch, (SELECT n FROM b)")).containsExactly("1|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT i, n FROM b, generate_series(1, 3) i"
            + " ON CONFLICT (id) DO UPDATE SET batch = (SELECT n FROM b)",
        "MERGE INTO t USING generate_series(1, 3) i ON id = i"
            + " WHEN MATCHED THEN UPDATE SET batch = (SELECT n FROM b)"
            + " WHEN NOT MATCHED THEN INSERT VALUES (i, (SELECT n FROM b))"
      })
  void testInsertedAndUpdatedRowsGetOneValueOfWith(String change) throws SQLException {
    ann.run(DRAWN + change);

    assertThat(ann.run("SELECT batch FROM t")).containsExactly("1", "1", "1");
  }

  /** The two proposals of that key lie in different chunks. */
  @Test
  void testUpsertInsertsAKeyThatItHasFreedLongBefore() throws SQLException {
    ann.run(
        """
        INSERT INTO t SELECT 2 + i % 70000, 7 FROM generate_series(0, 70000) i
        ON CONFLICT (id) DO UPDATE SET id = -excluded.batch - nextval('s')
        """);

    assertThat(ann.run("SELECT * FROM t WHERE id <= 2 ORDER BY id"))
        .containsExactly("-8|0", "1|0", "2|7");
  }

  @Test
  void testAllClausesOfAMergeReadOneTime() throws SQLException {
    ann.run("CREATE TABLE u AS SELECT id, 0 AS n FROM generate_series(1, 50000) id");
    ann.run(
        """
        MERGE INTO u USING generate_series(1, 50000) i ON id = i
        WHEN MATCHED AND extract(microseconds FROM clock_timestamp())::int % 1000 = id % 1000
        THEN UPDATE SET n = 1 WHEN MATCHED THEN UPDATE SET n = 2
        """);

    assertThat(ann.run("SELECT count(*), count(DISTINCT id), min(n) > 0 FROM u"))
        .containsExactly("50000|50000|t");
  }

  @Test
  void testRecursionDoesNotSeeTheRowsThatItsUpsertInserts() throws SQLException {
    ann.run(
        BASIN
            + "INSERT INTO t VALUES (3, 0), (1, 0)"
            + " ON CONFLICT (id) DO UPDATE SET batch = (SELECT count(*) FROM b)");

    assertThat(ann.run("SELECT batch FROM t WHERE id = 1")).containsExactly("2");
  }

  @Test
  void testRecursionSeesTheRowsThatItsStatementDeletes() throws SQLException {
    assertThat(ann.run(BASIN + "DELETE FROM t RETURNING (SELECT count(*) FROM b)"))
        .containsExactly("2", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id int DEFAULT nextval('s'), code text DEFAULT 'P' || currval('s')",
        "id serial, code text DEFAULT 'P' || lastval()",
        "id text DEFAULT nextval('s'), code text DEFAULT 'P' || currval('s')"
      })
  void testCopyGivesEachRowItsOwnCurrentValue(String columns) throws SQLException {
    ann.run("CREATE TABLE u (" + columns + ", n int); INSERT INTO u (n) VALUES (1)");
    ann.copy("u (n)", "2\n3\n");

    assertThat(ann.run("TABLE u ORDER BY n")).containsExactly("1|P1|1", "2|P2|2", "3|P3|3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ON CONFLICT DO NOTHING RETURNING currval('s')",
        "ON CONFLICT DO NOTHING RETURNING lastval()",
        "ON CONFLICT (id) DO UPDATE SET batch = currval('s')"
      })
  void testCurrentValueOfAnotherRowIsRefused(String clause) {
    String insert = "INSERT INTO t SELECT i, nextval('s') FROM generate_series(1, 4) i ";

    assertThatThrownBy(() -> ann.run(insert + clause))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
  }

  @Test
  void testCurrentValueOfOneRowOrOfAnEarlierStatementIsReturned() throws SQLException {
    ann.run("BEGIN; SELECT nextval('s') FROM generate_series(1, 2)");

    assertThat(ann.run("INSERT INTO t VALUES (3, nextval('s')) RETURNING currval('s')"))
        .containsExactly("3");
    assertThat(ann.run("INSERT INTO t VALUES (4), (5) RETURNING lastval()"))
        .containsExactly("3", "3");
  }
}
