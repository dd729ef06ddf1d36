package org.geoquilt.scan;

import static org.geoquilt.scan.BlockRows.WORDS;

/**
 * Finds where some values of a key lie in the blocks of one {@link OrderedChunk}, to the word of 64
 * positions.
 *
 * <p>A block's rows are a short slice in each of several arrays, and the processor cannot foresee
 * where. So this also does <em>group prefetching</em>: it searches several blocks ahead, and reads
 * each cache line of their slices in a loop in which the misses overlap. For one thread.
 */
final class SliceSearch {
  /** The words that are prefetched at once. Their lines fit the first-level cache. */
  private static final int WORDS_AHEAD = 48;

  final OrderedChunk chunk;
  private final ValueRanges values;

  /** For each block, a bit for each word that may have one of the values. */
  private final long[] candidates = new long[OrderedChunk.BLOCKS];

  /** Likewise, the candidates that may have other values too. */
  private final long[] edges = new long[OrderedChunk.BLOCKS];

  /** A bit for each block that has been searched, and for each that has been prefetched. */
  private long searched;

  private long prefetched;
  private int lastBlock = -1;

  SliceSearch(OrderedChunk chunk, ValueRanges values) {
    this.chunk = chunk;
    this.values = values;
  }

  /** The chunk must have its order. */
  long candidates(int block) {
    if ((searched >>> block & 1) == 0) {
      searched |= 1L << block;
      search(chunk.order(), block);
    }
    return candidates[block];
  }

  /** For a block whose {@link #candidates} have been asked for. */
  long edges(int block) {
    return edges[block];
  }

  private void search(BlockOrder order, int block) {
    int words = Math.ceilDiv(order.rowsOf(block), Long.SIZE);
    for (int range = 0; range < values.size(); range++) {
      int first = order.firstWordFrom(block, values.low(range));
      int end = Math.min(words, order.wordsUpTo(block, values.high(range)));
      if (first < end) {
        candidates[block] |= (-1L << first) & (-1L >>> -end);
        edges[block] |= (1L << first) | (1L << (end - 1));
      }
    }
  }

  /** Prefetches a block, and those after it too if the scan came here from the one before. */
  void prefetch(int block) {
    boolean isSequential = block == lastBlock + 1;
    lastBlock = block;
    if ((prefetched >>> block & 1) == 1) {
      return;
    }
    int limit = isSequential ? chunk.order().blocks() : block + 1;
    int end = block;
    for (int words = 0; end < limit && words < WORDS_AHEAD; end++) {
      words += 1 + Long.bitCount(candidates(end));
    }
    for (int next = block; next < end; next++) {
      prefetched |= 1L << next;
      chunk.prefetch(next * WORDS, candidates[next], edges[next]);
    }
  }
}
