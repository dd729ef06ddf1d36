package org.geoquilt.cluster.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Part;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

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
    List<Tile> tiles = new ArrayList<>();
    int nextOld = 0;
    int nextNew = 0;
    while (nextOld < healthyNow.length) {
      // Of two cells that start together, one holds the other. That one cuts over whole, or not at
      // all.
      long endKey =
          Math.max(
              current.tiles().get(nextOld).cell().endKey(),
              target.tiles().get(nextNew).cell().endKey());
      int endOld = current.indexOf(endKey - 1) + 1;
      int endNew = target.indexOf(endKey - 1) + 1;
      boolean ready = true;
      for (int old = nextOld; old < endOld; old++) {
        for (int fresh = nextNew; fresh < endNew; fresh++) {
          ready &=
              ready(
                  current.tiles().get(old),
                  healthyNow[old],
                  target.tiles().get(fresh),
                  healthyThen[fresh]);
        }
      }
      tiles.addAll(
          ready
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
