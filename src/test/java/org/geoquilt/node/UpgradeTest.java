package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.files.backup.Manifest;
import org.geoquilt.files.backup.Restore;
import org.geoquilt.session.Analyst;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes on the directories that earlier releases wrote. */
class UpgradeTest {
  @TempDir private Path directory;
  private TestCluster cluster;

  @AfterEach
  void close() {
    cluster.close();
  }

  private Analyst logIn(String user, String password) throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:" + cluster.port(1) + "/geoquilt?preferQueryMode=simple";
    return new Analyst(DriverManager.getConnection(url, user, password));
  }

  private Analyst administrator() throws SQLException {
    return logIn("geoquilt", StoredRelease.PASSWORD);
  }

  private void requireTheSameAnswers() throws IOException, SQLException {
    List<String> answers = new ArrayList<>();
    try (Analyst analyst = administrator()) {
      analyst.run("SET TIME ZONE 'UTC'");
      for (String question : StoredRelease.questions()) {
        answers.addAll(analyst.run(question));
      }
    }
    assertThat(answers).isEqualTo(Files.readAllLines(directory.resolve("answers")));
  }

  @Test
  void threeCoordinatorsUpgradeAndLateComersFollow() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    StoredRelease.FIRST.unpackInto(directory.resolve("old"));
    cluster = new TestCluster(directory, 3, 3);
    requireTheSameAnswers();

    cluster.kill("coordinator-3");
    cluster.wipe("coordinator-3");
    Files.move(directory.resolve("old/coordinator-3"), cluster.directory("coordinator-3"));
    cluster.start("coordinator-3", "worker-4");
    awaitAllReplicas();
    // Any two workers hold every tile.
    List.of("worker-1", "worker-2").forEach(cluster::kill);
    requireTheSameAnswers();
    cluster.start("worker-1", "worker-2");
    requireTheSameUsersAndRules();
  }

  private void awaitAllReplicas() throws SQLException {
    try (Analyst analyst = administrator()) {
      TestCluster.await(() -> analyst.sees("SELECT min(healthy_replicas) FROM system.tiles", "3"));
    }
  }

  private void requireTheSameUsersAndRules() throws SQLException {
    assertThatThrownBy(() -> logIn("ann", "bob loads")).hasMessageContaining("authentication");
    assertThatThrownBy(() -> logIn("eve", "eve may not")).hasMessageContaining("authentication");
    try (Analyst ann = logIn("ann", "ann reads");
        Analyst bob = logIn("bob", "bob loads")) {
      assertThat(ann.failure("DELETE FROM notes")).isEqualTo("42501");
      assertThat(bob.failure("DROP USER ann")).isEqualTo("42501");
      assertThat(bob.run("INSERT INTO ruled (code) VALUES ('d') RETURNING *"))
          .containsExactly("4|d|3|6");
      assertThat(bob.failure("INSERT INTO ruled (code) VALUES ('a')")).isEqualTo("23505");
      assertThat(bob.failure("INSERT INTO ruled (code) VALUES (NULL)")).isEqualTo("23502");
      assertThat(bob.failure("INSERT INTO ruled (code, size) VALUES ('e', 0)")).isEqualTo("23514");
      assertThat(bob.failure("SELECT * FROM unfilled")).isEqualTo("55000");
      String again =
          "SET geoquilt.load_label = 'notes'; INSERT INTO notes VALUES (1, 'one'), (2, 'two')";
      assertThat(bob.failure(again)).isEqualTo("42710");
      bob.run(again + ", (3, 'three')");
      assertThat(ann.run("SELECT count(*) FROM notes")).containsExactly("3");
      // A tombstone finds its row only if both releases give it the same key.
      bob.run("DELETE FROM spots WHERE kind <> 'east'; DELETE FROM areas WHERE id > 1");
      assertThat(ann.run("SELECT * FROM kinds")).containsExactly("east|198");
      assertThat(ann.run("SELECT id FROM areas")).containsExactly("1");
    }
  }

  @Test
  void oneCoordinatorUpgradesAndKeepsTheLayout() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    cluster = new TestCluster(directory, 1, 0);
    try (Analyst analyst = administrator()) {
      assertThat(analyst.run("SELECT id, replicas FROM system.tiles"))
          .isEqualTo(Files.readAllLines(directory.resolve("tiles")));
    }
    cluster.start("worker-1", "worker-2", "worker-3", "worker-4");
    requireTheSameAnswers();
  }

  @Test
  void aBackupOfTheFirstReleaseIsRestored() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    cluster = new TestCluster(Files.createDirectory(directory.resolve("new")), 1, 1);
    try (Connection connection = cluster.connect();
        Analyst analyst = new Analyst(cluster.connect())) {
      Manifest manifest = new Restore(connection, directory.resolve("backup")).run();
      assertThat(manifest.labels()).containsExactly("west/1", "notes");
      assertThat(manifest.rows()).isEqualTo(437);
      assertThat(analyst.run("SELECT count(*), sum(id) FROM spots")).containsExactly("414|99981");
    }
    logIn("ann", "ann reads").close();
  }
}
