package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Names the replicas of each shard, once its region is known. They are the region's mirrors, except
 * where a spare stands in for one, and where an incomplete group borrows those of others.
 *
 * <p>A spare keeps the shards that it holds. If those are too few it takes more: from the busiest
 * groups, so that the reads can be even, and next to each other. In a small cluster it holds as
 * much as any worker. In a large one it holds half as much, which still gives it a full share of
 * the reads, and leaves less to hand back when it takes the place of a lost mirror.
 */
final class ShardReplicas {
  /** Spares hold half a share if there are more than so many workers for each of them. */
  private static final int WORKERS_PER_FULL_SPARE = 10;

  /** A spare that holds this multiple of an even share gives the excess back. */
  private static final double MOST_HELD = 1.3;

  /** The following prices are in ties, of which a shard has about 1 in all. */
  private static final double SAME_DOMAIN_PRICE = 8;

  private static final double COPY_PRICE = 4;
  private static final double HOLDING_PRICE = 1.5;
  private static final double STAND_IN_PRICE = 3;
  private static final double LOAD_PRICE = 20;

  private record Swap(int shard, String giver, double gain) {}

  private final AffinityGraph shards;
  private final MirrorGroups groups;
  private final FailureDomains domains;
  private final CopyCosts copyCosts;
  private final int[] regionOf;
  private final double totalWeight;
  private final boolean sparesHoldFullShares;
  private final List<List<String>> replicas;
  private final Object2DoubleOpenHashMap<String> heldWeight = new Object2DoubleOpenHashMap<>();
  private final Map<String, Integer> heldShards = new HashMap<>();

  private ShardReplicas(
      AffinityGraph shards, MirrorGroups groups, CopyCosts copyCosts, int[] regionOf) {
    this.shards = shards;
    this.groups = groups;
    this.copyCosts = copyCosts;
    this.regionOf = regionOf;
    domains = groups.domains();
    totalWeight = shards.totalWeight();
    sparesHoldFullShares =
        groups.spares().size() * WORKERS_PER_FULL_SPARE >= domains.workers().size();
    replicas = Stream.<List<String>>generate(ArrayList::new).limit(shards.size()).toList();
  }

  /**
   * The replicas of each shard, in the order of their names.
   *
   * @param before the workers that hold each shard now; none for a shard that is newly cut
   */
  static List<List<String>> choose(
      AffinityGraph shards,
      MirrorGroups groups,
      CopyCosts copyCosts,
      int[] regionOf,
      List<List<String>> before) {
    ShardReplicas choice = new ShardReplicas(shards, groups, copyCosts, regionOf);
    groups.spares().forEach(spare -> choice.keep(spare, before));
    // Shards that go to all three mirrors come first, so that the others can see who holds least.
    for (int shard = 0; shard < shards.size(); shard++) {
      if (choice.replicas.get(shard).isEmpty()) {
        choice.addMirrors(shard, before.get(shard));
      }
    }
    for (int shard = 0; shard < shards.size(); shard++) {
      choice.addMirrors(shard, before.get(shard));
    }
    for (int shard = 0; shard < shards.size(); shard++) {
      choice.addFrom(groups.domains().workers(), shard, before.get(shard), STAND_IN_PRICE);
    }
    groups.spares().forEach(choice::fill);
    groups.domains().workers().stream().filter(choice::holdsNothing).forEach(choice::fill);
    choice.replicas.forEach(Collections::sort);
    return choice.replicas;
  }

  private void keep(String spare, List<List<String>> before) {
    Set<Integer> kept = new TreeSet<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      if (before.get(shard).contains(spare)
          && !groups.isIncomplete(regionOf[shard])
          && canJoin(replicas.get(shard), spare)) {
        add(shard, spare);
        kept.add(shard);
      }
    }
    if (holding(spare) > MOST_HELD) {
      while (holding(spare) > 1 && kept.size() > 1) {
        Integer outermost =
            Collections.min(kept, Comparator.comparingDouble(shard -> ties(shard, spare)));
        kept.remove(outermost);
        remove(outermost, spare);
      }
    }
  }

  /** One place is always left to a mirror. */
  private boolean canJoin(List<String> others, String worker) {
    boolean allSpares = groups.spares().containsAll(others) && groups.spares().contains(worker);
    return domains.canJoin(others, worker) && !(allSpares && others.size() == domains.copies() - 1);
  }

  private void addMirrors(int shard, List<String> holders) {
    addFrom(groups.mirrors(regionOf[shard]), shard, holders, HOLDING_PRICE);
  }

  private void addFrom(Collection<String> workers, int shard, List<String> holders, double holdingPrice) {
    List<String> chosen = replicas.get(shard);
    while (chosen.size() < Math.min(domains.copies(), workers.size())) {
      String best =
          workers.stream()
              .filter(mirror -> domains.canJoin(chosen, mirror))
              .max(
                  Comparator.<String, Boolean>comparing(holders::contains)
                      .thenComparingDouble(
                          mirror ->
                              fitness(shard, mirror, chosen) - holdingPrice * holding(mirror)))
              .orElseThrow();
      add(shard, best);
    }
  }

  /** Lets a worker take shards from others until it has its share. */
  private void fill(String taker) {
    Optional<Swap> swap = bestSwap(taker);
    while (swap.isPresent()) {
      remove(swap.get().shard, swap.get().giver);
      add(swap.get().shard, taker);
      swap = bestSwap(taker);
    }
  }

  private Optional<Swap> bestSwap(String taker) {
    double[] loads = loadsOfGroups();
    List<Swap> swaps = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      for (String giver : replicas.get(shard)) {
        List<String> others =
            replicas.get(shard).stream().filter(other -> !other.equals(giver)).toList();
        if (!giver.equals(taker) && !groups.isIncomplete(regionOf[shard]) && canJoin(others, taker) && evens(shard, giver, taker)) {
          double gain =
              fitness(shard, taker, others)
                  - fitness(shard, giver, others)
                  + LOAD_PRICE * loads[regionOf[shard]];
          // Spares that hold the same shards make fewer sets of replicas, and the core of a new
          // group.
          boolean pairs = sparesHoldFullShares && !Collections.disjoint(others, groups.spares());
          swaps.add(new Swap(shard, giver, gain + (pairs ? 1 : 0)));
        }
      }
    }
    return swaps.stream().max(Comparator.comparingDouble(Swap::gain));
  }

  /**
   * Whether both workers would be nearer to their shares. Every worker holds at least one shard.
   */
  private boolean evens(int shard, String giver, String taker) {
    double half = shards.weight(shard) / 2;
    double part = sparesHoldFullShares ? 1 : 0.5;
    boolean wanted = heldWeight.getDouble(taker) + half < part * share(taker);
    boolean surplus =
        heldWeight.getDouble(giver) - half
            > (groups.spares().contains(giver) ? 1 : part) * share(giver);
    return heldShards.get(giver) > 1 && (holdsNothing(taker) || (wanted && surplus));
  }

  /** As multiples of a mean region's weight. */
  private double[] loadsOfGroups() {
    double[] weights = IntStream.range(0, shards.size()).mapToDouble(shards::weight).toArray();
    double[] work = groups.workOfMirrors(replicas, weights);
    double[] loads = new double[groups.size()];
    for (int shard = 0; shard < work.length; shard++) {
      loads[regionOf[shard]] += work[shard] * groups.size() / totalWeight;
    }
    return loads;
  }

  /** How well a worker suits a shard that has these other replicas. */
  private double fitness(int shard, String worker, List<String> others) {
    return ties(shard, worker)
        - SAME_DOMAIN_PRICE * domains.repeats(others, worker)
        - COPY_PRICE
            * copyCosts.of(shard, worker)
            * totalWeight
            / shards.size()
            / shards.weight(shard);
  }

  private double ties(int shard, String worker) {
    return shards.sharedWith(shard, other -> replicas.get(other).contains(worker));
  }

  private double share(String worker) {
    return domains.evenHolding(worker) * totalWeight;
  }

  /** As a multiple of the worker's share. */
  private double holding(String worker) {
    return heldWeight.getDouble(worker) / share(worker);
  }

  private boolean holdsNothing(String worker) {
    return heldShards.getOrDefault(worker, 0) == 0;
  }

  private void add(int shard, String worker) {
    replicas.get(shard).add(worker);
    heldWeight.addTo(worker, shards.weight(shard));
    heldShards.merge(worker, 1, Integer::sum);
  }

  private void remove(int shard, String worker) {
    replicas.get(shard).remove(worker);
    heldWeight.addTo(worker, -shards.weight(shard));
    heldShards.merge(worker, -1, Integer::sum);
  }
}
