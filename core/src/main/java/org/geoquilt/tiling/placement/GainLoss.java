package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gain/loss reinsertion: the region of each node, while they are being chosen. A region is a
 * subtree of an R*-tree and a node is an entry. Taken out of its region, a node scores each
 * candidate by
 *
 * <pre>
 *   colocated work gained   its ties to nodes there, over the mean ties of a node
 * - 4 * load added          growth of (load / mean load)^2, times nodes per region / 2
 * - overlap added           growth of that region's box overlap with others, over its area
 * - spread added            growth of that region's box margin, over its margin
 * - bytes moved / 2         its stored weight over a mean node's, unless the mirrors hold it
 * </pre>
 */
final class GainLoss {
  private static final double LOAD_PRICE = 4;
  private static final double MOVE_PRICE = 0.5;
  private static final int PASSES = 8;

  private final AffinityGraph graph;
  private final CopyCosts copyCosts;
  private final MirrorGroups groups;
  private final int[] regionOf;
  private final List<IntSet> nodesByRegion;
  private final double[] loads;
  private final ConnectedComponents components;

  /** The weight that each region would have if all were equally busy. */
  private final double[] evenLoads;

  /** Starts from the given region of each node. Regions are numbered as their groups are. */
  GainLoss(AffinityGraph graph, CopyCosts copyCosts, MirrorGroups groups, int[] regionOf) {
    this(graph, copyCosts, groups, regionOf, _ -> 1);
  }

  /** The same for groups that differ in how much work their mirrors can do. */
  GainLoss(
      AffinityGraph graph,
      CopyCosts copyCosts,
      MirrorGroups groups,
      int[] regionOf,
      ToDoubleFunction<List<String>> capacity) {
    this.graph = graph;
    this.copyCosts = copyCosts;
    this.groups = groups;
    this.regionOf = regionOf.clone();
    nodesByRegion = Stream.<IntSet>generate(IntAVLTreeSet::new).limit(groups.size()).toList();
    loads = new double[groups.size()];
    components = new ConnectedComponents(graph, regionOf);
    evenLoads = new double[groups.size()];
    Arrays.setAll(evenLoads, region -> capacity.applyAsDouble(groups.mirrors(region)));
    double allCapacity = Arrays.stream(evenLoads).sum();
    double totalWeight = graph.totalWeight();
    Arrays.setAll(evenLoads, region -> totalWeight * evenLoads[region] / allCapacity);
    for (int node = 0; node < regionOf.length; node++) {
      insert(node, regionOf[node]);
    }
  }

  /**
   * Lets every node on a border choose again, as the R*-tree's forced reinsertion does.
   *
   * @param mostLoad no move puts a region above this multiple of the mean load
   * @param settled the nodes that do not choose, and move only in exchange for another
   */
  void reinsert(double mostLoad, BitSet settled) {
    boolean moved = true;
    for (int pass = 0; pass < PASSES && moved; pass++) {
      moved = false;
      for (int node = 0; node < regionOf.length; node++) {
        moved |= !settled.get(node) && canLeave(node) && reinsert(node, mostLoad);
      }
    }
  }

  private boolean reinsert(int node, double mostLoad) {
    int region = regionOf[node];
    Int2DoubleMap shared = graph.shared(node, regionOf);
    int[] candidates = shared.keySet().toIntArray();
    Int2DoubleMap advantages = new Int2DoubleOpenHashMap();
    for (int candidate : candidates) {
      advantages.put(candidate, candidate == region ? 0 : advantage(node, candidate, shared));
    }
    IntArrays.stableSort(
        candidates, (left, right) -> Double.compare(advantages.get(right), advantages.get(left)));
    for (int candidate : candidates) {
      if (advantages.get(candidate) > 0) {
        move(node, candidate);
        if (load(candidate) <= mostLoad
            || giveOneBack(candidate, region, node, advantages.get(candidate), mostLoad)) {
          return true;
        }
        move(node, region);
      }
    }
    return false;
  }

  /**
   * Completes an exchange, if a full region that has just taken a node can return another for a
   * smaller loss than that gain.
   */
  private boolean giveOneBack(int full, int giver, int taken, double gain, double mostLoad) {
    int best = taken;
    double bestAdvantage = -gain;
    for (int node : bordering(full, giver)) {
      if (node != taken
          && load(full) - loadOf(node, full) <= mostLoad
          && load(giver) + loadOf(node, giver) <= mostLoad) {
        double advantage = advantage(node, giver);
        if (advantage > bestAdvantage) {
          best = node;
          bestAdvantage = advantage;
        }
      }
    }
    if (best != taken) {
      move(best, giver);
    }
    return best != taken;
  }

  /** The nodes that could leave one region for another which they lie next to. */
  int[] bordering(int region, int other) {
    return nodesOf(region)
        .intStream()
        .filter(this::canLeave)
        .filter(
            node ->
                graph
                    .neighbours(node)
                    .intStream()
                    .anyMatch(next -> regionOf[next] == other && graph.isMovable(next)))
        .toArray();
  }

  /** The candidate's score for the node, less that of its own region. */
  double advantage(int node, int candidate) {
    return advantage(node, candidate, graph.shared(node, regionOf));
  }

  private double advantage(int node, int candidate, Int2DoubleMap shared) {
    return score(node, candidate, shared) - score(node, regionOf[node], shared);
  }

  private double score(int node, int region, Int2DoubleMap shared) {
    double weight = loadOf(node, region);
    double load = load(region) - (regionOf[node] == region ? weight : 0);
    double loadAdded = weight * (2 * load + weight) * graph.size() / loads.length / 2;
    ConnectedComponents.Growth growth = components.growth(node, region);
    return shared.get(region)
        - LOAD_PRICE * loadAdded
        - growth.overlap()
        - growth.spread()
        - MOVE_PRICE * copyCosts.of(node, groups.mirrors(region));
  }

  void move(int node, int region) {
    int left = regionOf[node];
    if (region != left) {
      components.move(node, region);
      loads[left] -= graph.weight(node);
      nodesOf(left).remove(node);
      insert(node, region);
    }
  }

  private void insert(int node, int region) {
    regionOf[node] = region;
    nodesOf(region).add(node);
    loads[region] += graph.weight(node);
  }

  boolean canLeave(int node) {
    return graph.isMovable(node) && nodesOf(regionOf[node]).size() > 1;
  }

  int regions() {
    return loads.length;
  }

  int regionOf(int node) {
    return regionOf[node];
  }

  /** The region of each node. */
  int[] assignment() {
    return regionOf.clone();
  }

  IntSet nodesOf(int region) {
    return nodesByRegion.get(region);
  }

  /** As a multiple of the mean. */
  double load(int region) {
    return loads[region] / evenLoads[region];
  }

  /** What the node adds to the load of a region that has it. */
  double loadOf(int node, int region) {
    return graph.weight(node) / evenLoads[region];
  }

  double greatestLoad() {
    return IntStream.range(0, loads.length).mapToDouble(this::load).max().orElseThrow();
  }
}
