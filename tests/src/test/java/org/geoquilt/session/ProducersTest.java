package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exactly once for a stream: labels of the form producer:NAME:NUMBER. */
class ProducersTest {
  private static final TestCluster CLUSTER = new TestCluster(3, 2);

  private SqlClient first;
  private SqlClient second;
  private String name;

  @BeforeEach
  void connect(TestInfo test) throws SQLException {
    name = "a/b:" + test.getDisplayName();
    first = new SqlClient(CLUSTER.connect(2));
    second = new SqlClient(CLUSTER.connect(3));
    first.run("DROP TABLE IF EXISTS t; CREATE TABLE t (n int)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    first.close();
    second.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  private String load(int number, int rows) {
    return "SET geoquilt.load_label = 'producer:%s:%d'; INSERT INTO t SELECT %d FROM generate_series(1, %d)"
        .formatted(name, number, number, rows);
  }

  private List<String> number(SqlClient client) throws SQLException {
    return client.run("SELECT number FROM system.producers WHERE name = '" + name + "'");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void testEachNumberCommitsOnceAndInOrder(int rows) throws SQLException {
    assertThat(first.failure(load(2, rows))).isEqualTo("55000");
    first.run(load(1, rows));
    second.run(load(2, rows));
    assertThat(first.failure(load(2, rows))).isEqualTo("23G01");
    assertThat(first.failure(load(1, rows))).isEqualTo("23G01");
    assertThat(first.failure(load(0, rows))).isEqualTo("55000");
    assertThat(first.failure(load(4, rows))).isEqualTo("55000");
    first.run(load(3, rows));
    assertThat(second.run("SELECT sum(n) FROM t")).containsExactly(String.valueOf(6 * rows));
    assertThat(number(second)).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5001})
  void testRacingAttemptFailsAtItsCommit(int rows) throws SQLException {
    first.run("BEGIN; " + load(1, rows));
    second.run(load(1, rows));
    second.run(load(2, rows));
    assertThat(first.failure("COMMIT")).isEqualTo("23G01");
    assertThat(second.run("SELECT sum(n) FROM t")).containsExactly(String.valueOf(3 * rows));
  }

  @Test
  void testNumberIsThatOfTheReadersSnapshot() throws SQLException {
    second.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
    first.run(load(1, 1));
    assertThat(number(second)).isEmpty();
    second.run("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
    first.run(load(2, 1));
    first.run(load(3, 1));
    assertThat(number(second)).containsExactly("1");
  }

  @Test
  void testStreamResumesWhereItsBackupEnds(@TempDir Path directory) throws Exception {
    first.run(load(1, 1));
    try (SnapshotReaders readers = new SnapshotReaders(_ -> CLUSTER.connect(), 1)) {
      RowCounter silent =
          new RowCounter() {
            @Override
            public void begin(String task, long rows) {}

            @Override
            public void row() {}
          };
      first.run(load(2, 1));
      new Backup(readers, directory.resolve("backup"), silent).run();
    }
    try (TestCluster other = new TestCluster(1);
        Connection restoring = other.connect();
        SqlClient client = new SqlClient(other.connect())) {
      new Restore(restoring, directory.resolve("backup")).run();
      assertThat(client.failure(load(1, 1))).isEqualTo("23G01");
      client.run(load(2, 1));
      assertThat(client.run("SELECT n FROM t ORDER BY n")).containsExactly("1", "2");
    }
  }

  @Test
  void testOnlyForgetProducerForgetsIt() throws SQLException {
    first.run(load(1, 1));
    second.run("CALL system.forget_labels(1000000)");
    assertThat(first.failure(load(1, 1))).isEqualTo("23G01");
    String forget = "CALL system.forget_producer('" + name + "')";
    second.run(forget);
    assertThat(second.failure(forget)).isEqualTo("42704");
    assertThat(number(first)).isEmpty();
    assertThat(first.failure(load(2, 1))).isEqualTo("55000");
    first.run(load(1, 1));
  }
}
