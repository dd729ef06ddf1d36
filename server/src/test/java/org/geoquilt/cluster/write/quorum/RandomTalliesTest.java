package org.geoquilt.cluster.write.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;

/** Compares the count of quorums with one that looks at every tile, replica and part. */
class RandomTalliesTest {
  private static final List<String> WORKERS = List.of("a", "b", "c", "d", "e");

  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());
  private final SplittableRandom random = new SplittableRandom(1);

  private record Receipt(String worker, Part part) {}

  @Test
  void testLoadIsSavedExactlyWhenEveryTouchedTileHasTwoWholeReplicas() {
    WORKERS.forEach(
        name -> catalog.members().join(new Registration(name, Member.Role.WORKER, name, name, 1)));
    int saved = 0;
    for (int round = 0; round < 2000; round++) {
      List<Part> parts =
          IntStream.range(0, random.nextInt(1, 4))
              .mapToObj(id -> new Part(id, false, 1, someKeys(), GeometrySummary.NONE))
              .toList();
      ReplicaTally tally = new ReplicaTally(catalog);
      Layout layout = someLayout();
      tally.look(layout);
      Map<Receipt, KeyRanges> synced = sync(tally, parts);
      List<StagedPart> load = parts.stream().<StagedPart>map(StagedPart.Stored::new).toList();

      for (Layout counted : List.of(layout, afterAMove(layout))) {
        boolean expected = counted.tiles().stream().allMatch(tile -> isSaved(tile, parts, synced));
        assertThat(tally.holders(load, counted).isPresent())
            .as("round " + round)
            .isEqualTo(expected);
        saved += expected ? 1 : 0;
      }
    }
    assertThat(saved).isBetween(500, 3500);
  }

  private static boolean isSaved(Tile tile, List<Part> parts, Map<Receipt, KeyRanges> synced) {
    int whole = 0;
    for (String worker : tile.replicas()) {
      boolean lacksAny =
          parts.stream()
              .map(part -> part.footprint().minus(synced.get(new Receipt(worker, part))))
              .anyMatch(lacking -> lacking.intersects(tile.cell()));
      whole += lacksAny ? 0 : 1;
    }
    return whole >= 2;
  }

  /** Most workers get exactly their shares, and the others any keys. */
  private Map<Receipt, KeyRanges> sync(ReplicaTally tally, List<Part> parts) {
    Map<Receipt, KeyRanges> synced = new HashMap<>();
    for (String worker : WORKERS) {
      Member member = catalog.members().named(worker).orElseThrow();
      ReplicaState state = tally.stateOf(worker);
      KeyRanges assigned = tally.layout().rangesByWorker().getOrDefault(worker, KeyRanges.NONE);
      for (Part part : parts) {
        KeyRanges keys = random.nextInt(5) > 0 ? state.share(part, assigned) : someKeys();
        ReplicaRequest copy = new ReplicaRequest.Copy(worker, part.ref(), keys, List.of());
        state.absorb(new ReplicaRequest.Done(copy, 1, keys), member, 0);
        synced.put(new Receipt(worker, part), keys);
      }
      ReplicaRequest probe = new ReplicaRequest.Probe(worker, List.of());
      state.absorb(new ReplicaRequest.Done(probe, 1, KeyRanges.ALL), member, 0);
    }
    return synced;
  }

  private static List<Cell> cells(int level) {
    return level == 0
        ? List.of(Cell.ROOT)
        : cells(level - 1).stream().flatMap(cell -> cell.children().stream()).toList();
  }

  private KeyRanges someKeys() {
    int odds = random.nextInt(2, 20);
    return KeyRanges.of(cells(3).stream().filter(_ -> random.nextInt(odds) == 0).toList());
  }

  private Tile someTile(Cell cell) {
    List<String> names = new ArrayList<>(WORKERS);
    Collections.shuffle(names, random);
    return new Tile(cell, 1, names.subList(0, 3));
  }

  private Layout someLayout() {
    return new Layout(cells(2).stream().map(this::someTile).toList());
  }

  private Layout afterAMove(Layout layout) {
    List<Tile> tiles = new ArrayList<>(layout.tiles());
    int moved = random.nextInt(tiles.size());
    tiles.set(moved, someTile(tiles.get(moved).cell()));
    return new Layout(tiles);
  }
}
