package org.geoquilt.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.FaultyDisk;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.TestLayers;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store has a merged segment and a load's own in its layers, and starts without its manifest. */
class UnlistedSegmentsTest {
  private static final long OWN_FILE = 3;

  @TempDir Path directory;
  private final FaultyDisk disk = new FaultyDisk();
  private ChangeLog log = ChangeLog.empty(99);

  @BeforeEach
  void load() {
    try (SegmentStore store = open()) {
      for (long id = 1; id <= OWN_FILE; id++) {
        TestSegments part = RandomRows.of(new Random(id), 20, 100 * id, true).part(id);
        store.add(id, out -> part.writeTo(KeyRanges.ALL, out));
        log = log.with(id, List.of(new PartRef(id, false, KeyRanges.ALL)), List.of());
        if (id > 1) {
          TestLayers.checkpoint(store, log);
        }
      }
      log = log.trimmed(log.version());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".layers"})
  void testRowsComeBackWhenReadErrorsPass(String failingSuffix) {
    disk.failReads(file -> file.toString().endsWith(failingSuffix));
    open().close();
    try (SegmentStore store = open()) {
      store.maintain();
      assertThat(store.held(List.of(log))).isEqualTo(KeyRanges.NONE);
      // The controller takes a part for garbage that no log lists and no layer uses.
      store.discard(OWN_FILE, 0);

      disk.heal();
      store.maintain();

      assertThat(rowsIn(store)).isEqualTo(60);
    }
    try (SegmentStore store = open()) {
      assertThat(rowsIn(store)).isEqualTo(60);
    }
    assertThat(directory.resolve("abandoned")).isEmptyDirectory();
  }

  @Test
  void testMergedSegmentThatNoManifestCouldListIsDeleted() throws IOException {
    AtomicBoolean isFull = new AtomicBoolean();
    DiskFile.Opener fillsBeforeTheManifest =
        (path, options) -> {
          if (isFull.get() && path.toString().contains(".layers")) {
            throw new IOException("No space left on device");
          }
          return disk.open(path, options);
        };
    try (SegmentStore store = open(fillsBeforeTheManifest)) {
      for (long id = OWN_FILE + 1; id <= OWN_FILE + 2; id++) {
        TestSegments part = RandomRows.of(new Random(id), 20, 100 * id, true).part(id);
        store.add(id, out -> part.writeTo(KeyRanges.ALL, out));
        log = log.with(id, List.of(new PartRef(id, false, KeyRanges.ALL)), List.of());
      }
      List<Path> before = MoreFiles.listFiles(directory.resolve("segments"));
      isFull.set(true);
      assertThatThrownBy(() -> TestLayers.checkpoint(store, log)).isInstanceOf(SqlException.class);
      store.maintain();
      assertThat(MoreFiles.listFiles(directory.resolve("segments")))
          .as("a start may yet find a manifest that lists it")
          .hasSizeGreaterThan(before.size());

      isFull.set(false);
      store.maintain();

      assertThat(MoreFiles.listFiles(directory.resolve("segments"))).hasSameElementsAs(before);
    }
    try (SegmentStore store = open()) {
      assertThat(rowsIn(store)).isEqualTo(100);
    }
  }

  @Test
  void testMergedSegmentWhoseManifestIsGoneIsKept() throws IOException {
    Files.delete(directory.resolve("segments/99-" + PartIdentity.NO_CLUSTER + ".layers"));

    open().close();

    assertThat(directory.resolve("abandoned/without-manifest")).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"without-manifest", "unlisted"})
  void testEveryNameOnTheWayToWhatIsSetAsideIsSynced(String folder, @TempDir Path scratch)
      throws IOException {
    if (folder.equals("unlisted")) {
      disk.failReads(file -> file.toString().endsWith(".layers"));
    } else {
      Files.delete(directory.resolve("segments/99-" + PartIdentity.NO_CLUSTER + ".layers"));
    }
    Path syncs = scratch.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      open().close();
      recording.dump(syncs);
    }

    assertThat(RecordingFile.readAllEvents(syncs))
        .extracting(sync -> Path.of(sync.getString("path")).normalize())
        .contains(
            directory, directory.resolve("abandoned"), directory.resolve("abandoned/" + folder));
  }

  private SegmentStore open() {
    return open(disk);
  }

  private SegmentStore open(DiskFile.Opener files) {
    SegmentStore store =
        SegmentStore.open(
            new Volume(new WatchedDisk(files), directory.resolve("segments")), BufferPool.COMMON);
    TestLayers.follow(store);
    return store;
  }

  private int rowsIn(SegmentStore store) {
    try (SegmentRefs refs = store.newRefs()) {
      return refs.view(log).rows().stream().mapToInt(split -> split.segment().rows()).sum();
    }
  }
}
