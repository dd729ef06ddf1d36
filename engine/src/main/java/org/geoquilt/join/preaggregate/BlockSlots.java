package org.geoquilt.join.preaggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.scan.BlockRows;

/**
 * Perfect hashing of one block's match sets. A point has a list of shapes in each join index, and
 * its <em>slot</em> is the number that has those lists as its digits. Where there would be too many
 * slots, each point's own offset is its slot.
 */
final class BlockSlots {
  static final int MOST_SLOTS = 1 << 14;

  private final List<JoinIndex.Lookup> indexes = new ArrayList<>();
  private final JoinIndexBlock[] blocks;

  /** For each index, what its digit is multiplied by. */
  private final int[] strides;

  /** For each selected row. */
  private final int[] slots;

  private boolean hasSlots;
  private int bound;
  private boolean areOffsets;
  private int varying;
  private int lastVarying;

  BlockSlots(List<IndexedEdge> edges, int mostRows) {
    edges.forEach(edge -> indexes.addAll(edge.indexes()));
    blocks = new JoinIndexBlock[indexes.size()];
    strides = new int[blocks.length];
    slots = new int[mostRows];
  }

  /** Moves to a block of which so many rows are wanted, and returns whether all indexes have it. */
  boolean open(int block, int wanted) {
    boolean complete = true;
    long product = 1;
    hasSlots = false;
    varying = 0;
    lastVarying = 0;
    for (int index = 0; index < blocks.length; index++) {
      blocks[index] = indexes.get(index).block(block, wanted);
      complete &= blocks[index] != null;
      strides[index] = (int) product;
      if (blocks[index] != null && blocks[index].lists() > 1) {
        product = Math.min(MOST_SLOTS + 1, product * blocks[index].lists());
        varying++;
        lastVarying = index;
      }
    }
    areOffsets = product > MOST_SLOTS;
    bound = areOffsets ? BlockRows.SIZE : (int) product;
    return complete;
  }

  /** Whether opening the block would build and read nothing. */
  boolean isOnHeap(int block) {
    for (JoinIndex.Lookup index : indexes) {
      if (!index.index().summaries.isOnHeap(block)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index whose lists are the slots, if there is one; or else null. */
  JoinIndex soleIndex() {
    return varying > 1 || indexes.isEmpty() ? null : indexes.get(lastVarying).index();
  }

  /** Returns a number above all slots. */
  int bound() {
    return bound;
  }

  /**
   * Returns the selected rows' slots, in an array that may be longer. They are found once a block.
   */
  int[] of(int[] offsets, int count) {
    if (areOffsets) {
      return offsets;
    } else if (hasSlots) {
      return slots;
    }
    hasSlots = true;
    if (varying == 0) {
      Arrays.fill(slots, 0, count, 0);
    }
    for (int index = 0; index < blocks.length; index++) {
      if (blocks[index].lists() > 1 && strides[index] == 1) {
        blocks[index].readLists(offsets, count, slots);
      } else if (blocks[index].lists() > 1) {
        blocks[index].addLists(offsets, count, strides[index], slots);
      }
    }
    return slots;
  }

  JoinIndexBlock block(int index) {
    return blocks[index];
  }

  /** Writes the list that the points of each of the first slots have in one index. */
  void listsOf(int index, int[] some, int count, int[] lists) {
    int radix = blocks[index].lists();
    if (radix == 1) {
      Arrays.fill(lists, 0, count, 0);
    } else if (areOffsets) {
      blocks[index].readLists(some, count, lists);
    } else if (varying == 1) {
      System.arraycopy(some, 0, lists, 0, count);
    } else {
      int stride = strides[index];
      for (int i = 0; i < count; i++) {
        lists[i] = some[i] / stride % radix;
      }
    }
  }
}
