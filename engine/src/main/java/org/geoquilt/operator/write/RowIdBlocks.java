package org.geoquilt.operator.write;

import java.util.function.LongSupplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.RowIds;

/** Hi-lo allocation: one task's row ids, in blocks from the range that its worker was allotted. */
final class RowIdBlocks {
  private static final long BLOCK = 1 << 19;

  private final RowIds.Allotted allotment;
  private final String worker;
  private final LongSupplier blocks;
  private long first;
  private long next;
  private long end;

  /** {@code blocks} counts up from 0 for all the write's tasks on the worker. */
  RowIdBlocks(RowIds.Allotted allotment, String worker, LongSupplier blocks) {
    this.allotment = allotment;
    this.worker = worker;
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
    int place = allotment.workers().indexOf(worker);
    long offset = BLOCK * blocks.getAsLong();
    if (place < 0) {
      throw new SqlException(SqlState.UNAVAILABLE, worker + " joined after the write began");
    } else if (offset >= RowIds.Allotted.EACH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one statement can add about " + RowIds.Allotted.EACH + " rows on each worker",
          "Write them in several statements.",
          null);
    }
    next = allotment.first() + place * RowIds.Allotted.EACH + offset;
    first = end == 0 ? next : first;
    end = next + BLOCK;
  }

  /** The least id that was taken. */
  long first() {
    return first;
  }
}
