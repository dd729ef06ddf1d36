package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.NamedSnapshot;
import org.geoquilt.catalog.Revision;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Retention;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.TableCheckpoint;
import org.geoquilt.storage.layer.TestLayers;
import org.geoquilt.storage.layer.VersionHorizon;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.TestSegments;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A truncation spares a concurrent load, so the retired log and its successor share a version. */
class RetiredLogTest {
  private static final long STORAGE = 7;

  @TempDir Path directory;

  @Test
  void testMoveWaitsForARetiredLogWhoseChangesLieOnDifferentReplicas() {
    ChangeLog retired =
        ChangeLog.empty(STORAGE)
            .with(10, List.of(new PartRef(1, false, KeyRanges.ALL)), List.of())
            .with(11, List.of(new PartRef(2, false, KeyRanges.ALL)), List.of());
    History history =
        new History(
            Duration.ofDays(1),
            0,
            List.of(new Revision(12, table(retired).oid(), Optional.of(table(retired)), true)),
            List.of());
    Layout current = new Layout(List.of(new Tile(Cell.ROOT, 1, List.of("a", "b"))));
    Snapshot snapshot = new Snapshot(15, List.of(), current).withHistory(history);
    ReplicaReports reports =
        new ReplicaReports(
            Map.of(
                "a",
                new Inventory(1, 1, Map.of(1L, KeyRanges.ALL)),
                "b",
                new Inventory(1, 1, Map.of(2L, KeyRanges.ALL)),
                "taker",
                new Inventory(1, 0, Map.of())));

    assertThat(Cutover.towards(current, layout("taker"), reports.requiredLogs(snapshot), reports))
        .isEqualTo(current);
  }

  @Test
  void testMoveWaitsForRowsThatWereLoadedAndRetiredAfterTheReports() {
    ChangeLog retired =
        ChangeLog.empty(STORAGE).with(10, List.of(new PartRef(1, false, KeyRanges.ALL)), List.of());
    Revision truncation = new Revision(12, table(retired).oid(), Optional.of(table(retired)), true);
    Snapshot snapshot =
        new Snapshot(15, List.of(), layout("giver"))
            .withHistory(new History(Duration.ofDays(1), 0, List.of(truncation), List.of()));
    Inventory empty = new Inventory(1, 0, Map.of());
    ReplicaReports reports = new ReplicaReports(Map.of("giver", empty, "taker", empty));

    assertThat(
            Cutover.towards(
                layout("giver"),
                layout("taker"),
                reports.requiredLogs(snapshot, 9, _ -> true),
                reports))
        .isEqualTo(layout("giver"));
    assertThat(
            Cutover.towards(
                layout("giver"),
                layout("taker"),
                reports.requiredLogs(snapshot, 10, _ -> true),
                reports))
        .as("rows that later reports do not show are lost")
        .isEqualTo(layout("taker"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testMoveTakesANamedSnapshotAlongAfterTheSuccessorIsPurged(boolean purgedByRelease03) {
    RandomRows old = RandomRows.of(new Random(1), 200, 0, true);
    RandomRows spared = RandomRows.of(new Random(2), 20, 1000, true);
    RandomRows reloaded = RandomRows.of(new Random(3), 200, 2000, true);
    RandomRows deleted = reloaded.only(row -> row % 2 == 0);
    try (SegmentStore giver = SegmentStore.open(directory.resolve("giver"));
        SegmentStore taker = SegmentStore.open(directory.resolve("taker"))) {
      TestLayers.follow(taker);
      ChangeLog named = commit(giver, ChangeLog.empty(STORAGE), old.part(10), false);
      ChangeLog retired = commit(giver, named, spared.part(12), false);
      ChangeLog successor = commit(giver, retired.after(10), reloaded.part(13), false);
      ChangeLog latest =
          commit(
              giver,
              successor,
              TestSegments.tombstones(14, deleted.ids(), deleted.presences()),
              true);
      History history =
          new History(
              Duration.ofDays(1),
              15,
              List.of(new Revision(13, table(retired).oid(), Optional.of(table(retired)), true)),
              List.of(new NamedSnapshot("season", 10, Instant.EPOCH)));
      Snapshot snapshot =
          new Snapshot(15, List.of(table(latest)), layout("giver")).withHistory(history);
      VersionHorizon horizon =
          purgedByRelease03
              ? new VersionHorizon(14, 14, List.of(10L))
              : new Retention(0, List.of(snapshot)).horizons().get(STORAGE);
      giver.compactor().checkpoint(new TableCheckpoint(latest, horizon), KeyRanges.ALL);
      giver.compactor().mergeLoaded(STORAGE, () -> {});
      assertThat(giver.layers().snapshot(successor).held())
          .as("a purged version")
          .isEqualTo(KeyRanges.NONE);

      ReplicaReports reports =
          new ReplicaReports(Map.of("giver", giver.inventory(0), "taker", taker.inventory(0)));
      assertThat(
              Cutover.towards(
                  snapshot.layout(),
                  layout("taker"),
                  reports.requiredLogs(snapshot.withoutTable(STORAGE)),
                  reports))
          .isEqualTo(snapshot.layout());
      Retention moved = new Retention(0, List.of(snapshot.withLayout(layout("taker"))));
      for (Replicas.Copy copy : RepairPlan.copies(moved, reports).get("taker")) {
        taker
            .layers()
            .gaps(copy.log(), copy.ranges())
            .forEach(gap -> TestLayers.copy(giver, taker, copy.log(), gap));
      }

      assertThat(giver.layers().snapshot(retired).held())
          .isEqualTo(purgedByRelease03 ? KeyRanges.NONE : KeyRanges.ALL);
      assertThat(taker.layers().snapshot(retired.at(10)).held()).isEqualTo(KeyRanges.ALL);
      assertThat(reports.healthyReplicas(snapshot)).containsExactly(1);
    }
  }

  /** Commits a part at the version of its id, takes it into a layer, and trims the log. */
  private static ChangeLog commit(
      SegmentStore store, ChangeLog log, TestSegments part, boolean tombstones) {
    store.add(part.id(), out -> part.writeTo(KeyRanges.ALL, out));
    ChangeLog next =
        log.with(part.id(), List.of(new PartRef(part.id(), tombstones, KeyRanges.ALL)), List.of());
    TestLayers.checkpoint(store, next);
    return next.trimmed(next.version());
  }

  private static Table table(ChangeLog log) {
    Table table = new Table(STORAGE, "t", List.of(), List.of());
    return table.withCommitted(table.committed().withLog(log));
  }

  private static Layout layout(String worker) {
    return new Layout(List.of(new Tile(Cell.ROOT, 1, List.of(worker))));
  }
}
