package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.geoquilt.client.backup.Manifest;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.SavedLabel;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.session.SqlClient;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.store.LegacyFormat;
import org.geoquilt.storage.write.PartSorter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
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

  private SqlClient logIn(String user, String password) throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:" + cluster.port(1) + "/geoquilt?preferQueryMode=simple";
    return new SqlClient(DriverManager.getConnection(url, user, password));
  }

  private SqlClient administrator() throws SQLException {
    return logIn("geoquilt", StoredRelease.PASSWORD);
  }

  private void requireTheSameAnswers() throws IOException, SQLException {
    List<String> answers = new ArrayList<>();
    try (SqlClient analyst = administrator()) {
      analyst.run("SET TIME ZONE 'UTC'");
      for (String question : StoredRelease.questions()) {
        answers.addAll(analyst.run(question));
      }
    }
    assertThat(answers).isEqualTo(Files.readAllLines(directory.resolve("answers")));
  }

  @Test
  @Tag("slow")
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
    try (SqlClient analyst = administrator()) {
      TestCluster.await(() -> analyst.sees("SELECT min(healthy_replicas) FROM system.tiles", "3"));
    }
  }

  private void requireTheSameUsersAndRules() throws SQLException {
    assertThatThrownBy(() -> logIn("ann", "bob loads")).hasMessageContaining("authentication");
    assertThatThrownBy(() -> logIn("eve", "eve may not")).hasMessageContaining("authentication");
    try (SqlClient loader = administrator();
        SqlClient ann = logIn("ann", "ann reads");
        SqlClient bob = logIn("bob", "bob loads")) {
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
      assertThat(loader.failure(again)).isEqualTo("23G01");
      assertThat(loader.failure(again + ", (3, 'three')")).isEqualTo("23G01");
      loader.run("RESET geoquilt.load_label");
      assertThat(ann.run("SELECT count(*) FROM notes")).containsExactly("3");
      // A tombstone finds its row only if both releases give it the same key.
      bob.run("DELETE FROM spots WHERE kind <> 'east'; DELETE FROM areas WHERE id > 1");
      assertThat(ann.run("SELECT * FROM kinds")).containsExactly("east|198");
      assertThat(ann.run("SELECT id FROM areas")).containsExactly("1");
    }
  }

  @Test
  void oneCoordinatorKeepsTheLayoutAndAWorkerNeedsEvidence() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    cluster = new TestCluster(directory, 1, 0);
    try (SqlClient analyst = administrator()) {
      assertThat(analyst.run("SELECT id, replicas FROM system.tiles"))
          .isEqualTo(Files.readAllLines(directory.resolve("tiles")));
    }
    requireEvidence("worker-2");
    cluster.start("worker-1", "worker-3", "worker-4");
    requireTheSameAnswers();
    for (String worker : List.of("worker-1", "worker-2", "worker-3", "worker-4")) {
      assertThat(cluster.node(worker).directory().lineage().isLegacy()).isFalse();
      assertThat(segmentVersions(worker)).containsOnly(2);
    }
  }

  private List<Integer> segmentVersions(String worker) throws IOException {
    List<Integer> versions = new ArrayList<>();
    cluster.kill(worker);
    for (Path file : Directories.list(cluster.directory(worker).resolve("segments"), "*.segment")) {
      versions.add((int) Files.readAllBytes(file)[Integer.BYTES]);
    }
    return versions;
  }

  /** Without a lineage file, nothing tells a directory of release 0.1 from another cluster's. */
  private void requireEvidence(String worker) throws IOException, SQLException {
    Path segments = cluster.directory(worker).resolve("segments");
    Map<String, HashCode> before = Directories.contents(segments);
    Directories.loseLineage(cluster.directory(worker));
    try (SqlClient analyst = administrator()) {
      // The second time, it has a lineage file again.
      for (int start = 0; start < 2; start++) {
        cluster.start(worker);
        assertThat(analyst.failure("SELECT * FROM notes")).isEqualTo("58000");
        cluster.kill(worker);
      }
      assertThat(Directories.contents(segments)).containsAllEntriesOf(before);
      Files.createFile(
          new LineageFile(cluster.directory(worker)).voucher(cluster.catalog().cluster()));
      cluster.start(worker);
      assertThat(analyst.run("SELECT * FROM notes")).hasSize(3);
    }
  }

  /** As release 0.1 left them after read errors that passed. */
  @Test
  void filesThatTheFirstReleaseSetAsideComeBack() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    for (int worker = 1; worker <= 4; worker++) {
      for (Path file :
          Directories.list(directory.resolve("worker-" + worker + "/segments"), "39-*")) {
        Files.move(file, file.resolveSibling("39.corrupt"));
      }
    }
    cluster = new TestCluster(directory, 1, 4);
    awaitAllReplicas();
    requireTheSameAnswers();
  }

  /** Each is one block, so its bounds are bad too. Each has another note wrong. */
  @Test
  void damagedFilesOfTheFirstReleaseMendEachOther() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    for (int worker = 1; worker <= 4; worker++) {
      for (Path file :
          Directories.list(directory.resolve("worker-" + worker + "/segments"), "39-*")) {
        byte[] bytes = Files.readAllBytes(file);
        String note = List.of("one", "two", "three").get(worker % 3);
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(note)] ^= 1;
        Files.write(file, bytes);
      }
    }
    cluster = new TestCluster(directory, 1, 4);
    awaitAllReplicas();
    requireTheSameAnswers();
  }

  /** It fails if a field's number, a type's OID, a key or a hash has changed since. */
  @Test
  void theSecondReleaseIsReadAsItIs() throws Exception {
    StoredRelease.SECOND.unpackInto(directory);
    cluster = new TestCluster(directory, 1, 4);
    requireTheSameAnswers();
    requireTheSameUsersAndRules();
  }

  @Test
  void aBackupOfTheFirstReleaseIsRestored() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    cluster = new TestCluster(Files.createDirectory(directory.resolve("new")), 1, 1);
    try (Connection connection = cluster.connect();
        SqlClient analyst = new SqlClient(cluster.connect())) {
      Manifest manifest = new Restore(connection, directory.resolve("backup")).run();
      assertThat(manifest.labels())
          .extracting(SavedLabel::label)
          .containsExactly("west/1", "notes");
      assertThat(manifest.rows()).isEqualTo(437);
      assertThat(analyst.run("SELECT count(*), sum(id) FROM spots")).containsExactly("414|99981");
      assertThat(analyst.failure("SET geoquilt.load_label = 'notes'; TRUNCATE notes"))
          .isEqualTo("23G01");
    }
    logIn("ann", "ann reads").close();
  }

  @Test
  void aSegmentThatTheOtherReplicasContradictIsNeverServed() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    Path segments = directory.resolve("worker-4/segments");
    UUID owner =
        UUID.fromString(
            Directories.list(segments.getParent(), "lineage_*")
                .getFirst()
                .getFileName()
                .toString()
                .split("_", -1)[1]);
    // The same ids, types and number of rows as the notes of part 39.
    Path own = Directories.list(segments, "39-*").getFirst();
    List<Type> types = List.of(Type.INTEGER, Type.TEXT);
    PartIdentity part = new PartIdentity(owner, 39, LegacyFormat.nonce(39));
    try (PartSorter rows =
            new PartSorter(part, new SegmentSchema(types, -1), Volume.of(directory), (_, _) -> {});
        OutputStream out = Files.newOutputStream(own)) {
      rows.append(
          Batch.ofRows(
              types,
              List.of(
                  new Object[] {1L, "een"}, new Object[] {2L, "twee"}, new Object[] {3L, "drie"})));
      rows.writeSegment(rows.finish().footprint(), out);
    }

    cluster = new TestCluster(directory, 1, 4);

    assertThat(Directories.list(segments, "39-*.stray")).hasSize(1);
    for (String worker : List.of("worker-1", "worker-2", "worker-3")) {
      assertThat(Directories.list(cluster.directory(worker).resolve("segments"), "*.stray"))
          .isEmpty();
    }
    requireTheSameAnswers();
  }
}
