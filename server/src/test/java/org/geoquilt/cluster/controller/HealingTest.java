package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.storage.layer.LayerReport;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The controller mends whatever else goes on. Disks are maps, and the test sets the clock. */
class HealingTest implements Replicas {
  private static final Duration GRACE = Duration.ofSeconds(90);
  private static final Duration STEP = Duration.ofSeconds(3);

  /** Only so that a test that would hang fails instead. */
  private static final Duration GIVE_UP = Duration.ofSeconds(60);

  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final MemoryEnsemble.Client connection = ensemble.connect();
  private final Catalog catalog = new Catalog(connection);
  private final Catalog loader = new Catalog(ensemble.connect());
  private final AtomicLong nanos = new AtomicLong();
  private final WorkerFanOut fanOut = new WorkerFanOut(catalog.members(), this);
  private final Reconciler reconciler =
      new Reconciler(
          catalog,
          catalog.tryLead("controller").orElseThrow(),
          fanOut,
          (_, _) -> evenRows(),
          new FailureDetector(catalog.members(), fanOut, GRACE, nanos::get),
          () -> 0,
          Runnable::run,
          nanos::get);
  private final Repairer repairer = new Repairer(catalog, fanOut, Runnable::run, nanos::get);
  private final Map<String, Catalog> sessions = new HashMap<>();
  private final Map<String, Map<Long, KeyRanges>> disks = new ConcurrentHashMap<>();
  private final Set<String> unableToFetch = ConcurrentHashMap.newKeySet();
  private final Set<String> silentInMoves = ConcurrentHashMap.newKeySet();
  private final Set<String> throttled = ConcurrentHashMap.newKeySet();
  private volatile CountDownLatch throttledCopiesMayEnd = new CountDownLatch(0);
  private volatile boolean stopped;
  private final Set<String> full = ConcurrentHashMap.newKeySet();
  private final Set<Long> partsInLayers = ConcurrentHashMap.newKeySet();
  private volatile long storedBytes;
  private volatile long freeBytes;

  @AfterEach
  void stop() {
    stopped = true;
    throttledCopiesMayEnd.countDown();
  }

  @Test
  void aDeadWorkerIsRebuiltDuringAMoveThatNeverEnds() {
    beginSlowDrain();

    sessions.get("a").close();

    await(() -> !layout().workers().contains("a") && isWhole());
    assertThat(layout().workers()).contains("e");
    throttledCopiesMayEnd.countDown();
    await(() -> layout().workers().equals(Set.of("b", "c", "d")) && isWhole());
  }

  @Test
  void theTilesOfAWorkerThatDiesWhileItIsDrainedAreNotThrottled() {
    beginSlowDrain();

    sessions.get("e").close();

    await(() -> !layout().workers().contains("e") && isWhole());
  }

  @Test
  void garbageIsCollectedDuringAMoveButNotWhatItHasCopied() {
    beginSlowDrain();
    String fetcher = throttled.iterator().next();
    Map<Long, KeyRanges> copied = Map.copyOf(disks.get(fetcher));

    long aborted = loader.newId();
    disks.values().forEach(disk -> disk.put(aborted, KeyRanges.ALL));

    await(() -> disks.values().stream().noneMatch(disk -> disk.containsKey(aborted)));
    assertThat(layout().workers()).contains("e");
    assertThat(disks.get(fetcher)).isEqualTo(copied);
  }

  @Test
  void aWorkerThatCannotFetchIsRepairedAroundAndTriedAgainLater() {
    place("a", "b", "c", "d");
    unableToFetch.add("a");
    disks.get("a").clear();

    pass(GRACE.dividedBy(2));
    assertThat(layout().workers()).contains("a");
    for (int period = 0; period < 10; period++) {
      pass(GRACE);
      assertThat(layout().workers()).containsExactlyInAnyOrder("b", "c", "d");
      assertThat(isWhole()).isTrue();
    }

    unableToFetch.clear();
    pass(GRACE.multipliedBy(5));
    assertThat(layout().workers()).contains("a");
    assertThat(isWhole()).isTrue();
  }

  @Test
  void testRebalanceKeepsAWorkerThatHasJustFetchedWhatItFailedToBefore() {
    place("a", "b", "c", "d");
    unableToFetch.add("a");
    disks.get("a").clear();
    pass(STEP.multipliedBy(3));
    unableToFetch.clear();
    pass(STEP);
    assertThat(isWhole()).isTrue();

    assertThat(reconciler.rebalance()).isTrue();

    assertThat(layout().workers()).contains("a");
  }

  @Test
  void testMoveWaitsForHistoryWhoseReplicasAllMissAReport() {
    dropTheOnlyTableOn("a", "b", "c");
    List.of("d", "e", "f").forEach(this::join);
    List.of("a", "b", "c").forEach(worker -> catalog.members().setDraining(worker, true));
    silentInMoves.addAll(List.of("a", "b", "c"));

    assertThat(reconciler.rebalance()).isFalse();
    assertThat(layout().workers()).containsExactlyInAnyOrder("a", "b", "c");

    silentInMoves.clear();
    assertThat(reconciler.rebalance()).isTrue();
    assertThat(layout().workers()).containsExactlyInAnyOrder("d", "e", "f");
    assertThat(layout().workers()).allSatisfy(name -> assertThat(disks.get(name)).isNotEmpty());
  }

  @Test
  void testMoveDoesNotWaitForHistoryThatIsLostWithItsWorkers() {
    dropTheOnlyTableOn("a", "b", "c");
    List.of("a", "b", "c").forEach(worker -> sessions.get(worker).close());
    List.of("d", "e", "f").forEach(this::join);

    assertThat(reconciler.rebalance()).isTrue();
    assertThat(layout().workers()).containsExactlyInAnyOrder("d", "e", "f");
  }

  private void dropTheOnlyTableOn(String... workers) {
    new HistoryExpiry(catalog, () -> Duration.ofDays(1), InstantSource.system(), nanos::get)
        .step(false);
    place(workers);
    try (Lease write = loader.openWrite()) {
      loader.update(write, base -> new CatalogChange(base.withoutTable(0)));
    }
    assertThat(loader.latest().history().logs()).isNotEmpty();
  }

  @Test
  void aNewWorkerThatCannotFetchBlocksOnlyOneRebalance() {
    place("a", "b", "c", "d");
    join("e");
    unableToFetch.add("e");
    catalog.members().setDraining("a", true);

    assertThat(reconciler.rebalance()).isFalse();
    assertThat(reconciler.rebalance()).isTrue();
    assertThat(layout().workers()).containsExactlyInAnyOrder("b", "c", "d");
  }

  @Test
  void nobodyIsGivenUpWhenManyCannotFetchAtOnce() {
    place("a", "b", "c", "d", "e", "f");
    Layout before = layout();
    unableToFetch.addAll(disks.keySet());
    List.of("a", "b", "c", "d").forEach(worker -> disks.get(worker).clear());

    pass(GRACE.multipliedBy(3));

    assertThat(layout().rangesByWorker()).isEqualTo(before.rangesByWorker());
  }

  @Test
  void testTileOnItsLastReplicaIsRepairedWithinTheGracePeriod() {
    place("a", "b", "c", "d", "e", "f");
    Layout before = layout();
    List<String> dead = before.tiles().getFirst().replicas().subList(0, 2);
    dead.forEach(worker -> sessions.get(worker).close());

    pass(STEP.multipliedBy(2));

    assertThat(fewestHealthyReplicas()).isEqualTo(2);
    assertThat(layout().tiles())
        .containsAll(
            before.tiles().stream().filter(tile -> !tile.replicas().containsAll(dead)).toList());
  }

  @Test
  void testLostZoneIsNotRebuiltEvenWhileItReturns() {
    place("a1", "a2", "b1", "b2", "c1", "c2");
    Layout before = layout();
    List.of("a1", "a2").forEach(worker -> sessions.get(worker).close());

    pass(GRACE.multipliedBy(3));
    join("a1");
    pass(GRACE.dividedBy(2));
    assertThat(layout().rangesByWorker()).isEqualTo(before.rangesByWorker());

    pass(GRACE);
    assertThat(layout().workers()).doesNotContain("a2");
    assertThat(isWhole()).isTrue();
  }

  @Test
  void testLostZoneIsRebuiltAfterTenGracePeriods() {
    loseAZoneWithFreeBytes(2001);

    pass(GRACE.multipliedBy(10).minus(STEP));
    assertThat(layout().workers()).contains("a1", "a2");

    pass(GRACE.dividedBy(2));
    assertThat(layout().workers()).doesNotContain("a1", "a2");
    assertThat(isWhole()).isTrue();
  }

  @Test
  void testLostZoneIsRebuiltOnlyOnceTheOthersHaveRoom() {
    loseAZoneWithFreeBytes(1999);

    pass(GRACE.multipliedBy(12));
    assertThat(layout().workers()).contains("a1", "a2");

    join("d1");
    pass(GRACE.multipliedBy(2));
    assertThat(layout().workers()).doesNotContain("a1", "a2");
    assertThat(isWhole()).isTrue();
  }

  @Test
  void testHistoryGivesWayOnlyWhenTwoReplicasAreFull() {
    storedBytes = 1000;
    place("a", "b", "c");
    LogTrimmer trimmer = new LogTrimmer(catalog, fanOut, _ -> {}, nanos::get);

    for (String worker : List.of("a", "b")) {
      full.add(worker);
      pass(STEP);
      trimmer.step();
      assertThat(trimmer.takeShortage()).isEqualTo(full.size() > 1);
    }
  }

  @Test
  void testPartInALayerIsNotInDoubtAfterAForcedRecovery() {
    place("a", "b", "c");
    List<Long> parts;
    try (Lease _ = loader.openLoad(null)) {
      parts = List.of(loader.newId(), loader.newId());
      loader.acceptLoss();
    }
    partsInLayers.add(parts.getFirst());

    pass(STEP.multipliedBy(2));

    assertThat(parts)
        .filteredOn(loader.retention().skippedIds()::contains)
        .containsExactly(parts.getLast());
  }

  private void loseAZoneWithFreeBytes(long free) {
    storedBytes = 1000;
    freeBytes = free;
    place("a1", "a2", "b1", "b2", "c1", "c2");
    List.of("a1", "a2").forEach(worker -> sessions.get(worker).close());
  }

  @Test
  void testLastReplicaIsRepairedWhileAZoneIsLost() {
    place("a1", "a2", "b1", "b2", "c1", "c2");
    List.of("a1", "a2").forEach(worker -> sessions.get(worker).close());
    pass(GRACE.multipliedBy(2));
    sessions.get("b1").close();

    pass(STEP.multipliedBy(2));

    assertThat(fewestHealthyReplicas()).isEqualTo(2);
  }

  @Test
  void testStaggeredRestartOfAllWorkersMovesNothing() {
    place("a", "b", "c", "d", "e", "f");
    Layout before = layout();
    sessions.values().forEach(Catalog::close);
    for (String worker : before.workers()) {
      pass(STEP);
      Map<Long, KeyRanges> disk = disks.get(worker);
      join(worker);
      disks.put(worker, disk);
      assertThat(layout().rangesByWorker()).isEqualTo(before.rangesByWorker());
    }
  }

  @Test
  void nobodyIsBlamedForRowsThatAllHaveLost() {
    place("a", "b", "c", "d");
    disks.values().forEach(Map::clear);

    pass(GRACE.multipliedBy(3));

    assertThat(layout().workers()).hasSize(4);
  }

  @Test
  void aSecondWorkerIsAReplicaBeforeItHasAnyRows() {
    place("a");
    join("b");
    unableToFetch.add("b");

    pass(STEP.multipliedBy(2));

    assertThat(layout().tiles())
        .extracting(Tile::replicas)
        .allSatisfy(replicas -> assertThat(replicas).containsExactlyInAnyOrder("a", "b"));
    unableToFetch.clear();
    pass(STEP.multipliedBy(2));
    assertThat(isWhole()).isTrue();
  }

  @Test
  void aMoveGetsPastLoadsThatAlwaysCommitFirst() {
    place("a", "b", "c");
    join("d");
    overtakeEveryCommit();

    assertThat(reconciler.rebalance()).isTrue();
  }

  /** Like real loads, these give way to a claim. */
  private void overtakeEveryCommit() {
    Lease write = loader.openWrite();
    connection.setFaults(
        () -> {
          if (loader.note("claimed-right-of-way").orElse(0L) == 0) {
            loader.update(
                write,
                base ->
                    new CatalogChange(
                        new Snapshot(base.version() + 1, base.tables(), base.layout())));
          }
          return MemoryEnsemble.Fault.NONE;
        });
  }

  private void place(String... workers) {
    Arrays.stream(workers).forEach(this::join);
    reconciler.rebalance();
    load(1L << 28);
    assertThat(reconciler.rebalance()).isTrue();
    assertThat(layout().workers()).containsExactlyInAnyOrder(workers);
  }

  /** Leaves a thread in the controller's loop. The copies arrive, but their calls do not return. */
  private void beginSlowDrain() {
    place("a", "b", "c", "d", "e");
    pass(STEP);
    throttled.clear();
    throttledCopiesMayEnd = new CountDownLatch(1);
    catalog.members().setDraining("e", true);
    Thread.startVirtualThread(
        () -> {
          while (!stopped) {
            step();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
          }
        });
    await(() -> !throttled.isEmpty());
  }

  private void step() {
    try {
      reconciler.step();
    } catch (SqlException _) {
      // The next step looks afresh.
    }
  }

  private void pass(Duration time) {
    for (long step = 0; step < time.dividedBy(STEP); step++) {
      nanos.addAndGet(STEP.toNanos());
      repairer.step();
      reconciler.step();
    }
  }

  private void await(BooleanSupplier condition) {
    long began = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - began)).as("the wait").isLessThan(GIVE_UP);
      nanos.addAndGet(STEP.toNanos());
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  /** The first letter of a worker's name is its failure domain. */
  private void join(String name) {
    disks.put(name, new ConcurrentHashMap<>());
    sessions.put(name, new Catalog(ensemble.connect()));
    sessions
        .get(name)
        .members()
        .join(new Registration(name, Member.Role.WORKER, name, name.substring(0, 1), 1));
  }

  private void load(long rows) {
    try (Lease write = loader.openWrite()) {
      Part part = new Part(loader.newId(), false, rows, KeyRanges.ALL, GeometrySummary.NONE);
      layout().rangesByWorker().forEach((worker, keys) -> disks.get(worker).put(part.id(), keys));

      loader.update(
          write,
          base ->
              new CatalogChange(
                  base.withTable(
                      base.table(0)
                          .orElse(new Table(0, "t", List.of(), List.of()))
                          .withPending(List.of(part)))));
    }
  }

  private static Sample evenRows() {
    int count = 4096;
    double[] weights = new double[count];
    Arrays.fill(weights, 100);
    long[] keys = LongStream.range(0, count).map(at -> at * (Grid.KEY_LIMIT / count)).toArray();
    return new Sample(keys, weights, List.of());
  }

  private Layout layout() {
    return loader.latest().layout();
  }

  private boolean isWhole() {
    return fewestHealthyReplicas() == Math.min(3, layout().workers().size());
  }

  private int fewestHealthyReplicas() {
    Snapshot now = loader.latest();
    ReplicaReports reports = new WorkerFanOut(loader.members(), this).reports();
    return Arrays.stream(reports.healthyReplicas(now.layout(), now.logs())).min().orElseThrow();
  }

  @Override
  public Inventory inventory(String worker, long version) {
    if (version > 0 && silentInMoves.contains(worker)) {
      throw new SqlException(SqlState.UNAVAILABLE, "no answer");
    }
    return new Inventory(
        1,
        storedBytes,
        disks.get(worker),
        Map.of(),
        new LayerReport(Map.of(), Map.of(), partsInLayers, Map.of(), full.contains(worker)),
        freeBytes);
  }

  @Override
  public void copy(String worker, List<Copy> copies, long bytesPerSecond) {
    if (!unableToFetch.contains(worker)) {
      copies.forEach(
          copy ->
              copy.log()
                  .listedParts()
                  .forEach(
                      part -> disks.get(worker).merge(part.id(), copy.ranges(), KeyRanges::union)));
    }
    if (bytesPerSecond < CopyRate.REBUILD.bytesPerSecond()) {
      throttled.add(worker);
      Uninterruptibles.awaitUninterruptibly(throttledCopiesMayEnd);
    }
  }

  @Override
  public void checkpoint(String worker, Checkpoints order) {
    throw new AssertionError("no log is trimmed");
  }

  @Override
  public void discard(String worker, Discard order) {
    Map<Long, KeyRanges> disk = disks.get(worker);

    disk.keySet().removeAll(order.deleted());
  }
}
