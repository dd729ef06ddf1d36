package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that a backup and a restore keep owners, groups, grants and policies. */
class RestoredRightsTest {
  @Test
  void testRightsSurviveRestoreIntoNewCluster(@TempDir Path directory) throws Exception {
    List<String> saved;
    try (TestCluster cluster = new TestCluster(3);
        SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run(
          "CREATE ROLE ann; CREATE ROLE team; GRANT team TO ann; CREATE ROLE bob; CREATE ROLE cy NOINHERIT BYPASSRLS");
      sql.run(
          """
          CREATE SCHEMA birds AUTHORIZATION bob; REVOKE USAGE ON SCHEMA public FROM PUBLIC;
          SET ROLE bob; SET search_path = birds; GRANT USAGE ON SCHEMA birds TO team;
          ALTER DEFAULT PRIVILEGES IN SCHEMA birds GRANT USAGE ON SEQUENCES TO team;
          ALTER DEFAULT PRIVILEGES GRANT TRIGGER ON TABLES TO cy;
          CREATE TABLE nests (id serial, rare boolean, site text);
          INSERT INTO nests (rare, site) VALUES (false, 'a'), (true, 'b'), (true, 'c');
          CREATE TABLE released AS SELECT 3 AS nest; GRANT SELECT ON released TO PUBLIC;
          CREATE VIEW total WITH (security_barrier) AS SELECT count(*) FROM nests;
          GRANT SELECT ON total TO ann WITH GRANT OPTION; GRANT SELECT (id, rare) ON nests TO team;
          REVOKE TRUNCATE ON nests FROM bob; ALTER TABLE nests ENABLE ROW LEVEL SECURITY, SET (audit_reads);
          CREATE POLICY common ON nests TO team USING (NOT rare);
          CREATE POLICY listed ON nests FOR SELECT USING (id IN (SELECT nest FROM released));
          CREATE POLICY few ON nests FOR INSERT WITH CHECK ((TABLE total) < 9);
          ALTER TABLE nests RENAME rare TO endangered; ALTER TABLE released RENAME nest TO id;
          ALTER TABLE released RENAME TO published; SET ROLE ann; GRANT SELECT ON total TO cy;
          RESET ROLE; RESET search_path
          """);
      RoundTrip trip = new RoundTrip(cluster, sql);
      saved = rights(sql);
      trip.backUp(directory.resolve("backup"));
    }
    try (TestCluster cluster = new TestCluster(3);
        SqlClient sql = new SqlClient(cluster.connect())) {
      new RoundTrip(cluster, sql).restore(directory.resolve("backup"));
      assertThat(rights(sql)).isEqualTo(saved);
      assertThat(sql.run("SELECT rolinherit, rolbypassrls FROM pg_roles WHERE rolname = 'cy'"))
          .containsExactly("f|t");
      sql.run("SET ROLE ann");
      assertThat(sql.run("SELECT id FROM birds.nests ORDER BY id")).containsExactly("1", "3");
      assertThat(sql.run("TABLE birds.total")).containsExactly("3");
      assertThat(sql.failure("SELECT site FROM birds.nests")).isEqualTo("42501");
      assertThat(sql.run("SELECT has_schema_privilege('public', 'usage')")).containsExactly("f");
    }
  }

  private static List<String> rights(SqlClient sql) throws SQLException {
    return sql.run(
        "SELECT sql FROM system.definitions WHERE kind IN ('rights', 'schema rights', 'membership') ORDER BY 1");
  }
}
