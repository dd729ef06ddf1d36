package org.geoquilt.storage.layer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.format.PresentRows;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A staging table is appended to another while a worker merges its segments. */
class AppendDuringMergeTest {
  private static final long STAGING = 1;
  private static final long TARGET = 2;

  @TempDir Path directory;
  private SegmentStore store;
  private KeyRanges keys = KeyRanges.ALL;
  private long version;
  private long nextRowId;

  /** Those of the live rows at the worker's keys. */
  private final List<Long> ids = new ArrayList<>();

  @BeforeEach
  void open() {
    store = SegmentStore.open(directory);
    TestLayers.follow(store);
  }

  @AfterEach
  void close() {
    store.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void testRowsStayTheSameAndAreMergedOnce(int seed) throws IOException {
    Random random = new Random(seed);
    keys = random.nextBoolean() ? KeyRanges.ALL : KeyRanges.ALL.minus(RandomRows.ranges(random));
    boolean deletes = seed % 3 == 0;
    ChangeLog staging = ChangeLog.empty(STAGING);
    for (int left = random.nextInt(3, 7); left > 0; left--) {
      staging = load(staging, random, 50, deletes);
      checkpoint(staging);
    }
    ChangeLog appended = ChangeLog.empty(TARGET).with(++version, List.of(), List.of(staging));
    ChangeLog target = random.nextBoolean() ? load(appended, random, 1, false) : appended;
    boolean dropsAtOnce = random.nextBoolean();
    List<Long> merged = new ArrayList<>();
    store.afterMerging(
        (storage, _, _, _) -> {
          merged.add(storage);
          if (storage == STAGING) {
            checkpoint(target);
            assertThat(store.compactor().mergeLoaded(TARGET, () -> {})).isFalse();
            assertThat(read(target)).containsExactlyInAnyOrderElementsOf(ids);
            if (dropsAtOnce) {
              dropStaging();
            }
          }
        });

    store.compactor().mergeLoaded(STAGING, () -> {});
    dropStaging();

    assertThat(merged).containsExactly(STAGING);
    assertThat(read(target)).containsExactlyInAnyOrderElementsOf(ids);
    if (!deletes) {
      assertThat(TestLayers.segmentFiles(directory)).hasSize(target.changes().size());
    }
    close();
    open();
    assertThat(read(target)).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(read(target.asOf(0))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void testOnlyAMergeOfManyLargeSegmentsNeitherWaitsNorGivesWay(int loads) {
    Random random = new Random(loads);
    ChangeLog log = ChangeLog.empty(TARGET);
    for (int load = 0; load < loads; load++) {
      log = load(log, random, (int) MergePolicy.MOST_ROWS_IN_MEMORY + 1, false);
    }
    checkpoint(log);
    List<Long> askedBytes = new ArrayList<>();
    MergeTurns turns =
        (bytes, merge) -> askedBytes.add(bytes) && MergeTurns.ALWAYS.tryRun(0, merge);
    AtomicInteger pauses = new AtomicInteger();

    store.compactor().mergeSynced(new MergePace(turns, pauses::incrementAndGet, () -> {}));

    assertThat(askedBytes).hasSize(1);
    assertThat(askedBytes.getFirst() == 0).isEqualTo(loads == 12);
    assertThat(pauses.get() == 0).isEqualTo(loads == 12);
  }

  private ChangeLog load(ChangeLog log, Random random, int count, boolean deletes) {
    RandomRows rows = RandomRows.of(random, count, nextRowId, count > 50 || random.nextBoolean());
    nextRowId += count;
    long part = 2 * ++version;
    store.add(part, out -> rows.part(part).writeTo(keys, out));
    List<PartRef> parts = List.of(new PartRef(part, false, KeyRanges.ALL));
    ids.addAll(Longs.asList(rows.only(row -> rows.presences().get(row).isIn(keys)).ids()));
    ChangeLog loaded = log.with(version, parts, List.of());
    if (!deletes) {
      return loaded;
    }
    RandomRows dead = rows.only(row -> row % 7 == 0);
    store.add(
        part + 1,
        out -> TestSegments.tombstones(part + 1, dead.ids(), dead.presences()).writeTo(keys, out));
    ids.removeAll(Longs.asList(dead.ids()));
    return loaded.with(++version, List.of(new PartRef(part + 1, true, KeyRanges.ALL)), List.of());
  }

  private void checkpoint(ChangeLog log) {
    store.compactor().checkpoint(new TableCheckpoint(log, 0), keys);
  }

  private void dropStaging() {
    store.layers().pruner().dropWholeLayers(new VersionSpan(STAGING, 0, version), () -> true);
  }

  private List<Long> read(ChangeLog log) {
    try (SegmentRefs refs = store.newRefs()) {
      TableSegments view = refs.view(log);
      assertThat(view.held().contains(keys)).isTrue();
      List<Long> read = idsIn(view.rows());
      read.removeAll(idsIn(view.tombstones()));
      return read;
    }
  }

  private List<Long> idsIn(List<TableSegments.Split> splits) {
    List<Long> found = new ArrayList<>();
    for (TableSegments.Split split : splits) {
      var rows = new PresentRows((SegmentFile) split.segment(), split.ranges().intersection(keys));
      while (rows.advance()) {
        if (!split.hidden().get(rows.row())) {
          found.add(rows.rowId());
        }
      }
    }
    return found;
  }
}
