package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.geoquilt.TestSize;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.BackupFolder;
import org.geoquilt.client.backup.Manifest;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs one cluster up in chains, and restores those into a smaller one. */
@Tag("slow")
class BackupChainTest {
  private static RoundTrip source;
  private static RoundTrip target;

  private final List<String> remarks = new ArrayList<>();

  @TempDir Path directory;

  @BeforeAll
  static void start() throws SQLException {
    source = on(new TestCluster(4));
    target = on(new TestCluster(2));
  }

  private static RoundTrip on(TestCluster cluster) throws SQLException {
    return new RoundTrip(cluster, new SqlClient(cluster.connect()));
  }

  @AfterEach
  void empty() throws SQLException {
    source.empty();
    target.empty();
  }

  @AfterAll
  static void stop() {
    source.cluster().close();
    target.cluster().close();
  }

  private BackupFolder folder(Object name) {
    return BackupFolder.of(directory.resolve(name.toString()));
  }

  private Manifest backUp(RoundTrip from, Object name, Object since) throws Exception {
    remarks.clear();
    try (SnapshotReaders readers = new SnapshotReaders(_ -> from.cluster().connect(), 3)) {
      return new Backup(readers, folder(name), Workspace.SILENT)
          .run(true, Optional.ofNullable(since).map(this::folder), remarks::add);
    }
  }

  private static long writtenRows(Manifest backup) {
    return backup.withSnapshots().stream()
        .flatMap(each -> each.tables().stream())
        .filter(rows -> rows.kind() != Manifest.Rows.Kind.INHERITED)
        .distinct()
        .mapToLong(Manifest.Rows::count)
        .sum();
  }

  private List<String> restored(Object name, String snapshot) throws Exception {
    target.empty();
    Restore.check(folder(name));
    try (Connection connection = target.cluster().connect()) {
      new Restore(connection, folder(name), _ -> {})
          .run(new RestoreSelection(Optional.ofNullable(snapshot), List.of()));
    }
    return contents(target);
  }

  /** The two clusters' administrators have passwords with different salts. */
  private static List<String> contents(RoundTrip of) throws SQLException {
    return of.contents().stream().filter(line -> !line.startsWith("user|")).toList();
  }

  private static String insert(int first, int count) {
    return "INSERT INTO birds (id, note, geom) SELECT i, E'a\\n\\t' || i, ST_Point(sin(i), cos(i * 1.7)) FROM generate_series(%d, %d) i"
        .formatted(first, first + count - 1);
  }

  private static void createBirds(int rows) throws SQLException {
    source.sql().run("CREATE TABLE birds (id int, note text, geom geometry)");
    source.sql().run(insert(1, rows));
  }

  @Test
  void testAnyLinkOfALongChainGivesTheRowsOfItsDayInTheirOrder() throws Exception {
    Random random = new Random(Long.getLong("chain.seed", 1));
    createBirds(3000);
    source
        .sql()
        .run(
            "CREATE SCHEMA \"Odd.one\"; CREATE TABLE \"Odd.one\".\"T 1\" (oid int, x float8, twice float8 GENERATED ALWAYS AS (2 * x) STORED)");
    source.sql().run("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM birds");
    backUp(source, 0, null);
    int links = Integer.getInteger("chain.links", TestSize.briefOrFull(8, 16));
    for (int link = 1; link <= links; link++) {
      String some = " WHERE id % 41 = " + random.nextInt(41);
      for (int change = random.nextInt(4); change > 0; change--) {
        source
            .sql()
            .run(
                switch (random.nextInt(9)) {
                  case 0, 1 -> insert(link * 10_000, random.nextBoolean() ? 30 : 4500);
                  case 2, 3 -> "DELETE FROM birds" + some;
                  case 4, 5 -> "UPDATE birds SET geom = ST_Translate(geom, 0.1, 0)" + some;
                  case 6 -> "INSERT INTO \"Odd.one\".\"T 1\" VALUES (1, random())";
                  case 7 -> "REFRESH MATERIALIZED VIEW total";
                  default -> "ALTER TABLE birds ALTER note SET DEFAULT '" + link + "'";
                });
      }
      assertThat(backUp(source, link, link - 1).earlier()).isPresent();
      if (link == links || link == links / 2) {
        assertThat(restored(link, null)).as("link %d", link).isEqualTo(contents(source));
      }
    }
  }

  @Test
  void testWritesOnlyTheChangesOrSaysWhyNot() throws Exception {
    createBirds(100);
    backUp(source, 0, null);
    source.sql().run(insert(200, 3) + "; UPDATE birds SET note = '' WHERE id = 1");
    source
        .sql()
        .run("ALTER TABLE birds RENAME note TO remark; ALTER TABLE birds RENAME remark TO note");
    assertThat(writtenRows(backUp(source, 1, 0))).isEqualTo(5);
    assertThat(remarks).isEmpty();

    int link = 1;
    for (List<String> change :
        List.of(
            List.of("ALTER TABLE birds ADD seen int DEFAULT 7", "a column has been added"),
            List.of("ALTER TABLE birds DROP seen", "rewritten"),
            List.of("TRUNCATE birds; " + insert(1, 100), "deleted rows"),
            List.of("CALL system.forget_history()", "has expired"),
            List.of("ALTER TABLE birds RENAME TO fowl", "no table of that name"))) {
      source.sql().run("DELETE FROM birds WHERE id = 50 + " + link);
      source.sql().run(change.getFirst());
      link++;
      assertThat(backUp(source, link, link - 1).earlier()).isEmpty();
      assertThat(remarks).singleElement().asString().contains("Writing all of", change.getLast());
    }
    assertThat(restored(link, null)).isEqualTo(contents(source));

    target.sql().run("INSERT INTO fowl VALUES (1)");
    assertThat(backUp(target, "other", link).earlier()).isEmpty();
    assertThat(remarks).singleElement().asString().contains("another cluster");
  }

  /** The rows keep their ids when they leave the name with their table, and when they return. */
  @Test
  void testRowsThatComeBackUnderANameAreRestored() throws Exception {
    createBirds(10);
    backUp(source, 0, null);
    source.sql().run("ALTER TABLE birds RENAME TO old");
    source.sql().run("CREATE TABLE birds (LIKE old); " + insert(11, 90));
    backUp(source, 1, 0);
    source.sql().run("CALL system.append('old', 'birds')");
    for (int since = 0; since <= 1; since++) {
      backUp(source, 2 + since, since);
      assertThat(restored(2 + since, null)).isEqualTo(contents(source));
    }
  }

  @Test
  void testNamedSnapshotIsWrittenOnce() throws Exception {
    createBirds(100);
    backUp(source, 0, null);
    source.sql().run(insert(200, 5));
    source.sql().run("CALL system.create_snapshot('spring')");
    List<String> spring = contents(source);
    assertThat(writtenRows(backUp(source, 1, 0))).isEqualTo(5);
    source.sql().run("DELETE FROM birds WHERE id < 3");
    assertThat(writtenRows(backUp(source, 2, 1))).isEqualTo(2);
    source.sql().run("CALL system.release_snapshot('spring')");
    assertThat(restored(2, "spring")).isEqualTo(spring);
  }

  @Test
  void testMissingDamagedOrReplacedLinkIsRefusedBeforeAnyChange() throws Exception {
    createBirds(100);
    source.sql().run("CREATE USER warden PASSWORD 'long enough'");
    backUp(source, 0, null);
    for (int link = 1; link <= 2; link++) {
      source.sql().run("UPDATE birds SET note = '' WHERE id = " + link);
      backUp(source, link, link - 1);
    }
    backUp(source, "twin", 0);
    source.sql().run("DROP USER warden");
    List<String> before = target.contents();
    for (int link = 0; link <= 1; link++) {
      try (Stream<Path> files = Files.list(directory.resolve("" + link))) {
        for (Path file : files.toList()) {
          byte[] good = Files.readAllBytes(file);
          Files.delete(file);
          assertRefused(file.getParent().toString());
          byte[] bad = good.clone();
          bad[new String(good, ISO_8859_1).indexOf("birds") + 1] ^= 1;
          Files.write(file, bad);
          assertRefused(file.toString());
          Files.write(file, good);
        }
      }
    }
    Files.move(directory.resolve("1"), directory.resolve("away"));
    assertThatThrownBy(() -> backUp(source, 3, 2)).hasMessageContaining("not a finished backup");
    Files.move(directory.resolve("twin"), directory.resolve("1"));
    assertRefused("is another backup now");
    assertThat(target.contents()).isEqualTo(before);
  }

  private void assertRefused(String named) {
    assertThatThrownBy(() -> Restore.check(folder(2))).hasMessageContaining(named);
    assertThatThrownBy(() -> target.restore(directory.resolve("2")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(named);
  }

  @Test
  void testChainMayMoveAsAWholeOrLeaveItsStartBehind() throws Exception {
    createBirds(10);
    backUp(source, "site/monday", null);
    Files.createSymbolicLink(directory.resolve("latest"), directory.resolve("site/monday"));
    source.sql().run(insert(20, 1));
    backUp(source, "site/tuesday", "latest");
    Files.delete(directory.resolve("latest"));
    Files.move(directory.resolve("site/tuesday"), directory.resolve("alone"));
    assertThat(Restore.check(folder("alone")).rows()).isEqualTo(11);
    Files.move(directory.resolve("alone"), directory.resolve("site/tuesday"));
    Files.move(directory.resolve("site"), directory.resolve("elsewhere"));
    assertThat(Restore.check(folder("elsewhere/tuesday")).rows()).isEqualTo(11);
  }
}
