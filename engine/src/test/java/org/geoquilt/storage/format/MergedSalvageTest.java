package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.TableCheckpoint;
import org.geoquilt.storage.layer.TestLayers;
import org.geoquilt.storage.layer.VersionHorizon;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A worker has merged two loads and archived their deleted rows. Its file of live rows is damaged,
 * while other files of the table, with the same keys and versions, have other rows.
 */
class MergedSalvageTest {
  enum Field {
    IDS,
    VERSIONS,
    FRAGMENTS
  }

  @TempDir Path directory;
  private final RandomRows rows = RandomRows.of(new Random(1), 1500, 0, false);
  private final RandomRows live = rows.only(row -> row % 5 >= 2);
  private SegmentStore store;
  private SegmentStore peer;
  private byte[] sound;
  private ChangeLog log = ChangeLog.empty(9);

  @BeforeEach
  void load() {
    store = SegmentStore.open(directory.resolve("own"));
    peer = SegmentStore.open(directory.resolve("peer"));
    RandomRows deleted = rows.only(row -> row % 5 < 2);
    for (TestSegments part :
        List.of(
            rows.only(row -> row % 2 == 0).part(1),
            rows.only(row -> row % 2 == 1).part(2),
            TestSegments.tombstones(3, deleted.ids(), deleted.presences()))) {
      List.of(store, peer)
          .forEach(each -> each.add(part.id(), out -> part.writeTo(KeyRanges.ALL, out)));
      log =
          log.with(
              part.id(), List.of(new PartRef(part.id(), part.id() == 3, KeyRanges.ALL)), List.of());
    }
    archive(store);
  }

  @AfterEach
  void close() {
    store.close();
    peer.close();
  }

  @ParameterizedTest
  @EnumSource(Field.class)
  void testNothingIsTakenFromTheArchive(Field field) throws IOException {
    damage(field);

    assertThat(salvage(List.of())).isNotEqualTo(KeyRanges.ALL);
  }

  @ParameterizedTest
  @EnumSource(Field.class)
  void testLoadsGiveOnlyWhatTheyHave(Field field) throws IOException {
    List.of(1, 2).forEach(version -> TestLayers.checkpoint(peer, log.asOf(version)));
    damage(field);

    assertThat(salvage(List.of(peer)).equals(KeyRanges.ALL)).isEqualTo(field == Field.FRAGMENTS);
  }

  @ParameterizedTest
  @EnumSource(Field.class)
  void testPeerWithAnArchiveMendsEverything(Field field) throws IOException {
    archive(peer);
    damage(field);

    assertThat(salvage(List.of(peer))).isEqualTo(KeyRanges.ALL);
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSIONS", "FRAGMENTS"})
  void testPeerThatMergedAfterAColumnWasAddedMendsEverything(Field field) throws IOException {
    log =
        log.withAddedColumns(
            List.of(
                AddedColumn.of(RandomRows.SCHEMA.types().size(), Type.BIGINT, 1L)
                    .addedTo(log.storage())));
    TestLayers.follow(peer);
    peer.compactor().checkpoint(new TableCheckpoint(log, 0), KeyRanges.ALL);
    damage(field);

    assertThat(salvage(List.of(peer))).isEqualTo(KeyRanges.ALL);
    assertThat(TestLayers.segmentFiles(directory.resolve("own")).getLast()).hasBinaryContent(sound);
  }

  private void archive(SegmentStore worker) {
    TestLayers.follow(worker);
    worker
        .compactor()
        .checkpoint(new TableCheckpoint(log, new VersionHorizon(3, 0, List.of())), KeyRanges.ALL);
    worker.compactor().mergeLoaded(log.storage(), () -> {});
  }

  private void damage(Field field) throws IOException {
    Path file = TestLayers.segmentFiles(directory.resolve("own")).getLast();
    byte[] bytes = Files.readAllBytes(file);
    SegmentDescriptor footer =
        SegmentDescriptor.of(new SegmentFile(MemorySegment.ofArray(bytes), "").blocks());
    assertThat(footer.rows()).isEqualTo(live.ids().length);
    long start =
        switch (field) {
          case IDS -> footer.numbers().get(SegmentFields.ROW_ID).offset() + 600;
          case VERSIONS -> footer.numbers().getLast().offset();
          case FRAGMENTS -> footer.blobs().get(SegmentFields.FRAGMENTS).offset() + 600;
        };
    sound = bytes.clone();
    bytes[(int) start] ^= 1;
    Files.write(file, bytes);
    store.scrub(() -> {});
  }

  /** Checks all that comes back, and returns its keys. */
  private KeyRanges salvage(List<SegmentStore> peers) {
    store
        .salvage()
        .recover(log.trimmed(3), KeyRanges.ALL, peers.stream().map(SegmentStore::salvage).toList());
    try (SegmentRefs refs = store.newRefs()) {
      refs.view(log.trimmed(3)).rows().forEach(split -> live.check(split.segment()));
      return refs.view(log.trimmed(3)).held();
    }
  }
}
