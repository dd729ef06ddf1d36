package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.geoquilt.TestSize;
import org.geoquilt.client.UnreliableStore.Fate;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.BackupFolder;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.geoquilt.client.source.OutputPlace;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A backup, a restore or an export that succeeds has done all its work, and one that fails has
 * changed nothing, unless it says that its outcome is unknown.
 */
class TrueOutcomesTest extends RestoreFixture {
  private UnreliableStore store;

  @BeforeEach
  void startStore() throws IOException, SQLException {
    store = new UnreliableStore();
    sql.run("CREATE TABLE nests AS SELECT generate_series(1, 100) AS id");
  }

  @AfterEach
  void stopStore() {
    store.close();
  }

  private BackupFolder bucket(String prefix) {
    return BackupFolder.at("s3://atlas/" + prefix, store.variables());
  }

  private static void backUp(BackupFolder folder, Optional<BackupFolder> since, RowCounter progress)
      throws Exception {
    try (SnapshotReaders readers = new SnapshotReaders(_ -> cluster.connect(), 1)) {
      new Backup(readers, folder, progress).run(true, since, _ -> {});
    }
  }

  private static void backUp(BackupFolder folder) throws Exception {
    backUp(folder, Optional.empty(), RowCounter.SILENT);
  }

  private static RowCounter beforeEachTable(Runnable action) {
    return new RowCounter() {
      @Override
      public void begin(String task, long rows) {
        action.run();
      }

      @Override
      public void row() {}
    };
  }

  @Test
  void testBackupThatHasWrittenNothingYetKeepsAnotherOutOfItsFolder() throws Exception {
    BackupFolder folder = BackupFolder.of(backup);
    List<Throwable> second = new ArrayList<>();
    backUp(
        folder,
        Optional.empty(),
        beforeEachTable(() -> second.add(catchThrowable(() -> backUp(folder)))));

    assertThat(second).singleElement().asString().contains("not empty");
    assertThat(backup.toFile().list()).containsExactlyInAnyOrder("1.copy.zst", "manifest.json");
  }

  /** Both find the prefix empty, since neither's first write is served before the other's comes. */
  @ParameterizedTest
  @EnumSource
  void testAtMostOneOfTwoBackupsGetsAPrefix(UnreliableStore.Conditions conditions)
      throws Exception {
    store.conditions = conditions;
    CyclicBarrier meeting = new CyclicBarrier(2);
    AtomicInteger writes = new AtomicInteger();
    store.fates =
        request -> {
          if (request.publishes() && writes.incrementAndGet() <= 2) {
            assertThat(catchThrowable(meeting::await)).isNull();
          }
          return Fate.SERVED;
        };
    CompletableFuture<Throwable> other =
        CompletableFuture.supplyAsync(
            () -> catchThrowable(() -> backUp(bucket("monday"))), Thread.ofPlatform()::start);
    List<Throwable> refusals =
        Stream.of(catchThrowable(() -> backUp(bucket("monday"))), other.get())
            .filter(failure -> failure != null)
            .toList();

    assertThat(refusals)
        .hasSizeBetween(1, conditions == UnreliableStore.Conditions.OBEYED ? 1 : 2)
        .allSatisfy(refusal -> assertThat(refusal).hasMessageContaining("not empty"));
    backUp(bucket("tuesday"));
    assertThat(Restore.check(bucket("tuesday")).rows()).isEqualTo(100);
  }

  @Test
  void testEmptyPageOfAListingDoesNotHideAnExport() throws Exception {
    export("monday/", 1, "kept");
    store.startsWithEmptyPage = true;
    assertThatThrownBy(() -> backUp(bucket("monday"))).hasMessageContaining("not empty");
    backUp(bucket("tuesday"));
  }

  @Test
  void testShortRepliesToRangesAreNoDamage() throws Exception {
    backUp(bucket("monday"));
    store.mostBytesOfARange = 200;
    assertThat(Restore.check(bucket("monday")).rows()).isEqualTo(100);
  }

  @Test
  void testBackupFailsIfAnEarlierLinkHasLostItsRows() throws Exception {
    BackupFolder monday = BackupFolder.of(backup.resolve("monday"));
    backUp(monday);
    Files.delete(backup.resolve("monday/1.copy.zst"));
    sql.run("INSERT INTO nests VALUES (101)");

    Path tuesday = backup.resolve("tuesday");
    assertThatThrownBy(
            () -> backUp(BackupFolder.of(tuesday), Optional.of(monday), RowCounter.SILENT))
        .hasMessageContainingAll("monday/1.copy.zst is damaged or missing", "--since");
    assertThat(tuesday.resolve("manifest.json")).doesNotExist();
  }

  @Test
  void testBackupFailsIfItsOwnFileHasGone() throws Exception {
    sql.run("CREATE TABLE plots AS SELECT 1");
    RowCounter vandal = beforeEachTable(backup.resolve("1.copy.zst").toFile()::delete);
    assertThatThrownBy(() -> backUp(BackupFolder.of(backup), Optional.empty(), vandal))
        .hasMessageContaining("1.copy.zst is damaged or missing");
    assertThat(backup.resolve("manifest.json")).doesNotExist();
  }

  /** Each reader's first COPY aborts its transaction with 53200, as large rows would make it. */
  @Test
  void testShardThatRunsOutOfMemoryBesideOthersIsReadAgain() throws Exception {
    sql.run("INSERT INTO nests SELECT generate_series(101, 9000)");
    AtomicInteger failures = new AtomicInteger(3);
    try (SnapshotReaders readers =
        new SnapshotReaders(_ -> withFirstCopyFailing(cluster.connect(), failures), 3)) {
      new Backup(readers, backup, RowCounter.SILENT).run();
    }
    assertThat(failures).hasValue(0);
    assertThat(Restore.check(BackupFolder.of(backup)).rows()).isEqualTo(9000);
  }

  private static Connection withFirstCopyFailing(Connection real, AtomicInteger failures) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) -> {
          if (method.getName().equals("unwrap") && !hasFailed.getAndSet(true)) {
            failures.decrementAndGet();
            assertThat(new SqlClient(real).failure("TABLE absent")).isEqualTo("42P01");
            throw new SQLException("out of memory", "53200");
          }
          return method.invoke(real, arguments);
        });
  }

  /** One request meets a fault, and some or all of the later ones are denied. */
  private void failAtRandom(Random random, int requests) {
    AtomicInteger untilFault = new AtomicInteger(random.nextInt(requests));
    Fate fault = Fate.values()[random.nextInt(1, Fate.values().length)];
    int denied = List.of(0, 0, 1, 2, 1000).get(random.nextInt(5));
    store.fates =
        _ -> {
          int left = untilFault.getAndDecrement();
          return left == 0 ? fault : left < 0 && left >= -denied ? Fate.DENIED : Fate.SERVED;
        };
  }

  @Test
  void testBackupHasItsManifestExactlyIfItSaysSo() throws Exception {
    for (int seed = 0; seed < TestSize.briefOrFull(20, 80); seed++) {
      BackupFolder folder = bucket(seed + "/");
      failAtRandom(new Random(seed), 9);
      Throwable failure = catchThrowable(() -> backUp(folder));
      store.fates = _ -> Fate.SERVED;
      boolean isFinished = store.texts(seed + "/manifest.json").size() == 1;
      if (!(failure instanceof UnknownOutcomeException)) {
        assertThat(isFinished).as("seed %d: %s", seed, failure).isEqualTo(failure == null);
      }
      if (isFinished) {
        assertThat(Restore.check(folder).rows()).isEqualTo(100);
      }
    }
  }

  @Test
  void testBackupWhoseLastReplyIsLostInAnOutageSaysThatItDoesNotKnow() {
    AtomicBoolean isDown = new AtomicBoolean();
    store.fates =
        request ->
            isDown.get()
                ? Fate.DENIED
                : request.key().endsWith("manifest.json") && !isDown.getAndSet(true)
                    ? Fate.REPLY_LOST
                    : Fate.SERVED;
    assertThatThrownBy(() -> backUp(bucket("monday"))).isInstanceOf(UnknownOutcomeException.class);
  }

  private void export(String prefix, int files, String text) throws IOException {
    try (OutputPlace place = new OutputPlace("s3://atlas/" + prefix + "0", store.variables())) {
      for (int number = 0; number < files; number++) {
        Files.writeString(place.path().resolveSibling("" + number), text);
      }
      place.publish();
    }
  }

  @Test
  void testExportLeavesTheFilesThatItSays() throws IOException {
    for (int seed = 0; seed < TestSize.briefOrFull(30, 150); seed++) {
      Random random = new Random(seed * 7919L);
      String prefix = seed + "/";
      int files = 1 + random.nextInt(3);
      export(prefix, files, "old");
      failAtRandom(random, 3 * files);
      Throwable failure = catchThrowable(() -> export(prefix, files, "new"));
      store.fates = _ -> Fate.SERVED;
      if (failure instanceof UnknownOutcomeException) {
        export(prefix, files, "new");
        failure = null;
      }
      assertThat(store.texts(prefix).values())
          .as("seed %d: %s", seed, failure)
          .containsExactlyElementsOf(Collections.nCopies(files, failure == null ? "new" : "old"));
    }
  }

  @Test
  void testExportWhoseLastReplyIsLostFindsItsObject() throws IOException {
    AtomicBoolean isLost = new AtomicBoolean();
    store.fates =
        request -> request.publishes() && !isLost.getAndSet(true) ? Fate.REPLY_LOST : Fate.SERVED;
    export("out/", 1, "new");
    assertThat(store.texts("")).isEqualTo(Map.of("out/0", "new"));
  }

  @Test
  void testDeniedExportIsAPlainFailure() {
    store.fates = request -> request.publishes() ? Fate.DENIED : Fate.SERVED;
    assertThatThrownBy(() -> export("out/", 2, "new"))
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(UnknownOutcomeException.class);
  }

  /** Returns how many points the connection had at which it could break. */
  private int restoreTable(int cut) throws Exception {
    try (Connection real = cluster.connect()) {
      CutConnection link = new CutConnection(real, cut);
      new Restore(link.connection(), backup)
          .run(new RestoreSelection(Optional.empty(), List.of("nests")));
      return link.points();
    }
  }

  @Test
  void testRestoreThatMayHaveStoredItsTableSaysSo() throws Exception {
    trip.backUp(backup);
    trip.empty();
    int points = restoreTable(-1);
    trip.empty();
    for (int point = points - 4; point < points; point++) {
      int cut = point;
      Throwable failure = catchThrowable(() -> restoreTable(cut));
      // The last two points lie before and after the commit.
      assertThat(failure instanceof CommitInDoubtException).isEqualTo(cut >= points - 2);
      assertThat(sql.run("SELECT 1 FROM pg_class WHERE relname = 'nests'"))
          .hasSize(cut == points - 1 ? 1 : 0);
    }
    assertThatThrownBy(() -> restoreTable(-1)).hasMessageContaining("already exists");
    assertThat(sql.run("SELECT count(*) FROM nests")).containsExactly("100");
  }

  @Test
  void testRestoredSnapshotNamesTheRightsThatItLacks() throws Exception {
    sql.run(
        """
        CREATE TABLE gone AS SELECT 1; CREATE TABLE bare AS SELECT 1; CREATE TABLE unasked AS SELECT 1;
        GRANT SELECT ON gone, unasked TO PUBLIC;
        CREATE POLICY low ON nests USING (id < 5)""");
    sql.run("CALL system.create_snapshot('spring')");
    try {
      sql.run("DROP TABLE gone; ALTER TABLE nests ENABLE ROW LEVEL SECURITY");
      trip.backUp(backup);
    } finally {
      sql.run("CALL system.release_snapshot('spring')");
    }
    trip.empty();
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add)
          .run(new RestoreSelection(Optional.of("spring"), List.of("nests", "gone", "bare")));
    }
    assertThat(remarks)
        .allMatch(remark -> remark.contains("lacks grants or policies"))
        .map(remark -> remark.replaceFirst(".*: ", ""))
        .containsExactlyInAnyOrder("nests", "gone");
  }
}
