package org.geoquilt.join.star;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.join.probe.IndexedSplit;

/**
 * Divides the points of one block after another into <em>slots</em>. The points of a slot have the
 * same list of shapes in every join index, so the joins find the same matches for all of them.
 */
final class MatchSlots {
  private final JoinIndex.Lookup[] indexes;
  private final JoinIndexBlock[] blocks;
  private final Numbering numbering;

  /** How many indexes have several lists in the open block, and the last of those. */
  private int varying;

  private int lastVarying;

  MatchSlots(List<IndexedEdge> edges, Numbering numbering) {
    this.numbering = numbering;
    indexes =
        edges.stream()
            .flatMap(edge -> edge.splits().stream())
            .map(IndexedSplit::lookup)
            .toArray(JoinIndex.Lookup[]::new);
    blocks = new JoinIndexBlock[indexes.length];
  }

  /** Moves to a block of which so many rows are wanted, and returns whether all indexes have it. */
  boolean open(int block, int wanted) {
    boolean complete = true;
    varying = 0;
    lastVarying = 0;
    for (int index = 0; index < blocks.length; index++) {
      blocks[index] = indexes[index].block(block, wanted);
      complete &= blocks[index] != null;
      if (blocks[index] != null && blocks[index].lists() > 1) {
        varying++;
        lastVarying = index;
      }
    }
    return complete;
  }

  /** Returns the most lists that any index has in the open block. */
  int mostLists() {
    int most = 0;
    for (JoinIndexBlock block : blocks) {
      most = Math.max(most, block.lists());
    }
    return most;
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

  /** Returns the position of an index whose lists alone tell the block's points apart, or -1. */
  int soleIndex() {
    return varying > 1 || indexes.length == 0 ? -1 : lastVarying;
  }

  JoinIndex index(int position) {
    return indexes[position].index();
  }

  JoinIndexBlock block(int position) {
    return blocks[position];
  }

  /** Writes the slots of the points at the first offsets, and returns the number of slots. */
  int assign(int[] offsets, int count, int[] slots) {
    long bound = 1;
    for (JoinIndexBlock block : blocks) {
      if (block.lists() == 1) {
        continue;
      } else if (bound * block.lists() > Integer.MAX_VALUE) {
        bound = numbering.number(slots, count);
      }
      if (bound == 1) {
        block.readLists(offsets, count, slots);
      } else {
        block.addLists(offsets, count, (int) bound, slots);
      }
      bound *= block.lists();
    }
    if (bound == 1) {
      Arrays.fill(slots, 0, count, 0);
      return numbering.number(slots, 1);
    }
    return numbering.numberBelow((int) bound, slots, count);
  }

  /** Returns the position among the offsets of a slot's first point. */
  int firstOf(int slot) {
    return numbering.firstRows()[slot];
  }
}
