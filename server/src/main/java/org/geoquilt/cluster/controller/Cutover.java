package org.geoquilt.cluster.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.Part;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.Placement;

/**
 * The cutover of a live migration: decides how much of a wanted change to the catalog is safe,
 * given what the workers hold.
 */
final class Cutover {
  /** Two of three: any single crash leaves one durable copy. */
  private static final int QUORUM = 2;

  private Cutover() {}

  /**
   * The target's tiles wherever they are ready, and the current ones elsewhere. A tile is ready if
   * it stays on the same workers, or if a quorum of its new replicas, and no fewer than of its old
   * ones, hold every part. So one lost tile holds up no other.
   */
  static Layout towards(Layout current, Layout target, List<Part> parts, ReplicaReports reports) {
    int[] healthyNow = reports.healthyReplicas(current, parts);
    int[] healthyThen = reports.healthyReplicas(target, parts);
    return mixed(
        current,
        target,
        (old, fresh) ->
            !ready(
                current.tiles().get(old),
                healthyNow[old],
                target.tiles().get(fresh),
                healthyThen[fresh]),
        false);
  }

  /** The target's tiles wherever a current one is on one of these workers, and no other change. */
  static Layout without(Set<String> workers, Layout current, Layout target) {
    return mixed(
        current,
        target,
        (old, _) -> !Collections.disjoint(current.tiles().get(old).replicas(), workers),
        true);
  }

  /**
   * Gives a tile with one replica the target's as well, before they have any rows. No copy is given
   * up, and loads, which need two replicas once there are two workers, need not wait for the move.
   */
  static Layout widened(Layout current, Layout target) {
    List<Tile> tiles = new ArrayList<>();
    for (Tile tile : current.tiles()) {
      List<String> next = target.tiles().get(target.indexOf(tile.cell().firstKey())).replicas();
      Stream<String> both = Stream.concat(tile.replicas().stream(), next.stream()).distinct();
      tiles.add(
          tile.replicas().size() == 1
              ? tile.withReplicas(both.limit(Placement.REPLICAS).toList())
              : tile);
    }
    return new Layout(tiles);
  }

  /**
   * Takes each cell from one of two layouts.
   *
   * @param marks given the positions of a current tile and a target's tile that overlap
   * @param markedMove whether the target's tiles are taken where any pair is marked, or where none
   */
  private static Layout mixed(
      Layout current, Layout target, BiPredicate<Integer, Integer> marks, boolean markedMove) {
    List<Tile> tiles = new ArrayList<>();
    int nextOld = 0;
    int nextNew = 0;
    while (nextOld < current.tiles().size()) {
      // Of two cells that start together, one holds the other. That one cuts over whole, or not at
      // all.
      long endKey =
          Math.max(
              current.tiles().get(nextOld).cell().endKey(),
              target.tiles().get(nextNew).cell().endKey());
      int endOld = current.indexOf(endKey - 1) + 1;
      int endNew = target.indexOf(endKey - 1) + 1;
      boolean marked = false;
      for (int old = nextOld; old < endOld; old++) {
        for (int fresh = nextNew; fresh < endNew; fresh++) {
          marked |= marks.test(old, fresh);
        }
      }
      tiles.addAll(
          marked == markedMove
              ? target.tiles().subList(nextNew, endNew)
              : current.tiles().subList(nextOld, endOld));
      nextOld = endOld;
      nextNew = endNew;
    }
    return new Layout(tiles);
  }

  private static boolean ready(Tile old, int healthyNow, Tile fresh, int healthyThen) {
    return Set.copyOf(old.replicas()).equals(Set.copyOf(fresh.replicas()))
        || healthyThen >= Math.min(fresh.replicas().size(), Math.max(QUORUM, healthyNow));
  }

  /** Whether a part may enter the catalog: a quorum holds it in every tile that it reaches. */
  static boolean admits(Layout layout, Part part, ReplicaReports reports) {
    int[] healthy = reports.healthyReplicas(layout, List.of(part));
    return layout.touching(part.footprint()).stream()
        .allMatch(
            tile ->
                healthy[layout.indexOf(tile.cell().firstKey())]
                    >= Math.clamp(tile.replicas().size(), 1, QUORUM));
  }
}
