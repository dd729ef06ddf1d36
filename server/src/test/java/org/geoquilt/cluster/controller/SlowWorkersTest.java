package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What holds up a move in a large cluster, where some worker is always slow. Disks are maps. */
@Timeout(180)
@Tag("slow")
class SlowWorkersTest {
  private static final List<String> OLD = List.of("a", "b", "c");

  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final Disks disks = new Disks();
  private final WorkerFanOut fanOut = new WorkerFanOut(catalog.members(), disks);
  private final Lease term = catalog.tryLead("controller").orElseThrow();

  private static final class Disks implements Replicas {
    final Map<String, Map<Long, KeyRanges>> coverage = new ConcurrentHashMap<>();
    final CountDownLatch discardsMayEnd = new CountDownLatch(1);
    volatile Duration fetchTime = Duration.ZERO;
    volatile Runnable beforeReportOfA = () -> {};

    void add(String worker, long part, KeyRanges ranges) {
      coverage.get(worker).merge(part, ranges, KeyRanges::union);
    }

    @Override
    public Inventory inventory(String worker, long version) {
      if (worker.equals("a")) {
        beforeReportOfA.run();
      }
      return new Inventory(1, 0, coverage.get(worker));
    }

    @Override
    public void copy(String worker, List<Copy> copies, long bytesPerSecond) {
      Uninterruptibles.sleepUninterruptibly(fetchTime);
      copies.forEach(
          copy -> copy.log().listedParts().forEach(part -> add(worker, part.id(), copy.ranges())));
    }

    @Override
    public void checkpoint(String worker, Checkpoints order) {
      throw new AssertionError("no log is trimmed");
    }

    @Override
    public void discard(String worker, Discard discard) {
      Uninterruptibles.awaitUninterruptibly(discardsMayEnd);
    }
  }

  @BeforeEach
  void placeOneTileOnThreeOfFiveWorkers() {
    for (String name : List.of("a", "b", "c", "d", "e")) {
      catalog.members().join(new Registration(name, Member.Role.WORKER, name, name, 1));
      disks.coverage.put(name, new ConcurrentHashMap<>());
    }
    update(empty -> empty.withLayout(on(OLD)));
    load();
  }

  @Test
  void aMoveThatIsSlowToCatchUpStillGetsPastSteadyLoads() {
    disks.fetchTime = Duration.ofMillis(2500);
    AtomicBoolean moved = new AtomicBoolean();
    CompletableFuture<Void> loads =
        CompletableFuture.runAsync(
            () -> {
              while (!moved.get()) {

                load();
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
              }
            },
            Thread::startVirtualThread);
    try {
      Layout target = on(List.of("a", "d", "e"));
      assertThat(reconciler((_, _) -> Sample.NONE).mover().move(target, CopyRate.UNLIMITED))
          .isTrue();
    } finally {
      moved.set(true);
      loads.join();
    }
  }

  @Test
  void aMoveDoesNotWaitForGarbageCollection() {
    disks.add("d", catalog.latest().listedParts().getFirst().id(), KeyRanges.ALL);
    Reconciler reconciler = reconciler((_, _) -> Sample.NONE);

    reconciler.step();

    assertThat(reconciler.rebalance()).isTrue();
    disks.discardsMayEnd.countDown();
  }

  @Test
  void aMoveDoesNotNeedEveryWorkersSurvey() {
    Reconciler reconciler =
        reconciler(
            (worker, _) -> {
              if (worker.equals("a")) {
                throw new SqlException(SqlState.UNAVAILABLE, "a lost its link");
              }
              return new Sample(new long[] {0}, new double[] {500}, List.of());
            });

    assertThat(reconciler.rebalance()).isTrue();
    assertThat(catalog.latest().layout().weight()).isEqualTo(500);
  }

  @Test
  void testCutoverDoesNotCountOnALoadThatARestartedReplicaHasLost() {
    restart("c");
    AtomicBoolean struck = new AtomicBoolean();
    disks.beforeReportOfA =
        () -> {
          if (!struck.get()) {
            load();
          }
          if (catalog.latest().layout().workers().size() == 5 && !struck.getAndSet(true)) {
            // All but e have synced that load, and then d loses its disk.
            disks.coverage.get("e").remove(catalog.latest().listedParts().getLast().id());
            disks.coverage.get("d").clear();
            restart("d");
          }
        };

    reconciler((_, _) -> Sample.NONE).mover().move(on(List.of("a", "d", "e")), CopyRate.UNLIMITED);

    assertThat(struck).isTrue();
    long last = catalog.latest().listedParts().getLast().id();
    assertThat(catalog.latest().layout().workers())
        .filteredOn(worker -> disks.coverage.get(worker).containsKey(last))
        .hasSizeGreaterThanOrEqualTo(2);
  }

  /** Its reports, which still name the first incarnation, no longer count. */
  private void restart(String worker) {
    catalog.members().join(new Registration(worker, Member.Role.WORKER, worker, worker, 2));
  }

  private Reconciler reconciler(BiFunction<String, WeightSurvey.Request, Sample> surveys) {
    FailureDetector detector =
        new FailureDetector(catalog.members(), fanOut, Duration.ZERO, System::nanoTime);
    return new Reconciler(
        catalog,
        term,
        fanOut,
        surveys,
        detector,
        () -> 0,
        Thread::startVirtualThread,
        System::nanoTime);
  }

  /** Reaches the replicas of the layout on which it commits, and never gives way to a move. */
  private void load() {
    Part part = new Part(catalog.newId(), false, 1, KeyRanges.ALL, GeometrySummary.NONE);
    update(
        base -> {
          base.layout().workers().forEach(worker -> disks.add(worker, part.id(), KeyRanges.ALL));
          return base.withTable(
              base.table(0)
                  .orElse(new Table(0, "t", List.of(), List.of()))
                  .withPending(List.of(part)));
        });
  }

  private void update(UnaryOperator<Snapshot> change) {
    catalog.update(term, base -> new CatalogChange(change.apply(base)));
  }

  private static Layout on(List<String> replicas) {
    return new Layout(List.of(new Tile(Cell.ROOT, 1, replicas)));
  }
}
