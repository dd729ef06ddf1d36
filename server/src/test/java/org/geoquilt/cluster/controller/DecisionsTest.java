package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas.Copy;
import org.geoquilt.cluster.replication.Replicas.Discard;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Retention;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.LayerReport;
import org.geoquilt.storage.layer.VersionSpan;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers are letters. A layout is the replicas of the root, or of its four quarters. */
class DecisionsTest {
  private static final Part PART = part(1, false, 100);
  private static final List<Part> PARTS = List.of(PART);
  private static final List<ChangeLog> LOGS = snapshot(Layout.UNPLACED, PARTS).logs();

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
    return new Snapshot(5, List.of(new Table(0, "t", List.of(), parts).committedAt(2, 0)), layout);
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
    assertThat(Cutover.towards(current, layout("ade"), LOGS, reports("a", "bcde")))
        .isEqualTo(current);
    assertThat(Cutover.towards(current, layout("ade"), LOGS, reports("ad", "bce")))
        .isEqualTo(layout("ade"));
    List<ChangeLog> later = snapshot(current, List.of(PART, part(2, false, 1))).logs();
    assertThat(Cutover.towards(current, layout("ade"), later, reports("abcde", "")))
        .isEqualTo(current);
  }

  @Test
  void aCutoverNeverLowersTheNumberOfGoodReplicas() {
    assertThat(Cutover.towards(layout("abc"), layout("abd"), LOGS, reports("abc", "")))
        .isEqualTo(layout("abc"));
  }

  @Test
  void aLostTileHoldsUpNoOther() {
    Layout current = layout("abc", "xyz", "abc", "abc");
    assertThat(
            Cutover.towards(
                current, layout("abd", "efg", "abd", "cba"), LOGS, reports("abcd", "efg")))
        .isEqualTo(layout("abd", "xyz", "abd", "cba"));
    assertThat(Cutover.towards(current, layout("efg"), LOGS, reports("abcd", "efg")))
        .isEqualTo(current);
    assertThat(Cutover.towards(current, layout("efg"), List.of(), reports("", "efg")))
        .isEqualTo(layout("efg"));
  }

  @Test
  void anAnswerFromBeforeARestartCountsForNothing() {
    Member restarted =
        new Member("b", Member.Role.WORKER, "", "host", 8, true, false, 1, Optional.empty());
    ReplicaReports reports = reports("ab", "");
    assertThat(Cutover.admits(layout("abc"), LOGS.getFirst(), KeyRanges.ALL, reports)).isTrue();
    ReplicaReports current =
        reports.of(reports.reporters(List.of(worker("a", true, false), restarted)));
    assertThat(Cutover.admits(layout("abc"), LOGS.getFirst(), KeyRanges.ALL, current)).isFalse();
  }

  @Test
  void aReplicaIsRepairedEvenFromAWorkerThatIsNoLongerOne() {
    assertThat(RepairPlan.copies(layout("abc"), LOGS, reports("x", "ay")))
        .isEqualTo(Map.of("a", List.of(new Copy(LOGS.getFirst(), KeyRanges.ALL, List.of("x")))));
  }

  @Test
  void testRepairCanWaitOnlyWhileTwoOthersHoldItsRows() {
    assertThat(repairOfFirst(reports("bc", "a")).canWait()).isTrue();
    assertThat(repairOfFirst(reports("b", "ac")).canWait()).isFalse();
    assertThat(repairOfFirst(reports("b", "a")).canWait()).isFalse();
  }

  private static Copy repairOfFirst(ReplicaReports reports) {
    List<Copy> copies = RepairPlan.copies(layout("abc"), LOGS, reports).get("a");
    return RepairPlan.withUrgency(copies, reports).getFirst();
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
        .isEqualTo(Map.of("x", new Discard(5, Set.of(1L), Set.of(), KeyRanges.NONE)));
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

  /** Some workers have the table's one change in a layer, and the others only in its part. */
  private static ReplicaReports layered(String withLayer, String withPart) {
    Map<String, Inventory> inventories = new HashMap<>(reports(withPart, "").inventories());
    Layer layer = new Layer(KeyRanges.ALL, new LayerHeader(0, 2, 0), List.of());
    LayerReport report =
        new LayerReport(Map.of(0L, List.of(layer)), Map.of(), Set.of(), Map.of(), false);
    letters(withLayer)
        .forEach(
            worker -> inventories.put(worker, new Inventory(7, 1, Map.of(), Map.of(), report, 0)));
    return new ReplicaReports(inventories);
  }

  @Test
  void testLogIsTrimmedOnlyWhenEnoughReplicasHaveItInLayers() {
    ChangeLog log = LOGS.getFirst();
    BiPredicate<ReplicaReports, Integer> mayTrim =
        (reports, replicas) -> LogTrimmer.mayTrim(layout("abc"), log.trimmed(2), reports, replicas);

    assertThat(mayTrim.test(layered("abc", ""), 3)).isTrue();
    assertThat(mayTrim.test(layered("ab", ""), 3)).isFalse();
    assertThat(mayTrim.test(layered("ab", ""), 2)).isTrue();
    assertThat(mayTrim.test(layered("ab", "c"), 3)).isFalse();
    assertThat(mayTrim.test(layered("ax", ""), 2)).isFalse();
  }

  @Test
  void testLayersGoWithTheirKeysAndWithTheirTable() {
    Snapshot now = snapshot(layout("abc"), PARTS);
    assertThat(GarbageCollection.discards(new Retention(9, List.of(now)), layered("abx", "")))
        .isEmpty();
    assertThat(GarbageCollection.discards(new Retention(9, List.of(now)), layered("abcx", "")))
        .isEqualTo(Map.of("x", new Discard(5, Set.of(), Set.of(0L), KeyRanges.NONE)));

    Snapshot dropped = now.withoutTable(0);
    assertThat(
            GarbageCollection.discards(new Retention(9, List.of(now, dropped)), layered("abc", "")))
        .isEmpty();
    assertThat(
            GarbageCollection.discards(new Retention(9, List.of(dropped)), layered("a", ""))
                .get("a")
                .dropped())
        .containsExactly(new VersionSpan(0, 0, 5));
  }

  @Test
  void testTakerKeepsWhatAMoveHasCopied() {
    Retention latest = new Retention(9, List.of(snapshot(layout("abc"), PARTS)));
    for (ReplicaReports copied : List.of(reports("abcx", ""), layered("abcx", ""))) {
      assertThat(GarbageCollection.discards(latest, copied, 5, layout("abx"))).isEmpty();
      assertThat(GarbageCollection.discards(latest, copied, 5, layout("aby")))
          .containsOnlyKeys("x");
    }
  }

  @Test
  void testSharedTileGoesBackToItsOldReplicas() {
    Layout shared = Cutover.shared(layout("abc"), layout("abc", "def", "abd", "abc"));

    assertThat(shared).isEqualTo(layout("abc", "abcdef", "abcd", "abc"));
    assertThat(Cutover.unshared(shared)).isEqualTo(layout("abc", "abc", "abc", "abc"));
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 50, true",
    "99, 0, 50, true",
    "100, 0, 50, false",
    "50, 50, 50, false",
    "0, 100, 50, false",
    "0, 0, 4, false"
  })
  void testHistoryGivesWayOnlyToLastingRowsAndWhereItTakesRoom(
      long temporaryTables, long gatewaysScratch, long history, boolean givesWay) {
    Map<String, DiskSurvey.Use> uses =
        Map.of(
            "a", new DiskSurvey.Use("shared", 200, 100, temporaryTables, history),
            "b", new DiskSurvey.Use("shared", 200, 100, 0, history),
            "c", new DiskSurvey.Use("own", 200, 900, 500, 500),
            "gateway", new DiskSurvey.Use("shared", 200, 100, gatewaysScratch, 0));

    assertThat(new DiskShortage(() -> uses).confirm(layout("abc"))).isEqualTo(givesWay);
  }

  @Test
  void testSmallHistoryStaysOnADiskWithoutRoom() {
    Map<String, DiskSurvey.Use> uses =
        Maps.toMap(List.of("a", "b", "c"), name -> new DiskSurvey.Use(name, 200, 0, 0, 4));

    assertThat(new DiskShortage(() -> uses).confirm(layout("abc"))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "50, false"})
  void testSmallHistoryGoesOnlyIfNothingPassingBlocksTheDisk(long passing, boolean givesWay) {
    DiskSurvey.Use use = new DiskSurvey.Use("one", 1000, 0, passing, 10, 0, 0, false, true);
    Map<String, DiskSurvey.Use> uses = Map.of("a", use, "b", use, "c", use);
    assertThat(new DiskShortage(() -> uses).confirm(layout("abc"))).isEqualTo(givesWay);
  }

  @ParameterizedTest
  @CsvSource({"300, 50, false", "210, 50, true", "0, 100, true", "0, 101, false", "0, 0, false"})
  void testLoadersRowsGiveWayToHistoryUpToItsReserve(long free, long history, boolean giveWay) {
    assertThat(
            HistoryReserve.isWithinReserve(
                Map.of("a", new DiskSurvey.Use("own", 200, free, 0, history))))
        .isEqualTo(giveWay);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1000, false"})
  void testQuotaThatWasMetIsTheDisksSizeForAWhile(long gatewaysScratch, boolean isTight) {
    long ample = 1L << 40;
    AtomicLong nanos = new AtomicLong();
    KnownQuotas quotas = new KnownQuotas(nanos::get);
    quotas.learn(
        Map.of(
            "a", new DiskSurvey.Use("home", 0, ample, 0, 0, 500, 1000, true, false),
            "gateway",
                new DiskSurvey.Use("home", 0, ample, 0, 0, 0, gatewaysScratch, false, false)));
    LongPredicate isTightAt =
        lasting -> {
          DiskSurvey.Use use =
              new DiskSurvey.Use("home", 0, ample, 0, 0, lasting, lasting, false, false);
          return HistoryReserve.isTight(quotas.shownIn(Map.of("a", use)).get("a"));
        };

    assertThat(isTightAt.test(700)).isFalse();
    assertThat(isTightAt.test(800)).isEqualTo(isTight);
    nanos.set(KnownQuotas.MEMORY.toNanos());
    assertThat(isTightAt.test(800)).isFalse();
  }

  /** The workers share one quota, which only the gateway's scratch files may have filled. */
  @ParameterizedTest
  @CsvSource({
    "1000, 0, 500, false",
    "0, 1000, 500, false",
    "0, 0, 51, true",
    "0, 0, 50, false",
    "0, 0, 0, false"
  })
  void testHistoryGivesWayUnderAQuotaOnlyIfLastingRowsFilledIt(
      long workersScratch, long gatewaysScratch, long history, boolean givesWay) {
    long ample = 1L << 40;
    DiskSurvey.Use worker =
        new DiskSurvey.Use(
            "home", ample, ample, 0, history, 500, 500 + workersScratch, true, false);
    DiskSurvey.Use gateway =
        new DiskSurvey.Use("home", ample, ample, 0, 0, 0, gatewaysScratch, false, false);
    Map<String, DiskSurvey.Use> uses =
        Map.of("a", worker, "b", worker, "c", worker, "gateway", gateway);

    assertThat(new DiskShortage(() -> uses).confirm(layout("abc"))).isEqualTo(givesWay);
  }
}
