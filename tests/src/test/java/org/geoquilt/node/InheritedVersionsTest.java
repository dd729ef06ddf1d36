package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that inherits another history's rows never gives that history's numbers to others. */
@Tag("slow")
class InheritedVersionsTest {
  private static final int LOADS = 15;

  @TempDir private Path scratch;

  /** Commits some loads, and returns the version after them. */
  private static String feed(TestCluster cluster, String table, int loads) throws SQLException {
    try (SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run("CREATE TABLE IF NOT EXISTS " + table + " (id int)");
      for (int load = 0; load < loads; load++) {
        sql.run("INSERT INTO " + table + " VALUES (1)");
      }
      return sql.run("TABLE system.snapshot").getFirst();
    }
  }

  /** The cluster first commits more loads than the other history had. */
  private static void requireRefused(TestCluster cluster, String foreign) throws SQLException {
    String own = feed(cluster, "sightings", 3 * LOADS);
    feed(cluster, "sightings", 2);
    try (SqlClient sql = new SqlClient(cluster.connect())) {
      String added = "SELECT count(*) FROM system.added('sightings', %s)";
      assertThat(sql.failure(added.formatted(foreign))).isEqualTo("72000");
      assertThat(sql.run(added.formatted(own))).containsExactly("2");
    }
  }

  @Test
  void testRestoredClusterRefusesTheNumbersOfItsOriginal() throws Exception {
    Path backup = scratch.resolve("backup");
    String saved;
    String later;
    try (TestCluster original = new TestCluster(1)) {
      saved = feed(original, "sightings", LOADS);
      try (SnapshotReaders readers = new SnapshotReaders(_ -> original.connect(), 1)) {
        new Backup(readers, backup, RowCounter.SILENT).run();
      }
      later = feed(original, "sightings", 2 * LOADS);
      try (SqlClient sql = new SqlClient(original.connect())) {
        sql.run("DROP TABLE sightings");
        new Restore(sql.connection(), backup).run();
        assertThat(sql.run("SELECT count(*) FROM system.added('sightings', " + saved + ")"))
            .containsExactly(Integer.toString(LOADS));
      }
    }
    try (TestCluster heir = new TestCluster(1);
        Connection connection = heir.connect();
        SqlClient sql = new SqlClient(heir.connect())) {
      String before = feed(heir, "others", LOADS + 5);
      new Restore(connection, backup).run();
      requireRefused(heir, saved);
      requireRefused(heir, later);
      assertThat(sql.failure("SET geoquilt.as_of = " + later)).isEqualTo("72000");
      assertThat(sql.failure("CALL system.forget_labels(" + later + ")")).isEqualTo("72000");
      feed(heir, "others", 1);
      assertThat(sql.run("SELECT count(*) FROM system.added('others', " + before + ")"))
          .containsExactly("1");
    }
  }

  @Test
  void testCloneRefusesTheLaterNumbersOfItsOriginal() throws Exception {
    String shared;
    String later;
    try (TestCluster original = new TestCluster(1)) {
      shared = feed(original, "sightings", 1);
      copyStopped(original);
      later = feed(original, "sightings", LOADS);
    }
    try (TestCluster clone = new TestCluster(scratch, 1, 1, Relocation.CLONE);
        SqlClient sql = new SqlClient(clone.connect())) {
      requireRefused(clone, later);
      sql.run("SET geoquilt.as_of = " + shared);
      assertThat(sql.run("SELECT count(*) FROM sightings")).containsExactly("1");
    }
  }

  @Test
  void testRecoveredClusterRefusesTheNumbersOfLostCommits() throws Exception {
    try (TestCluster cluster = new TestCluster(1)) {
      feed(cluster, "sightings", 1);
      copyStopped(cluster);
      String lost = feed(cluster, "sightings", LOADS);
      cluster.kill("worker-1");
      cluster.kill("coordinator-1");
      cluster.wipe("coordinator-1");
      Files.move(scratch.resolve("coordinator-1"), cluster.directory("coordinator-1"));
      cluster.begin("coordinator-1", true).join();
      cluster.start("worker-1");
      requireRefused(cluster, lost);
    }
  }

  private void copyStopped(TestCluster cluster) throws IOException {
    for (String node : List.of("worker-1", "coordinator-1")) {
      cluster.kill(node);
      Directories.copy(cluster.directory(node), Files.createDirectories(scratch.resolve(node)));
    }
    cluster.start("coordinator-1", "worker-1");
  }
}
