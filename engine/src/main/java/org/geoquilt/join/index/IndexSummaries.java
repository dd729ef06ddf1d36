package org.geoquilt.join.index;

import java.util.Arrays;
import org.geoquilt.operator.memory.DerivedDataCache;

/**
 * What is derived from the blocks of one {@link JoinIndex}. It is counted and evicted with them.
 */
public final class IndexSummaries {
  private final JoinIndex index;
  private final DerivedDataCache cache;
  private final BlockSummary[] summaries;

  /** Whether the cache has refused something since a task last began to use the index. */
  private boolean refused;

  IndexSummaries(JoinIndex index, int blocks, DerivedDataCache cache) {
    this.index = index;
    this.cache = cache;
    summaries = new BlockSummary[blocks];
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
    BlockSummary made = pairs.summarise();
    refused = !cache.admit(index, made.bytes(), () -> summaries[block] = made);
    return made;
  }

  void beginTask() {
    refused = false;
  }

  void clear() {
    Arrays.fill(summaries, null);
  }
}
