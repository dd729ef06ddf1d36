package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Keys are checked by the table as the transaction has defined it, and not as it is committed. */
class KeysOfAlteredTablesTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(2);

  @AutoClose private SqlClient ann;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    ann.run("DROP TABLE IF EXISTS t, old; CREATE TABLE t AS SELECT generate_series(1, 1000) AS id");
  }

  @Test
  void testKeyOnAddedColumnCoversTheOldRows() throws SQLException {
    ann.run("BEGIN; ALTER TABLE t ADD year bigint DEFAULT 2026, ADD UNIQUE (id, year)");
    assertThat(ann.failure("INSERT INTO t VALUES (1, 2026)")).isEqualTo("23505");
  }

  @Test
  void testAddedKeyCanBeFilled() throws SQLException {
    ann.run(
        "BEGIN; ALTER TABLE t ADD code int UNIQUE; UPDATE t SET code = id WHERE id < 4; COMMIT");
    assertThat(ann.run("SELECT sum(code) FROM t")).containsExactly("6");
  }

  @Test
  void testOwnEarlierRowsHaveTheAddedKeyToo() throws SQLException {
    String write =
        "SET LOCAL geoquilt.small_write_rows = 0; INSERT INTO t SELECT id, id FROM t WHERE id < 5";
    ann.run("BEGIN; INSERT INTO t VALUES (0); ALTER TABLE t ADD code int UNIQUE");
    ann.run("SAVEPOINT s; " + write + "; ROLLBACK TO s; " + write + "; COMMIT");
    assertThat(ann.run("SELECT sum(code) FROM t")).containsExactly("10");
  }

  @Test
  void testTableTakesRowsUnderTheNameOfOneThatWasDropped() throws SQLException {
    ann.run("CREATE TABLE old (id int); ALTER TABLE t ADD PRIMARY KEY (id)");
    ann.run("BEGIN; DROP TABLE old; ALTER TABLE t RENAME TO old");
    ann.run("INSERT INTO old VALUES (0); INSERT INTO old VALUES (-1)");
    assertThat(ann.failure("INSERT INTO old VALUES (7)")).isEqualTo("23505");
  }
}
