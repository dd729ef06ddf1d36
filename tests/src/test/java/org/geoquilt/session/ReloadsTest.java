package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A block that has altered or truncated a table never touches the rows of a later load. If the load
 * passes the truncation, or the lock is lost, it commits at once, and the block must fail instead.
 */
class ReloadsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String DEPTHS = "SELECT depth FROM wells ORDER BY 1";

  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run("DROP TABLE IF EXISTS wells, old; CREATE TABLE wells (depth int UNIQUE)");
    ann.run("INSERT INTO wells VALUES (1)");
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE wells RENAME TO old; CREATE TABLE wells (depth int) | DROP TABLE old
          ALTER TABLE wells RENAME TO old; CREATE TABLE wells (depth int) | SELECT count(*) FROM old; DROP TABLE old
          ALTER TABLE wells RENAME TO old; CREATE TABLE wells (depth int) | INSERT INTO wells SELECT * FROM old WHERE depth < 2; DROP TABLE old
          ALTER TABLE wells ADD note text | CREATE TABLE old AS SELECT count(*) FROM wells; TRUNCATE wells
          ALTER TABLE wells ADD note text | CREATE TEMP TABLE old AS TABLE wells; DELETE FROM wells
          TRUNCATE wells | CREATE TABLE old AS TABLE wells; DROP TABLE old, wells
          ALTER TABLE wells ADD note text | TRUNCATE wells
          ALTER TABLE wells ADD note text | DELETE FROM wells
          ALTER TABLE wells ADD note text | UPDATE wells SET depth = -depth
          TRUNCATE wells | UPDATE wells SET depth = -depth
          TRUNCATE wells | CREATE TABLE old AS TABLE wells; UPDATE wells SET depth = -depth
          TRUNCATE wells | DELETE FROM wells WHERE depth > 5
          TRUNCATE wells | SET LOCAL geoquilt.small_write_rows = 0; DELETE FROM wells WHERE depth > 5
          TRUNCATE wells | DELETE FROM wells WHERE depth > 5; ALTER TABLE wells ADD id serial
          TRUNCATE wells | INSERT INTO wells VALUES (3), (4); UPDATE wells SET depth = 8 WHERE depth = 7
          TRUNCATE wells | ALTER TABLE wells ADD note text, DROP depth; ALTER TABLE wells ADD depth int
          TRUNCATE wells | ALTER TABLE wells ADD note text, DROP depth, ADD depth int
          TRUNCATE wells | TRUNCATE wells
          TRUNCATE wells | DROP TABLE wells
          TRUNCATE wells | ALTER TABLE wells ALTER depth TYPE bigint USING -depth
          TRUNCATE wells | INSERT INTO wells VALUES (7) ON CONFLICT (depth) DO UPDATE SET depth = 8
          TRUNCATE wells | MERGE INTO wells USING (SELECT 7 AS n) s ON depth = n WHEN MATCHED THEN DELETE
          """)
  void testBlockDoesNotChangeRowsThatCameAfterItTookTheTable(String before, String after)
      throws SQLException {
    ann.run("BEGIN; " + before + "; INSERT INTO wells VALUES (2)");
    if (before.startsWith("TRUNCATE")) {
      bob.run("INSERT INTO wells VALUES (7)");
    } else {
      ForgetfulKeeper.runPastLocks(CLUSTER, bob, "INSERT INTO wells VALUES (7)");
    }

    assertThatThrownBy(() -> ann.run(after + "; COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(bob.run(DEPTHS)).containsExactly("1", "7");
  }

  @Test
  void testBlockThatOnlyAppendsAfterwardsCommitsBesideTheLoad() throws SQLException {
    ann.run("BEGIN; TRUNCATE wells; INSERT INTO wells VALUES (2); UPDATE wells SET depth = 3");
    bob.run("INSERT INTO wells VALUES (7)");
    ann.run("INSERT INTO wells VALUES (4); COMMIT");

    assertThat(bob.run(DEPTHS)).containsExactly("3", "4", "7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO wells VALUES (3), (7) ON CONFLICT DO NOTHING | 2 3 7
          INSERT INTO wells VALUES (2) ON CONFLICT (depth) DO UPDATE SET depth = 3 | 3 7
          UPDATE wells SET depth = 3 WHERE depth = 2; UPDATE wells SET depth = 4 WHERE depth = 3 | 4 7
          SET LOCAL geoquilt.small_write_rows = 0; UPDATE wells SET depth = 3 WHERE depth < 7 | 3 7
          DELETE FROM wells WHERE depth < 7 | 7
          MERGE INTO wells USING (VALUES (2), (3)) s (n) ON depth = n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n) | 3 7
          SAVEPOINT s; DELETE FROM wells; ROLLBACK TO s; DELETE FROM wells WHERE depth = 2 | 7
          """)
  void testReloadChangesItsOwnRowsBesideTheLoad(String change, String depths) throws SQLException {
    ann.run("BEGIN; TRUNCATE wells; INSERT INTO wells VALUES (2)");
    bob.run("INSERT INTO wells VALUES (7)");
    ann.run(change);
    bob.run("INSERT INTO wells VALUES (9)");
    ann.run("COMMIT");

    assertThat(String.join(" ", bob.run(DEPTHS))).isEqualTo(depths + " 9");
  }

  @Test
  void testRollbackToSavepointGivesTheTableBack() throws SQLException {
    ann.run("BEGIN; SAVEPOINT s; TRUNCATE wells; ROLLBACK TO s");
    bob.run("INSERT INTO wells VALUES (7)");
    ann.run("UPDATE wells SET depth = depth + 1; COMMIT");

    assertThat(bob.run(DEPTHS)).containsExactly("2", "8");
  }
}
