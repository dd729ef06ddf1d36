package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code system.queries} has one row for each write, which follows it to its commit. */
class ListedWritesTest {
  private static final TestCluster CLUSTER = new TestCluster(2, 3);

  private SqlClient ann;
  private SqlClient bob;
  private String ofBob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect(1));
    bob = new SqlClient(CLUSTER.connect(2));
    ann.run(
        """
        DROP TABLE IF EXISTS plots, copied;
        CREATE TABLE plots (id int PRIMARY KEY, visits int CHECK (visits < 100));
        INSERT INTO plots VALUES (1, 0)
        """);
    ofBob =
        " FROM system.queries WHERE sql !~* '^(select|--)' AND pid = %s ORDER BY id"
            .formatted(pidOf(bob));
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
    bob.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  private static String pidOf(SqlClient client) throws SQLException {
    return client.run("SELECT pg_backend_pid()").getFirst();
  }

  private List<String> states() throws SQLException {
    return ann.run("SELECT state" + ofBob);
  }

  private Future<List<String>> startWaiting(String sql) throws SQLException {
    String holder = pidOf(ann);
    ann.run("BEGIN; UPDATE plots SET visits = 1; INSERT INTO plots VALUES (2, 0)");
    FutureTask<List<String>> task = new FutureTask<>(() -> bob.run(sql));
    Thread.startVirtualThread(task);
    TestCluster.await(
        () -> ann.sees("SELECT state, waits_for" + ofBob, "waiting|{" + holder + "}"));
    return task;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE plots SET visits = 2",
        "INSERT INTO plots VALUES (2, 5)",
        "INSERT INTO plots VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET visits = 3",
        "TRUNCATE plots",
        "ALTER TABLE plots RENAME visits TO stays"
      })
  void testWaiterNamesTheHolder(String write) throws Exception {
    Future<?> waiting = startWaiting(write);
    ann.run("ROLLBACK");
    waiting.get();
    assertThat(ann.run("SELECT state, waits_for" + ofBob)).containsExactly("finished|");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "INSERT INTO plots VALUES (1, 9) # failed",
        "UPDATE plots SET visits = 100 # failed",
        "DELETE FROM nowhere # failed",
        "CREATE TABLE copied AS SELECT 1 / visits FROM plots # failed",
        "INSERT INTO plots VALUES (2, 0); INSERT INTO plots VALUES (1, 0) # rolled_back failed",
        "DELETE FROM plots; SELECT 1 / 0 # rolled_back failed"
      })
  void testWriteThatIsNotStoredIsNotFinished(String sql, String states) throws SQLException {
    bob.failure(sql);
    assertThat(states()).containsExactly(states.split(" "));
  }

  @Test
  void testCopyIsListedUntilItsLastRow() throws SQLException {
    bob.copy("plots", "2,0\n");
    assertThatThrownBy(() -> bob.copy("plots", "3,0\n2,0\n")).isInstanceOf(SQLException.class);
    assertThat(states()).containsExactly("finished", "failed");
  }

  @Test
  void testWritesOfABlockFollowItsEnd() throws SQLException {
    bob.run("BEGIN; UPDATE plots SET visits = 5; SAVEPOINT s; DELETE FROM plots");
    assertThat(states()).containsExactly("uncommitted", "uncommitted");
    bob.run("ROLLBACK TO s");
    assertThat(states()).containsExactly("uncommitted", "rolled_back");
    bob.run("COMMIT; BEGIN; DELETE FROM plots");
    bob.close();
    TestCluster.await(
        () -> ann.sees("SELECT state" + ofBob, "finished", "rolled_back", "rolled_back"));
  }

  @Test
  void testFailedCommitRollsItsWritesBack() throws SQLException {
    bob.run("BEGIN; SET LOCAL geoquilt.load_label = 'once'; INSERT INTO plots VALUES (2, 0)");
    ann.run("BEGIN; SET LOCAL geoquilt.load_label = 'once'; INSERT INTO plots VALUES (3, 0); END");
    assertThat(bob.failure("COMMIT")).isEqualTo("23G01");
    assertThat(states()).containsExactly("rolled_back");
  }

  @Test
  void testWriteAddsUpTheWorkOfItsQueries() throws SQLException {
    bob.run("SET geoquilt.small_write_rows = 0");
    bob.run("UPDATE plots SET visits = 7");
    assertThat(ann.run("SELECT state, cpu_ms > 0, workers > 0, snapshot > 0" + ofBob))
        .containsExactly("finished|t|t|t");
  }
}
