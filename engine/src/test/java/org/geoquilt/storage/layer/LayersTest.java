package org.geoquilt.storage.layer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import com.google.common.primitives.Longs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.format.PresentRows;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real stores are loaded, merged, copied and damaged at random, and compared with plain lists. */
class LayersTest {
  private static final int SEEDS = Integer.getInteger("layers.seeds", briefOrFull(2, 20));
  private static final int STEPS = 70;

  @TempDir Path directory;

  @Test
  void testEverySnapshotIsRightOrMissingUnderFaults() throws IOException {
    long rowsChecked = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try (ThreeStores stores = new ThreeStores(seed, true)) {
        rowsChecked += stores.run();
      }
    }
    assertThat(rowsChecked).isGreaterThan(500L * SEEDS);
  }

  @Test
  void testMergesAndCopiesLeaveNothingMissing() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      try (ThreeStores stores = new ThreeStores(seed, false)) {
        assertThat(stores.run()).isPositive();
      }
    }
  }

  @Test
  void testHistoryAndNamedVersionsStayReadable() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      try (ThreeStores stores = new ThreeStores(seed, seed % 4 == 0)) {
        stores.oldest = stores.horizon;
        assertThat(stores.run()).isPositive();
      }
    }
  }

  @Test
  @Tag("slow")
  void testThePresentDoesNotReadHistoryWhoseFilesStayFewAndExpire() throws IOException {
    try (ThreeStores stores = new ThreeStores(1, false)) {
      stores.oldest = stores.horizon;
      for (int load = 0; load < 150; load++) {
        stores.load();
        stores.horizon = stores.history.latest();
        stores.mergeFully();
      }
      try (SegmentRefs refs = stores.first().newRefs()) {
        TableSegments view = refs.view(stores.horizon.log());
        assertThat(view.tombstones()).isEmpty();
        assertThat(view.rows()).hasSize(1);
        stores.horizon.rows().check(view.rows().getFirst().segment());
      }
      stores.history.states().forEach(state -> stores.check(stores.first(), state));
      assertThat(TestLayers.segmentFiles(stores.path(0))).hasSizeBetween(3, 21);

      TableHistory.State named = stores.history.states().get(20);
      stores.named.add(named.log().version());
      stores.oldest = stores.horizon;
      stores.mergeFully();
      assertThat(stores.check(stores.first(), named)).isPositive();
      Set<Long> needed = new HashSet<>(Longs.asList(named.rows().ids()));
      needed.addAll(Longs.asList(stores.horizon.rows().ids()));
      try (SegmentRefs refs = stores.first().newRefs()) {
        assertThat(
                refs.all().stream()
                    .flatMap(file -> IntStream.range(0, file.rows()).mapToObj(file::rowId)))
            .isSubsetOf(needed);
      }

      stores.named.clear();
      stores.mergeFully();
      assertThat(TestLayers.segmentFiles(stores.path(0))).hasSize(1);
    }
  }

  @Test
  void testFullMergeKeepsValuesAndDropsDeadRowsWithTheirTombstones() {
    try (ThreeStores stores = new ThreeStores(1, false);
        SegmentRefs refs = stores.first().newRefs()) {
      IntStream.range(0, 30).forEach(_ -> stores.load());
      TableHistory.State latest = stores.history.latest();
      stores.horizon = latest;
      stores.checkpoint(stores.first(), KeyRanges.ALL);
      stores.first().compactor().mergeLoaded(TableHistory.STORAGE, () -> {});

      TableSegments view = refs.view(latest.log());
      assertThat(view.rows()).hasSize(1);
      latest.rows().check(view.rows().getFirst().segment());
      assertThat(view.tombstones()).isEmpty();
      assertThat(refs.view(stores.history.states().get(29).log()).held()).isEqualTo(KeyRanges.NONE);
    }
  }

  @Test
  void testFeedLeavesFewSegmentsThoughTheFirstSnapshotStaysOpen() throws IOException {
    try (ThreeStores stores = new ThreeStores(2, false)) {
      SegmentStore store = stores.first();
      for (int load = 1; load <= 200; load++) {
        for (TableHistory.Written written : stores.history.commit()) {
          store.add(written.part().id(), out -> written.segments().writeTo(KeyRanges.ALL, out));
        }
        try (SegmentRefs refs = store.newRefs()) {
          assertThat(refs.view(stores.history.latest().log().abridged()).rows())
              .hasSizeBetween(1, 9);
        }
        store.compactor().mergeRecent(TableHistory.STORAGE);
        if (load % 20 == 0) {
          stores.checkpoint(store, KeyRanges.ALL);
          store.compactor().mergeSynced(() -> {});
        }
      }
      assertThat(TestLayers.segmentFiles(stores.path(0))).hasSizeLessThan(10);
      assertThat(stores.check(store, stores.history.states().get(1))).isPositive();
    }
  }

  @Test
  void testMergeThatIsRefusedItsTurnIsMadeLater() throws IOException {
    try (ThreeStores stores = new ThreeStores(2, false)) {
      for (int load = 0; load < 12; load++) {
        stores.load();
        stores.checkpoint(stores.first(), KeyRanges.ALL);
      }
      int unmerged = TestLayers.segmentFiles(stores.path(0)).size();
      stores.first().compactor().mergeSynced(new MergePace((_, _) -> false, () -> {}, () -> {}));
      assertThat(TestLayers.segmentFiles(stores.path(0))).hasSize(unmerged);
      assertThat(stores.first().compactor().isSettled()).isFalse();

      stores.first().compactor().mergeSynced(() -> {});
      assertThat(TestLayers.segmentFiles(stores.path(0))).hasSizeLessThan(unmerged);
      assertThat(stores.check(stores.first(), stores.history.latest())).isPositive();
    }
  }

  @Test
  void testLoggedSegmentIsReleasedOnlyOnceACheckpointHasItsRows() throws IOException {
    try (ThreeStores stores = new ThreeStores(3, false)) {
      AtomicInteger released = new AtomicInteger();
      for (int load = 0; load < 4; load++) {
        for (TableHistory.Written written : stores.history.commit()) {
          ByteArrayOutputStream bytes = new ByteArrayOutputStream();
          written.segments().writeTo(KeyRanges.ALL, bytes);
          stores.first().addLogged(bytes.toByteArray(), released::incrementAndGet);
        }
      }
      stores.check(stores.first(), stores.history.latest());
      assertThat(stores.first().compactor().mergeRecent(TableHistory.STORAGE)).isTrue();
      assertThat(released).hasValue(0);

      stores.checkpoint(stores.first(), KeyRanges.ALL);
      assertThat(released).hasValue(8);
      stores.restart(0);
      assertThat(stores.check(stores.first(), stores.history.latest())).isPositive();
    }
  }

  @Test
  void testForcedRecoveryKeepsTheOlderRowsOfAMergedLayer() {
    try (ThreeStores stores = new ThreeStores(4, false)) {
      IntStream.range(0, 6).forEach(_ -> stores.load());
      stores.checkpoint(stores.first(), KeyRanges.ALL);
      TableHistory.State abandoned = stores.history.latest();
      stores.history.goBack(2);
      IntStream.range(0, 4).forEach(_ -> stores.load());

      assertThat(stores.check(stores.first(), stores.history.latest())).isPositive();
      assertThat(stores.first().layers().snapshot(abandoned.log()).held())
          .isEqualTo(KeyRanges.NONE);
      assertThat(stores.path(0).resolveSibling("abandoned")).isNotEmptyDirectory();
    }
  }

  @Test
  void testManifestSurvivesABadSector() throws IOException {
    try (ThreeStores stores = new ThreeStores(5, false)) {
      IntStream.range(0, 3).forEach(_ -> stores.load());
      stores.checkpoint(stores.first(), KeyRanges.ALL);
      Path manifest =
          stores.path(0).resolve(TableHistory.STORAGE + "-" + PartIdentity.NO_CLUSTER + ".layers");
      Files.write(manifest, new byte[512], StandardOpenOption.WRITE);
      stores.restart(0);
      assertThat(stores.check(stores.first(), stores.history.latest())).isPositive();
    }
  }

  /** Three workers. With faults, they miss loads and lose files, and the catalog goes back. */
  private final class ThreeStores implements AutoCloseable {
    private final int seed;
    private final boolean hasFaults;
    private final Random random;
    private final Random periods;
    private final TableHistory history;
    private final List<KeyRanges> shards;
    private final List<SegmentStore> stores = new ArrayList<>();
    private TableHistory.State horizon;

    /** Where the table's history begins, or null if it keeps none. */
    private TableHistory.State oldest;

    private final List<Long> named = new ArrayList<>();

    ThreeStores(int seed, boolean hasFaults) {
      this.seed = seed;
      this.hasFaults = hasFaults;
      random = new Random(seed);
      periods = new Random(~seed);
      history = new TableHistory(random);
      horizon = history.latest();
      KeyRanges first = RandomRows.ranges(random);
      KeyRanges second = RandomRows.ranges(random).minus(first);
      shards = List.of(first, second, KeyRanges.ALL.minus(first).minus(second));
      IntStream.range(0, 3).forEach(number -> stores.add(open(number)));
    }

    SegmentStore first() {
      return stores.getFirst();
    }

    Path path(int number) {
      return directory.resolve(seed + "-" + number).resolve("segments");
    }

    private SegmentStore open(int number) {
      SegmentStore store = SegmentStore.open(path(number));
      store.layers().follow(history);
      return store;
    }

    void restart(int number) {
      stores.get(number).close();
      stores.set(number, open(number));
    }

    /** Returns the number of rows that were compared. */
    long run() throws IOException {
      long rows = 0;
      load();
      for (int step = 0; step < STEPS; step++) {
        int number = random.nextInt(stores.size());
        step(number, stores.get(number));
        for (TableHistory.State state :
            List.of(history.latest(), any(history.states()), any(history.states()))) {
          rows += check(stores.get(number), state);
        }
        List<TableHistory.State> states = history.states();
        int until = periods.nextInt(states.size());
        checkChanges(stores.get(number), states.get(periods.nextInt(until + 1)), states.get(until));
      }
      return rows;
    }

    private void step(int number, SegmentStore store) throws IOException {
      switch (random.nextInt(hasFaults ? 24 : 21)) {
        case 0, 1, 2, 3, 4, 5 -> load();
        case 6 -> send(random.nextBoolean() ? history.append() : history.truncateSparingALoad());
        case 7, 8 -> store.compactor().mergeRecent(TableHistory.STORAGE);
        case 9, 10, 11 -> checkpoint(store, any(shards).union(any(shards)));
        case 12, 13 -> store.compactor().mergeLoaded(TableHistory.STORAGE, () -> {});
        case 14, 15, 16 -> copy(any(stores), store);
        case 17, 18 -> raiseHorizon(store);
        case 19 -> restart(number);
        case 20 -> {
          stores.forEach(each -> checkpoint(each, KeyRanges.ALL));
          history.trim();
        }
        case 21 -> loseFile(number);
        case 22 ->
            store
                .layers()
                .pruner()
                .keepOnly(TableHistory.STORAGE, KeyRanges.ALL.minus(any(shards)), () -> true);
        default -> {
          history.goBack(random.nextInt(4));
          horizon = horizon.version() > history.latest().version() ? history.latest() : horizon;
          oldest = oldest == null ? null : firstKept();
          load();
        }
      }
    }

    void load() {
      history.commit().forEach(this::send);
    }

    private void send(TableHistory.Written written) {
      for (SegmentStore store : stores) {
        KeyRanges keys =
            hasFaults && random.nextInt(20) == 0 ? KeyRanges.ALL.minus(any(shards)) : KeyRanges.ALL;
        store.add(written.part().id(), out -> written.segments().writeTo(keys, out));
      }
    }

    void checkpoint(SegmentStore store, KeyRanges keys) {
      store
          .compactor()
          .checkpoint(
              new TableCheckpoint(
                  history.latest().log().abridged(),
                  new VersionHorizon(horizon.log().version(), firstKept().log().version(), named)),
              keys);
    }

    private TableHistory.State firstKept() {
      return oldest == null || oldest.version() > horizon.version() ? horizon : oldest;
    }

    void mergeFully() {
      checkpoint(first(), KeyRanges.ALL);
      first().compactor().mergeLoaded(TableHistory.STORAGE, () -> {});
    }

    /** Fills the taker's gaps, or copies an interval that overlaps its layers in any way. */
    private void copy(SegmentStore giver, SegmentStore taker) {
      ChangeLog log = history.latest().log();
      long from = Math.max(log.floor(), any(history.states()).log().version());
      long through = any(history.states()).log().version();
      List<LayerMap.Gap> gaps =
          from < through
              ? List.of(new LayerMap.Gap(any(shards), from, through))
              : taker.layers().gaps(log, any(shards));
      // A worker looks for its gaps before it copies, and so learns of a forced recovery.
      taker.layers().learn(log);
      gaps.forEach(gap -> TestLayers.copy(giver, taker, log, gap));
    }

    private void raiseHorizon(SegmentStore store) {
      TableHistory.State state = any(history.states());
      horizon = state.version() > horizon.version() ? state : horizon;
      if (oldest == null) {
        store
            .layers()
            .pruner()
            .drop(new VersionSpan(TableHistory.STORAGE, 0, horizon.log().floor()), () -> true);
      } else {
        expireSomeHistory();
      }
    }

    private void expireSomeHistory() {
      horizon = history.latest();
      if (!named.isEmpty() && random.nextInt(4) == 0) {
        named.remove(any(named));
      }
      if (random.nextBoolean()) {
        named.add(oldest.log().version());
      }
      TableHistory.State state = any(history.states());
      oldest = state.version() > oldest.version() ? state : oldest;
    }

    private void loseFile(int number) throws IOException {
      List<Path> files = TestLayers.segmentFiles(path(number));
      if (!files.isEmpty()) {
        Files.delete(any(files));
        restart(number);
      }
    }

    int check(SegmentStore store, TableHistory.State state) {
      try (SegmentRefs refs = store.newRefs()) {
        refs.catchUp(state.log().abridged(), state.version());
        TableSegments view = refs.view(state.log().abridged());
        if (mustBeHeld(state)) {
          assertThat(view.held()).as("held, with seed %d", seed).isEqualTo(KeyRanges.ALL);
        }
        return shards.stream()
            .mapToInt(shard -> check(view, shard.intersection(view.held()), state))
            .sum();
      }
    }

    private boolean mustBeHeld(TableHistory.State state) {
      return !hasFaults
          && (state.version() >= firstKept().version() || named.contains(state.log().version()));
    }

    /** What came and went between two versions is right, or missing if either has expired. */
    private void checkChanges(
        SegmentStore store, TableHistory.State since, TableHistory.State until) {
      long from = since.log().version();
      boolean sameGeneration = since.log().floor() == until.log().floor();
      for (boolean removed : sameGeneration ? List.of(false, true) : List.of(false)) {
        ChangeLog log = removed ? until.log().removedSince(from) : until.log().addedSince(from);
        try (SegmentRefs refs = store.newRefs()) {
          refs.catchUp(log.abridged(), until.version());
          TableSegments view = refs.view(log.abridged());
          if (mustBeHeld(since) && mustBeHeld(until)) {
            assertThat(view.held()).as("held, with seed %d", seed).isEqualTo(KeyRanges.ALL);
          }
          List<Long> read = ids(view.rows(), view.held());
          List<Long> deleted = ids(view.tombstones(), view.held());
          read.removeIf(id -> deleted.contains(id) != removed);
          RandomRows having = (removed ? since : until).rows();
          List<Long> lacking = Longs.asList((removed ? until : since).rows().ids());
          RandomRows expected =
              having.only(
                  row ->
                      having.presences().get(row).isIn(view.held())
                          && !lacking.contains(having.ids()[row]));
          assertThat(Set.copyOf(read))
              .as("%s until %d, with seed %d", log.delta(), until.version(), seed)
              .containsExactlyInAnyOrderElementsOf(Longs.asList(expected.ids()));
        }
      }
    }

    private int check(TableSegments view, KeyRanges keys, TableHistory.State state) {
      List<Long> read = ids(view.rows(), keys);
      read.removeAll(ids(view.tombstones(), keys));
      RandomRows expected = state.rows().only(row -> state.rows().presences().get(row).isIn(keys));
      assertThat(read)
          .as("version %d, with seed %d", state.version(), seed)
          .containsExactlyInAnyOrderElementsOf(Longs.asList(expected.ids()));
      return read.size();
    }

    private static List<Long> ids(List<TableSegments.Split> splits, KeyRanges keys) {
      List<Long> ids = new ArrayList<>();
      for (TableSegments.Split split : splits) {
        PresentRows rows =
            new PresentRows((SegmentFile) split.segment(), split.ranges().intersection(keys));
        while (rows.advance()) {
          if (!split.hidden().get(rows.row())) {
            ids.add(rows.rowId());
          }
        }
      }
      return ids;
    }

    private <T> T any(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }

    @Override
    public void close() {
      stores.forEach(SegmentStore::close);
    }
  }
}
