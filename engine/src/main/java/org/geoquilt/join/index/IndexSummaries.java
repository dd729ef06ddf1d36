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

  /** The final field makes the numbers visible to a thread that finds them by a race. */
  private static final class Totals {
    final long[] numbers;

    Totals(long[] numbers) {
      this.numbers = numbers;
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

  /** Returns what {@link #keepTotals} was given, which is not to be changed; or null. */
  public long[] totals(int column, int block) {
    Totals[] byBlock = totalsByColumn.get(column);
    Totals totals = byBlock == null ? null : byBlock[block];
    return totals == null ? null : totals.numbers;
  }

  /** Whether it is worth computing totals for {@link #keepTotals}. */
  public boolean takesTotals(int block) {
    return !refused && isOnHeap(block);
  }

  /** Keeps a column's totals over all of a block's rows, by their lists, if there is room. */
  public void keepTotals(int column, int block, long[] totals) {
    int forColumn = totalsByColumn.containsKey(column) ? 0 : Integer.BYTES * summaries.length;
    admit(
        forColumn + 2 * ARRAY_BYTES + Long.BYTES * totals.length,
        () ->
            totalsByColumn.computeIfAbsent(column, _ -> new Totals[summaries.length])[block] =
                new Totals(totals));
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
