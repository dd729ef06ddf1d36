package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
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

/**
 * A tile is split while it moves from worker c to worker d, which keeps losing its disk. Meanwhile
 * loads reach another two of the old replicas in each of the small tiles.
 */
class AbandonedSplitTest implements Replicas {
  private static final Layout WHOLE =
      new Layout(List.of(new Tile(Cell.ROOT, 4, List.of("a", "b", "c"))));
  private static final Layout SPLIT =
      new Layout(
          IntStream.range(0, 4)
              .mapToObj(i -> new Tile(Cell.ROOT.child(i), 1, List.of("a", "b", "d")))
              .toList());

  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final Map<String, Map<Long, KeyRanges>> parts = new ConcurrentHashMap<>();
  private final Map<String, Long> incarnations = new ConcurrentHashMap<>();

  @Test
  void testCutoverThatIsGivenUpLeavesTwoWholeReplicasOfEachTile() {
    List.of("a", "b", "c", "d").forEach(this::start);
    load(1, List.of("a", "b", "c"));
    WorkerFanOut fanOut = new WorkerFanOut(catalog.members(), this);
    FailureDetector detector =
        new FailureDetector(catalog.members(), fanOut, Duration.ofDays(1), () -> 0);
    Lease term = catalog.tryLead("controller").orElseThrow();

    boolean moved =
        new TileMover(catalog, term, fanOut, detector, _ -> {}).move(SPLIT, CopyRate.UNLIMITED);

    assertThat(moved).isFalse();
    assertThat(IntStream.of(fanOut.reports().healthyReplicas(catalog.latest())))
        .allMatch(whole -> whole >= 2);
  }

  @Override
  public synchronized void copy(String worker, List<Copy> copies, long bytesPerSecond) {
    if (catalog.latest().layout().tiles().stream().anyMatch(Cutover::isShared)) {
      load(0, List.of("a", "b", "d"));
      load(1, List.of("a", "c", "d"));
      start("d");
    } else {
      // A repair has caught the old replicas up.
      List.of("b", "c").forEach(old -> parts.get(old).putAll(parts.get("a")));
      load(1, List.of("a", "b", "c"));
    }
    copies.stream()
        .flatMap(copy -> copy.log().listedParts())
        .forEach(part -> parts.get(worker).put(part.id(), KeyRanges.ALL));
  }

  /** Starts a worker with an empty disk. */
  private void start(String worker) {
    parts.put(worker, new ConcurrentHashMap<>());
    long incarnation = incarnations.merge(worker, 1L, Long::sum);
    catalog
        .members()
        .join(new Registration(worker, Member.Role.WORKER, worker, worker, incarnation));
  }

  private void load(int quarter, List<String> reached) {
    KeyRanges keys = KeyRanges.of(Cell.ROOT.child(quarter));
    Part part = new Part(catalog.newId(), false, 1, keys, GeometrySummary.NONE);
    reached.forEach(worker -> parts.get(worker).put(part.id(), KeyRanges.ALL));
    try (Lease write = catalog.openWrite()) {
      catalog.update(
          write,
          base ->
              new CatalogChange(
                  base.table(0)
                      .map(table -> base.withTable(table.withPending(List.of(part))))
                      .orElse(
                          base.withLayout(WHOLE)
                              .withTable(new Table(0, "t", List.of(), List.of(part))))));
    }
  }

  @Override
  public Inventory inventory(String worker, long version) {
    return new Inventory(incarnations.get(worker), 0, Map.copyOf(parts.get(worker)));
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
