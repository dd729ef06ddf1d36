package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Load balancing by diffusion: restores balance with few moves, where reinsertion alone would
 * stall. A worker with no tiles gets a region from each of the busiest, by an R* split. Then excess
 * load flows downhill, from neighbour to neighbour, towards the nearest worker with room; each step
 * moves the tiles that score best there.
 */
final class LoadLeveller {
  /** A little under {@link GainLoss#MOST_LOAD}, which leaves reinsertion some room. */
  private static final double TARGET_LOAD = 1.02;

  private static final int ROUNDS = 64;

  /** For a new worker. One seed takes too little, and grows too slowly. */
  private static final int SEEDS = 2;

  private static final int UNREACHED = Integer.MAX_VALUE;

  /** The best quarter of a border's tiles move before the others are scored again. */
  private static final int OFFERS_PER_MOVE = 4;

  private record Offer(int tile, int taker, double advantage) {}

  private final TileGraph graph;
  private final GainLoss placement;

  /** Past one move for each tile, starting afresh is cheaper. */
  private int movesLeft;

  private LoadLeveller(TileGraph graph, GainLoss placement) {
    this.graph = graph;
    this.placement = placement;
    movesLeft = graph.size();
  }

  /** Does what it can within a bounded effort; the caller judges the result. */
  static void level(TileGraph graph, GainLoss placement) {
    LoadLeveller levelling = new LoadLeveller(graph, placement);
    IntStream.range(0, placement.workers())
        .filter(worker -> placement.tilesOf(worker).isEmpty())
        .forEach(levelling::seed);
    int round = 0;
    while (round < ROUNDS && levelling.flow()) {
      round++;
    }
  }

  private void seed(int worker) {
    for (int seed = 0; seed < SEEDS; seed++) {
      int[] tiles =
          IntStream.range(0, placement.workers())
              .filter(other -> other != worker && placement.tilesOf(other).size() > 1)
              .boxed()
              .max(Comparator.comparingDouble(placement::load))
              .map(busiest -> placement.tilesOf(busiest).toIntArray())
              .orElseThrow();
      int parts = Math.min(tiles.length, SEEDS + 1);
      for (int tile : new RStarSplit(graph).divide(tiles, parts).getLast()) {
        placement.move(tile, worker);
      }
    }
  }

  /** One sweep, from the workers furthest from any room to the nearest. Whether anything moved. */
  private boolean flow() {
    int[] distances = new int[placement.workers()];
    Arrays.fill(distances, UNREACHED);
    IntList nearestFirst = new IntArrayList();
    for (int worker = 0; worker < distances.length; worker++) {
      if (placement.load(worker) < 1) {
        distances[worker] = 0;
        nearestFirst.add(worker);
      }
    }
    for (int next = 0; next < nearestFirst.size(); next++) {
      reachNeighbours(nearestFirst.getInt(next), distances, nearestFirst);
    }
    int before = movesLeft;
    for (int next = nearestFirst.size() - 1; next >= 0; next--) {
      int worker = nearestFirst.getInt(next);
      boolean sheds = true;
      while (sheds && isOverloaded(worker)) {
        sheds = shed(worker, distances);
      }
    }
    return movesLeft < before;
  }

  private void reachNeighbours(int worker, int[] distances, IntList reached) {
    for (int tile : placement.tilesOf(worker).toIntArray()) {
      for (int neighbour : graph.neighbours(tile).toIntArray()) {
        int other = placement.reader(neighbour);
        if (distances[other] == UNREACHED && placement.mayRead(neighbour, worker)) {
          distances[other] = distances[worker] + 1;
          reached.add(other);
        }
      }
    }
  }

  /**
   * Moves the better of the tiles that border on workers nearer to room. Whether there were any.
   */
  private boolean shed(int worker, int[] distances) {
    List<Offer> offers = new ArrayList<>();
    for (int tile : placement.tilesOf(worker).toIntArray()) {

      graph
          .neighbours(tile)
          .intStream()
          .map(placement::reader)
          .filter(taker -> distances[taker] < distances[worker] && placement.mayRead(tile, taker))
          .distinct()
          .forEach(taker -> offers.add(new Offer(tile, taker, placement.advantage(tile, taker))));
    }
    offers.sort(Comparator.comparingDouble(Offer::advantage).reversed());
    int before = movesLeft;
    for (Offer offer : offers.subList(0, Math.ceilDiv(offers.size(), OFFERS_PER_MOVE))) {
      if (placement.reader(offer.tile) == worker && isOverloaded(worker)) {
        placement.move(offer.tile, offer.taker);
        movesLeft--;
      }
    }
    return movesLeft < before;
  }

  private boolean isOverloaded(int worker) {
    return movesLeft > 0
        && placement.load(worker) > TARGET_LOAD
        && placement.tilesOf(worker).size() > 1;
  }
}
