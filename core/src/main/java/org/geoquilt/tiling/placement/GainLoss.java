package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gain/loss reinsertion: each tile's <em>reader</em>, which is its preferred replica, while they
 * are being chosen. Each of a worker's {@link Regions} is a subtree of an R*-tree and a tile an
 * entry. Taken out of its worker, a tile scores each candidate by
 *
 * <pre>
 *   colocated work gained   its ties to tiles there, over the mean ties of a tile
 * - 4 * load added          growth of (load / mean load)^2, times tiles per worker / 2
 * - overlap added           growth of that region's box overlap with others, over its area
 * - spread added            growth of that region's box margin, over its margin
 * - bytes moved / 2         its stored weight over a mean tile's, unless the worker holds it
 * </pre>
 */
final class GainLoss {
  /** No move puts a worker above this multiple of the mean load. */
  static final double MOST_LOAD = 1.03;

  private static final double LOAD_PRICE = 4;
  private static final double MOVE_PRICE = 0.5;
  private static final int PASSES = 8;

  private final TileGraph graph;
  private final CurrentReplicas currentReplicas;
  private final int[] readers;
  private final List<IntSet> tilesByWorker;
  private final double[] loads;
  private final Regions regions;
  private final double meanLoad;

  GainLoss(TileGraph graph, CurrentReplicas currentReplicas, int[] readers, int workers) {
    this.graph = graph;
    this.currentReplicas = currentReplicas;
    this.readers = readers.clone();
    tilesByWorker = Stream.<IntSet>generate(IntAVLTreeSet::new).limit(workers).toList();
    loads = new double[workers];
    regions = new Regions(graph, readers);
    meanLoad = graph.totalWeight() / workers;
    for (int tile = 0; tile < readers.length; tile++) {
      insert(tile, readers[tile]);
    }
  }

  /** Lets every tile on a border choose again, as the R*-tree's forced reinsertion does. */
  void reinsert() {
    boolean moved = true;
    for (int pass = 0; pass < PASSES && moved; pass++) {
      moved = false;
      for (int tile = 0; tile < readers.length; tile++) {
        moved |= reinsert(tile);
      }
    }
  }

  private boolean reinsert(int tile) {
    int reader = readers[tile];
    Int2DoubleMap shared = graph.shared(tile, readers);
    int best = reader;
    double bestAdvantage = 0;
    for (int candidate : shared.keySet().toIntArray()) {
      boolean fits = loads[candidate] + graph.weight(tile) <= MOST_LOAD * meanLoad;
      if (candidate != reader && fits && mayRead(tile, candidate) && tilesOf(reader).size() > 1) {
        double advantage = advantage(tile, candidate, shared);
        if (advantage > bestAdvantage) {
          best = candidate;
          bestAdvantage = advantage;
        }
      }
    }
    move(tile, best);
    return best != reader;
  }

  /** The candidate's score for the tile, less that of its reader. */
  double advantage(int tile, int candidate) {
    return advantage(tile, candidate, graph.shared(tile, readers));
  }

  private double advantage(int tile, int candidate, Int2DoubleMap shared) {
    return score(tile, candidate, shared) - score(tile, readers[tile], shared);
  }

  private double score(int tile, int worker, Int2DoubleMap shared) {
    boolean reads = readers[tile] == worker;
    double weight = graph.weight(tile) / meanLoad;
    double load = loads[worker] / meanLoad - (reads ? weight : 0);
    double loadAdded = weight * (2 * load + weight) * graph.size() / loads.length / 2;
    Regions.Growth growth = regions.growth(tile, worker);
    return shared.get(worker)
        - LOAD_PRICE * loadAdded
        - growth.overlap()
        - growth.spread()
        - MOVE_PRICE * currentReplicas.moveCost(tile, worker);
  }

  void move(int tile, int worker) {
    int reader = readers[tile];
    if (worker != reader) {
      regions.move(tile, worker);
      loads[reader] -= graph.weight(tile);
      tilesOf(reader).remove(tile);
      insert(tile, worker);
    }
  }

  private void insert(int tile, int worker) {
    readers[tile] = worker;
    tilesOf(worker).add(tile);
    loads[worker] += graph.weight(tile);
  }

  boolean mayRead(int tile, int worker) {
    return !graph.striped.contains(tile);
  }

  int workers() {
    return loads.length;
  }

  int reader(int tile) {
    return readers[tile];
  }

  int[] readers() {
    return readers.clone();
  }

  IntSet tilesOf(int worker) {
    return tilesByWorker.get(worker);
  }

  /** As a multiple of the mean. */
  double load(int worker) {
    return loads[worker] / meanLoad;
  }
}
