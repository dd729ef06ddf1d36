package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.geoquilt.TestSize;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.BackupCheck;
import org.geoquilt.client.backup.BackupFolder;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.geoquilt.sql.parser.StatementParser;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever a cluster has accepted can be backed up, and comes back in another cluster: from a whole
 * backup, from a later link and from a named snapshot. -Dbackup.seeds=N tries more.
 */
@Tag("slow")
class RandomSchemaBackupTest {
  private static final BackupCheck CHECK = new BackupCheck(StatementParser::parse);

  @TempDir private Path directory;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("backup.seeds", TestSize.briefOrFull(2, 6)));
  }

  private BackupFolder backUp(TestCluster cluster, String name, Optional<BackupFolder> since)
      throws Exception {
    BackupFolder folder = BackupFolder.of(directory.resolve(name));
    try (SnapshotReaders readers = new SnapshotReaders(_ -> cluster.connect(), 2)) {
      new Backup(readers, folder, RowCounter.SILENT, CHECK).run(true, since, _ -> {});
    }
    return folder;
  }

  /** Each cluster gives its first administrator another salt. */
  private static List<String> contents(TestCluster cluster) throws SQLException {
    try (SqlClient sql = new SqlClient(cluster.connect())) {
      return new RoundTrip(cluster, sql)
          .contents().stream().filter(line -> !line.startsWith("user|geoquilt|")).toList();
    }
  }

  /** Returns what a new cluster holds after the restore. */
  private static List<String> restored(BackupFolder folder, RestoreSelection selection)
      throws Exception {
    try (TestCluster cluster = new TestCluster(1);
        Connection connection = cluster.connect()) {
      new Restore(connection, folder, _ -> {}).run(selection);
      return contents(cluster);
    }
  }

  /** A snapshot's rights, users and counters are partly those of the backup's day. */
  private static List<String> tablesAndRows(List<String> contents) {
    return contents.stream().filter(line -> line.matches("(?s)(index|\\d+)(\\|.*)?")).toList();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void testEveryKindOfObjectComesBack(long seed) throws Exception {
    List<List<String>> days = new ArrayList<>();
    BackupFolder monday;
    BackupFolder tuesday;
    try (TestCluster cluster = new TestCluster(2);
        SqlClient sql = new SqlClient(cluster.connect())) {
      RandomSchema schema = new RandomSchema(sql, new Random(seed * 7919));
      schema.change(120);
      days.add(contents(cluster));
      sql.run("CALL system.create_snapshot('monday')");
      monday = backUp(cluster, "monday", Optional.empty());
      schema.change(80);
      days.add(contents(cluster));
      tuesday = backUp(cluster, "tuesday", Optional.of(monday));
    }

    assertSame(restored(monday, RestoreSelection.EVERYTHING), days.getFirst());
    assertSame(restored(tuesday, RestoreSelection.EVERYTHING), days.getLast());
    assertSame(
        tablesAndRows(restored(tuesday, new RestoreSelection(Optional.of("monday"), List.of()))),
        tablesAndRows(days.getFirst()));
  }

  /** The lists are too long to be shown whole. */
  private static void assertSame(List<String> actual, List<String> expected) {
    List<String> lost = new ArrayList<>(expected);
    lost.removeAll(Set.copyOf(actual));
    assertThat(lost.stream().limit(10)).as("what did not come back").isEmpty();
    assertThat(actual.equals(expected)).as("nothing is added, or in another order").isTrue();
  }

  @Test
  void testIndexOfAViewThatWasNeverFilledComesBack() throws Exception {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient sql = new SqlClient(cluster.connect())) {
      sql.run("CREATE MATERIALIZED VIEW totals AS SELECT 1 AS id WITH NO DATA");
      sql.run("CREATE UNIQUE INDEX totals_key ON totals (id)");
      assertThat(restored(backUp(cluster, "monday", Optional.empty()), RestoreSelection.EVERYTHING))
          .isEqualTo(contents(cluster))
          .anyMatch(line -> line.contains("totals_key"));
    }
  }
}
