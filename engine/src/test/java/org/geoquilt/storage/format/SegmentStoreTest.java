package org.geoquilt.storage.format;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.TestLayers;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.storage.write.TestSegments;
import org.geoquilt.tiling.sampling.Sampler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentStoreTest {
  private static final PartRef FIRST = new PartRef(1, false, KeyRanges.ALL);

  private static final ChangeLog LOG = TestLayers.logOf(FIRST);

  @TempDir Path directory;
  private final Random random = new Random(7);
  private final RandomRows rows = RandomRows.of(random, 1500, 0, false);
  private SegmentStore store;

  @BeforeEach
  void open() {
    store = SegmentStore.open(directory);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aPartThatIsNotHereIsMissingInItsFootprintAlone() {
    KeyRanges ranges = RandomRows.ranges(random);
    add(rows, 1, ranges);
    PartRef absent = new PartRef(2, false, KeyRanges.of(ranges.firstKey(1), ranges.endKey(1)));
    assertThat(held(FIRST)).isEqualTo(ranges);
    assertThat(held(FIRST, absent)).isEqualTo(ranges.minus(absent.footprint()));
  }

  @Test
  void restartKeepsSegmentsAndForgetsUnfinishedOnes() throws IOException {
    add(rows, 1, KeyRanges.ALL);
    Files.writeString(directory.resolve("2-0.partial"), "half");
    long before = store.incarnation();
    restart();
    assertThat(store.incarnation()).isNotEqualTo(before);
    assertThat(files()).hasSize(1);
    checkOnlySegment(rows, FIRST);
  }

  @Test
  void aFileOfAnotherVersionIsMissingButIsKeptForItsOwnRelease() throws IOException {
    add(rows, 1, KeyRanges.ALL);
    Path file = files().getFirst();
    byte[] ours = Files.readAllBytes(file);
    byte[] newer = Arrays.copyOf(ours, 100);
    newer[Integer.BYTES]++;
    store.close();
    Files.write(file, newer);
    Path stranger = Files.writeString(directory.resolve("1.index"), "of a later release");
    restart();
    assertThat(held(FIRST)).isEqualTo(KeyRanges.NONE);
    store.discard(1, Long.MAX_VALUE);
    assertThat(file).hasBinaryContent(newer);
    assertThat(stranger).exists();

    Files.write(file, ours);
    restart();
    checkOnlySegment(rows, FIRST);
  }

  @Test
  void aSegmentIsServedOnlyForThePartWithItsNonce() {
    add(rows, 1, KeyRanges.ALL);
    assertThat(held(FIRST)).isEqualTo(KeyRanges.ALL);
    PartRef namesake = new PartRef(1, 7, false, KeyRanges.ALL);
    assertThat(held(namesake)).isEqualTo(KeyRanges.NONE);
    assertThat(store.held(List.of(ChangeLog.ofPending(List.of(namesake)))))
        .isEqualTo(KeyRanges.NONE);
  }

  @Test
  void mergingOverlappingSegmentsGivesEachRowOnceAndAppliesTombstones() {
    restart(new BufferPool(8));
    KeyRanges some = RandomRows.ranges(random);
    RandomRows early = rows.only(row -> row < 900);
    add(early, 1, KeyRanges.ALL.minus(some));
    add(early, 1, some.union(RandomRows.ranges(random)));
    add(rows.only(row -> row >= 900), 2, KeyRanges.ALL);
    RandomRows deleted = rows.only(row -> row % 3 == 0);
    TestSegments tombstones = TestSegments.tombstones(3, deleted.ids(), deleted.presences());
    store.add(3, out -> tombstones.writeTo(KeyRanges.ALL, out));
    ChangeLog log =
        TestLayers.logOf(
            FIRST, new PartRef(2, false, KeyRanges.ALL), new PartRef(3, true, KeyRanges.ALL));
    TestLayers.merge(store, log);

    checkOnlySegment(rows.only(row -> row % 3 != 0), log);
  }

  @Test
  void overlappingSegmentsOfAPartBecomeOne() throws IOException {
    KeyRanges some = RandomRows.ranges(random);
    add(rows, 1, KeyRanges.ALL.minus(some));
    add(rows, 1, some.union(RandomRows.ranges(random)));
    TestLayers.merge(store, LOG);

    assertThat(TestLayers.segmentFiles(directory)).hasSize(1);
    assertThat(store.held(List.of(LOG))).isEqualTo(KeyRanges.ALL);
    checkOnlySegment(rows, LOG);
  }

  @Test
  void aTrimmedSegmentStaysReadableUnderItsLease() throws IOException {
    add(rows, 1, KeyRanges.ALL);
    KeyRanges kept = RandomRows.ranges(random);
    try (SegmentRefs refs = store.newRefs()) {
      TableSegments before = refs.view(List.of(FIRST));
      keepOnly(kept);
      rows.check(before.rows().getFirst().segment());
    }
    assertThat(store.held(List.of(LOG))).isEqualTo(kept);
    checkOnlySegment(rows, LOG);

    keepOnly(KeyRanges.NONE);
    assertThat(files()).isEmpty();
  }

  @Test
  void aLargeSegmentIsRewrittenOnlyOnceItsSurplusIsWorthIt() {
    RandomRows many = RandomRows.of(random, 80_000, 0, true);
    add(many, 1, KeyRanges.ALL);
    long[] keys = many.presences().stream().mapToLong(Presence::homeKey).sorted().toArray();

    long bytes = store.bytes();

    keepOnly(KeyRanges.of(0, keys[60_000]));
    assertThat(store.bytes()).isEqualTo(bytes);

    keepOnly(KeyRanges.of(0, keys[48_000]));
    assertThat(store.bytes()).isLessThan(bytes * 2 / 3);
  }

  @Test
  void testLargeSegmentKeepsItsSurplusJustAfterAMove() {
    RandomRows many = RandomRows.of(random, 20_000, 0, true);
    add(many, 1, KeyRanges.ALL);
    long[] keys = many.presences().stream().mapToLong(Presence::homeKey).sorted().toArray();
    TestLayers.checkpoint(store, LOG);
    long bytes = store.bytes();

    store.layers().pruner().keepOnly(LOG.storage(), KeyRanges.of(0, keys[5_000]), () -> true);
    store.compactor().mergeSynced(() -> {});

    assumeFalse(store.compactor().report().shortOfSpace());
    assertThat(store.bytes()).isEqualTo(bytes);
  }

  @Test
  void aCorruptFileIsListedUntilItsPartIsDeleted() throws IOException {
    add(rows, 1, KeyRanges.ALL);
    byte[] bytes = Files.readAllBytes(files().getFirst());
    bytes[Integer.BYTES] ^= 2; // Even in its version.
    Files.write(files().getFirst(), bytes);
    restart();
    restart();
    assertThat(store.inventory(0).coverage()).isEqualTo(Map.of(1L, KeyRanges.NONE));

    store.discard(1, 0);

    assertThat(store.inventory(0).coverage()).isEmpty();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void anOrderFromBeforeTheLastInventoryIsIgnored() {
    add(rows, 1, KeyRanges.ALL);
    store.inventory(5);
    store.discard(1, 4);
    assertThat(held(FIRST)).isEqualTo(KeyRanges.ALL);
  }

  @Test
  void anyFlippedByteIsFoundByTheScrubEvenIfTheFileLooksUntouched() throws IOException {
    for (int trial = 0; trial < 12; trial++) {
      add(rows, 1, KeyRanges.ALL);
      Path file = files().getFirst();
      FileTime modified = Files.getLastModifiedTime(file);
      long size = Files.size(file);
      flip(file, trial % 3 == 0 ? size - 1 - random.nextInt(200) : random.nextLong(size));
      Files.setLastModifiedTime(file, modified);
      if (trial % 2 == 0) {
        restart(); // Now not even the status time tells.
      }
      store.scrub(() -> {});
      assertThat(held(FIRST)).isEqualTo(KeyRanges.NONE);
      assertThat(files()).containsExactly(directory.resolve("1.corrupt"));
    }
  }

  @Test
  void testFileThatIsDeletedUnderManyTasksIsSoonMissing() throws Exception {
    add(rows, 1, KeyRanges.ALL);
    for (int task = 0; task < 100; task++) {
      assertThat(held(FIRST)).isEqualTo(KeyRanges.ALL);
    }
    Files.delete(files().getFirst());
    Thread.sleep(150);
    assertThat(held(FIRST)).isEqualTo(KeyRanges.NONE);
  }

  @Test
  void aWriteThatHidesItsTimeNeverReachesATaskAndIsFoundByTheNext() throws IOException {
    add(rows, 1, KeyRanges.ALL);
    Path file = files().getFirst();
    try (SegmentRefs refs = store.newRefs()) {
      Segment segment = refs.view(List.of(FIRST)).rows().getFirst().segment();
      rows.check(segment);
      FileTime modified = Files.getLastModifiedTime(file);
      Object changed = Files.getAttribute(file, "unix:ctime");
      flip(file, 3L * Blocks.BLOCK_BYTES);
      do {
        Files.setLastModifiedTime(file, modified);
      } while (Files.getAttribute(file, "unix:ctime").equals(changed));
      rows.check(segment);
    }
    assertThat(held(FIRST)).isEqualTo(KeyRanges.NONE);
  }

  @Test
  void aBlockThatGoesBadAfterItWasCheckedAndEvictedIsNeverServed() throws IOException {
    restart(new BufferPool(2));
    add(rows, 1, KeyRanges.ALL);
    try (SegmentRefs refs = store.newRefs()) {
      Segment segment = refs.view(List.of(FIRST)).rows().getFirst().segment();
      rows.check(segment);
      flip(files().getFirst(), 3L * Blocks.BLOCK_BYTES);
      assertThatThrownBy(() -> rows.check(segment)).hasMessageContaining("checksum");
    }
    assertThat(held(FIRST)).isEqualTo(KeyRanges.NONE);
  }

  @Test
  void aReaderThatIsInterruptedDoesNotCloseTheFileForOthers() {
    add(rows, 1, KeyRanges.ALL);
    Thread.currentThread().interrupt();
    checkOnlySegment(rows, FIRST);
    assertThat(Thread.interrupted()).isTrue();
    store.scrub(() -> {});
    assertThat(held(FIRST)).isEqualTo(KeyRanges.ALL);
  }

  @Test
  void aCorruptBlockIsNeverServedAfterARestart() throws IOException {
    add(rows, 1, KeyRanges.ALL);
    flip(files().getFirst(), 3L * Blocks.BLOCK_BYTES);
    restart();
    assertThatThrownBy(() -> checkOnlySegment(rows, FIRST)).hasMessageContaining("checksum");
    assertThat(held(FIRST)).isEqualTo(KeyRanges.NONE);
  }

  @Test
  void aFileThatIsCutWhileItIsReadFailsTheTaskAndNotTheProcess() throws IOException {
    add(rows, 1, KeyRanges.ALL);
    try (SegmentRefs refs = store.newRefs();
        FileChannel file = FileChannel.open(files().getFirst(), WRITE)) {
      Segment segment = refs.view(List.of(FIRST)).rows().getFirst().segment();
      file.truncate(100);
      assertThatThrownBy(() -> rows.check(segment)).isInstanceOf(SqlException.class);
    }
    assertThat(held(FIRST)).isEqualTo(KeyRanges.NONE);
  }

  @Test
  void aFullDiskIsReportedAndLeavesNothing() throws IOException {
    SegmentStore.Content tooLarge =
        out -> {
          out.write(new byte[100]);
          throw new IOException("No space left on device");
        };
    assertThatThrownBy(() -> store.add(1, tooLarge))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DISK_FULL));
    assertThat(files()).isEmpty();
  }

  @Test
  void aSpoolOfManyRunsGivesWhatOneSortWould() throws IOException {
    RandomRows points = RandomRows.of(random, 3000, 1L << 28, true);
    KeyRanges ranges = RandomRows.ranges(random);
    try (PartSorter spool =
        new PartSorter(1, RandomRows.SCHEMA, Volume.of(directory), new Sampler(1))) {
      for (int first = 0; first < 3000; first += 1000) {
        spool.append(points.batch().take(RowNumbers.range(first, first + 1000)));
        spool.flush();
      }
      KeyRanges footprint = spool.finish().footprint();
      assertThat(points.presences()).allMatch(each -> footprint.contains(each.homeKey()));
      store.add(1, out -> spool.writeSegment(ranges, out));
    }
    checkOnlySegment(points, FIRST);
    assertThat(files()).hasSize(1);
  }

  @Test
  void testPurgeThatFailsHoldsUpNoSmallMerge() throws IOException {
    add(rows.only(row -> row >= 10), 1, KeyRanges.ALL);
    RandomRows deleted = rows.only(row -> row >= 1000);
    store.add(
        2,
        out ->
            TestSegments.tombstones(2, deleted.ids(), deleted.presences())
                .writeTo(KeyRanges.ALL, out));
    store.afterMerging(
        (_, _, merged, _) -> {
          if (merged.rows() > 100) {
            throw new SqlException(SqlState.DISK_FULL, "no room");
          }
        });
    ChangeLog log = TestLayers.logOf(FIRST);
    TestLayers.checkpoint(store, log);
    log = log.with(2, List.of(new PartRef(2, true, KeyRanges.ALL)), List.of());

    for (int part = 3; part < 13; part++) {
      int only = part - 3;
      add(rows.only(row -> row == only), part, KeyRanges.ALL);
      log = log.with(part, List.of(new PartRef(part, false, KeyRanges.ALL)), List.of());
      TestLayers.merge(store, log);
    }

    assertThat(TestLayers.segmentFiles(directory)).hasSizeLessThanOrEqualTo(4);
  }

  private void add(RandomRows added, long part, KeyRanges coverage) {
    store.add(part, out -> added.part(part).writeTo(coverage, out));
  }

  private void restart() {
    store.close();
    open();
  }

  private void restart(BufferPool pool) {
    store.close();
    store = SegmentStore.open(Volume.of(directory), pool);
  }

  private KeyRanges held(PartRef... parts) {
    try (SegmentRefs refs = store.newRefs()) {
      return refs.view(List.of(parts)).held();
    }
  }

  /** Does what the controller orders when the other keys have moved away. */
  private void keepOnly(KeyRanges kept) {
    TestLayers.checkpoint(store, LOG);
    store.layers().pruner().keepOnly(LOG.storage(), kept, () -> true);
    store.compactor().mergeLoaded(LOG.storage(), () -> {});
    store.discard(1, 0);
  }

  private void checkOnlySegment(RandomRows expected, PartRef part) {
    checkOnlySegment(expected, ChangeLog.ofPending(List.of(part)));
  }

  private void checkOnlySegment(RandomRows expected, ChangeLog log) {
    try (SegmentRefs refs = store.newRefs()) {
      List<TableSegments.Split> pieces = refs.view(log).rows();
      assertThat(pieces).hasSize(1);
      expected.check(pieces.getFirst().segment());
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  private static void flip(Path path, long position) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      ByteBuffer one = ByteBuffer.allocate(1);
      file.read(one, position);
      file.write(ByteBuffer.wrap(new byte[] {(byte) ~one.get(0)}), position);
    }
  }
}
