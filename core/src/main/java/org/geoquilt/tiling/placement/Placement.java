package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Tile placement, by partitioning and local search: decides the layout that some workers should
 * have for some rows.
 *
 * <p>{@link TileSplitter} makes the tiles. Their readers are then chosen twice: afresh, by {@link
 * RStarSplit}, and by amending the present ones. {@link GainLoss} reinsertion improves both, and
 * the cheaper is taken. {@link ReplicaPlacer} adds the other replicas.
 */
public final class Placement {
  public static final int REPLICAS = 3;

  /** Cutting one more percent of the tied work is as bad as moving this many of the rows. */
  private static final double CUT_PRICE = 3;

  /** Likewise for each percent by which the busiest worker exceeds {@link GainLoss#MOST_LOAD}. */
  private static final double IMBALANCE_PRICE = 20;

  /** Where shapes lie deep, tiles split, and the smaller ones show better just where that is. */
  private static final int ESTIMATES = 2;

  private final TileGraph graph;
  private final CurrentReplicas currentReplicas;
  private final int workers;

  private Placement(TileGraph graph, CurrentReplicas currentReplicas, int workers) {
    this.graph = graph;
    this.currentReplicas = currentReplicas;
    this.workers = workers;
  }

  /**
   * The layout to move to.
   *
   * @param stored the rows that lie where the current layout says, and cost something to move
   * @param incoming the rows that are about to be written
   * @param hosts the host of each worker that may hold tiles, of which there must be one
   * @param minTiles the fewest tiles to make
   */
  public static Layout plan(
      Layout current, Sample stored, Sample incoming, Map<String, String> hosts, int minTiles) {
    List<String> names = hosts.keySet().stream().sorted().toList();
    Sample all = Sample.merge(List.of(stored, incoming));
    boolean mostlyNew = stored.weight() <= incoming.weight();
    Layout cut = TileSplitter.cut(TileCosts.forCopying(current), all, names.size(), minTiles);
    for (int round = 0; round < ESTIMATES && mostlyNew; round++) {
      cut = TileSplitter.cut(TileCosts.estimated(cut, all), all, names.size(), minTiles);
    }
    TileGraph graph = new TileGraph(cut, all, names.size());
    CurrentReplicas currentReplicas = new CurrentReplicas(cut, names, stored);
    int[] readers =
        new Placement(graph, currentReplicas, names.size())
            .readers(stored.weight() > incoming.weight() / 4);
    List<IntList> replicas =
        ReplicaPlacer.place(
            graph, currentReplicas, readers, names.stream().map(hosts::get).toList());
    List<Tile> tiles = new ArrayList<>();
    for (Tile tile : cut.tiles()) {
      List<String> named = replicas.get(tiles.size()).intStream().mapToObj(names::get).toList();
      tiles.add(tile.withReplicas(named));
    }
    return new Layout(tiles);
  }

  private int[] readers(boolean anyStored) {
    int[] afresh =
        matched(new RStarSplit(graph).divide(IntStream.range(0, graph.size()).toArray(), workers));
    GainLoss best = improved(afresh);
    if (anyStored) {
      int[] present = new int[afresh.length];
      Arrays.setAll(
          present,
          tile -> currentReplicas.holders(tile).intStream().findFirst().orElse(afresh[tile]));
      GainLoss amended = improved(present);
      best = cost(amended) <= cost(best) ? amended : best;
    }
    return best.readers();
  }

  private GainLoss improved(int[] readers) {
    GainLoss placement =
        new GainLoss(graph, currentReplicas, graph.striped.evened(readers), workers);
    LoadLeveller.level(graph, placement);
    placement.reinsert();
    return placement;
  }

  private double cost(GainLoss placement) {
    int[] readers = placement.readers();
    double moved =
        IntStream.range(0, readers.length)
            .mapToDouble(tile -> currentReplicas.moveCost(tile, readers[tile]))
            .average()
            .orElseThrow();
    double busiest = IntStream.range(0, workers).mapToDouble(placement::load).max().orElseThrow();
    return moved
        + CUT_PRICE * graph.cut(readers)
        + IMBALANCE_PRICE * Math.max(0, busiest - GainLoss.MOST_LOAD);
  }

  /** Gives each group to a worker of its own, greedily to the one that holds the most of it. */
  private int[] matched(List<int[]> groups) {
    record Match(int group, int worker, double held) {}
    List<Match> matches = new ArrayList<>();
    for (int group = 0; group < groups.size(); group++) {
      Int2DoubleOpenHashMap held = new Int2DoubleOpenHashMap();
      for (int tile : groups.get(group)) {
        currentReplicas
            .holders(tile)
            .forEach((int holder) -> held.addTo(holder, currentReplicas.copyCost(tile)));
      }
      for (int holder : held.keySet().toIntArray()) {
        matches.add(new Match(group, holder, held.get(holder)));
      }
    }
    matches.sort(Comparator.comparingDouble(Match::held).reversed());
    int[] workerOfGroup = new int[groups.size()];
    Arrays.fill(workerOfGroup, -1);
    BitSet taken = new BitSet();
    for (Match match : matches) {
      if (workerOfGroup[match.group] < 0 && !taken.get(match.worker)) {
        workerOfGroup[match.group] = match.worker;
        taken.set(match.worker);
      }
    }
    int[] readers = new int[graph.size()];
    for (int group = 0; group < groups.size(); group++) {
      int worker = workerOfGroup[group] < 0 ? taken.nextClearBit(0) : workerOfGroup[group];
      taken.set(worker);
      Arrays.stream(groups.get(group)).forEach(tile -> readers[tile] = worker);
    }
    return readers;
  }
}
