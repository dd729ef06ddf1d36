package org.geoquilt.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A statement outside a block commits at its Sync. These tests hold the Sync back, so that another
 * transaction commits between the statement and its commit.
 */
class LoneStatementsTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(1);

  private BareClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException, IOException {
    ann = new BareClient(CLUSTER.url(1));
    bob = new SqlClient(CLUSTER.connect());
    bob.run(
        """
        DROP TABLE IF EXISTS t, staged CASCADE;
        CREATE TABLE t AS SELECT 1 AS a, 2 AS b;
        CREATE TABLE staged AS TABLE t;
        CREATE MATERIALIZED VIEW total AS SELECT count(b) FROM t
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
    bob.close();
  }

  /** Returns the errors of the lone statement's commit. */
  private List<String> race(String lone, String other) throws IOException, SQLException {
    // With the table's lock, the other statement would wait, and the commit meet no conflict.
    try (var _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.open("", lone).execute("").flush();
      bob.run(other);
      return ann.sync();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE UNIQUE INDEX ON t (a) | CREATE INDEX ON t (b) | SELECT count(*) = 2 FROM pg_indexes WHERE tablename = 't'
          CREATE INDEX ON t (b) | CREATE UNIQUE INDEX ON t (a) | SELECT count(*) = 2 FROM pg_indexes WHERE tablename = 't'
          GRANT UPDATE (a) ON t TO reader | GRANT UPDATE (b) ON t TO reader | SELECT has_column_privilege('reader', 't', 'a', 'UPDATE') AND has_column_privilege('reader', 't', 'b', 'UPDATE')
          REFRESH MATERIALIZED VIEW total | REFRESH MATERIALIZED VIEW total | SELECT count(*) = 1 FROM total
          ALTER TABLE t ALTER a TYPE bigint USING a * 10 | INSERT INTO t VALUES (2, 0) | SELECT sum(a) = 30 FROM t
          DROP TABLE staged | GRANT SELECT ON staged TO PUBLIC | SELECT to_regclass('staged') IS NULL
          TRUNCATE t | ALTER TABLE t ADD c int | SELECT count(c IS NULL) = 0 FROM t
          CALL system.append('staged', 't') | COMMENT ON TABLE staged IS 'full' | SELECT count(*) = 2 FROM t
          """)
  void testLoneStatementIsRunAgainAfterAConflict(String lone, String other, String check)
      throws Exception {
    assertThat(race(lone, other)).isEmpty();
    assertThat(bob.run(check)).containsExactly("t");
  }

  @Test
  void testStatementThatIsRunAgainIsAuditedOnce() throws Exception {
    String records = "SELECT count(*) FROM system.audit WHERE object ~ 'staged'";
    long before = Long.parseLong(bob.run(records).getFirst());

    assertThat(race("ALTER TABLE staged RENAME a TO c", "ALTER TABLE staged RENAME b TO d"))
        .isEmpty();
    assertThat(bob.run(records)).containsExactly(String.valueOf(before + 2));
  }

  @Test
  void testStatementIsNotCommittedWithAnotherCountThanItsClientWasTold() throws Exception {
    String other = "INSERT INTO t VALUES (2, 0); ALTER TABLE t ADD c int";

    assertThat(race("CREATE MATERIALIZED VIEW copied AS SELECT a FROM t", other))
        .containsExactly("40001");
    assertThat(bob.failure("TABLE copied")).isEqualTo("42P01");
  }

  @Test
  void testRestoreIsNotRunAgainOverALoadThatCameDuringIt() throws Exception {
    String version = bob.run("SELECT version FROM system.history").getFirst();
    bob.run("ALTER TABLE staged DROP b");

    assertThat(
            race(
                "CALL system.restore_table('staged', '" + version + "')",
                "INSERT INTO staged VALUES (7)"))
        .containsExactly("40001");
    assertThat(bob.run("SELECT a FROM staged")).contains("7");
  }

  @Test
  void testAppendDoesNotDropWhatANewPolicyReads() throws Exception {
    String policy = "CREATE POLICY known ON t USING (a IN (SELECT a FROM staged))";

    assertThat(race("CALL system.append('staged', 't')", policy)).containsExactly("2BP01");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          loader        | CALL system.append('staged', 't')
          administrator | CALL system.forget_history()
          administrator | CALL system.create_snapshot('late')
          """)
  void testProcedureDoesNotCommitAfterItsRoleIsRevoked(String role, String call) throws Exception {
    bob.run("DROP USER IF EXISTS lou; CREATE USER lou PASSWORD 'secret' IN ROLE " + role);
    try (BareClient lou = new BareClient(CLUSTER.url(1) + "&user=lou&password=secret")) {
      lou.open("", call).execute("").flush();
      bob.run("REVOKE " + role + " FROM lou");

      assertThat(lou.sync()).containsExactly("42501");
    }
    assertThat(bob.run("SELECT count(*) FROM t")).containsExactly("1");
  }
}
