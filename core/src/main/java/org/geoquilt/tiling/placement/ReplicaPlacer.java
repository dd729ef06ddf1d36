package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Replica placement: chooses each tile's second and third replicas, once its reader is known.
 *
 * <p>Constraints: replicas are on different workers, and on as many hosts as there are, up to
 * three.
 *
 * <p>Goals, in order. Rows stay where they are. A worker holds the tiles that share shapes with
 * those it reads, its <em>halo</em>, so that a join rarely asks another worker. Halos grow until
 * every tile has its replicas, so a worker can stand in for its neighbours as cheaply as it reads
 * its own tiles. All workers store about the same: what no neighbour has room for is scattered.
 */
final class ReplicaPlacer {
  /** A worker takes no more halo above this multiple of the mean stored weight. */
  private static final double MOST_STORED = 1.05;

  /** A worker below this multiple, such as a new one, takes runs from all above the mean. */
  private static final double LEAST_STORED = 0.75;

  /** A scattered run weighs at most about this part of what one worker reads. */
  private static final double RUN = 1.0 / 8;

  /** How many tiles deep a halo may grow. */
  private static final int HALO_DEPTH = 8;

  /** A tile with less than this part of its weight stored is placed as if it were new. */
  private static final double WORTH_KEEPING = 0.25;

  /** In gain. Low, since a tile missing from a halo costs every query a round trip. */
  private static final double MOVE_PRICE = 0.1;

  /** In a cluster with plenty of workers, so many share the tiles of one that is lost. */
  private static final int LEAST_PARTNERS = 5;

  private static final int NOBODY = -1;

  private final TileGraph graph;
  private final CurrentReplicas currentReplicas;
  private final int[] readers;
  private final List<String> hosts;
  private final int copies;
  private final int hostsWanted;
  private final List<IntList> replicas = new ArrayList<>();
  private final double[] stored;
  private final double share;

  private ReplicaPlacer(
      TileGraph graph, CurrentReplicas currentReplicas, int[] readers, List<String> hosts) {
    this.graph = graph;
    this.currentReplicas = currentReplicas;
    this.readers = readers;
    this.hosts = hosts;
    copies = Math.min(Placement.REPLICAS, hosts.size());
    hostsWanted = Math.min(copies, Set.copyOf(hosts).size());
    stored = new double[hosts.size()];
    share = IntStream.range(0, graph.size()).mapToDouble(graph::rowWeight).sum() / hosts.size();
    for (int tile = 0; tile < readers.length; tile++) {
      replicas.add(new IntArrayList(copies));
      add(tile, readers[tile]);
    }
  }

  /**
   * For each tile, all its replicas, the reader first.
   *
   * @param hosts of each worker
   */
  static List<IntList> place(
      TileGraph graph, CurrentReplicas currentReplicas, int[] readers, List<String> hosts) {
    ReplicaPlacer placer = new ReplicaPlacer(graph, currentReplicas, readers, hosts);
    List<Int2DoubleMap> shared =
        IntStream.range(0, readers.length).mapToObj(tile -> graph.shared(tile, readers)).toList();
    placer.keepHolders(shared);
    placer.joinHalos(shared);
    for (int near = 2; near <= placer.copies; near++) {
      for (int depth = 1; depth < HALO_DEPTH; depth++) {
        placer.widenHalos(near);
      }
    }
    for (int rank = 1; rank < placer.copies; rank++) {
      placer.scatter(rank, shared, MOST_STORED);
    }
    if (Arrays.stream(placer.stored).anyMatch(weight -> weight < placer.ofMean(LEAST_STORED))) {
      placer.scatter(placer.copies - 1, shared, 1);
    }
    if (hosts.size() > 2 * LEAST_PARTNERS) {
      IntStream.range(0, readers.length)
          .boxed()
          .collect(Collectors.groupingBy(tile -> readers[tile]))
          .values()
          .forEach(tiles -> placer.spread(tiles, shared));
    }
    return placer.replicas;
  }

  private void keepHolders(List<Int2DoubleMap> shared) {
    double meanWeight = share * hosts.size() / graph.size();
    for (int tile = 0; tile < readers.length; tile++) {
      if (currentReplicas.copyCost(tile) * meanWeight >= WORTH_KEEPING * graph.rowWeight(tile)) {
        for (int holder : byGain(currentReplicas.holders(tile).toIntArray(), shared.get(tile))) {
          addIfAllowed(tile, holder);
        }
      }
    }
  }

  /** Offers each tile to the readers of the tiles that it is tied to. */
  private void joinHalos(List<Int2DoubleMap> shared) {
    for (int tile = 0; tile < readers.length; tile++) {
      Int2DoubleMap gains = shared.get(tile);
      for (int worker : byGain(gains.keySet().toIntArray(), gains)) {
        if (hasRoom(worker, tile) && !addIfAllowed(tile, worker)) {
          displaceIfWorthIt(tile, worker, gains);
        }
      }
    }
  }

  private void displaceIfWorthIt(int tile, int worker, Int2DoubleMap gains) {
    for (int rank = replicas.get(tile).size() - 1; rank > 0; rank--) {
      double gain = gains.get(worker) - gains.get(replicas.get(tile).getInt(rank));
      if (gain > MOVE_PRICE * currentReplicas.moveCost(tile, worker)
          && allowed(tile, rank, worker)) {
        replace(tile, rank, worker);
        return;
      }
    }
  }

  private static int[] byGain(int[] workers, Int2DoubleMap gains) {
    IntList sorted = IntArrayList.wrap(workers);
    sorted.sort((int left, int right) -> Double.compare(gains.get(right), gains.get(left)));
    return sorted.toIntArray();
  }

  /** Lets every halo grow by one ring, over the tiles that have fewer replicas than this. */
  private void widenHalos(int near) {
    List<int[]> before = replicas.stream().map(IntList::toIntArray).toList();
    for (int tile = 0; tile < readers.length; tile++) {
      for (int neighbour : graph.neighbours(tile).toIntArray()) {
        for (int worker : before.get(neighbour)) {
          if (replicas.get(tile).size() < near && hasRoom(worker, tile)) {
            addIfAllowed(tile, worker);
          }
        }
      }
    }
  }

  /**
   * Deals runs of tiles, along the curve, to whoever stores least: the tiles with no replica of
   * this rank, and those that an overfull worker holds outside its halo.
   *
   * @param full the multiple of the mean stored weight above which a worker is overfull
   */
  private void scatter(int rank, List<Int2DoubleMap> shared, double full) {
    int taker = NOBODY;
    double run = 0;
    for (int tile = 0; tile < readers.length; tile++) {
      int holder = rank < replicas.get(tile).size() ? replicas.get(tile).getInt(rank) : NOBODY;
      if (holder != NOBODY
          && (stored[holder] <= ofMean(full) || shared.get(tile).containsKey(holder))) {
        continue;
      }
      if (taker == NOBODY || run >= RUN * share || !allowed(tile, rank, taker)) {
        taker = leastStored(tile, rank, IntSet.of());
        run = 0;
      }
      if (holder == NOBODY) {
        add(tile, taker);
      } else if (taker != NOBODY && stored[taker] + RUN * share < stored[holder]) {
        replace(tile, rank, taker);
      }
      run += graph.rowWeight(tile);
    }
  }

  /** Gives a reader with few neighbours more partners: each gets a run that is in no halo. */
  private void spread(List<Integer> tiles, List<Int2DoubleMap> shared) {
    IntSet partners = new IntOpenHashSet();
    tiles.forEach(tile -> partners.addAll(replicas.get(tile)));
    int rank = copies - 1;
    int taker = NOBODY;
    double run = 0;
    for (int tile : tiles) {
      if (taker == NOBODY || run >= RUN * share) {
        taker = partners.size() > LEAST_PARTNERS ? NOBODY : leastStored(tile, rank, partners);
        run = 0;
      }
      if (taker != NOBODY
          && !shared.get(tile).containsKey(replicas.get(tile).getInt(rank))
          && allowed(tile, rank, taker)) {
        replace(tile, rank, taker);
        partners.add(taker);
        run += graph.rowWeight(tile);
      }
    }
  }

  private int leastStored(int tile, int rank, IntSet excluded) {
    int least = NOBODY;
    for (int worker = 0; worker < stored.length; worker++) {
      if ((least == NOBODY || stored[worker] < stored[least])
          && !excluded.contains(worker)
          && allowed(tile, rank, worker)) {
        least = worker;
      }
    }
    return least;
  }

  private double ofMean(double multiple) {
    return multiple * copies * share;
  }

  private boolean hasRoom(int worker, int tile) {
    return stored[worker] + graph.rowWeight(tile) <= ofMean(MOST_STORED);
  }

  /** Whether the constraints can still be met if the worker becomes the replica of this rank. */
  private boolean allowed(int tile, int rank, int worker) {
    IntList chosen = replicas.get(tile);
    if (rank >= copies || chosen.contains(worker)) {
      return false;
    }
    IntList changed = new IntArrayList(chosen);
    changed.size(Math.max(chosen.size(), rank + 1));
    changed.set(rank, worker);
    long usedHosts = changed.intStream().mapToObj(hosts::get).distinct().count();
    return usedHosts + copies - changed.size() >= hostsWanted;
  }

  private boolean addIfAllowed(int tile, int worker) {
    boolean allowed = allowed(tile, replicas.get(tile).size(), worker);
    if (allowed) {
      add(tile, worker);
    }
    return allowed;
  }

  private void add(int tile, int worker) {
    replicas.get(tile).add(worker);
    stored[worker] += graph.rowWeight(tile);
  }

  private void replace(int tile, int rank, int worker) {
    stored[replicas.get(tile).set(rank, worker)] -= graph.rowWeight(tile);
    stored[worker] += graph.rowWeight(tile);
  }
}
