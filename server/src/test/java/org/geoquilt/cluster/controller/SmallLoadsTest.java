package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas;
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
import org.junit.jupiter.api.Test;

/** Whom the controller calls after a load into one tile. */
class SmallLoadsTest implements Replicas {
  private static final List<String> NEAR = List.of("a", "b", "c");
  private static final List<String> FAR = List.of("d", "e", "f");
  private static final KeyRanges ONE_TILE = KeyRanges.of(Cell.ROOT.children().getFirst());

  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final WorkerFanOut fanOut = new WorkerFanOut(catalog.members(), this);
  private final Lease term = catalog.tryLead("controller").orElseThrow();
  private final Map<String, Map<Long, KeyRanges>> disks = new ConcurrentHashMap<>();
  private final Set<String> called = ConcurrentHashMap.newKeySet();
  private final List<Part> parts = new ArrayList<>();
  private long nanos;

  @BeforeEach
  void placeHalfOfTheTilesOnEachThreeWorkers() {
    List<Tile> tiles = new ArrayList<>();
    for (Cell cell : Cell.ROOT.children()) {
      tiles.add(new Tile(cell, 1, tiles.size() < 2 ? NEAR : FAR));
    }
    place(new Layout(tiles));
  }

  private void place(Layout layout) {
    for (String name : layout.workers()) {
      catalog.members().join(new Registration(name, Member.Role.WORKER, name, name, 1));
      disks.put(name, new ConcurrentHashMap<>());
    }
    catalog.update(term, empty -> new CatalogChange(empty.withLayout(layout)));
    load(1L << 28, KeyRanges.ALL, disks.keySet());
  }

  @Test
  void theReplicaThatMissedItIsRepairedAndNoOtherWorkerIsAsked() {
    Repairer repairer = new Repairer(catalog, fanOut, Runnable::run, () -> nanos);
    repairer.step();
    load(1, ONE_TILE, List.of("a", "b"));
    repairer.step();
    assertThat(called).containsExactlyInAnyOrderElementsOf(NEAR);
    assertThat(disks.get("c")).containsKey(parts.getLast().id());
  }

  @Test
  void testManyWorkersAreNotAskedAfterEveryCommit() {
    List<Tile> tiles = new ArrayList<>();
    for (Cell quarter : Cell.ROOT.children()) {
      for (Cell cell : quarter.children()) {
        int group = tiles.size();
        tiles.add(new Tile(cell, 1, NEAR.stream().map(name -> name + group).toList()));
      }
    }
    place(new Layout(tiles));
    Repairer repairer = new Repairer(catalog, fanOut, Runnable::run, () -> nanos);
    repairer.step();
    load(1, KeyRanges.ALL, disks.keySet());
    repairer.step();

    load(1, ONE_TILE, List.of("a0", "b0"));
    repairer.step();
    assertThat(called).isEmpty();

    nanos += Duration.ofMillis(250).toNanos();
    repairer.step();
    assertThat(disks.get("c0")).containsKey(parts.getLast().id());
  }

  @Test
  void rowsAreWeighedAgainOnlyWhenEnoughHaveComeSinceTheLastTime() {
    Set<String> surveyed = ConcurrentHashMap.newKeySet();
    Reconciler reconciler =
        new Reconciler(
            catalog,
            term,
            fanOut,
            (worker, _) -> {
              surveyed.add(worker);
              return Sample.NONE;
            },
            new FailureDetector(catalog.members(), fanOut, Duration.ZERO, () -> nanos),
            () -> 0,
            Runnable::run,
            () -> nanos);
    stepTwice(reconciler);
    surveyed.clear();
    load(30_000, ONE_TILE, disks.keySet());
    stepTwice(reconciler);
    assertThat(surveyed).isEmpty();
    load(30_000, ONE_TILE, disks.keySet());
    stepTwice(reconciler);
    assertThat(surveyed).isNotEmpty();
  }

  private void stepTwice(Reconciler reconciler) {
    reconciler.step();
    nanos += Duration.ofMinutes(1).toNanos();
    reconciler.step();
  }

  private void load(long rows, KeyRanges footprint, Iterable<String> onto) {
    Part part = new Part(catalog.newId(), false, rows, footprint, GeometrySummary.NONE);
    onto.forEach(worker -> disks.get(worker).put(part.id(), footprint));
    parts.add(part);

    catalog.update(
        term,
        base ->
            new CatalogChange(
                base.withTable(
                    base.table(0)
                        .orElse(new Table(0, "t", List.of(), List.of()))
                        .withPending(List.of(part)))));
    called.clear();
  }

  @Override
  public Inventory inventory(String worker, long version) {
    called.add(worker);
    return new Inventory(1, 0, disks.get(worker));
  }

  @Override
  public void copy(String worker, List<Copy> copies, long bytesPerSecond) {
    called.add(worker);
    copies.forEach(
        copy ->
            copy.log()
                .listedParts()
                .forEach(
                    part -> disks.get(worker).merge(part.id(), copy.ranges(), KeyRanges::union)));
  }

  @Override
  public void checkpoint(String worker, Checkpoints order) {
    throw new AssertionError("no log is trimmed");
  }

  @Override
  public void discard(String worker, Discard discard) {}
}
