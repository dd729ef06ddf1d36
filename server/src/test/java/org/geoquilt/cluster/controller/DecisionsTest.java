package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas.Copy;
import org.geoquilt.cluster.replication.Replicas.Discard;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Member;
import org.geoquilt.metadata.Retention;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;

/** Workers are letters. A layout is the replicas of the root, or of its four quarters. */
class DecisionsTest {
  private static final Part PART = part(1, false, 100);
  private static final List<Part> PARTS = List.of(PART);

  private static Part part(long id, boolean tombstones, long rows) {
    return new Part(id, tombstones, rows, KeyRanges.ALL, GeometrySummary.NONE);
  }

  private static List<String> letters(String workers) {
    return workers.chars().mapToObj(Character::toString).toList();
  }

  private static Layout layout(String... replicas) {
    List<Tile> tiles = new ArrayList<>();
    for (Cell cell : replicas.length == 1 ? List.of(Cell.ROOT) : Cell.ROOT.children()) {
      tiles.add(new Tile(cell, 1, letters(replicas[tiles.size()])));
    }
    return new Layout(tiles);
  }

  /** Some workers hold the part everywhere, some hold nothing, and the rest are silent. */
  private static ReplicaReports reports(String holders, String empty) {
    Map<String, Inventory> inventories = new HashMap<>();
    letters(holders)
        .forEach(worker -> inventories.put(worker, new Inventory(7, 1, Map.of(1L, KeyRanges.ALL))));
    letters(empty).forEach(worker -> inventories.put(worker, new Inventory(7, 0, Map.of())));
    return new ReplicaReports(inventories);
  }

  private static Snapshot snapshot(Layout layout, List<Part> parts) {
    return new Snapshot(5, List.of(new Table(0, "t", List.of(), parts)), layout);
  }

  @Test
  void sickWorkersAreGivenUpOnlyWhileTheyAreFew() {
    List<Member> workers = new ArrayList<>();
    letters("abcd").forEach(name -> workers.add(worker(name, true, false)));
    workers.add(sick("e"));
    workers.add(sick("f"));
    assertThat(FailureDetector.spared(workers)).isEmpty();
    workers.add(sick("g"));
    assertThat(FailureDetector.spared(workers)).containsOnly("e", "f", "g");
  }

  private static Member sick(String name) {
    return new Member(
        name, Member.Role.WORKER, "", "host", 7, false, false, 0, Optional.of("full"));
  }

  private static Member worker(String name, boolean up, boolean draining) {
    return new Member(name, Member.Role.WORKER, "", "host", 7, up, draining, 0, Optional.empty());
  }

  @Test
  void aTileCutsOverOnlyWhenTwoNewReplicasHoldEveryPart() {
    Layout current = layout("abc");
    assertThat(Cutover.towards(current, layout("ade"), PARTS, reports("a", "bcde")))
        .isEqualTo(current);
    assertThat(Cutover.towards(current, layout("ade"), PARTS, reports("ad", "bce")))
        .isEqualTo(layout("ade"));
    List<Part> later = List.of(PART, part(2, false, 1));
    assertThat(Cutover.towards(current, layout("ade"), later, reports("abcde", "")))
        .isEqualTo(current);
  }

  @Test
  void aCutoverNeverLowersTheNumberOfGoodReplicas() {
    assertThat(Cutover.towards(layout("abc"), layout("abd"), PARTS, reports("abc", "")))
        .isEqualTo(layout("abc"));
  }

  @Test
  void aLostTileHoldsUpNoOther() {
    Layout current = layout("abc", "xyz", "abc", "abc");
    assertThat(
            Cutover.towards(
                current, layout("abd", "efg", "abd", "cba"), PARTS, reports("abcd", "efg")))
        .isEqualTo(layout("abd", "xyz", "abd", "cba"));
    assertThat(Cutover.towards(current, layout("efg"), PARTS, reports("abcd", "efg")))
        .isEqualTo(current);
    assertThat(Cutover.towards(current, layout("efg"), List.of(), reports("", "efg")))
        .isEqualTo(layout("efg"));
  }

  @Test
  void anAnswerFromBeforeARestartCountsForNothing() {
    Member restarted =
        new Member("b", Member.Role.WORKER, "", "host", 8, true, false, 1, Optional.empty());
    ReplicaReports reports = reports("ab", "");
    assertThat(Cutover.admits(layout("abc"), PART, reports)).isTrue();
    ReplicaReports current =
        reports.of(reports.reporters(List.of(worker("a", true, false), restarted)));
    assertThat(Cutover.admits(layout("abc"), PART, current)).isFalse();
  }

  @Test
  void aReplicaIsRepairedEvenFromAWorkerThatIsNoLongerOne() {
    assertThat(RepairPlan.copies(layout("abc"), PARTS, reports("x", "ay")))
        .isEqualTo(Map.of("a", List.of(new Copy(1, KeyRanges.ALL, List.of("x")))));
  }

  @Test
  void aSpareCopyStaysWhileAReplicaIsBehindOrSilentOrItsLayoutIsPinned() {
    Snapshot now = snapshot(layout("abc"), PARTS);
    Retention latest = new Retention(9, List.of(now));
    assertThat(GarbageCollection.discards(latest, reports("abx", "c"))).isEmpty();
    assertThat(GarbageCollection.discards(latest, reports("abx", ""))).isEmpty();
    Retention pinned = new Retention(9, List.of(snapshot(layout("abx"), PARTS), now));
    assertThat(GarbageCollection.discards(pinned, reports("abcx", ""))).isEmpty();
    assertThat(GarbageCollection.discards(latest, reports("abcx", "")))
        .isEqualTo(Map.of("x", new Discard(5, Set.of(), Set.of(1L), KeyRanges.NONE)));
  }

  @Test
  void aSupersededPartGoesEvenBehindAnOpenWrite() {
    Snapshot without = snapshot(layout("abc"), List.of());
    Retention retention =
        new Retention(1, List.of(without, snapshot(layout("abc"), PARTS), without), Set.of(1L));
    assertThat(GarbageCollection.discards(retention, reports("a", "")).get("a").deleted())
        .containsExactly(1L);
  }

  @Test
  void anUnknownPartStaysWhileItMayBeCommittedOrRead() {
    Snapshot without = snapshot(layout("abc"), List.of());
    assertThat(GarbageCollection.discards(new Retention(1, List.of(without)), reports("a", "")))
        .isEmpty();
    Retention pinned = new Retention(2, List.of(snapshot(layout("abc"), PARTS), without));
    assertThat(GarbageCollection.discards(pinned, reports("a", ""))).isEmpty();
    assertThat(
            GarbageCollection.discards(new Retention(2, List.of(without)), reports("a", ""))
                .get("a")
                .deleted())
        .containsExactly(1L);
  }

  @Test
  void aWorkerThatStaysDownLosesItsTilesUnlessFewerThanThreeWouldRemain() {
    List<Member> workers =
        List.of(
            worker("a", true, false),
            worker("b", false, false),
            worker("c", true, true),
            worker("d", true, false),
            worker("e", true, false));
    Set<String> all = Set.copyOf(letters("abcde"));
    assertThat(EligibleWorkers.of(workers, all, Set.of("b")).hosts())
        .containsOnlyKeys(letters("abde"));
    assertThat(EligibleWorkers.of(workers, all, Set.of()).hosts()).containsOnlyKeys(letters("ade"));
    assertThat(EligibleWorkers.of(workers.subList(0, 3), all, Set.of()).hosts())
        .containsOnlyKeys(letters("abc"));
  }

  @Test
  void manySmallLoadsLeaveFewPartsAndAreRewrittenFewTimes() {
    Snapshot snapshot = snapshot(layout("abc"), List.of());
    long rewritten = 0;
    for (int load = 0; load < 2000; load++) {
      List<Part> parts = new ArrayList<>(snapshot.parts());
      parts.add(part(2L * load, false, 5000));
      snapshot = snapshot(snapshot.layout(), parts);
      Optional<Compaction> chosen =
          Compaction.choose(snapshot.tables().getFirst(), Duration.ZERO, 8);
      if (chosen.isPresent()) {
        Part merged = chosen.get().merged(2L * load + 1);
        snapshot = chosen.get().applied(snapshot, merged).orElseThrow();
        rewritten += merged.rows();
      }
      assertThat(snapshot.parts().size()).isLessThan(14);
    }
    assertThat(snapshot.tables().getFirst().rows()).isEqualTo(10_000_000);
    assertThat(rewritten).isLessThan(8 * 10_000_000L);
  }

  @Test
  void aTableThatIsLeftAloneEndsAsOnePart() {
    Table table =
        new Table(0, "t", List.of(), List.of(part(1, false, 10_000_000), part(2, false, 5)));
    assertThat(Compaction.choose(table, Duration.ofSeconds(30), 8)).isEmpty();
    assertThat(Compaction.choose(table, Duration.ofMinutes(2), 8).orElseThrow().sources())
        .hasSize(2);
  }

  @Test
  void smallLoadsDoNotHaveALargePartRewritten() {
    List<Part> parts = List.of(part(1, false, 40_000), part(2, false, 40), part(3, false, 40));
    Table table = new Table(0, "t", List.of(), parts);
    assertThat(Compaction.choose(table, Duration.ofSeconds(30), 8).orElseThrow().sources())
        .isEqualTo(parts.subList(1, 3));
  }

  @Test
  void aLoadWaitsOnlyToBeMergedWithLargeLoadsThatRanBesideIt() {
    Part own = part(1, false, 5_000_000);
    Part other = part(2, false, 5_000_000);
    Snapshot empty = snapshot(layout("abc"), List.of());
    Snapshot both = snapshot(layout("abc"), List.of(own, other));
    Snapshot merged = snapshot(layout("abc"), List.of(part(3, false, 10_000_000)));
    assertThat(Compaction.mergesWithConcurrentLoad(List.of(own), empty, both, 3)).isTrue();
    assertThat(Compaction.mergesWithConcurrentLoad(List.of(own), empty, merged, 3)).isFalse();
    Snapshot afterOther = snapshot(layout("abc"), List.of(other));
    assertThat(Compaction.mergesWithConcurrentLoad(List.of(own), afterOther, both, 3)).isFalse();
  }

  @Test
  void tombstonesAreAppliedOnlyTogetherWithEveryPart() {
    Part rows = part(1, false, 1_000_000);
    Snapshot few = snapshot(layout("abc"), List.of(rows, part(2, true, 10), part(3, true, 20)));
    Compaction ofTombstones =
        Compaction.choose(few.tables().getFirst(), Duration.ofSeconds(2), 3).orElseThrow();
    assertThat(ofTombstones.merged(4)).isEqualTo(part(4, true, 30));

    Snapshot many = snapshot(layout("abc"), List.of(rows, part(2, true, 400_000)));
    Compaction ofAll = Compaction.choose(many.tables().getFirst(), Duration.ZERO, 3).orElseThrow();
    assertThat(ofAll.merged(4)).isEqualTo(part(4, false, 600_000));
    assertThat(ofAll.applied(snapshot(layout("abc"), List.of(rows)), ofAll.merged(4))).isEmpty();
  }
}
