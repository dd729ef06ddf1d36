package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.client.Workspace;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommentsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String ALL =
      "SELECT objoid::regclass::text, objsubid, description FROM pg_description WHERE classoid = 'pg_class'::regclass ORDER BY 1, 2";

  private SqlClient ann;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    ann.run(
        """
        DROP TABLE IF EXISTS nests CASCADE;
        CREATE TABLE nests (id int, eggs int);
        COMMENT ON TABLE nests IS 'Ann''s';
        COMMENT ON COLUMN public.nests.eggs IS 'in May'""");
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void aCommentFollowsItsColumnUntilItIsRemoved() throws SQLException {
    ann.run(
        "COMMENT ON COLUMN nests.id IS 'goes'; ALTER TABLE nests DROP id, ALTER eggs TYPE text; ALTER TABLE nests RENAME eggs TO clutch");
    ann.run("BEGIN; COMMENT ON TABLE nests IS 'undone'; ROLLBACK");
    assertThat(
            ann.run(
                "SELECT obj_description('nests'::regclass, 'pg_class'), col_description('nests'::regclass, 2)"))
        .containsExactly("Ann's|in May");
    ResultSet columns =
        ann.connection().getMetaData().getColumns(null, "public", "nests", "clutch");
    assertThat(columns.next()).isTrue();
    assertThat(columns.getString("REMARKS")).isEqualTo("in May");
    ann.run("COMMENT ON CONSTRAINT nests_pkey ON nests IS 'as in a dump'");
    ann.run("COMMENT ON TABLE nests IS NULL");
    assertThat(ann.run(ALL)).containsExactly("nests|2|in May");
  }

  @Test
  void whatCannotBeKeptIsRefused() {
    assertThat(ann.failure("COMMENT ON COLUMN nests.none IS 'x'")).isEqualTo("42703");
    assertThat(ann.failure("COMMENT ON VIEW nests IS 'x'")).isEqualTo("42809");
    assertThat(ann.failure("COMMENT ON ROLE geoquilt IS 'x'")).isEqualTo("0A000");
  }

  @Test
  void aCommentAndALoadDoNotDisturbEachOther() throws SQLException {
    try (SqlClient bob = new SqlClient(CLUSTER.connect())) {
      bob.run("BEGIN; INSERT INTO nests VALUES (1, 2)");
      ann.run("COMMENT ON TABLE nests IS 'new'");
      bob.run("COMMIT");
    }
    ann.run("CREATE TABLE more (LIKE nests)");
    ann.run("CALL system.append('more', 'nests')");
    assertThat(ann.run(ALL)).containsExactly("nests|0|new", "nests|2|in May");
    assertThat(ann.run("TABLE nests")).containsExactly("1|2");
  }

  @Test
  void commentsSurviveRefreshReplacementAndRestore(@TempDir Path directory) throws Exception {
    ann.run(
        """
        CREATE VIEW v AS SELECT 'nests'::regclass AS source FROM nests;
        CREATE MATERIALIZED VIEW m AS TABLE nests;
        COMMENT ON VIEW v IS 'a view'; COMMENT ON COLUMN m.id IS 'kept; for now';
        CREATE OR REPLACE VIEW v AS SELECT 'nests'::regclass AS source, id FROM nests;
        REFRESH MATERIALIZED VIEW m""");
    try (SnapshotReaders readers = new SnapshotReaders(_ -> CLUSTER.connect(), 1)) {
      new Backup(readers, directory, Workspace.SILENT).run();
    }
    ann.run("DROP TABLE nests CASCADE");
    try (Connection connection = CLUSTER.connect()) {
      new Restore(connection, directory).run();
    }
    assertThat(ann.run(ALL))
        .containsExactly("m|1|kept; for now", "nests|0|Ann's", "nests|2|in May", "v|0|a view");
  }
}
