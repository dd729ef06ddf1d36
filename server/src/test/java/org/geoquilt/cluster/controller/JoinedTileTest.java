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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Four tiles on the same three workers are joined, while loads reach another two of the workers in
 * each tile.
 */
class JoinedTileTest implements Replicas {
  private static final List<String> WORKERS = List.of("a", "b", "c");
  private static final Layout SMALL =
      new Layout(
          IntStream.range(0, 4).mapToObj(i -> new Tile(Cell.ROOT.child(i), 1, WORKERS)).toList());
  private static final Layout JOINED = new Layout(List.of(new Tile(Cell.ROOT, 4, WORKERS)));

  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final Map<String, Map<Long, KeyRanges>> parts = new ConcurrentHashMap<>();
  private int racesLeft;

  /** With endless races the tiles stay apart, which is no failure of the move. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, Integer.MAX_VALUE})
  void testJoinedTileHasTwoWholeReplicas(int races) {
    for (String worker : WORKERS) {
      parts.put(worker, new ConcurrentHashMap<>());
      catalog.members().join(new Registration(worker, Member.Role.WORKER, worker, worker, 1));
    }
    loadUnevenly();
    racesLeft = races;
    WorkerFanOut fanOut = new WorkerFanOut(catalog.members(), this);
    FailureDetector detector =
        new FailureDetector(catalog.members(), fanOut, Duration.ofDays(1), () -> 0);
    Lease term = catalog.tryLead("controller").orElseThrow();

    assertThat(
            new TileMover(catalog, term, fanOut, detector, _ -> {})
                .move(JOINED, CopyRate.UNLIMITED))
        .isTrue();

    assertThat(IntStream.of(fanOut.reports().healthyReplicas(catalog.latest())))
        .allMatch(whole -> whole >= 2);
    if (races <= 2) {
      assertThat(catalog.latest().layout()).isEqualTo(JOINED);
    }
  }

  /** Two loads commit beside each round of copies. */
  @Override
  public synchronized void copy(String worker, List<Copy> copies, long bytesPerSecond) {
    copies.stream()
        .flatMap(copy -> copy.log().listedParts())
        .forEach(part -> parts.get(worker).put(part.id(), KeyRanges.ALL));
    if (worker.equals("b") && racesLeft-- > 0) {
      loadUnevenly();
    }
  }

  private void loadUnevenly() {
    load(0, List.of("a", "b"));
    load(1, List.of("a", "c"));
  }

  private void load(int tile, List<String> reached) {
    KeyRanges keys = KeyRanges.of(SMALL.tiles().get(tile).cell());
    Part part = new Part(catalog.newId(), false, 1, keys, GeometrySummary.NONE);
    reached.forEach(worker -> parts.get(worker).put(part.id(), KeyRanges.ALL));
    Table empty = new Table(0, "t", List.of(), List.of());
    try (Lease write = catalog.openWrite()) {
      catalog.update(
          write,
          base ->
              new CatalogChange(
                  base.withLayout(SMALL)
                      .withTable(base.table(0).orElse(empty).withPending(List.of(part)))));
    }
  }

  @Override
  public Inventory inventory(String worker, long version) {
    return new Inventory(1, 0, Map.copyOf(parts.get(worker)));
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
