package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Checks {@code system.audit}. Changes are made at one gateway, and their records read at another.
 */
class AuditTest {
  private static final TestCluster CLUSTER = new TestCluster(3, 2);
  private static SqlClient author;
  private static SqlClient auditor;

  @BeforeAll
  static void start() throws SQLException {
    author = new SqlClient(CLUSTER.connect(1));
    auditor = new SqlClient(CLUSTER.connect(2));
    author.run("CREATE USER rita PASSWORD 'her secret' IN ROLE reader");
  }

  @AfterAll
  static void stop() throws SQLException {
    author.close();
    auditor.close();
    CLUSTER.close();
  }

  private static SqlClient logIn(String user, String password) throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + CLUSTER.port(2) + "/geoquilt", user, password));
  }

  private static List<String> recordsOf(String object) throws SQLException {
    return auditor.run(
        "SELECT kind, action, sum(times) FROM system.audit WHERE object = '%s' GROUP BY 1, 2 ORDER BY min(first_at)"
            .formatted(object));
  }

  @Test
  void testCommittedChangesHaveRecords() throws SQLException {
    author.run("CREATE TABLE nests (id int)");
    author.run("CREATE VIEW seen AS TABLE nests");
    for (int id = 0; id < 20; id++) {
      author.run("INSERT INTO nests VALUES (" + id + ")");
    }
    author.copy("nests", "7\n");
    author.run("UPDATE nests SET id = 1; DELETE FROM nests; TRUNCATE nests");
    author.run("GRANT INSERT ON nests TO rita");
    author.run("DROP TABLE nests CASCADE");
    assertThat(recordsOf("public.nests"))
        .containsExactly(
            "schema|CREATE TABLE|1",
            "data|INSERT|20",
            "data|COPY FROM|1",
            "data|UPDATE|1",
            "data|DELETE|1",
            "data|TRUNCATE TABLE|1",
            "rights|GRANT|1",
            "schema|DROP TABLE|1");
    assertThat(recordsOf("public.seen"))
        .containsExactly("schema|CREATE VIEW|1", "schema|DROP VIEW|1");
    assertThat(auditor.run("SELECT user_name, detail FROM system.audit WHERE action = 'GRANT'"))
        .containsExactly("geoquilt|+ GRANT INSERT ON TABLE \"public\".\"nests\" TO \"rita\"");
  }

  @Test
  void testUpsertsAndMergesHaveRecords() throws SQLException {
    author.run("CREATE TABLE upserted (id int PRIMARY KEY); CREATE TABLE merged (id int)");
    author.run("INSERT INTO upserted VALUES (1) ON CONFLICT DO NOTHING");
    author.run(
        "MERGE INTO merged m USING upserted u ON m.id = u.id WHEN NOT MATCHED THEN INSERT VALUES (u.id)");
    assertThat(recordsOf("public.upserted")).anyMatch(line -> line.startsWith("data|"));
    assertThat(recordsOf("public.merged")).anyMatch(line -> line.startsWith("data|"));
  }

  @Test
  void testUndoneChangesHaveNoRecords() throws SQLException {
    author.run("CREATE TABLE dens (id int)");
    author.run("BEGIN; DROP TABLE dens; ROLLBACK");
    author.run(
        "BEGIN; SAVEPOINT s; INSERT INTO dens VALUES (1); DELETE FROM dens; ROLLBACK TO s; INSERT INTO dens VALUES (2); COMMIT");
    assertThat(recordsOf("public.dens")).containsExactly("schema|CREATE TABLE|1", "data|INSERT|1");
  }

  @Test
  void testReadsAreRecordedWhereAsked() throws SQLException {
    author.run("CREATE TABLE eyries (id int); CREATE VIEW counted AS SELECT count(*) FROM eyries");
    try (SqlClient rita = logIn("rita", "her secret")) {
      rita.run("TABLE eyries");
      author.run("ALTER TABLE eyries SET (audit_reads = true)");
      for (int time = 0; time < 8; time++) {
        rita.run("TABLE counted");
      }
      assertThat(rita.failure("TABLE system.audit")).isEqualTo("42501");
    }
    assertEventually(
        "SELECT user_name, object, sum(times) FROM system.audit WHERE kind = 'read' GROUP BY 1, 2",
        "rita|public.eyries|8");
  }

  @Test
  void testLoginsAndUsersAreRecordedWithoutPasswords() throws SQLException {
    author.run("CREATE USER sam PASSWORD 'old secret'");
    author.run("ALTER USER sam PASSWORD 'new secret'; COMMIT; CREATE TABLE beside (id int)");
    logIn("sam", "new secret").close();
    assertThatThrownBy(() -> logIn("sam", "old secret")).isInstanceOf(SQLException.class);
    assertThatThrownBy(() -> logIn("new secret", "sam")).isInstanceOf(SQLException.class);
    assertThat(recordsOf("sam")).containsExactly("rights|CREATE ROLE|1", "rights|ALTER ROLE|1");
    assertEventually(
        "SELECT action FROM system.audit WHERE user_name = 'sam' ORDER BY first_at",
        "LOGIN",
        "FAILED LOGIN");
    assertThat(auditor.run("TABLE system.audit"))
        .noneMatch(line -> line.contains("secret") || line.contains("SCRAM"));
  }

  /** Logins and reads are stored in the background. */
  private static void assertEventually(String sql, String... rows) {
    TestCluster.await(() -> auditor.sees(sql, rows));
  }
}
