package org.geoquilt.tiling.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Shard;

/**
 * Groups tiles into shards of about equal weight, twelve to a region. Each of the {@link
 * StripedSlices} is a shard by itself. A shard is given as the positions of its tiles.
 */
final class ShardCutter {
  private static final int SHARDS_PER_WORKER = 4;

  /** A shard is split above this multiple of the usual weight. */
  private static final double MOST_WEIGHT = 2;

  /** A shard below this multiple of the usual weight joins a neighbour on the same workers. */
  private static final double LEAST_WEIGHT = 0.3;

  private final AffinityGraph tiles;
  private final RStarSplit split;
  private final double usualWeight;

  ShardCutter(AffinityGraph tiles, int workers) {
    this.tiles = tiles;
    split = new RStarSplit(tiles);
    usualWeight = tiles.totalWeight() / workers / SHARDS_PER_WORKER;
  }

  /** Cuts some tiles into shards of the usual weight. */
  List<int[]> cut(int[] some, int leastShards) {
    List<int[]> shards = new ArrayList<>();
    int[] movable = Arrays.stream(some).filter(tiles::isMovable).toArray();
    if (movable.length > 0) {
      long wanted = Math.max(leastShards, Math.round(tiles.weight(movable) / usualWeight));
      shards.addAll(split.divide(movable, Math.clamp(wanted, 1, movable.length)));
    }
    Arrays.stream(some)
        .filter(tile -> !tiles.isMovable(tile))
        .forEach(slice -> shards.add(new int[] {slice}));
    return shards;
  }

  /**
   * The shards that a layout has, except that the heavy ones are split and the light ones merged.
   */
  List<int[]> lasting(Layout layout) {
    List<int[]> shards = new ArrayList<>();
    for (Shard shard : layout.shards()) {
      int[] own =
          layout.touching(shard.keys()).stream()
              .mapToInt(tile -> layout.indexOf(tile.cell().firstKey()))
              .toArray();
      boolean lasts =
          tiles.weight(own) <= MOST_WEIGHT * usualWeight
              && Arrays.stream(own).allMatch(tiles::isMovable);
      shards.addAll(lasts ? List.of(own) : cut(own, 1));
    }
    mergeLight(shards, layout);
    return shards;
  }

  private void mergeLight(List<int[]> shards, Layout layout) {
    int[] shardOf = tiles.numbered(shards);
    for (int shard = 0; shard < shards.size(); shard++) {
      int[] own = shards.get(shard);
      if (tiles.weight(own) >= LEAST_WEIGHT * usualWeight || !tiles.isMovable(own[0])) {
        continue;
      }
      List<String> replicas = layout.tiles().get(own[0]).replicas();
      Optional<Integer> lightest =
          Arrays.stream(own)
              .flatMap(tile -> tiles.neighbours(tile).intStream())
              .filter(tile -> shardOf[tile] != shardOf[own[0]] && tiles.isMovable(tile))
              .filter(tile -> layout.tiles().get(tile).replicas().equals(replicas))
              .mapToObj(tile -> shardOf[tile])
              .min(Comparator.comparingDouble(other -> tiles.weight(shards.get(other))))
              .filter(other -> tiles.weight(shards.get(other)) <= (1 + LEAST_WEIGHT) * usualWeight);
      if (lightest.isPresent()) {
        int other = lightest.get();
        shards.set(
            other,
            IntStream.concat(Arrays.stream(shards.get(other)), Arrays.stream(own)).toArray());
        shards.set(shard, new int[0]);
        Arrays.stream(own).forEach(tile -> shardOf[tile] = other);
      }
    }
    shards.removeIf(shard -> shard.length == 0);
  }
}
