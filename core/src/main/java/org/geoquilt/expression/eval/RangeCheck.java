package org.geoquilt.expression.eval;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;

/** Whether a long lies in a closed range: a comparison with a constant, or BETWEEN in one pass. */
public final class RangeCheck extends Evaluator {
  private final Evaluator operand;
  private final long low;
  private final long high;

  public RangeCheck(Evaluator operand, long low, long high) {
    this.operand = operand;
    this.low = low;
    this.high = high;
  }

  /** The terms of a conjunction, with neighbouring tests of one column made into one. */
  public static List<Evaluator> merge(List<Evaluator> terms) {
    List<Evaluator> merged = new ArrayList<>();
    for (Evaluator term : terms) {
      if (!merged.isEmpty()
          && merged.getLast() instanceof RangeCheck previous
          && term instanceof RangeCheck next
          && previous.operand instanceof ColumnValue column
          && next.operand instanceof ColumnValue other
          && column.index() == other.index()) {
        merged.set(
            merged.size() - 1,
            new RangeCheck(
                column, Math.max(previous.low, next.low), Math.min(previous.high, next.high)));
      } else {
        merged.add(term);
      }
    }
    return merged;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    LongVector input = (LongVector) operand.evaluate(batch, rows).flat();
    long[] values = input.values();
    long[] truths = new long[values.length];
    for (int i = 0; low <= high && i < values.length; i++) {
      truths[i] = inside(values[i], low, high - low);
    }
    return new LongVector(truths, input.nulls());
  }

  @Override
  public int[] select(Batch batch, int[] rows) {
    if (low > high) {
      return new int[0];
    }
    LongVector input = (LongVector) operand.evaluate(batch, rows).flat();
    long[] values = input.values();
    int[] positions = roomForPositions(values.length);
    int found = 0;
    for (int i = 0; i < values.length; i++) {
      positions[found] = i;
      found += inside(values[i], low, high - low);
    }
    return rowsAt(rows, positions, found, input.nulls());
  }

  /**
   * 1 unless {@code width - (value - low)} borrows, unsigned. No branch, so none is mispredicted.
   */
  private static int inside(long value, long low, long width) {
    long offset = value - low;
    return (int) (~((~width & offset) | ((~width | offset) & (width - offset))) >>> 63);
  }
}
