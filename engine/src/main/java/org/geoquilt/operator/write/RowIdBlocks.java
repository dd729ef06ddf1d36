package org.geoquilt.operator.write;

import java.util.function.LongSupplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Hi-lo allocation: one task's row ids, in blocks from a range that it may share with others. */
final class RowIdBlocks {
  private static final long BLOCK = 1 << 16;

  private final long rangeStart;
  private final long rangeLength;
  private final LongSupplier blocks;
  private long first;
  private long next;
  private long end;

  /** {@code blocks} counts up from 0 for all the tasks that share the range. */
  RowIdBlocks(long rangeStart, long rangeLength, LongSupplier blocks) {
    this.rangeLength = rangeLength;
    this.rangeStart = rangeStart;
    this.blocks = blocks;
  }

  long[] take(int count) {
    long[] ids = new long[count];
    for (int row = 0; row < count; row++) {
      if (next == end) {
        takeBlock();
      }
      ids[row] = next++;
    }
    return ids;
  }

  private void takeBlock() {
    long offset = BLOCK * blocks.getAsLong();
    if (offset + BLOCK > rangeLength) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one statement can add about " + rangeLength + " rows on each worker",
          "Write them in several statements.",
          null);
    }
    next = rangeStart + offset;
    first = end == 0 ? next : first;
    end = next + BLOCK;
  }

  /** The least id that was taken. */
  long first() {
    return first;
  }
}
