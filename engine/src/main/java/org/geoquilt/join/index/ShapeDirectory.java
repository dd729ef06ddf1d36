package org.geoquilt.join.index;

import java.util.BitSet;

/**
 * An inverted index of a whole {@link JoinIndex}: for each shape, the blocks in which it matches
 * some probe. It lets a join start from a few shapes. Immutable; it covers the blocks that were
 * built when it was made, and says nothing of the others.
 */
public final class ShapeDirectory {
  static final ShapeDirectory EMPTY = new ShapeDirectory(new JoinIndexBlock[0]);

  private final BitSet covered = new BitSet();
  private final int[] starts;
  private final int[] blocks;

  /** A block that is not built is null. */
  ShapeDirectory(JoinIndexBlock[] built) {
    int[][] shapesOfBlock = new int[built.length][];
    int shapes = 0;
    for (int block = 0; block < built.length; block++) {
      covered.set(block, built[block] != null);
      int[] own = built[block] == null ? new int[0] : built[block].distinctShapes();
      shapesOfBlock[block] = own;
      shapes = Math.max(shapes, own.length == 0 ? 0 : own[own.length - 1] + 1);
    }
    starts = new int[shapes + 1];
    for (int[] own : shapesOfBlock) {
      for (int shape : own) {
        starts[shape + 1]++;
      }
    }
    for (int shape = 0; shape < shapes; shape++) {
      starts[shape + 1] += starts[shape];
    }
    blocks = new int[starts[shapes]];
    int[] next = starts.clone();
    for (int block = 0; block < built.length; block++) {
      for (int shape : shapesOfBlock[block]) {
        blocks[next[shape]++] = block;
      }
    }
  }

  /** Clears the bits of the blocks that this covers. */
  public void clearCovered(BitSet wanted) {
    wanted.andNot(covered);
  }

  int coveredBlocks() {
    return covered.cardinality();
  }

  /** Returns the covered blocks in which any of these shapes has a match. */
  public BitSet blocksOf(int[] shapes) {
    long[] found = new long[Math.ceilDiv(covered.length(), Long.SIZE)];
    for (int shape : shapes) {
      if (shape < starts.length - 1) {
        for (int i = starts[shape]; i < starts[shape + 1]; i++) {
          found[blocks[i] / Long.SIZE] |= 1L << blocks[i];
        }
      }
    }
    return BitSet.valueOf(found);
  }

  int bytes() {
    return Integer.BYTES * (starts.length + blocks.length) + covered.size() / Byte.SIZE;
  }
}
