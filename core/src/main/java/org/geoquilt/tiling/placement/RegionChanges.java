package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Changes the number of regions, by whole shards. The shards of a dissolved region go to its
 * neighbours. A new region is carved, in one compact piece, out of the place where that evens the
 * loads most, which is usually where several heavy regions meet.
 */
final class RegionChanges {
  /** A shard of a dissolved region goes where its ties, less this times the load, are greatest. */
  private static final double TAKER_LOAD_PRICE = 4;

  /** A new region grows by the shard whose ties, plus this times its giver's load, are greatest. */
  private static final double GIVER_LOAD_PRICE = 0.5;

  /** Among the places for a new region, its inner ties count this many times the load it evens. */
  private static final double TIE_PRICE = 3;

  /** A neighbour is dealt a shard before a region that is lighter by less than this part. */
  private static final double NEIGHBOURS_LEAD = 0.03;

  private record Carving(IntList shards, double gain) {}

  private final AffinityGraph graph;
  private final BitSet dense;
  private final int[] regionOf;
  private final double[] loads;
  private final int[] sizes;
  private final double meanLoad;

  private RegionChanges(AffinityGraph graph, int[] before, int regions, BitSet dense) {
    this.graph = graph;
    this.dense = dense;
    regionOf = new int[before.length];
    loads = new double[regions];
    sizes = new int[regions];
    meanLoad = graph.totalWeight() / regions;
    Arrays.fill(regionOf, MirrorGroups.NONE);
    for (int shard = 0; shard < before.length; shard++) {
      if (before[shard] != MirrorGroups.NONE) {
        assign(shard, before[shard]);
      }
    }
  }

  /**
   * The region of each shard.
   *
   * @param before the region that each is in, or {@link MirrorGroups#NONE} if that is dissolved
   * @param dense the shards of the {@link DenseAreas}, of which no new region is carved
   */
  static int[] apply(AffinityGraph graph, int[] before, int regions, BitSet dense) {
    RegionChanges changes =
        new RegionChanges(graph, StripedSlices.evened(graph, before, regions), regions, dense);
    BitSet existing = new BitSet();
    Arrays.stream(before).filter(region -> region != MirrorGroups.NONE).forEach(existing::set);
    changes.adoptOrphans();
    IntStream.range(0, regions).filter(region -> !existing.get(region)).forEach(changes::carve);
    return changes.regionOf;
  }

  /**
   * Returns the region of each shard, where only those of dissolved regions move. The heaviest goes
   * first, and each goes to the lightest region, be it next door or not.
   */
  static int[] dealOrphans(AffinityGraph graph, int[] before, int regions) {
    RegionChanges changes = new RegionChanges(graph, before, regions, new BitSet());
    IntStream.range(0, before.length)
        .filter(shard -> before[shard] == MirrorGroups.NONE)
        .boxed()
        .sorted(Comparator.comparingDouble(shard -> -changes.load(shard)))
        .forEach(shard -> changes.assign(shard, changes.lightestFor(shard)));
    return changes.regionOf;
  }

  private int lightestFor(int shard) {
    return IntStream.range(0, loads.length)
        .boxed()
        .min(Comparator.comparingDouble(at -> loads[at] - NEIGHBOURS_LEAD * ties(shard, at)))
        .orElseThrow();
  }

  private void adoptOrphans() {
    record Offer(int shard, int region, double gain) {}
    IntList orphans =
        IntArrayList.toList(
            IntStream.range(0, regionOf.length)
                .filter(shard -> regionOf[shard] == MirrorGroups.NONE));
    while (!orphans.isEmpty()) {
      Offer best = new Offer(orphans.getInt(0), 0, Double.NEGATIVE_INFINITY);
      for (int shard : orphans.toIntArray()) {
        for (Int2DoubleMap.Entry shared : graph.shared(shard, regionOf).int2DoubleEntrySet()) {
          int region = shared.getIntKey();
          if (region != MirrorGroups.NONE) {
            double gain = shared.getDoubleValue() - TAKER_LOAD_PRICE * loads[region];
            best = gain > best.gain ? new Offer(shard, region, gain) : best;
          }
        }
      }
      assign(best.shard, best.region);
      orphans.rem(best.shard);
    }
  }

  private void carve(int region) {
    IntStream.range(0, regionOf.length)
        .filter(this::canBeCarved)
        .mapToObj(seed -> grow(seed, region))
        .max(Comparator.comparingDouble(Carving::gain))
        .ifPresent(best -> best.shards.forEach((int shard) -> assign(shard, region)));
  }

  private boolean canBeCarved(int shard) {
    return graph.isMovable(shard) && !dense.get(shard) && sizes[regionOf[shard]] > 1;
  }

  /** Tries a region around one shard, and leaves everything as it was. */
  private Carving grow(int seed, int region) {
    IntList taken = new IntArrayList();
    IntList givers = new IntArrayList();
    IntSet frontier = new IntAVLTreeSet();
    double gain = 0;
    Optional<Integer> next = Optional.of(seed);
    while (next.isPresent() && (taken.isEmpty() || loads[region] + load(next.get()) / 2 < 1)) {
      int shard = next.get();
      double excess = loads[regionOf[shard]] - load(shard) / 2 - 1;
      // A shard with half of its ties inside the region leaves the border as long as it was.
      gain += load(shard) * (excess + TIE_PRICE * (ties(shard, region) - 0.5));
      taken.add(shard);
      givers.add(regionOf[shard]);
      assign(shard, region);
      frontier.addAll(graph.neighbours(shard));
      next =
          frontier
              .intStream()
              .filter(other -> regionOf[other] != region && canBeCarved(other))
              .boxed()
              .max(
                  Comparator.comparingDouble(
                      other -> ties(other, region) + GIVER_LOAD_PRICE * loads[regionOf[other]]));
    }
    for (int at = 0; at < taken.size(); at++) {
      assign(taken.getInt(at), givers.getInt(at));
    }
    return new Carving(taken, gain);
  }

  private double ties(int shard, int region) {
    return graph.sharedWith(shard, other -> regionOf[other] == region);
  }

  private double load(int shard) {
    return graph.weight(shard) / meanLoad;
  }

  private void assign(int shard, int region) {
    if (regionOf[shard] != MirrorGroups.NONE) {
      loads[regionOf[shard]] -= load(shard);
      sizes[regionOf[shard]]--;
    }
    regionOf[shard] = region;
    loads[region] += load(shard);
    sizes[region]++;
  }
}
