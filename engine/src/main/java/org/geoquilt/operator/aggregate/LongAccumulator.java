package org.geoquilt.operator.aggregate;

import com.google.common.primitives.Booleans;
import java.util.Arrays;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/** An aggregate that keeps one long for each group, and is NULL until the group has seen a row. */
abstract class LongAccumulator implements Accumulator {
  private final long identity;
  long[] values = {};
  boolean[] empty = {};

  LongAccumulator(long identity) {
    this.identity = identity;
  }

  /** Takes in values, none of which is NULL. */
  abstract void accumulate(int[] groups, long[] more);

  @Override
  public void grow(int capacity) {
    int old = values.length;
    values = Arrays.copyOf(values, capacity);
    empty = Arrays.copyOf(empty, capacity);
    Arrays.fill(values, old, capacity, identity);
    Arrays.fill(empty, old, capacity, true);
  }

  final LongVector longs(int from, int to) {
    boolean[] nulls = Arrays.copyOfRange(empty, from, to);
    return new LongVector(
        Arrays.copyOfRange(values, from, to), Booleans.contains(nulls, true) ? nulls : null);
  }

  final void mergeLongs(int[] groups, Vector states) {
    LongVector longs = (LongVector) states.flat();
    int[] present = AccumulatorInput.notNull(longs);
    if (present == null) {
      accumulate(groups, longs.values());
    } else {
      accumulate(RowNumbers.take(groups, present), longs.take(present).values());
    }
  }

  @Override
  public long bytes() {
    return (Long.BYTES + 1L) * values.length;
  }
}
