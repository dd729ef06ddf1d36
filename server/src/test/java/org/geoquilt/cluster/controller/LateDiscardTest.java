package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Retention;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.TestLayers;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An order to discard is decided, a load reaches a layer, and only then is the order obeyed. */
class LateDiscardTest {
  private static final long STORAGE = 7;
  private static final Layout LAYOUT = new Layout(List.of(new Tile(Cell.ROOT, 1, List.of("w"))));

  @TempDir Path directory;
  private SegmentStore store;

  @BeforeEach
  void open() {
    store = SegmentStore.open(directory.resolve("segments"));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void testLoadIntoATruncatedTableSurvives() {
    ChangeLog truncated = load(ChangeLog.empty(STORAGE), 10).after(10);
    Replicas.Discard order = decide(snapshot(20, truncated));
    ChangeLog reloaded = load(truncated, 21);

    order.applyTo(store.layers(), () -> true);

    assertThat(store.layers().snapshot(reloaded).held()).isEqualTo(KeyRanges.ALL);
    assertThat(store.layers().partsOf(STORAGE)).extracting(PartRef::id).containsExactly(21L);
  }

  @Test
  void testFirstLoadSurvivesAControllerThatTakesTheTableForEmpty() {
    ChangeLog loaded = load(ChangeLog.empty(STORAGE), 21);

    decide(snapshot(20, ChangeLog.empty(STORAGE))).applyTo(store.layers(), () -> true);

    assertThat(store.layers().snapshot(loaded).held()).isEqualTo(KeyRanges.ALL);
  }

  @Test
  void testFirstLoadSurvivesAControllerThatHasNotSeenTheTable() {
    ChangeLog loaded = load(ChangeLog.empty(STORAGE), 21);

    decide(new Snapshot(20, List.of(), LAYOUT)).applyTo(store.layers(), () -> true);

    assertThat(store.layers().snapshot(loaded).held()).isEqualTo(KeyRanges.ALL);
  }

  @Test
  void testDroppedTableLeavesNoLayer() {
    load(load(ChangeLog.empty(STORAGE), 10), 11);

    decide(new Snapshot(20, List.of(), LAYOUT)).applyTo(store.layers(), () -> true);

    assertThat(store.inventory(0).layers().synced()).isEmpty();
  }

  /**
   * A coordinator that missed an upgrade pins a version whose tables list their parts as pending.
   */
  @Test
  void testMergedPartStaysWhileAVersionFromBeforeTheUpgradeNamesIt() {
    ChangeLog upgraded = load(ChangeLog.empty(STORAGE), 10);
    close();
    open();
    ChangeLog loaded = load(upgraded, 11);
    TestLayers.merge(store, loaded);
    assertThat(store.layers().uses(10)).isFalse();
    Part part = new Part(10, false, 20, KeyRanges.ALL, GeometrySummary.NONE);
    Snapshot old =
        new Snapshot(9, List.of(new Table(STORAGE, "t", List.of(), List.of(part))), LAYOUT);
    Snapshot latest = snapshot(20, loaded.trimmed(11));
    ReplicaReports reports = new ReplicaReports(Map.of("w", store.inventory(0)));

    assertThat(store.held(old.logs())).isEqualTo(KeyRanges.ALL);
    assertThat(GarbageCollection.discards(new Retention(99, List.of(old, latest)), reports))
        .isEmpty();
    assertThat(
            GarbageCollection.discards(new Retention(99, List.of(latest)), reports)
                .get("w")
                .deleted())
        .containsExactly(10L);
  }

  @Test
  void testPartsStayWhileTheUpgradeHasYetToCommit() {
    store.add(
        10, out -> RandomRows.of(new Random(1), 20, 0, true).part(10).writeTo(KeyRanges.ALL, out));
    Part part = new Part(10, false, 20, KeyRanges.ALL, GeometrySummary.NONE);
    Snapshot old =
        new Snapshot(9, List.of(new Table(STORAGE, "t", List.of(), List.of(part))), LAYOUT);

    assertThat(
            GarbageCollection.discards(
                new Retention(99, List.of(old)),
                new ReplicaReports(Map.of("w", store.inventory(0)))))
        .isEmpty();
  }

  @Test
  void testTruncatedPartGoesThoughALayerInMemoryHadIt() {
    TestLayers.follow(store);
    store.add(
        1, out -> RandomRows.of(new Random(1), 20, 0, true).part(1).writeTo(KeyRanges.ALL, out));
    ChangeLog log =
        ChangeLog.empty(STORAGE).with(1, List.of(new PartRef(1, false, KeyRanges.ALL)), List.of());
    for (long version = 2; version <= 10; version++) {
      log = log.with(version, List.of(new PartRef(version, false, KeyRanges.NONE)), List.of());
    }
    store.layers().snapshot(log);
    store.compactor().mergeRecent(STORAGE);
    assertThat(store.layers().uses(1)).isTrue();

    load(log.after(10), 21);

    assertThat(store.layers().uses(1)).isFalse();
  }

  private ChangeLog load(ChangeLog log, long version) {
    RandomRows rows = RandomRows.of(new Random(version), 20, 1000 * version, true);
    store.add(version, out -> rows.part(version).writeTo(KeyRanges.ALL, out));
    ChangeLog next =
        log.with(version, List.of(new PartRef(version, false, KeyRanges.ALL)), List.of());
    TestLayers.checkpoint(store, next);
    return next;
  }

  private static Snapshot snapshot(long version, ChangeLog log) {
    Table table = new Table(STORAGE, "t", List.of(), List.of());
    return new Snapshot(
        version, List.of(table.withCommitted(table.committed().withLog(log))), LAYOUT);
  }

  private Replicas.Discard decide(Snapshot latest) {
    ReplicaReports reports = new ReplicaReports(Map.of("w", store.inventory(0)));
    return GarbageCollection.discards(new Retention(0, List.of(latest)), reports)
        .getOrDefault("w", Replicas.Discard.ofAborted(Set.of()));
  }
}
