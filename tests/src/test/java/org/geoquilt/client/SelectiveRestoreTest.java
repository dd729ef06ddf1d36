package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks that a backup has the audit and the named snapshots, and that single tables can be
 * restored.
 */
class SelectiveRestoreTest {
  private static final String AUDIT =
      "SELECT * FROM system.audit WHERE object = 'public.gone' ORDER BY 1, 4";

  @TempDir static Path backup;
  private static List<String> records;
  private static TestCluster cluster;
  private static SqlClient sql;

  @BeforeAll
  static void backUp() throws Exception {
    try (TestCluster source = new TestCluster(1);
        SqlClient admin = new SqlClient(source.connect())) {
      admin.run("CREATE ROLE ann; CREATE ROLE bob");
      admin.run(
          """
          CREATE SCHEMA birds; CREATE SEQUENCE tags;
          CREATE TABLE birds.nests (id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY, tag int DEFAULT nextval('tags'));
          INSERT INTO birds.nests DEFAULT VALUES;
          CREATE TABLE still (id serial); INSERT INTO still DEFAULT VALUES; CREATE TABLE gone AS SELECT 7
          """);
      admin.run("CALL system.create_snapshot('spring')");
      admin.run(
          """
          DROP TABLE gone; ALTER TABLE birds.nests ADD rare boolean DEFAULT true; INSERT INTO birds.nests (rare) VALUES (false);
          GRANT SELECT (id, rare) ON birds.nests TO ann, bob; ALTER TABLE birds.nests ENABLE ROW LEVEL SECURITY;
          CREATE POLICY every ON birds.nests USING (true); CREATE POLICY common ON birds.nests AS RESTRICTIVE TO ann, bob USING (NOT rare)
          """);
      records = admin.run(AUDIT);
      new RoundTrip(source, admin).backUp(backup);
    }
    cluster = new TestCluster(1);
    sql = new SqlClient(cluster.connect());
  }

  @AfterEach
  void empty() throws SQLException {
    sql.run(
        "DROP SCHEMA IF EXISTS birds CASCADE; DROP TABLE IF EXISTS still, gone; DROP SEQUENCE IF EXISTS tags");
    sql.run("DROP ROLE IF EXISTS ann, bob");
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  private static List<String> restore(String snapshot, String... tables)
      throws IOException, SQLException {
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add)
          .run(new RestoreSelection(Optional.ofNullable(snapshot), List.of(tables)));
    }
    return remarks;
  }

  private static List<String> seenByAnn() throws SQLException {
    try (SqlClient ann = new SqlClient(cluster.connect())) {
      ann.run("GRANT USAGE ON SCHEMA birds TO ann; SET ROLE ann");
      return ann.run("SELECT id FROM birds.nests");
    }
  }

  @Test
  void testAuditIsRestoredOnce() throws Exception {
    restore(null);
    empty();
    restore(null);
    assertThat(records).hasSize(3);
    assertThat(sql.run(AUDIT)).containsOnlyOnceElementsOf(records);
  }

  @Test
  void testNamedSnapshotIsRestoredAndSharesUnchangedFiles() throws Exception {
    restore("spring");
    assertThat(sql.run("SELECT * FROM birds.nests, gone, still")).containsExactly("1|1|1|7|1");
    assertThat(backup.toFile().list((_, name) -> name.endsWith(".zst"))).hasSize(4);
  }

  @Test
  void testOneTableComesWithItsSequencesAndRights() throws Exception {
    restore(null);
    sql.run("DROP TABLE birds.nests; DELETE FROM still");
    assertThat(restore(null, "birds.nests")).noneMatch(remark -> remark.startsWith("Left out"));
    assertThat(seenByAnn()).containsExactly("2");
    assertThat(sql.run("INSERT INTO birds.nests DEFAULT VALUES RETURNING *"))
        .containsExactly("3|3|3|t");
    assertThat(sql.run("TABLE still")).isEmpty();
  }

  @Test
  void testMissingRoleCostsAllPoliciesAndShowsNoRow() throws Exception {
    sql.run("CREATE ROLE ann");
    assertThat(restore(null, "birds.nests"))
        .filteredOn(remark -> remark.contains("CREATE POLICY"))
        .hasSize(2);
    assertThat(seenByAnn()).isEmpty();
    assertThat(sql.failure("TABLE still")).isEqualTo("42P01");
    assertThat(sql.run("SELECT 1 FROM pg_roles WHERE rolname = 'bob'")).isEmpty();
  }

  @Test
  void testUnknownNamesAreRefused() {
    assertThatThrownBy(() -> restore(null, "gone")).hasMessageContaining("no table or view gone");
    assertThatThrownBy(() -> restore("autumn")).hasMessageContaining("it has [spring]");
  }
}
