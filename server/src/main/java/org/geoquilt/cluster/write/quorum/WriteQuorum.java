package org.geoquilt.cluster.write.quorum;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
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

  /** A tile where fewer than {@code needed} of its replicas have its share of the sets' keys. */
  static Optional<Tile> shortfall(
      Layout layout, List<ReplicaSet> sets, int needed, Function<String, KeyRanges> has) {
    // A set of replicas is mostly complete as a whole, and then none of its tiles is looked at.
    return sets.stream()
        .filter(
            set -> !isMet(set.replicas(), needed, worker -> covers(has.apply(worker), set.keys())))
        .flatMap(set -> shortfall(layout, set.keys(), needed, has).stream())
        .findFirst();
  }

  private static Optional<Tile> shortfall(
      Layout layout, KeyRanges keys, int needed, Function<String, KeyRanges> has) {
    Map<String, KeyRanges> lacking = new HashMap<>();
    Function<String, KeyRanges> lacks =
        worker -> lacking.computeIfAbsent(worker, _ -> keys.minus(has.apply(worker)));
    return layout.touching(keys).stream()
        .filter(
            tile ->
                !isMet(
                    tile.replicas(),
                    needed,
                    worker -> !lacks.apply(worker).intersects(tile.cell())))
        .findFirst();
  }

  /**
   * Finds a tile at the sets' keys with fewer than {@code needed} whole replicas. Such a replica
   * has its share of those keys, and the committed rows of all the tile. The new replicas of a tile
   * that is changing hands do not count, since its cutover may yet be given up.
   */
  static Optional<Tile> wholeShortfall(
      Layout layout,
      List<ReplicaSet> sets,
      int needed,
      Function<String, KeyRanges> has,
      Function<String, KeyRanges> current) {
    Map<String, Boolean> upToDate = new HashMap<>();
    Predicate<String> isUpToDate =
        worker ->
            upToDate.computeIfAbsent(
                worker, _ -> covers(current.apply(worker), layout.rangesByWorker().get(worker)));
    for (ReplicaSet set : sets) {
      if (countOwners(
              set.replicas(), isUpToDate.and(worker -> covers(has.apply(worker), set.keys())))
          >= needed) {
        continue;
      }
      Map<String, KeyRanges> lacking =
          Maps.toMap(
              set.replicas(),
              worker ->
                  set.keys()
                      .minus(has.apply(worker))
                      .union(KeyRanges.ALL.minus(current.apply(worker))));
      for (Tile tile : layout.touching(set.keys())) {
        if (countOwners(tile.replicas(), worker -> !lacking.get(worker).intersects(tile.cell()))
            < needed) {
          return Optional.of(tile);
        }
      }
    }
    return Optional.empty();
  }

  private static long countOwners(List<String> replicas, Predicate<String> counts) {
    return replicas.stream().limit(Placement.REPLICAS).filter(counts).count();
  }

  /** A mirror mostly has exactly the keys of its set, which is much quicker to see. */
  static boolean covers(KeyRanges held, KeyRanges keys) {
    return held.equals(keys) || held.contains(keys);
  }

  static boolean isMet(List<String> replicas, int needed, Predicate<String> isComplete) {
    // A tile that is changing hands lists both sets of replicas, and needs a quorum of each.
    boolean isShared = needed > 1 && replicas.size() > Placement.REPLICAS;
    return replicas.stream().filter(isComplete).count()
        >= (isShared ? replicas.size() - 1 : needed);
  }
}
