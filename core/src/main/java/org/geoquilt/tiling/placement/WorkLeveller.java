package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Greedy load shedding by measured work: the busiest region gives away the shard that {@link
 * GainLoss} scores best, again and again.
 *
 * <p>Unlike {@link LoadLeveller}, it passes nothing along a path. A hot shard has few rows for its
 * work, so sending it straight to an idle region copies least, even if it becomes an island there.
 * A neighbour is still preferred, through the shard's ties.
 */
final class WorkLeveller {
  /** No region takes a shard that would give it more than this multiple of the mean rows. */
  static final double MOST_ROWS = 1.6;

  /**
   * A region that falls below this multiple of the mean rows takes idle shards in exchange. With
   * fewer, its weight would hang on a few sampled rows.
   */
  static final double LEAST_ROWS = 0.25;

  /** One plan moves at most this part of all rows. */
  private static final double MOST_MOVED = 0.2;

  /** Beside its neighbours, a shard may go to so many of the idlest regions. */
  private static final int DISTANT_TAKERS = 3;

  /** A move must leave its taker this far below where its giver was, as a part of the mean load. */
  private static final double LEAST_GAIN = 0.01;

  /**
   * A shard may cost its taker this many times what is expected. Without that margin, one that is
   * too hot to share would go to whichever group was last measured to be fastest.
   */
  private static final double DOUBT = 1.25;

  private record Move(int shard, int taker, double advantage) {}

  private final AffinityGraph shards;
  private final GainLoss placement;
  private final double[] rowsOfShard;
  private final double[] rowsOfRegion;
  private final double meanRows;
  private final BitSet exchanged = new BitSet();
  private final BitSet moved = new BitSet();
  private double movableRows;

  private WorkLeveller(AffinityGraph shards, GainLoss placement, double[] rowsOfShard) {
    this.shards = shards;
    this.placement = placement;
    this.rowsOfShard = rowsOfShard;
    rowsOfRegion = new double[placement.regions()];
    for (int shard = 0; shard < rowsOfShard.length; shard++) {
      rowsOfRegion[placement.regionOf(shard)] += rowsOfShard[shard];
    }
    double rows = Arrays.stream(rowsOfShard).sum();
    meanRows = rows / placement.regions();
    movableRows = MOST_MOVED * rows;
  }

  /**
   * Tries to bring some regions down to a multiple of the mean load.
   *
   * @param givers those regions. Each that takes a shard is added, since it may have to pass one on
   */
  static void level(
      AffinityGraph shards,
      GainLoss placement,
      double[] rowsOfShard,
      double mostLoad,
      BitSet givers) {
    WorkLeveller leveller = new WorkLeveller(shards, placement, rowsOfShard);
    // Only the busiest region holds up a query, so this ends as soon as that can give nothing.
    for (int step = 0; step < 2 * shards.size(); step++) {
      int busiest =
          givers.stream().boxed().max(Comparator.comparingDouble(placement::load)).orElseThrow();
      Optional<Move> best =
          placement.load(busiest) > mostLoad ? leveller.bestMove(busiest) : Optional.empty();
      if (best.isEmpty()) {
        return;
      }
      leveller.make(best.get());
      givers.set(best.get().taker);
      leveller.refill(busiest);
    }
  }

  private int[] byLoad() {
    return IntStream.range(0, placement.regions())
        .boxed()
        .sorted(Comparator.comparingDouble(placement::load))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private Optional<Move> bestMove(int giver) {
    int[] idlestFirst = byLoad();
    return placement
        .nodesOf(giver)
        .intStream()
        .filter(shard -> placement.nodesOf(giver).size() > 1 && !exchanged.get(shard))
        .filter(shard -> moved.get(shard) || rowsOfShard[shard] <= movableRows)
        .boxed()
        .flatMap(
            shard ->
                takers(shard, idlestFirst)
                    .mapToObj(taker -> new Move(shard, taker, placement.advantage(shard, taker))))
        .max(Comparator.comparingDouble(Move::advantage));
  }

  private IntStream takers(int shard, int[] idlestFirst) {
    IntSet takers = new IntAVLTreeSet();
    shards.neighbours(shard).forEach((int other) -> takers.add(placement.regionOf(other)));
    Arrays.stream(idlestFirst)
        .filter(region -> hasRoom(region, shard))
        .limit(DISTANT_TAKERS)
        .forEach(takers::add);
    int giver = placement.regionOf(shard);
    double load = placement.load(giver);
    return placement.loadOf(shard, giver) < LEAST_GAIN
        ? IntStream.empty()
        : takers
            .intStream()
            .filter(taker -> hasRoom(taker, shard))
            .filter(
                taker ->
                    placement.load(taker) + DOUBT * placement.loadOf(shard, taker)
                        < load - LEAST_GAIN);
  }

  private void refill(int region) {
    while (rowsOfRegion[region] < LEAST_ROWS * meanRows) {
      Optional<Move> best =
          IntStream.range(0, shards.size())
              .filter(shard -> rowsOfRegion[placement.regionOf(shard)] >= meanRows)
              .filter(shard -> isIdle(shard, region) && placement.canLeave(shard))
              .mapToObj(shard -> new Move(shard, region, placement.advantage(shard, region)))
              .max(Comparator.comparingDouble(Move::advantage));
      if (best.isEmpty()) {
        return;
      }
      make(best.get());
      exchanged.set(best.get().shard);
    }
  }

  /** Whether the shard has a notable part of a region's rows, and less work than those usually. */
  private boolean isIdle(int shard, int region) {
    double rows = rowsOfShard[shard] / meanRows;
    return rows > LEAST_ROWS / 8 && rows < LEAST_ROWS && placement.loadOf(shard, region) < rows;
  }

  private boolean hasRoom(int region, int shard) {
    return rowsOfRegion[region] + rowsOfShard[shard] <= MOST_ROWS * meanRows;
  }

  private void make(Move move) {
    double rows = rowsOfShard[move.shard];
    rowsOfRegion[placement.regionOf(move.shard)] -= rows;
    rowsOfRegion[move.taker] += rows;
    movableRows -= moved.get(move.shard) ? 0 : rows;
    moved.set(move.shard);
    placement.move(move.shard, move.taker);
  }
}
