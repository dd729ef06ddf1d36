package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.TestLayers;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentShelf;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a store keeps of its corrupt files, and gets back from them. */
class SalvageTest {
  private static final List<PartRef> PART = List.of(new PartRef(1, false, KeyRanges.ALL));

  @TempDir Path directory;
  private final Random random = new Random(7);
  private final RandomRows rows = RandomRows.of(random, 20_000, 0, true);
  private final KeyRanges some = RandomRows.ranges(random);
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
  void noCorruptFileIsLostToAnotherOrToARepairOfOtherKeys() throws IOException {
    add(some);
    add(KeyRanges.ALL.minus(some));
    ChangeLog log = TestLayers.logOf(PART.getFirst());
    TestLayers.checkpoint(store, log);
    for (Path file : files()) {
      flip(file, 100);
    }
    store.scrub(() -> {});
    assertThat(files()).hasSize(2).allMatch(file -> file.toString().endsWith(".corrupt"));

    store.layers().pruner().keepOnly(log.storage(), some, () -> true);
    add(some);
    Path kept = directory.resolve(store.inventory(0).damaged().keySet().iterator().next());
    assertThat(files()).hasSize(2).contains(kept);

    flip(kept, 100);
    store.salvage().recover(1, KeyRanges.ALL, List.of());
    assertThat(store.held(List.of(ChangeLog.ofPending(PART)))).isEqualTo(KeyRanges.ALL);
    assertThat(store.inventory(0).damaged()).isEmpty();
  }

  @Test
  void theKeysThatNeedNoBadBlockAreKeptAndRight() throws IOException {
    add(KeyRanges.ALL);
    Path file = files().getFirst();
    flip(file, (int) Files.size(file) / 2);
    store.scrub(() -> {});

    store.salvage().recover(1, KeyRanges.ALL, List.of(shelfOfZeros()));

    assertThat(store.inventory(0).damaged()).hasSize(1);
    try (SegmentRefs refs = store.newRefs()) {
      TableSegments view = refs.view(PART);
      assertThat(view.held()).isNotEqualTo(KeyRanges.ALL);
      assertThat(view.rows().getFirst().segment().rows()).isGreaterThan(10_000);
      rows.check(view.rows().getFirst().segment());
    }
  }

  /** With more than three workers, a part's files cover different keys. */
  @Test
  void unequalFilesWithBadBlocksInDifferentFieldsMendEachOther(@TempDir Path elsewhere)
      throws IOException {
    RandomRows few = RandomRows.of(random, 2_000, 0, true);
    try (SegmentStore peer = SegmentStore.open(elsewhere)) {
      store.add(1, out -> few.part(1).writeTo(KeyRanges.ALL, out));
      peer.add(1, out -> few.part(1).writeTo(some, out));
      Path own = files().getFirst();
      flip(own, (int) Files.size(own) - 80_000);
      flip(elsewhere.resolve(elsewhere.toFile().list()[0]), 100);
      store.scrub(() -> {});
      peer.scrub(() -> {});

      store.salvage().recover(1, some, List.of(peer.salvage()));
      peer.salvage().recover(1, some, List.of(store.salvage()));

      assertThat(
              some.minus(store.held(List.of(ChangeLog.ofPending(PART))))
                  .minus(peer.held(List.of(ChangeLog.ofPending(PART)))))
          .as("lost keys that both had")
          .isEqualTo(KeyRanges.NONE);
    }
  }

  /** One has merged two loads, and the other still has a segment for each. */
  @Test
  void testReplicasThatMergedDifferentlyMendEachOther(@TempDir Path elsewhere) throws IOException {
    try (SegmentStore peer = SegmentStore.open(elsewhere)) {
      ChangeLog log = ChangeLog.empty(9);
      for (int part = 1; part <= 2; part++) {
        int half = part - 1;
        TestSegments segments = rows.only(row -> row % 2 == half).part(part);
        store.add(part, out -> segments.writeTo(KeyRanges.ALL, out));
        peer.add(part, out -> segments.writeTo(KeyRanges.ALL, out));
        log = log.with(part, List.of(new PartRef(part, false, KeyRanges.ALL)), List.of());
        TestLayers.checkpoint(peer, log);
      }
      TestLayers.merge(store, log);
      ChangeLog trimmed = log.trimmed(2);
      Path merged = Iterables.getOnlyElement(TestLayers.segmentFiles(directory));
      flip(merged, (int) Files.size(merged) / 2);
      for (Path file : TestLayers.segmentFiles(elsewhere)) {
        flip(file, (int) Files.size(file) * 3 / 4);
      }
      store.scrub(() -> {});
      peer.scrub(() -> {});
      assertThat(store.held(List.of(trimmed))).isEqualTo(KeyRanges.NONE);

      store.salvage().recover(trimmed, KeyRanges.ALL, List.of(peer.salvage()));
      peer.salvage().recover(trimmed, KeyRanges.ALL, List.of(store.salvage()));

      assertThat(peer.held(List.of(trimmed))).isEqualTo(KeyRanges.ALL);
      try (SegmentRefs refs = store.newRefs()) {
        assertThat(refs.view(trimmed).held()).isEqualTo(KeyRanges.ALL);
        rows.check(refs.view(trimmed).rows().getFirst().segment());
      }
    }
  }

  @Test
  void testDamagedLayerGoesOnceSeveralCopiesReplaceIt(@TempDir Path elsewhere) throws IOException {
    try (SegmentStore peer = SegmentStore.open(elsewhere)) {
      ChangeLog log = TestLayers.logOf(PART.getFirst(), new PartRef(2, false, KeyRanges.ALL));
      for (PartRef part : log.listedParts().toList()) {
        TestSegments loaded = rows.only(row -> row % 100 == part.id()).part(part.id());
        List.of(store, peer)
            .forEach(each -> each.add(part, out -> loaded.writeTo(KeyRanges.ALL, out)));
      }
      TestLayers.merge(store, log);
      PartRef merged = Iterables.getOnlyElement(store.layers().partsOf(log.storage()));
      flip(TestLayers.segmentFiles(directory).getLast(), 100);
      store.scrub(() -> {});

      TestLayers.copy(peer, store, log, new LayerMap.Gap(KeyRanges.ALL, 1, 2));
      assertThat(store.layers().uses(merged.id())).isTrue();
      TestLayers.copy(peer, store, log, new LayerMap.Gap(KeyRanges.ALL, 0, 1));

      assertThat(store.layers().uses(merged.id())).isFalse();
      assertThat(store.held(List.of(log.trimmed(2)))).isEqualTo(KeyRanges.ALL);
    }
  }

  private static SegmentShelf shelfOfZeros() {
    return new SegmentShelf() {
      @Override
      public Map<String, Long> files(long part) {
        return Map.of("1.corrupt", 1L << 30);
      }

      @Override
      public byte[] read(String file, long position, int length) {
        return new byte[length];
      }
    };
  }

  private void add(KeyRanges coverage) {
    store.add(1, out -> rows.part(1).writeTo(coverage, out));
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !file.toString().endsWith(".layers")).toList();
    }
  }

  private static void flip(Path file, int position) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[position] ^= 1;
    Files.write(file, bytes);
  }
}
