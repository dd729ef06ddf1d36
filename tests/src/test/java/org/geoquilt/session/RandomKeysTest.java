package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random writes of every size, with savepoints and beside another client, against a set of keys. A
 * statement must fail exactly if the set has one of its keys.
 */
@Tag("slow")
class RandomKeysTest {
  private static final TestCluster CLUSTER = new TestCluster(3);
  private static final int KEYS = 400_000;
  private static final int STEPS = 250;

  private final List<String> log = new ArrayList<>();
  private final List<BitSet> savepoints = new ArrayList<>();
  private BitSet keys = new BitSet();
  private Random random;
  private SqlClient ann;

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void testStatementFailsExactlyOnDuplicate(long seed) throws SQLException {
    random = new Random(seed);
    try (SqlClient own = new SqlClient(CLUSTER.connect());
        SqlClient bob = new SqlClient(CLUSTER.connect())) {
      ann = own;
      ann.run("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, n int)");
      ann.run("BEGIN");
      for (int step = 1; step <= STEPS; step++) {
        step();
        if (random.nextInt(10) == 0) {
          bob.run("INSERT INTO t VALUES (%d)".formatted(-step));
        }
      }
      ann.run("COMMIT");
      assertThat(bob.run("SELECT count(*), coalesce(sum(id), 0) FROM t WHERE id >= 0"))
          .containsExactly(keys.cardinality() + "|" + keys.stream().asLongStream().sum());
    }
  }

  private void step() throws SQLException {
    int from = random.nextInt(KEYS);
    int near = Math.max(0, keys.nextSetBit(from));
    switch (random.nextInt(20)) {
      case 0 -> {
        run("COMMIT; BEGIN");
        savepoints.clear();
      }
      case 1, 2 -> {
        run("SAVEPOINT s" + savepoints.size());
        savepoints.add((BitSet) keys.clone());
      }
      case 3 -> goBack();
      case 4 -> {
        run("DELETE FROM t WHERE id BETWEEN %d AND %d".formatted(from, from + 60_000));
        keys.clear(from, from + 60_001);
      }
      case 5 -> run("UPDATE t SET n = 1 WHERE id BETWEEN %d AND %d".formatted(near, near + 9));
      case 6 -> run("SET geoquilt.small_write_rows = " + (random.nextBoolean() ? "0" : "DEFAULT"));
      case 7 -> move(near, random.nextBoolean() ? from : near + 1);
      case 8, 9 -> insert(from, 40_000);
      case 10, 11 -> insert(from, 50);
      case 12, 13, 14 -> insert(near, 1);
      default -> insert(from, 1);
    }
  }

  private void goBack() throws SQLException {
    if (!savepoints.isEmpty()) {
      int target = random.nextInt(savepoints.size());
      run("ROLLBACK TO s" + target);
      savepoints.subList(target + 1, savepoints.size()).clear();
      keys = (BitSet) savepoints.getLast().clone();
    }
  }

  private void move(int from, int to) throws SQLException {
    boolean moves = keys.get(from) && from != to;
    if (attempt("UPDATE t SET id = %d WHERE id = %d".formatted(to, from), moves && keys.get(to))
        && moves) {
      keys.clear(from);
      keys.set(to);
    }
  }

  private void insert(int from, int count) throws SQLException {
    String sql =
        count == 1
            ? "INSERT INTO t VALUES (%d)".formatted(from)
            : "INSERT INTO t SELECT generate_series(%d, %d)".formatted(from, from + count - 1);
    if (attempt(sql, !keys.get(from, from + count).isEmpty())) {
      keys.set(from, from + count);
    }
  }

  /** Returns whether the statement has succeeded, which it must unless it has a duplicate. */
  private boolean attempt(String sql, boolean duplicate) throws SQLException {
    if (duplicate) {
      run("SAVEPOINT attempt");
      assertThat(ann.failure(sql)).as("%s after %s", sql, log).isEqualTo("23505");
      run("ROLLBACK TO attempt; RELEASE attempt");
    } else {
      run(sql);
    }
    return !duplicate;
  }

  private void run(String sql) throws SQLException {
    log.add(sql);
    ann.run(sql);
  }
}
