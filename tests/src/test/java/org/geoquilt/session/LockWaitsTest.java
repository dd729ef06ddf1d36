package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.geoquilt.KnownBug;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer waits for the holder of its rows and keys, and then does what PostgreSQL does. */
class LockWaitsTest {
  private static final TestCluster CLUSTER = new TestCluster(3, 2);
  private static final String INCREMENT = "UPDATE t SET n = n + 1";
  private static final String IMPATIENT = "SET LOCAL lock_timeout = 1; ";

  private static final String WAITERS =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
  private static final String NESTED_EXISTS =
      "DELETE FROM t WHERE EXISTS (SELECT FROM plain p WHERE p.n = t.n"
          + " AND EXISTS (SELECT FROM plain q WHERE q.id = t.id))";
  private static final String NESTED_MERGE =
      "MERGE INTO t USING plain p ON p.id = t.id AND EXISTS (SELECT FROM plain q WHERE q.id <= p.id)"
          + " WHEN MATCHED THEN UPDATE SET n = 10 * t.n + p.n"
          + " WHEN NOT MATCHED THEN INSERT VALUES (p.id, -p.n)";
  private static final String MERGE_WITH_IN =
      "MERGE INTO t USING (VALUES (1)) s (id) ON t.id = s.id AND t.n IN (SELECT n FROM plain)"
          + " WHEN MATCHED THEN UPDATE SET n = 0 WHEN NOT MATCHED THEN INSERT VALUES (7, 7)";

  private SqlClient ann;
  private SqlClient bob;
  private SqlClient eve;

  @BeforeAll
  static void createFunctions() throws SQLException {
    try (SqlClient sql = new SqlClient(CLUSTER.connect(1))) {
      sql.run(
          """
          CREATE TABLE plain (id int);
          CREATE FUNCTION rows_in_plain() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM plain';
          CREATE FUNCTION rows_from(k bigint) RETURNS bigint LANGUAGE sql
            AS 'SELECT count(*) FROM plain WHERE id >= k';
          CREATE FUNCTION itself(x int) RETURNS int LANGUAGE sql AS 'SELECT x'
          """);
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    connectTo(1, 2);
    ann.run(
        """
        DROP TABLE IF EXISTS t, plain, large;
        CREATE TABLE t (id int PRIMARY KEY, n int);
        INSERT INTO t VALUES (1, 1), (2, 2);
        CREATE TABLE plain AS TABLE t
        """);
  }

  private void connectTo(int first, int second) throws SQLException {
    ann = new SqlClient(CLUSTER.connect(first));
    bob = new SqlClient(CLUSTER.connect(second));
    eve = new SqlClient(CLUSTER.connect(second));
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
    bob.close();
    eve.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  /** Starts a statement, and returns once so many sessions wait for a lock, itself among them. */
  private Future<List<String>> startWaiting(SqlClient client, String sql, int waiters) {
    FutureTask<List<String>> task = new FutureTask<>(() -> client.run(sql));
    Thread.startVirtualThread(task);
    TestCluster.await(() -> task.isDone() || ann.sees(WAITERS, Integer.toString(waiters)));
    assertThat(task).isNotDone();
    return task;
  }

  private static String stateOf(Future<?> statement) throws InterruptedException {
    try {
      statement.get();
      return "ok";
    } catch (ExecutionException failed) {
      return ((SQLException) failed.getCause()).getSQLState();
    }
  }

  private String rowsOf(String table) throws SQLException {
    return String.join(" ", ann.run("TABLE " + table + " ORDER BY id, n"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        INCREMENT + " # COMMIT # SET n = 6 / (t.n - 1) # ok # 1|6 2|3",
        INCREMENT + " # ROLLBACK # SET n = 6 / (t.n - 1) # 22012 # 1|1 2|2",
        INCREMENT + " # COMMIT # SET n = 0 WHERE 1 / (t.n - 1) = 1 # ok # 1|0 2|3",
        INCREMENT + " # COMMIT # SET id = nullif(t.n, 1) - 1 # ok # 1|2 2|3",
        INCREMENT + " # COMMIT # SET n = t.n * 2 RETURNING 1 / (n - 2) # ok # 1|4 2|3",
        "DELETE FROM t # COMMIT # SET n = 1 / (t.n - 1) # ok # 1|7"
      })
  void testUpsertFailsOnlyForTheLatestRow(
      String first, String end, String action, String state, String rows) throws Exception {
    ann.run("BEGIN; " + first);
    Future<?> waiting =
        startWaiting(bob, "INSERT INTO t VALUES (1, 7) ON CONFLICT (id) DO UPDATE " + action, 1);
    ann.run(end);
    assertThat(stateOf(waiting)).isEqualTo(state);
    assertThat(rowsOf("t")).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "DELETE FROM t WHERE id = 1 # COMMIT # ok # 2|9",
        "DELETE FROM t WHERE id = 1 # ROLLBACK # 21000 # 1|1 2|2",
        "UPDATE t SET n = 5 WHERE id = 1 # COMMIT # 21000 # 1|5 2|2"
      })
  void testMergeWaitsForARowThatMatchesTwice(String first, String end, String state, String rows)
      throws Exception {
    ann.run("BEGIN; " + first);
    Future<?> waiting =
        startWaiting(
            bob,
            "MERGE INTO t USING (VALUES (1), (1), (2)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = 9",
            1);
    ann.run(end);
    assertThat(stateOf(waiting)).isEqualTo(state);
    assertThat(rowsOf("t")).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "INSERT INTO t VALUES (3, 3) # COMMIT # INSERT INTO t VALUES (3, 0) # 23505 # 1|1 2|2 3|3",
        "INSERT INTO t VALUES (3, 3) # COMMIT # BEGIN; INSERT INTO t VALUES (3, 0) # 23505 # 1|1 2|2 3|3",
        "INSERT INTO t VALUES (3, 3) # ROLLBACK # INSERT INTO t VALUES (3, 0) # ok # 1|1 2|2 3|0",
        "INSERT INTO t VALUES (7, 7) # COMMIT"
            + " # INSERT INTO t SELECT i, 0 FROM generate_series(3, 5000) i # 23505 # 1|1 2|2 7|7",
        "SET LOCAL geoquilt.load_label = 'twice'; INSERT INTO t VALUES (3, 3) # COMMIT"
            + " # SET geoquilt.load_label = 'twice'; INSERT INTO t VALUES (3, 3) # 23G01 # 1|1 2|2 3|3",
        "DELETE FROM t # COMMIT # INSERT INTO t VALUES (1, 0) # ok # 1|0",
        "DELETE FROM t # ROLLBACK # INSERT INTO t VALUES (1, 0) # 23505 # 1|1 2|2",
        "DELETE FROM t # INSERT INTO t VALUES (1, 9); COMMIT # INSERT INTO t VALUES (1, 0) # 23505 # 1|9",
        "DELETE FROM t WHERE id = 1 # COMMIT # UPDATE t SET id = 1 WHERE id = 2 # ok # 1|2",
        INCREMENT + " # COMMIT # TRUNCATE t; INSERT INTO t VALUES (7, 7) # ok # 7|7",
        "TRUNCATE t; INSERT INTO t VALUES (1, 7) # COMMIT # " + INCREMENT + " # ok # 1|8",
        INCREMENT
            + " # COMMIT # BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t # 40001 # 1|2 2|3"
      })
  void testHolderCommitsWhateverTheWaiterWants(
      String first, String end, String second, String state, String rows) throws Exception {
    ann.run("BEGIN; " + first);
    Future<?> waiting = startWaiting(bob, second, 1);
    ann.run(end);
    assertThat(stateOf(waiting)).isEqualTo(state);
    assertThat(rowsOf("t")).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "UPDATE @ SET n = n + 1 # DELETE FROM @ WHERE n = 2 # 1|2 2|3",
        "UPDATE @ SET n = 5; INSERT INTO @ VALUES (3, 3)"
            + " # UPDATE @ SET n = (SELECT count(*) FROM @ o WHERE o.id <= @.id) + 10 # 1|11 2|12 3|3",
        "UPDATE @ SET n = 5; INSERT INTO @ VALUES (0, 0)"
            + " # UPDATE @ SET n = (SELECT count(*) FROM @ o WHERE o.id <= @.id) + 10 # 0|0 1|11 2|12",
        "UPDATE @ SET n = 5; INSERT INTO @ VALUES (3, 3) # DELETE FROM @ WHERE random() < 2 # 3|3",
        "UPDATE @ SET n = 5 # UPDATE @ SET n = (SELECT 10 * o.n FROM @ o"
            + " ORDER BY ST_Point(o.id, 0) <-> ST_Point(@.id, 0) LIMIT 1) # 1|10 2|20",
        "UPDATE @ SET n = n + 1; TABLE @ # DELETE FROM @ WHERE n = 2 # 1|2 2|3",
        "DELETE FROM @ WHERE id = 2; INSERT INTO @ VALUES (2, 2) # DELETE FROM @ WHERE n = 2 # 1|1 2|2",
        "UPDATE @ SET id = id + 2; UPDATE @ SET id = id + 2; INSERT INTO @ VALUES (1, 0) # UPDATE @ SET n = n + 10 # 1|0 5|11 6|12",
        "UPDATE @ SET n = 5 WHERE id = 1 # UPDATE @ SET n = n * (SELECT sum(n) FROM @) # 1|15 2|6",
        "UPDATE @ SET n = n + 2 # UPDATE @ SET n = @.n * 10 + o.n FROM @ o WHERE o.id <> @.id # 1|32 2|41"
      })
  void testWaiterTestsAgainOnlyTheRowsThatItFound(String first, String second, String rows)
      throws Exception {
    for (String table : List.of("t", "plain")) {
      ann.run("BEGIN; " + first.replace("@", table));
      Future<?> waiting = startWaiting(bob, second.replace("@", table), 1);
      ann.run("COMMIT");
      waiting.get();
      assertThat(rowsOf(table)).as(table).isEqualTo(rows);
    }
  }

  /** The first row gets the number of another partner, and the second keeps its own. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "DELETE FROM t USING plain p WHERE p.n = t.n # 1|2",
        "UPDATE t SET n = 0 WHERE n IN (SELECT n FROM plain p WHERE p.id >= t.id) # 1|0 2|0",
        "UPDATE t SET n = 10 * p.id FROM plain p WHERE p.n = t.n # 1|2 2|20",
        "UPDATE t SET n = 10 * q.id FROM plain p, plain q WHERE p.id = t.id AND q.n = t.n # 1|2 2|20",
        "UPDATE t SET n = 0 FROM plain p"
            + " WHERE ST_DWithin(ST_Point(p.n, 0), ST_Point(t.n, 0), 0.5) # 1|2 2|0",
        "DELETE FROM t USING plain p"
            + " WHERE ST_DWithin(ST_Point(p.n, 0), ST_Point(t.n, 0), 0.5) # 1|2",
        "UPDATE t SET n = 10 * t.n FROM plain p WHERE p.id = 2 AND p.n >= t.n # 1|20 2|20",
        "UPDATE t SET n = (SELECT 10 * count(*) FROM plain q WHERE q.n <= t.n) FROM plain p"
            + " WHERE p.n = t.n AND (SELECT count(*) FROM plain q WHERE q.n <= t.n) > 0 # 1|2 2|20",
        "UPDATE t SET n = (SELECT 10 * id FROM plain p WHERE p.n = t.n) # 1|20 2|20",
        "UPDATE t SET n = (SELECT 10 * id FROM plain p WHERE p.n = t.n"
            + " UNION SELECT 10 * t.n) WHERE id = 1 # 1|20 2|2"
      })
  void testChangedRowIsJoinedOnlyToItsFormerPartners(String change, String rows) throws Exception {
    ann.run("BEGIN; UPDATE t SET n = 2");
    Future<?> waiting = startWaiting(bob, change, 1);
    ann.run("COMMIT");
    waiting.get();
    assertThat(rowsOf("t")).isEqualTo(rows);
  }

  /** PostgreSQL turns all but the last four of these subqueries into joins. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "DELETE FROM t WHERE EXISTS (SELECT FROM plain p WHERE p.n = t.n) # 1|2",
        "DELETE FROM t WHERE EXISTS (SELECT DISTINCT p.id FROM plain p WHERE p.n = t.n LIMIT "
            + "1) # 1|2",
        "DELETE FROM t WHERE n = ANY (SELECT max(n) FROM plain GROUP BY id) # 1|2",
        "DELETE FROM t WHERE n IN (VALUES (1), (2)) # 1|2",
        "UPDATE t SET n = 0 FROM plain p WHERE p.id = t.id AND t.n IN (SELECT n FROM plain) #"
            + " 1|2 2|0",
        "UPDATE t SET n = (SELECT 10 * p.id FROM plain p WHERE p.n >= t.n ORDER BY p.n LIMIT "
            + "1) WHERE n IN (SELECT n FROM plain) # 1|2 2|20",
        "DELETE FROM t WHERE n IN (SELECT n FROM plain) AND random() < 2 # 1|2",
        "DELETE FROM t WHERE n IN (SELECT n FROM plain) AND rows_in_plain() > 0 # 1|2",
        "DELETE FROM t USING plain p WHERE p.n = t.n AND rows_in_plain() > 0 # 1|2",
        "DELETE FROM t USING plain p WHERE p.id = t.id AND t.n IN (SELECT n FROM plain) # 1|2",
        "DELETE FROM t USING plain p WHERE p.n = t.n AND NOT EXISTS (SELECT FROM plain q "
            + "WHERE q.n = -t.n) # 1|2",
        "DELETE FROM t WHERE n IN (SELECT n FROM plain) OR id = 0 # ''",
        "DELETE FROM t WHERE itself(n) IN (SELECT n FROM plain) # ''",
        "DELETE FROM t WHERE EXISTS (SELECT FROM plain p WHERE p.n = itself(t.n)) # ''",
        "DELETE FROM t WHERE EXISTS (SELECT FROM plain p JOIN plain q ON q.n = t.n WHERE p.id"
            + " = q.id) # ''"
      })
  void testOnlySubqueriesThatAreJoinsKeepTheirPartners(String change, String rows)
      throws Exception {
    testChangedRowIsJoinedOnlyToItsFormerPartners(change, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "UPDATE t SET n = 10 * rows_in_plain() + (SELECT count(*) FROM plain) # 1|32 2|32",
        "UPDATE t SET n = 10 * rows_in_plain() + p.n FROM plain p WHERE p.id = t.id # 1|31 "
            + "2|32",
        "UPDATE t SET n = (SELECT 10 * rows_in_plain() + p.n FROM plain p WHERE p.id = t.id) "
            + "# 1|31 2|32",
        "UPDATE t SET n = rows_from((SELECT count(*) FROM plain)) # 1|2 2|2",
        "UPDATE t SET n = rows_from((SELECT p.n FROM plain p WHERE p.id = t.id)) # 1|3 2|2",
        "UPDATE t SET n = rows_from(rows_in_plain()) # 1|1 2|1",
        "UPDATE t SET n = (SELECT rows_in_plain()) # 1|2 2|2",
        "DELETE FROM t USING plain p WHERE p.id = t.id AND rows_in_plain() = 2 # 1|3 2|4",
        "UPDATE t SET n = (SELECT count(*) FROM plain) WHERE random() < 2 # 1|2 2|2",
        "UPDATE t SET n = p.n + floor(random()) FROM plain p WHERE p.id = t.id # 1|1 2|2"
      })
  void testOnlyAVolatileFunctionSeesTheHoldersOtherChanges(String change, String rows)
      throws Exception {
    ann.run(
        "BEGIN; UPDATE t SET n = n + 2; UPDATE plain SET n = 7; INSERT INTO plain VALUES (3, 3)");
    Future<?> waiting = startWaiting(bob, change, 1);
    ann.run("COMMIT");
    waiting.get();
    assertThat(rowsOf("t")).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "UPDATE t SET n = n + 2; UPDATE plain SET n = 7; INSERT INTO plain VALUES (3, 3) # "
            + "plain # '' # 1|31 2|42",
        "INSERT INTO t VALUES (3, 3) # (VALUES (3, 0)) # '' # 23505",
        "DELETE FROM t WHERE id = 1 # plain # '' # 1|-1 2|22",
        "UPDATE t SET id = 5 WHERE id = 1 # plain # '' # 1|-1 2|22 5|1",
        "DELETE FROM t WHERE id = 2; UPDATE t SET id = 2 # plain # '' # 23505",
        "UPDATE t SET n = 5 WHERE id = 1 # plain # WHEN MATCHED AND t.n > p.n THEN DELETE # "
            + "2|22",
        "UPDATE t SET n = 5 # plain # WHEN MATCHED AND t.n = 1 THEN DO NOTHING # 1|5 2|52",
        "DELETE FROM t WHERE id = 1 # plain # WHEN MATCHED AND true THEN DELETE WHEN NOT "
            + "MATCHED AND true THEN INSERT VALUES (p.id, (SELECT count(*) FROM t o WHERE o.id >= "
            + "p.id)) # 1|2"
      })
  void testMergeTestsAgainOnlyTheRowsThatItMatched(
      String first, String source, String clauses, String outcome) throws Exception {
    ann.run("BEGIN; " + first);
    String merge =
        """
        MERGE INTO t USING %s p (id, n) ON p.id = t.id %s
        WHEN MATCHED THEN UPDATE SET n = 10 * t.n + p.n
        WHEN NOT MATCHED THEN INSERT VALUES (p.id, -p.n)
        """;
    Future<?> waiting = startWaiting(bob, merge.formatted(source, clauses), 1);
    ann.run("COMMIT");
    String state = stateOf(waiting);
    assertThat(state.equals("ok") ? rowsOf("t") : state).isEqualTo(outcome);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "UPDATE t SET n = n_of(id) + 1 WHERE id = 1 # 1|6 2|2",
        "UPDATE t SET n = 10 * @ WHERE EXISTS (SELECT 1 FROM plain p WHERE p.n = t.n"
            + " UNION ALL SELECT 1 FROM plain p WHERE p.n = t.n - 4) # 1|20 2|20",
        "DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM plain p WHERE p.n = -t.n"
            + " UNION ALL SELECT 1 FROM plain p WHERE p.n = t.n - 4) AND @ > 0 # 1|5"
      })
  void testRecheckFollowsScansThroughSeveralSubqueries(String change, String rows)
      throws Exception {
    ann.run(
        "CREATE OR REPLACE FUNCTION n_of(k int) RETURNS int LANGUAGE sql AS 'SELECT n FROM t WHERE id = k'");
    ann.run("BEGIN; UPDATE t SET n = 5 WHERE id = 1");
    String largest = "(SELECT p.n FROM plain p WHERE p.n <= t.n ORDER BY p.n DESC LIMIT 1)";
    Future<?> waiting = startWaiting(bob, change.replace("@", largest), 1);
    ann.run("COMMIT");
    waiting.get();
    assertThat(rowsOf("t")).isEqualTo(rows);
  }

  @Test
  void testExistsWithItsOwnWithIsTestedAnew() throws Exception {
    testChangedRowIsJoinedOnlyToItsFormerPartners(
        "DELETE FROM t WHERE EXISTS (WITH w AS (TABLE plain) SELECT FROM w WHERE w.n = t.n)", "");
  }

  @Test
  @KnownBug(name = "nested-subquery-fails-after-a-wait", failsWith = "could not serialize")
  void testExistsWithAFurtherQueryIsTestedAsInPostgresql() throws Exception {
    testChangedRowIsJoinedOnlyToItsFormerPartners(NESTED_EXISTS, "1|2");
  }

  /** The plans of these statements do not show which row has matched which. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "UPDATE t SET n = 2 # " + NESTED_EXISTS + " # 40001 # 1|2 2|2",
        "UPDATE t SET n = 9 WHERE id = 1 # " + NESTED_EXISTS + " # ok # 1|9",
        "UPDATE t SET n = n; DELETE FROM plain # " + NESTED_EXISTS + " # ok # ''",
        "UPDATE t SET n = 5; DELETE FROM plain # " + NESTED_MERGE + " # ok # 1|51 2|52",
        "UPDATE t SET id = 3 WHERE id = 1 # " + NESTED_MERGE + " # 40001 # 2|2 3|1",
        "UPDATE t SET n = 2 # " + MERGE_WITH_IN + " # 40001 # 1|2 2|2",
        "UPDATE t SET n = n # " + MERGE_WITH_IN + " # ok # 1|0 2|2",
        "DELETE FROM t # " + MERGE_WITH_IN + " # ok # 7|7",
        "UPDATE t SET n = 9 # " + MERGE_WITH_IN + " # ok # 1|9 2|9 7|7",
        "DELETE FROM t WHERE id = 1 # " + NESTED_MERGE + " # 40001 # 2|2"
      })
  void testWaiterFailsRatherThanGuessItsPartners(
      String first, String second, String state, String rows) throws Exception {
    testHolderCommitsWhateverTheWaiterWants(first, "COMMIT", second, state, rows);
  }

  @Test
  void testMergeWithASubqueryInItsJoinMatchesNoLaterKey() throws Exception {
    testMergeTestsAgainOnlyTheRowsThatItMatched(
        "INSERT INTO t VALUES (3, 3)",
        "(VALUES (3, 0))",
        "AND EXISTS (SELECT FROM plain q WHERE q.id < p.id)",
        "23505");
  }

  @ParameterizedTest
  @CsvSource({
    "'INSERT INTO t VALUES (3, 3)', 3, 23505, 1|1 2|2 3|3",
    "DELETE FROM t WHERE id = 1, 1, ok, 1|0 2|2",
    "UPDATE t SET id = 3 WHERE id = 1, 1, ok, 1|0 2|2 3|1",
    "UPDATE t SET n = 5 WHERE id = 1, 1, ok, 1|6 2|2"
  })
  void testMergeThatMatchesAConstantKey(String first, int key, String state, String rows)
      throws Exception {
    String merge =
        """
        MERGE INTO t USING (SELECT 0 AS n) p ON t.id = %d
        WHEN MATCHED THEN UPDATE SET n = t.n + 1 WHEN NOT MATCHED THEN INSERT VALUES (%<d, p.n)
        """;
    testHolderCommitsWhateverTheWaiterWants(first, "COMMIT", merge.formatted(key), state, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "rows_in_plain() # 3",
        "rows_in_plain(), (SELECT count(*) FROM plain), (SELECT rows_in_plain()) # 3|2|3",
        "rows_from(n - 3), (SELECT p.n FROM plain p WHERE p.id = t.id) # 3|1"
      })
  void testVolatileFunctionInReturningSeesTheHoldersOtherChanges(String list, String row)
      throws Exception {
    ann.run("BEGIN; UPDATE t SET n = 3; UPDATE plain SET n = 7; INSERT INTO plain VALUES (3, 3)");
    ann.run("COMMENT ON TABLE plain IS 'new'; CREATE INDEX ON plain (id)");
    Future<List<String>> waiting =
        startWaiting(bob, INCREMENT + " WHERE id = 1 RETURNING " + list, 1);
    ann.run("COMMIT");
    assertThat(waiting.get()).containsExactly(row);
  }

  /** Such a subquery is computed for the distinct values that the outer rows have. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {"9 # DELETE FROM t WHERE NOT # 1|-2 2|2", "1 # UPDATE t SET n = 0 WHERE # 1|0 2|0"})
  void testDependentSubqueryIsComputedForTheChangedRow(int before, String change, String rows)
      throws Exception {
    ann.run("UPDATE t SET n = " + before + " WHERE id = 1");
    ann.run("BEGIN; UPDATE t SET n = -2 WHERE id = 1");
    String exists =
        " EXISTS (SELECT 1 FROM plain p WHERE p.n = t.n UNION ALL SELECT 1 FROM plain p WHERE p.n = -t.n)";
    Future<?> waiting = startWaiting(bob, change + exists, 1);
    ann.run("COMMIT");
    waiting.get();
    assertThat(rowsOf("t")).isEqualTo(rows);
  }

  @Test
  void testVolatileFunctionSeesWhatItsStatementWaitedFor() throws Exception {
    ann.run("CREATE FUNCTION next_n() RETURNS int LANGUAGE sql AS 'SELECT max(n) + 1 FROM t'");
    ann.run("BEGIN; UPDATE t SET n = next_n() WHERE id = 1");
    Future<?> waiting = startWaiting(bob, "UPDATE t SET n = next_n() WHERE id = 1", 1);
    ann.run("COMMIT");
    waiting.get();
    assertThat(rowsOf("t")).isEqualTo("1|4 2|2");
  }

  @Test
  void testWaiterWithAVolatileFunctionSparesLaterRows() throws Exception {
    ann.run("CREATE FUNCTION size() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM plain'");
    ann.run("BEGIN; " + INCREMENT + "; INSERT INTO t VALUES (3, 3)");
    Future<?> waiting = startWaiting(bob, "DELETE FROM t WHERE size() > 0", 1);
    ann.run("COMMIT");
    waiting.get();
    assertThat(rowsOf("t")).isEqualTo("3|3");
  }

  @Test
  void testPolicyIsTestedAnewForAChangedRow() throws Exception {
    ann.run("CREATE ROLE ranger");
    ann.run("GRANT ALL ON t, plain TO ranger; ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    ann.run("CREATE POLICY known ON t USING (EXISTS (SELECT FROM plain p WHERE p.n = t.n))");
    ann.run("BEGIN; UPDATE t SET n = 3 - n");
    Future<?> update = startWaiting(bob, "SET ROLE ranger; UPDATE t SET id = 7 WHERE id = 1", 1);
    Future<?> deletion =
        startWaiting(
            eve, "SET ROLE ranger; DELETE FROM t USING plain p WHERE p.id = t.id AND p.n = 2", 2);
    ann.run("COMMIT");
    update.get();
    deletion.get();
    assertThat(rowsOf("t")).isEqualTo("7|2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP INDEX one_id", "DROP SEQUENCE large_id_seq CASCADE"})
  void testDropOfAKeyOrADefaultWaitsForWriters(String drop) throws Exception {
    ann.run("CREATE TABLE large (id serial, n int); CREATE UNIQUE INDEX one_id ON large (id)");
    ann.run("BEGIN; INSERT INTO large (n) VALUES (5)");
    Future<?> waiting = startWaiting(bob, drop, 1);
    ann.run("COMMIT");
    waiting.get();
    assertThat(rowsOf("large")).isEqualTo("1|5");
  }

  @Test
  void testChangedRowIsNotMatchedWithANewPartnerInASubquery() throws Exception {
    ann.run("BEGIN; UPDATE t SET n = 2");
    Future<?> waiting = startWaiting(bob, "DELETE FROM t WHERE n IN (SELECT n FROM plain)", 1);
    ann.run("COMMIT");
    waiting.get();
    assertThat(rowsOf("t")).isEqualTo("1|2");
  }

  @Test
  void testWaiterReturnsAColumnWhoseTypeHasChanged() throws Exception {
    ann.run("BEGIN; ALTER TABLE t ALTER n TYPE bigint");
    // Outside a block, the driver would hide the error by trying again.
    bob.run("BEGIN");
    Future<?> waiting = startWaiting(bob, INCREMENT + " RETURNING n", 1);
    ann.run("COMMIT");
    assertThat(stateOf(waiting)).isEqualTo("ok");
  }

  @Test
  @KnownBug(name = "waiter-fails-after-two-changes-of-type", failsWith = "0A000")
  void testWaiterReturnsAColumnWhoseTypeIsChangedAgain() throws Exception {
    ann.run("BEGIN; ALTER TABLE t ALTER n TYPE bigint");
    bob.run("BEGIN");
    Future<?> waiting = startWaiting(bob, INCREMENT + " RETURNING n", 1);
    Future<?> second = startWaiting(eve, "BEGIN; ALTER TABLE t ALTER n TYPE numeric", 2);
    ann.run("COMMIT");
    TestCluster.await(() -> waiting.isDone() || (second.isDone() && ann.sees(WAITERS, "1")));
    if (!waiting.isDone()) {
      eve.run("COMMIT");
    }
    assertThat(stateOf(waiting)).isEqualTo("ok");
  }

  @Test
  @KnownBug(name = "definitions-conflict-where-postgresql-waits", failsWith = "could not serialize")
  void testGrantLetsAnOpenAlterationCommit() throws Exception {
    ann.run("BEGIN; ALTER TABLE plain ADD m int DEFAULT 0");
    FutureTask<?> grant = new FutureTask<>(() -> bob.run("GRANT SELECT ON plain TO PUBLIC"));
    Thread.startVirtualThread(grant);
    TestCluster.await(() -> grant.isDone() || eve.sees(WAITERS, "1"));
    ann.run("COMMIT");
    assertThat(rowsOf("plain")).isEqualTo("1|1|0 2|2|0");
  }

  @Test
  void testLaterWriterDoesNotPassOneThatWantsManyRows() throws Exception {
    ann.run("BEGIN; UPDATE plain SET n = 3 WHERE id = 1");
    Future<?> all = startWaiting(bob, "UPDATE plain SET n = n * 10", 1);
    Future<?> one = startWaiting(eve, "UPDATE plain SET n = n + 1 WHERE id = 2", 2);
    ann.run("COMMIT");
    all.get();
    one.get();
    assertThat(rowsOf("plain")).isEqualTo("1|30 2|21");
  }

  @Test
  void testDeadlockFailsTheStatementThatClosesIt() throws Exception {
    ann.run("BEGIN; " + INCREMENT + " WHERE id = 1");
    bob.run("BEGIN; UPDATE t SET n = 20 WHERE id = 2");
    Future<?> waiting = startWaiting(bob, "UPDATE t SET n = n * 10 WHERE id = 1; COMMIT", 1);
    assertThat(ann.failure(INCREMENT + " WHERE id = 2")).isEqualTo("40P01");
    waiting.get();
    ann.run("ROLLBACK");
    assertThat(rowsOf("t")).isEqualTo("1|10 2|20");
  }

  @Test
  void testLargeStatementNeitherTakesNorLosesALock() throws Exception {
    ann.run("CREATE TABLE large AS SELECT id, 0 AS n FROM generate_series(1, 140000) id");
    ann.run("BEGIN; UPDATE large SET n = 1 WHERE id = 1");
    Future<?> waiting = startWaiting(bob, "BEGIN; UPDATE large SET n = n + 1", 1);
    ann.run("UPDATE large SET n = 1 WHERE id = 2; COMMIT");
    waiting.get();
    assertThat(eve.failure(IMPATIENT + "DELETE FROM large WHERE id = 3")).isEqualTo("55P03");
    eve.run("INSERT INTO large VALUES (0, 5)");
    bob.run("COMMIT");
    assertThat(ann.run("SELECT sum(n) FROM large")).containsExactly("140007");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET n = 10 * t.n FROM plain p WHERE p.id = t.id AND t.id <> 2",
        "UPDATE t SET n = 10 * n WHERE (SELECT p.n FROM plain p WHERE p.id = t.id) = 1"
      })
  void testChangeByWorkersLocksAndFollowsOnlyItsRows(String change) throws Exception {
    ann.run(
        "BEGIN; SET LOCAL geoquilt.small_write_rows = 0; SET LOCAL geoquilt.gather_rows = 0; "
            + change);
    eve.run(IMPATIENT + INCREMENT + " WHERE id = 2");
    Future<?> waiting = startWaiting(bob, INCREMENT, 1);
    ann.run("INSERT INTO t VALUES (3, 0); COMMIT");
    waiting.get();
    assertThat(rowsOf("t")).isEqualTo("1|11 2|4 3|0");
  }

  @Test
  void testErrorUnderASavepointReleasesTheLaterLocks() throws SQLException {
    ann.run("BEGIN; " + INCREMENT + " WHERE id = 1; SAVEPOINT s; " + INCREMENT);
    assertThat(ann.failure("SELECT 1 / 0")).isEqualTo("22012");
    bob.run(IMPATIENT + INCREMENT + " WHERE id = 2");
    assertThat(bob.failure(IMPATIENT + INCREMENT)).isEqualTo("55P03");
    ann.run("ROLLBACK TO s; COMMIT");
    assertThat(rowsOf("t")).isEqualTo("1|2 2|3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "INSERT INTO plain VALUES (3, 3) # ALTER TABLE plain ADD m int DEFAULT 0 # ok # 1|1|0 2|2|0 3|3|0",
        "INSERT INTO plain VALUES (3, 3) # TRUNCATE plain; INSERT INTO plain VALUES (7, 7) # ok # 7|7",
        "INSERT INTO plain VALUES (2, 3) # CREATE UNIQUE INDEX ON plain (id) # 23505 # 1|1 2|2 2|3",
        "UPDATE plain SET n = 5 # ALTER TABLE plain ALTER n TYPE bigint USING 2 * n # ok # 1|10 2|10",
        "DELETE FROM plain # DROP TABLE plain; CREATE TABLE plain AS TABLE t # ok # 1|1 2|2",
        "ALTER TABLE plain ALTER n TYPE bigint USING 2 * n # UPDATE plain SET n = n + 1 # ok # 1|3 2|5",
        "ALTER TABLE plain ADD m int DEFAULT 0 # BEGIN; ALTER TABLE plain ADD k int DEFAULT 9; COMMIT"
            + " # ok # 1|1|0|9 2|2|0|9",
        "ALTER TABLE plain ADD CHECK (n > 0) # BEGIN; INSERT INTO plain VALUES (3, 0) # 23514 # 1|1 2|2",
        "ALTER TABLE plain RENAME TO large; CREATE TABLE plain (id int, n int)"
            + " # BEGIN; INSERT INTO plain VALUES (3, 3); COMMIT # ok # 3|3",
        "ALTER TABLE plain ALTER n TYPE bigint USING 2 * n # INSERT INTO plain VALUES (3, 3) # ok # 1|2 2|4 3|3",
        "TRUNCATE plain # BEGIN; INSERT INTO plain VALUES (3, 3); COMMIT # ok # 3|3",
        "TRUNCATE plain; ALTER TABLE plain ALTER n TYPE bigint # INSERT INTO plain VALUES (3, 3) # ok # 3|3",
        "DROP TABLE t # DELETE FROM t # 42P01 # 1|1 2|2"
      })
  void testWritersAndDefinitionsWaitForEachOther(
      String first, String second, String state, String rows) throws Exception {
    ann.run("BEGIN; " + first);
    Future<?> waiting = startWaiting(bob, second, 1);
    ann.run("COMMIT");
    assertThat(stateOf(waiting)).isEqualTo(state);
    assertThat(rowsOf("plain")).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE plain", "DELETE FROM plain"})
  void testBlockThatEmptiesATableTwiceCommitsBesideALoad(String emptying) throws Exception {
    ann.run("BEGIN; CREATE TABLE large AS TABLE plain; TRUNCATE plain");
    Future<?> waiting = startWaiting(bob, "INSERT INTO plain VALUES (3, 3)", 1);
    ann.run("INSERT INTO large TABLE plain; " + emptying + "; COMMIT");
    waiting.get();
    assertThat(rowsOf("large") + " / " + rowsOf("plain")).isEqualTo("1|1 2|2 / 3|3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "plain"})
  void testInsertOutsideABlockPassesAReload(String table) throws SQLException {
    ann.run("BEGIN; TRUNCATE @ RESTART IDENTITY; INSERT INTO @ VALUES (1, 7)".replace("@", table));
    bob.run("SET lock_timeout = '5s'");
    bob.run("INSERT INTO " + table + " VALUES (3, 3)");
    assertThat(bob.run("INSERT INTO " + table + " VALUES (4, 4) RETURNING n")).containsExactly("4");
    ann.run("INSERT INTO " + table + " VALUES (5, 5); COMMIT");
    assertThat(rowsOf(table)).isEqualTo("1|7 3|3 4|4 5|5");
  }

  @Test
  void testInsertOutsideABlockWaitsForAReloadThatRestartsItsSequence() throws Exception {
    ann.run("CREATE TABLE large (id serial, n int); INSERT INTO large (n) VALUES (0)");
    ann.run("BEGIN; TRUNCATE large RESTART IDENTITY");
    Future<?> waiting = startWaiting(bob, "INSERT INTO large (n) VALUES (7)", 1);
    ann.run("INSERT INTO large (n) VALUES (5); COMMIT");
    waiting.get();
    assertThat(rowsOf("large")).isEqualTo("1|5 2|7");
  }

  @Test
  @KnownBug(name = "passing-insert-deadlocks-with-a-reload", failsWith = "deadlock detected")
  void testMessageThatBeginsWithAnInsertCommitsBesideAReload() throws Exception {
    ann.run("BEGIN; TRUNCATE plain");
    Future<?> waiting =
        startWaiting(bob, "INSERT INTO plain VALUES (3, 3); UPDATE plain SET n = 4", 1);
    ann.run("ALTER TABLE plain ADD m int DEFAULT 0; COMMIT");
    waiting.get();
    assertThat(rowsOf("plain")).isEqualTo("3|4|0");
  }

  /** The INSERT is kept open by a later statement of its message, which waits for a row. */
  @Test
  void testDefinitionWaitsForAnInsertOutsideABlock() throws Exception {
    ann.run("BEGIN; " + INCREMENT);
    Future<?> insertion = startWaiting(bob, "INSERT INTO plain VALUES (3, 3); " + INCREMENT, 1);
    try (SqlClient owner = new SqlClient(CLUSTER.connect(3))) {
      Future<?> alteration =
          startWaiting(owner, "ALTER TABLE plain ALTER n TYPE bigint USING 2 * n", 2);
      ann.run("COMMIT");
      insertion.get();
      alteration.get();
    }
    assertThat(rowsOf("plain")).isEqualTo("1|2 2|4 3|6");
  }

  @Test
  void testWaiterForATableObeysTheRightsThatItsHolderLeft() throws Exception {
    ann.run("CREATE ROLE clerk");
    ann.run("GRANT ALL ON t, plain TO clerk");
    ann.run("BEGIN; ALTER TABLE t ADD m int; ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    ann.run("ALTER TABLE plain ADD CHECK (n > 0); REVOKE TRUNCATE ON plain FROM clerk");
    Future<?> deletion = startWaiting(bob, "SET ROLE clerk; DELETE FROM t", 1);
    Future<?> truncation = startWaiting(eve, "SET ROLE clerk; TRUNCATE plain", 2);
    ann.run("COMMIT");
    assertThat(stateOf(deletion)).isEqualTo("ok");
    assertThat(stateOf(truncation)).isEqualTo("42501");
    assertThat(ann.run("SELECT id FROM t UNION ALL SELECT id FROM plain")).hasSize(4);
  }

  @Test
  void testOthersBatchesCostNoLock() throws Exception {
    ann.run("CREATE TABLE large (id int PRIMARY KEY, tag int UNIQUE)");
    ann.run("BEGIN; " + INCREMENT);
    eve.run("BEGIN");
    for (int from = 0; from < 300_000; from += 25_000) {
      eve.run(
          "INSERT INTO large SELECT i, i FROM generate_series(%d, %d) i"
              .formatted(from, from + 24_999));
    }
    assertThat(bob.failure(IMPATIENT + INCREMENT)).isEqualTo("55P03");
    bob.run("INSERT INTO large VALUES (-1, -1)");
    ann.run("COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {"bytea # \\x2000 # \\x0101", "int[] # {1,32} # {2,1}", "text[] # {Aa} # {BB}"})
  void testKeysWithOneJavaHashCodeShareNoLock(String type, String one, String other)
      throws SQLException {
    ann.run("CREATE TABLE large (id " + type + " PRIMARY KEY)");
    ann.run("BEGIN; INSERT INTO large VALUES ('" + one + "')");
    bob.run(IMPATIENT + "INSERT INTO large VALUES ('" + other + "')");
    assertThat(ann.run("TABLE large; COMMIT")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "INSERT INTO t VALUES (2, 7); COMMIT # 23505 # 1|1 2|7",
        "ROLLBACK # 23505 # 1|1 2|2",
        "COMMIT # ok # 2|1"
      })
  void testUpdateWaitsForTheRowThatHasItsNewKeyBeforeItLocksTheKey(
      String ending, String state, String rows) throws Exception {
    ann.run("BEGIN; DELETE FROM t WHERE id = 2");
    Future<?> waiting = startWaiting(bob, "UPDATE t SET id = 2 WHERE id = 1", 1);
    ann.run(ending);
    assertThat(stateOf(waiting)).isEqualTo(state);
    assertThat(rowsOf("t")).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "INSERT INTO t VALUES (2, 7); COMMIT # 23505 # 1|1 2|7",
        "ROLLBACK # 23505 # 1|1 2|2",
        "COMMIT # ok # 2|1"
      })
  void testUpsertWaitsForTheRowThatHasItsNewKeyBeforeItLocksTheKey(
      String ending, String state, String rows) throws Exception {
    ann.run("BEGIN; DELETE FROM t WHERE id = 2");
    Future<?> waiting =
        startWaiting(bob, "INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET id = 2", 1);
    ann.run(ending);
    assertThat(stateOf(waiting)).isEqualTo(state);
    assertThat(rowsOf("t")).isEqualTo(rows);
  }

  @Test
  void testUpdateLocksItsNewKeyOnceTheOtherRowHasGone() throws Exception {
    ann.run("BEGIN; DELETE FROM t WHERE id = 2");
    Future<?> waiting = startWaiting(bob, "BEGIN; UPDATE t SET id = 2 WHERE id = 1", 1);
    ann.run("COMMIT");
    waiting.get();
    assertThat(eve.failure("BEGIN; " + IMPATIENT + "INSERT INTO t VALUES (2, 9)"))
        .isEqualTo("55P03");
    bob.run("COMMIT");
    assertThat(rowsOf("t")).isEqualTo("2|1");
  }

  @Test
  void testNumberThatIsDrawnAgainWaitsForItsFirstRow() throws Exception {
    ann.run("CREATE TABLE large (id serial PRIMARY KEY)");
    ann.run("BEGIN; INSERT INTO large DEFAULT VALUES");
    bob.run("SELECT setval('large_id_seq', 1, false)");
    Future<?> waiting = startWaiting(bob, "INSERT INTO large DEFAULT VALUES", 1);
    ann.run("COMMIT");
    assertThat(stateOf(waiting)).isEqualTo("23505");
  }

  /** A key that another has used since the snapshot makes the block look for conflicts early. */
  @ParameterizedTest
  @ValueSource(strings = {"UPDATE large SET n = 7", "DELETE FROM large"})
  void testEarlySearchForConflictsHidesNoneFromALaterStatement(String change) throws SQLException {
    ann.run(
        """
        CREATE TABLE large (id int PRIMARY KEY, n int, geom geometry);
        INSERT INTO large SELECT i, 0, ST_Point(i % 20, i / 20) FROM generate_series(1, 500) i
        """);
    ann.run(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE large SET n = 2 WHERE id % 2 = 0; TABLE large");
    bob.run(change + " WHERE id % 2 = 1");
    bob.run("INSERT INTO t VALUES (3, 3)");
    bob.run("DELETE FROM t WHERE id = 3");
    ann.run("INSERT INTO t VALUES (3, 0)");
    assertThat(ann.failure("UPDATE large SET n = 1 WHERE id = 1; COMMIT")).isEqualTo("40001");
    assertThat(bob.run("SELECT id FROM large WHERE n = 1")).isEmpty();
  }

  @Test
  void testKeyOfTwoSerialColumnsIsCheckedIfOneIsGiven() throws Exception {
    ann.run("CREATE TABLE large (id serial, n serial, PRIMARY KEY (id, n))");
    ann.run("BEGIN; INSERT INTO large (id) VALUES (1)");
    Future<?> waiting = startWaiting(bob, "INSERT INTO large (n) VALUES (1)", 1);
    ann.run("COMMIT");
    assertThat(stateOf(waiting)).isEqualTo("23505");
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM plain WHERE id = 1, 2|12 7|7",
    "UPDATE plain SET id = 5 WHERE id = 1, 2|12 5|1 7|7",
    "DELETE FROM plain, 7|7 7|7",
    "UPDATE plain SET n = 0, 1|10 2|10"
  })
  void testMergeInsertsItsRowForEachMatchThatItLoses(String first, String rows) throws Exception {
    String merge =
        """
        MERGE INTO plain p USING (VALUES (3)) s (id) ON p.id < s.id
        WHEN MATCHED THEN UPDATE SET n = n + 10 WHEN NOT MATCHED THEN INSERT VALUES (7, 7)
        """;
    testWritersAndDefinitionsWaitForEachOther(first, merge, "ok", rows);
  }

  @Test
  void testCopyLocksItsKeys() throws Exception {
    ann.run("BEGIN");
    ann.copy("t", "3,3\n");
    assertThat(bob.failure(IMPATIENT + "INSERT INTO t VALUES (3, 0)")).isEqualTo("55P03");
    ann.run("COMMIT");
  }

  @Test
  void testLocksOutliveTheirKeeper() throws Exception {
    ann.run("UPDATE plain SET n = 0");
    int keeper =
        Integer.parseInt(CLUSTER.catalog().lockKeeper().read().gateway().replaceAll("\\D", ""));
    disconnect();
    connectTo(keeper % 3 + 1, (keeper + 1) % 3 + 1);
    ann.run("BEGIN; " + INCREMENT);
    Future<?> waiting = startWaiting(bob, "UPDATE t SET n = n * 10 WHERE id = 1", 1);
    CLUSTER.kill("coordinator-" + keeper);
    CLUSTER.start("coordinator-" + keeper);
    assertThat(eve.failure(IMPATIENT + "DELETE FROM t WHERE id = 2")).isEqualTo("55P03");
    ann.run("COMMIT");
    waiting.get();
    assertThat(rowsOf("t")).isEqualTo("1|20 2|3");
  }

  @Test
  void testAppendAndRestartOfItsSequenceWaitForEachOther() throws Exception {
    ann.run("CREATE TABLE large (id serial, n int)");
    ann.run("BEGIN; INSERT INTO large (n) VALUES (1)");
    Future<?> restart = startWaiting(bob, "BEGIN; ALTER SEQUENCE large_id_seq RESTART", 1);
    Future<?> append = startWaiting(eve, "INSERT INTO large (n) VALUES (2)", 2);
    ann.run("COMMIT");
    restart.get();
    bob.run("COMMIT");
    append.get();
    assertThat(rowsOf("large")).isEqualTo("1|1 1|2");
  }

  @ParameterizedTest
  @CsvSource({
    "TRUNCATE t, ''",
    "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY), ''",
    "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY), ON CONFLICT DO NOTHING"
  })
  void testRepeatableReadHeedsNoKeyThatWentWithItsTable(String removal, String action)
      throws Exception {
    ann.run("BEGIN; " + removal);
    Future<?> waiting =
        startWaiting(
            bob, "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (1) " + action, 1);
    ann.run("COMMIT");
    assertThat(stateOf(waiting)).isEqualTo("40001");
  }
}
