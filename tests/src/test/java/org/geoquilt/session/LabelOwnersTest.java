package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.client.Workspace;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The error 23G01 tells a user only that this user's own load of rows has committed. */
class LabelOwnersTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String COMMITTED = "23G01";
  private static final String TAKEN = "42710";

  private final String name = UUID.randomUUID().toString();
  @AutoClose private SqlClient ann;
  @AutoClose private SqlClient bob;

  @BeforeAll
  static void createUsers() throws SQLException {
    try (SqlClient administrator = new SqlClient(CLUSTER.connect())) {
      administrator.run("CREATE USER ann PASSWORD 'secret' IN ROLE loader");
      administrator.run("CREATE USER bob PASSWORD 'secret' IN ROLE loader");
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    ann = logIn(CLUSTER, "ann");
    bob = logIn(CLUSTER, "bob");
    ann.run("DROP TABLE IF EXISTS t, made CASCADE; CREATE TABLE t (n int)");
  }

  private static SqlClient logIn(TestCluster cluster, String user) throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(cluster.url(1) + "&user=" + user + "&password=secret"));
  }

  private static String load(String label, int rows) {
    return "SET geoquilt.load_label = '%s'; INSERT INTO t SELECT generate_series(1, %d)"
        .formatted(label, rows);
  }

  private String numbered(int number) {
    return "producer:" + name + ":" + number;
  }

  @Test
  void testLabelOfAnotherUserIsNotReportedAsStored() throws SQLException {
    ann.run(load(name, 1));

    assertThat(bob.failure(load(name, 1))).isEqualTo(TAKEN);
    assertThat(ann.failure(load(name, 1))).isEqualTo(COMMITTED);
  }

  @Test
  void testProducerBelongsToTheUserOfItsLoads() throws SQLException {
    ann.run(load(numbered(1), 1));

    assertThat(bob.failure(load(numbered(1), 1))).isEqualTo(TAKEN);
    assertThat(bob.failure(load(numbered(2), 1))).isEqualTo(TAKEN);
    ann.run(load(numbered(2), 1));
    assertThat(ann.run("SELECT count(*) FROM t")).containsExactly("2");
  }

  /** One row commits in an epoch, and 5,000 rows commit by themselves. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "5000, false", "5000, true"})
  void testLabelThatAnotherUserTakesMeanwhileFailsTheCommit(int rows, boolean isNumbered)
      throws SQLException {
    String label = isNumbered ? numbered(1) : name;
    bob.run("BEGIN; " + load(label, rows));
    ann.run(load(label, 1));

    assertThat(bob.failure("COMMIT")).isEqualTo(TAKEN);
  }

  @Test
  void testErrorIsNotExplainedByLabelOfAnotherUser() throws SQLException {
    bob.run("BEGIN; " + load(name, 1));
    ann.run(load(name, 1));

    assertThat(bob.failure("SELECT 1 / 0")).isEqualTo("22012");
  }

  /** The first write to the list stores the built-in systems, even when it is only described. */
  @Test
  void testDescribedInsertOfAReferenceSystemLeavesLabelToItsExecution() throws SQLException {
    ann.run("SET geoquilt.load_label = '" + name + "'");
    try (PreparedStatement insert =
        ann.connection().prepareStatement("INSERT INTO spatial_ref_sys (srid) VALUES (?)")) {
      insert.getParameterMetaData();
      insert.setInt(1, 990001);
      insert.execute();
    }

    assertThat(ann.run("SELECT rows FROM system.loads WHERE label = '" + name + "'"))
        .containsExactly("1");
  }

  @Test
  void testOwnersSurviveBackupAndRestore(@TempDir Path directory) throws Exception {
    ann.run(load(numbered(1), 1));
    try (SqlClient administrator = new SqlClient(CLUSTER.connect())) {
      administrator.run("CALL system.forget_labels(1000000)");
    }
    ann.run(load(name, 1));
    try (SnapshotReaders readers = new SnapshotReaders(_ -> CLUSTER.connect(), 1)) {
      new Backup(readers, directory, Workspace.SILENT).run();
    }

    try (TestCluster other = new TestCluster(1);
        Connection restoring = other.connect()) {
      new Restore(restoring, directory).run();
      try (SqlClient owner = logIn(other, "ann");
          SqlClient stranger = logIn(other, "bob")) {
        for (String label : List.of(name, numbered(1))) {
          assertThat(owner.failure(load(label, 1))).isEqualTo(COMMITTED);
          assertThat(stranger.failure(load(label, 1))).isEqualTo(TAKEN);
        }
        assertThat(stranger.failure(load(numbered(2), 1))).isEqualTo(TAKEN);
        owner.run(load(numbered(2), 1));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE made AS TABLE t WITH NO DATA",
        "CREATE TABLE made AS SELECT 1 AS n LIMIT 0",
        "CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS n",
        "CREATE MATERIALIZED VIEW stored AS TABLE t WITH NO DATA"
      })
  void testDefinitionWithoutRowsLeavesLabelToNextLoad(String definition) throws SQLException {
    ann.run("SET geoquilt.load_label = '" + name + "'");
    ann.run(definition);
    ann.copy("t", "1\n2\n");

    assertThat(ann.run("SELECT rows FROM system.loads WHERE label = '" + name + "'"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE t", "ALTER TABLE t RENAME TO made"})
  void testRebuildTakesTheLabelThoughNoRowStays(String removal) throws SQLException {
    String rebuild =
        "SET geoquilt.load_label = '%s'; BEGIN; CREATE TABLE kept AS SELECT * FROM t WHERE n > 5; %s; ALTER TABLE kept RENAME TO t; COMMIT"
            .formatted(name, removal);
    ann.run("INSERT INTO t VALUES (1)");
    ann.run(rebuild);

    assertThat(ann.failure(rebuild)).isEqualTo(COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LIMIT 0", "WHERE false", "WHERE 1 = 0"})
  void testReplacementByAMereDefinitionLeavesLabelToNextLoad(String none) throws SQLException {
    ann.run("SET geoquilt.load_label = '" + name + "'");
    ann.run(
        "CREATE TABLE kept AS SELECT * FROM t "
            + none
            + "; DROP TABLE t; ALTER TABLE kept RENAME TO t");
    ann.copy("t", "1\n2\n");

    assertThat(ann.run("SELECT rows FROM system.loads WHERE label = '" + name + "'"))
        .containsExactly("2");
  }
}
