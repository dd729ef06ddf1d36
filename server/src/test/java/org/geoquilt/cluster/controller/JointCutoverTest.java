package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One tile moves from worker c to worker d, while a load commits after each copy. */
class JointCutoverTest implements Replicas {
  private static final Layout BEFORE = on("a", "b", "c");
  private static final Layout AFTER = on("a", "b", "d");

  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final Map<String, Set<Long>> parts = new ConcurrentHashMap<>();
  private final Map<String, Long> incarnations = new ConcurrentHashMap<>();
  private boolean losesDisk;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testCutoverDoesNotCountALoadThatARestartedWorkerHadSynced(boolean restarts) {
    losesDisk = restarts;
    List.of("a", "b", "c", "d").forEach(this::start);
    load(List.of("a", "b", "c"));
    WorkerFanOut fanOut = new WorkerFanOut(catalog.members(), this);
    FailureDetector detector =
        new FailureDetector(catalog.members(), fanOut, Duration.ofDays(1), () -> 0);
    TileMover mover =
        new TileMover(
            catalog, catalog.tryLead("controller").orElseThrow(), fanOut, detector, _ -> {});

    boolean moved = mover.move(AFTER, CopyRate.UNLIMITED);

    assertThat(fanOut.reports().healthyReplicas(catalog.latest())).containsExactly(2);
    assertThat(moved).isEqualTo(!restarts);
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
