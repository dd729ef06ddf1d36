package org.geoquilt.join.index;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.operator.memory.DerivedDataCache;

/**
 * What is derived from the blocks of one {@link JoinIndex} of points, when a query first needs it.
 * It is counted and evicted with them. Threads race on the accounts, which at worst makes something
 * twice.
 */
public final class IndexSummaries {
  private static final int ARRAY_BYTES = 16;

  private final JoinIndex index;
  private final DerivedDataCache cache;
  private final BlockSummary[] summaries;
  private final Map<Integer, Totals[]> totalsByColumn = new ConcurrentHashMap<>();
  private volatile ShapeDirectory directory = ShapeDirectory.EMPTY;

  /** How often tasks have visited built blocks because the directory did not cover them. */
  private int directoryMisses;

  /** Whether the cache has refused something since a task last began to use the index. */
  private boolean refused;

  /** A column's totals over all of a block's rows but the deleted ones. */
  private record Totals(long[] numbers, int[] deletedRows) {
    int bytes() {
      return 3 * ARRAY_BYTES + Long.BYTES * numbers.length + Integer.BYTES * deletedRows.length;
    }
  }

  IndexSummaries(JoinIndex index, int blocks, DerivedDataCache cache) {
    this.index = index;
    this.cache = cache;
    summaries = new BlockSummary[blocks];
  }

  public boolean isOnHeap(int block) {
    return index.onHeap(block) != null;
  }

  /** Returns null unless the block is on the heap, and there is room for its summary. */
  public BlockSummary of(int block) {
    BlockSummary known = summaries[block];
    JoinIndexBlock pairs = index.onHeap(block);
    if (known != null || pairs == null) {
      return known;
    } else if (pairs.isEmpty()) {
      return BlockSummary.NONE;
    } else if (refused) {
      return null;
    }
    BlockSummary made = BlockSummary.of(pairs);
    admit(made.bytes(), () -> summaries[block] = pairs.summary = made);
    return made;
  }

  public ShapeDirectory directory() {
    return directory;
  }

  /** Notes built blocks that the directory lacks, and returns whether a new one would pay. */
  public boolean noteDirectoryMisses(int blocks) {
    directoryMisses += blocks;
    return directoryMisses > directory.coveredBlocks();
  }

  /** Makes the directory again, of the blocks that are on the heap now, if there is room for it. */
  public void renewDirectory() {
    directoryMisses = 0;
    if (!refused) {
      JoinIndexBlock[] built = new JoinIndexBlock[summaries.length];
      Arrays.setAll(built, index::onHeap);
      ShapeDirectory made = new ShapeDirectory(built);
      admit(Math.max(0, made.bytes() - directory.bytes()), () -> directory = made);
    }
  }

  /** Returns what {@link #keepTotals} was given with just these deleted rows, or else null. */
  public long[] totals(int column, int block, int[] deletedRows) {
    Totals[] byBlock = totalsByColumn.get(column);
    Totals totals = byBlock == null ? null : byBlock[block];
    return totals == null || !Arrays.equals(totals.deletedRows, deletedRows)
        ? null
        : totals.numbers;
  }

  /** Whether it is worth computing totals for {@link #keepTotals}. */
  public boolean takesTotals(int block) {
    return !refused && isOnHeap(block);
  }

  /** Keeps a column's totals over a block's other rows, by their lists, if there is room. */
  public void keepTotals(int column, int block, int[] deletedRows, long[] numbers) {
    Totals[] byBlock = totalsByColumn.get(column);
    Totals replaced = byBlock == null ? null : byBlock[block];
    Totals totals = new Totals(numbers, deletedRows);
    admit(
        (byBlock == null ? Integer.BYTES * summaries.length : 0)
            + Math.max(0, totals.bytes() - (replaced == null ? 0 : replaced.bytes())),
        () ->
            totalsByColumn.computeIfAbsent(column, _ -> new Totals[summaries.length])[block] =
                totals);
  }

  private void admit(int bytes, Runnable store) {
    refused = !cache.admit(index, bytes, store);
  }

  void beginTask() {
    refused = false;
  }

  void clear() {
    Arrays.fill(summaries, null);
    totalsByColumn.clear();
    directory = ShapeDirectory.EMPTY;
  }
}
