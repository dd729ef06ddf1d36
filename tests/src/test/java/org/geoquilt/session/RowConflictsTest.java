package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.geoquilt.cluster.controller.LayerWatch;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of different rows never conflict. Those of one row do, if its lock is lost. */
class RowConflictsTest {
  private static final TestCluster CLUSTER = new TestCluster(3);
  private static final String CONFLICT = "40001";

  private SqlClient ann;
  private SqlClient bob;

  /** The shapes overlap, so that the footprints of tombstones cannot tell the rows apart. */
  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run(
        """
        DROP TABLE IF EXISTS plots;
        CREATE TABLE plots (id int PRIMARY KEY, n int, geom geometry);
        INSERT INTO plots SELECT i, 0, ST_MakeEnvelope(0, 0, i, i) FROM generate_series(1, 8) i
        """);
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

  private static void awaitMerge() {
    LayerWatch.awaitOneLayer(CLUSTER, "plots");
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, false", "READ COMMITTED, true",
    "REPEATABLE READ, false", "REPEATABLE READ, true"
  })
  @Tag("slow")
  void testDifferentRowsBothCommit(String level, boolean merged) throws SQLException {
    ann.run("BEGIN ISOLATION LEVEL " + level + "; UPDATE plots SET n = 1 WHERE id = 1");
    bob.run("UPDATE plots SET n = 2 WHERE id = 2");
    if (merged) {
      awaitMerge();
    }
    ann.run("UPDATE plots SET n = n + 10 WHERE id IN (1, 3)");
    bob.run("DELETE FROM plots WHERE id > 3");
    if (merged) {
      awaitMerge();
    }
    ann.run("COMMIT");
    assertThat(bob.run("SELECT id, n FROM plots ORDER BY id"))
        .containsExactly("1|11", "2|2", "3|10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE plots SET n = 1 WHERE id = 1 | UPDATE plots SET n = 2 WHERE id = 1    | false
          UPDATE plots SET n = 1 WHERE id = 1 | UPDATE plots SET n = 2 WHERE id = 1    | true
          UPDATE plots SET n = 1 WHERE id = 1 | DELETE FROM plots WHERE id = 1         | true
          UPDATE plots SET n = 1 WHERE id = 1 | TRUNCATE plots                         | false
          UPDATE plots SET n = 1              | UPDATE plots SET geom = NULL WHERE id = 8 | true
          DELETE FROM plots WHERE id <= 4     | DELETE FROM plots WHERE id BETWEEN 4 AND 7 | false
          DELETE FROM plots                   | DELETE FROM plots                      | false
          SET geoquilt.small_write_rows = 0; UPDATE plots SET n = 1 | DELETE FROM plots WHERE id = 5 | true
          """)
  @Tag("slow")
  void testSameRowConflicts(String first, String second, boolean merged) throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {

      ann.run("BEGIN; " + first);
      bob.run(second);
      List<String> stored = bob.run("SELECT * FROM plots ORDER BY id");
      if (merged) {
        awaitMerge();
      }
      assertThat(ann.failure("COMMIT")).isEqualTo(CONFLICT);
      assertThat(bob.run("SELECT * FROM plots ORDER BY id")).isEqualTo(stored);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"NULL", "'POINT EMPTY'", "'SRID=3857;POINT(1.1 1e300)'", "'LINESTRING(1 1,1 2)'"})
  void testRowIsFoundAgainWhereverItLies(String shape) throws SQLException {
    ann.run("INSERT INTO plots VALUES (9, 0, " + shape + ")");
    ann.run("BEGIN; DELETE FROM plots WHERE id = 9");
    bob.run("DELETE FROM plots WHERE id = 2");
    assertThat(ann.run("SELECT count(*) FROM plots")).containsExactly("7");
    ann.run("COMMIT");
  }

  @Test
  void testConflictFailsTheNextStatementUntilItIsRolledBack() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("BEGIN; UPDATE plots SET n = 1 WHERE id = 1; SAVEPOINT edit");
      ann.run("UPDATE plots SET n = 1 WHERE id = 2");
      bob.run("UPDATE plots SET n = 2 WHERE id = 2");
      assertThat(ann.failure("TABLE plots")).isEqualTo(CONFLICT);
      ann.run("ROLLBACK TO edit; UPDATE plots SET n = n + 1 WHERE id = 2; COMMIT");
      assertThat(bob.run("SELECT n FROM plots WHERE id < 3 ORDER BY id")).containsExactly("1", "3");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  @Tag("slow")
  void testEveryAcknowledgedIncrementCounts(int rows) throws Exception {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      int _ = incrementConcurrently(rows);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  @Tag("slow")
  void testEveryIncrementSucceedsUnderLocks(int rows) throws Exception {
    assertThat(incrementConcurrently(rows)).isEqualTo(90);
  }

  /** Returns how many increments were acknowledged, all of which must count. */
  private int incrementConcurrently(int rows) throws Exception {
    int editors = 6;
    int turns = 15;
    List<Callable<Integer>> work =
        IntStream.range(0, editors)
            .<Callable<Integer>>mapToObj(editor -> () -> increment(1 + editor % rows, turns))
            .toList();
    int acknowledged = 0;
    try (ExecutorService threads = Executors.newFixedThreadPool(editors)) {
      for (Future<Integer> each : threads.invokeAll(work)) {
        acknowledged += each.get();
      }
    }
    assertThat(acknowledged).isGreaterThanOrEqualTo(rows * turns);
    assertThat(bob.run("SELECT count(*), sum(n) FROM plots")).containsExactly("8|" + acknowledged);
    return acknowledged;
  }

  private static int increment(int id, int turns) throws SQLException {
    int acknowledged = 0;
    try (SqlClient editor = new SqlClient(CLUSTER.connect())) {
      for (int turn = 0; turn < turns; turn++) {
        try {
          editor.run("UPDATE plots SET n = n + 1 WHERE id = " + id);
          acknowledged++;
        } catch (SQLException failure) {
          assertThat(failure.getSQLState()).isEqualTo(CONFLICT);
        }
      }
    }
    return acknowledged;
  }
}
