package org.geoquilt.cluster.write;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.Placement;

/** The rule by which a load is saved, apart from how the answers were got. */
final class WriteQuorum {
  /** Two of three: any single loss leaves one durable copy. */
  private static final int WRITE_QUORUM = 2;

  private WriteQuorum() {}

  /** How many replicas must sync a load. Only a cluster of one worker makes do with one. */
  static int needed(int workers) {
    return Math.clamp(workers, 1, WRITE_QUORUM);
  }

  /** The first tile where fewer than {@code needed} of its replicas have its share of the keys. */
  static Optional<Tile> shortfall(
      Layout layout, KeyRanges keys, int needed, Function<String, KeyRanges> has) {
    Map<String, KeyRanges> lacking = new HashMap<>();
    for (Tile tile : layout.touching(keys)) {
      int complete = 0;
      for (String worker : tile.replicas()) {
        KeyRanges lacked = lacking.computeIfAbsent(worker, name -> keys.minus(has.apply(name)));
        complete += lacked.intersects(tile.cell()) ? 0 : 1;
      }
      // A tile that is changing hands lists both sets of replicas, and needs a quorum of each.
      boolean isShared = needed > 1 && tile.replicas().size() > Placement.REPLICAS;
      if (complete < (isShared ? tile.replicas().size() - 1 : needed)) {
        return Optional.of(tile);
      }
    }
    return Optional.empty();
  }
}
