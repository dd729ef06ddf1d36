package org.geoquilt.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.FaultyDisk;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.TestLayers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small loads go through a real store's log, which is then replayed, compacted or damaged. */
class LoggedSegmentsTest {
  private static final long SMALL_HEAP = 16 << 20;

  @TempDir Path directory;
  private final FaultyDisk disk = new FaultyDisk();
  private final RandomRows many = RandomRows.of(new Random(1), 3000, 0, true);
  private final RandomRows few = RandomRows.of(new Random(2), 3, 0, true);

  @Test
  void testCheckpointReleasesASegmentWithoutRows() {
    try (SegmentStore store = open("a", Long.MAX_VALUE)) {
      append(store, 1, few.only(_ -> false));
      ChangeLog log = TestLayers.logOf(part(1));

      TestLayers.checkpoint(store, log);

      assertThat(logFiles("a")).isEmpty();
      assertThat(store.held(List.of(log))).isEqualTo(KeyRanges.ALL);
    }
  }

  @Test
  void testLastingRecordsDoNotKeepTheirFiles() {
    List<Long> lasting;
    try (SegmentStore store = open("a", Long.MAX_VALUE)) {
      lasting = feedBesideLastingRecords(store);
      store.maintain();
      assertThat(logFiles("a")).hasSizeLessThanOrEqualTo(2);
    }
    try (SegmentStore store = open("a", Long.MAX_VALUE)) {
      lasting.forEach(part -> check(store, part, few));
      store.inventory(0).coverage().keySet().forEach(part -> store.discard(part, 0));
      assertThat(logFiles("a")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void testLogThatIsLargerThanTheHeapIsReplayedByTurns(boolean collectsGarbage) {
    List<Long> lasting;
    try (SegmentStore store = open("a", Long.MAX_VALUE)) {
      lasting = feedBesideLastingRecords(store);
    }
    assertThat(logFiles("a").stream().mapToLong(File::length).sum()).isGreaterThan(SMALL_HEAP);

    try (SegmentStore store = open("a", SMALL_HEAP)) {
      for (int round = 0; round < 30; round++) {
        assertThat(bytesInMemory(store)).isLessThanOrEqualTo(SMALL_HEAP / 4);
        if (collectsGarbage) {
          Sets.difference(store.inventory(0).coverage().keySet(), Set.copyOf(lasting))
              .forEach(part -> store.discard(part, 0));
        }
        store.maintain();
      }
      lasting.forEach(part -> check(store, part, few));
    }
  }

  @Test
  void testLogThatCouldNotBeReadIsTriedAgain() {
    try (SegmentStore store = open("a", Long.MAX_VALUE)) {
      append(store, 1, few);
    }
    disk.failReads(_ -> true);
    try (SegmentStore store = open("a", Long.MAX_VALUE)) {
      store.maintain();
      disk.heal();
      store.maintain();
      check(store, 1, few);
    }
  }

  /** The first byte lies in the record's header, and the others in its segment. */
  @ParameterizedTest
  @ValueSource(ints = {9, 100_000, 500_000})
  void testDamagedRecordsMendEachOther(int damagedByte) throws IOException {
    for (String name : List.of("a", "b")) {
      try (SegmentStore store = open(name, Long.MAX_VALUE)) {
        append(store, 1, many);
      }
      Path file = logFiles(name).getFirst().toPath();
      byte[] bytes = Files.readAllBytes(file);
      bytes[name.equals("a") ? damagedByte : 300_000] ^= 1;
      Files.write(file, bytes);
    }
    try (SegmentStore store = open("a", Long.MAX_VALUE);
        SegmentStore peer = open("b", Long.MAX_VALUE)) {
      store.salvage().recover(1, KeyRanges.ALL, List.of(peer.salvage()));
      check(store, 1, many);
    }
  }

  @Test
  void testRecordWhoseFooterIsDamagedIsKeptForTheOperator() throws IOException {
    try (SegmentStore store = open("a", Long.MAX_VALUE)) {
      append(store, 1, few);
    }
    Path file = logFiles("a").getFirst().toPath();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 30] ^= 1;
    Files.write(file, bytes);

    open("a", Long.MAX_VALUE).close();

    assertThat(directory.resolve("a/abandoned/log")).isNotEmptyDirectory();
  }

  /** Logs and releases a feed's segments, and returns the small ones between them that last. */
  private List<Long> feedBesideLastingRecords(SegmentStore store) {
    List<Long> lasting = new ArrayList<>();
    for (long part = 1; part <= 24; part++) {
      lasting.add(100 + part);
      append(store, 100 + part, few);
      append(store, part, many);
      store.discard(part, 0);
    }
    assertThat(logFiles("a")).hasSizeGreaterThan(4);
    return lasting;
  }

  private SegmentStore open(String name, long heapSize) {
    Volume volume = new Volume(new WatchedDisk(disk), directory.resolve(name).resolve("segments"));
    return new SegmentStore(
        new SegmentDirectory(volume, PartIdentity.NO_CLUSTER, BufferPool.COMMON), heapSize);
  }

  private List<File> logFiles(String name) {
    return List.of(
        directory
            .resolve(name)
            .resolve("segments")
            .toFile()
            .listFiles((_, file) -> file.endsWith(".wal")));
  }

  private static PartRef part(long id) {
    return new PartRef(id, false, KeyRanges.ALL);
  }

  private static void append(SegmentStore store, long part, RandomRows rows) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      rows.part(part).writeTo(KeyRanges.ALL, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    store.append(Map.of(part, bytes.toByteArray()));
  }

  private static void check(SegmentStore store, long part, RandomRows rows) {
    try (SegmentRefs refs = store.newRefs()) {
      assertThat(refs.files(part)).as("part %d", part).isNotEmpty().allSatisfy(rows::check);
    }
  }

  static long bytesInMemory(SegmentStore store) {
    List<StoredSegment> all = store.retainAll();
    all.forEach(StoredSegment::release);
    return all.stream().filter(StoredSegment::isInMemory).mapToLong(StoredSegment::bytes).sum();
  }
}
