package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One tile moves from worker c to worker d, while a load commits after each copy. */
class JointCutoverTest implements Replicas {
  private static final Layout BEFORE = on("a", "b", "c");
  private static final Layout AFTER = on("a", "b", "d");

  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final Map<String, Set<Long>> parts = new ConcurrentHashMap<>();
  private final Map<String, Long> incarnations = new ConcurrentHashMap<>();
  private final WorkerFanOut fanOut = new WorkerFanOut(catalog.members(), this);
  private final Map<String, KeyRanges> warmUps = new ConcurrentHashMap<>();
  private boolean losesDisk;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testCutoverDoesNotCountALoadThatARestartedWorkerHadSynced(boolean restarts) {
    losesDisk = restarts;
    TileMover mover = moverAfterALoadOn("a", "b", "c");

    boolean moved = mover.move(AFTER, CopyRate.UNLIMITED);

    assertThat(fanOut.reports().healthyReplicas(catalog.latest())).containsExactly(2);
    assertThat(moved).isEqualTo(!restarts);
  }

  /** Worker b only catches up, and worker c gives a quarter of the tile to worker d. */
  @Test
  void testJustTheWorkersWhoseKeysChangeWarmUpAndForTheirFutureKeys() {
    TileMover mover = moverAfterALoadOn("a", "c");
    Layout target =
        new Layout(
            IntStream.range(0, 4)
                .mapToObj(
                    at -> new Tile(Cell.ROOT.child(at), 1, List.of("a", "b", at == 0 ? "d" : "c")))
                .toList());

    mover.move(target, CopyRate.REBUILD);

    KeyRanges moved = KeyRanges.of(Cell.ROOT.child(0));
    assertThat(warmUps)
        .isEqualTo(
            Map.of(
                "b",
                KeyRanges.NONE,
                "c",
                BEFORE.rangesByWorker().get("c").minus(moved),
                "d",
                moved));
  }

  private TileMover moverAfterALoadOn(String... reached) {
    List.of("a", "b", "c", "d").forEach(this::start);
    load(List.of(reached));
    FailureDetector detector =
        new FailureDetector(catalog.members(), fanOut, Duration.ofDays(1), () -> 0);
    return new TileMover(
        catalog, catalog.tryLead("controller").orElseThrow(), fanOut, detector, _ -> {});
  }

  @Override
  public void copy(
      String worker,
      List<Copy> copies,
      long bytesPerSecond,
      KeyRanges keysAfter,
      Runnable fetched) {
    if (bytesPerSecond < Long.MAX_VALUE) {
      warmUps.put(worker, keysAfter);
    }
    copy(worker, copies, bytesPerSecond);
  }

  @Override
  public void copy(String worker, List<Copy> copies, long bytesPerSecond) {
    if (Cutover.isShared(catalog.latest().layout().tiles().getFirst())) {
      load(List.of("a", "c", "d"));
      if (losesDisk) {
        start("d");
      }
    } else {
      // A repair has caught b up.
      parts.get("b").addAll(parts.get("a"));
      load(List.of("a", "b", "c"));
    }
    copies.forEach(
        copy -> copy.log().listedParts().forEach(part -> parts.get(worker).add(part.id())));
  }

  /** Starts a worker with an empty disk. */
  private void start(String worker) {
    parts.put(worker, ConcurrentHashMap.newKeySet());
    long incarnation = incarnations.merge(worker, 1L, Long::sum);
    catalog
        .members()
        .join(new Registration(worker, Member.Role.WORKER, worker, worker, incarnation));
  }

  private void load(List<String> reached) {
    Part part = new Part(catalog.newId(), false, 1, KeyRanges.ALL, GeometrySummary.NONE);
    reached.forEach(worker -> parts.get(worker).add(part.id()));
    try (Lease write = catalog.openWrite()) {
      catalog.update(
          write,
          base ->
              new CatalogChange(
                  base.table(0)
                      .map(table -> base.withTable(table.withPending(List.of(part))))
                      .orElse(
                          base.withLayout(BEFORE)
                              .withTable(new Table(0, "t", List.of(), List.of(part))))));
    }
  }

  private static Layout on(String... workers) {
    return new Layout(List.of(new Tile(Cell.ROOT, 1, List.of(workers))));
  }

  @Override
  public Inventory inventory(String worker, long version) {
    return new Inventory(
        incarnations.get(worker), 0, Maps.toMap(parts.get(worker), _ -> KeyRanges.ALL));
  }

  @Override
  public void checkpoint(String worker, Checkpoints order) {
    throw new AssertionError("a move orders no checkpoint");
  }

  @Override
  public void discard(String worker, Discard order) {
    throw new AssertionError("a move discards nothing");
  }
}
