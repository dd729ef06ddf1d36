package org.geoquilt.operator.key;

import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;

/** Order-preserving encoding: numbers as longs that compare as SQL compares the numbers. */
public final class OrderedBits {
  private OrderedBits() {}

  /** Of a flat vector of longs or doubles. */
  public static LongVector of(Vector numbers) {
    if (!(numbers instanceof DoubleVector(double[] values, boolean[] nulls))) {
      return (LongVector) numbers;
    }
    long[] bits = new long[values.length];
    for (int row = 0; row < bits.length; row++) {
      bits[row] = flip(ValueOrder.canonicalBits(values[row]));
    }
    return new LongVector(bits, nulls);
  }

  /** Turns the bits of a double into a long that sorts as the double does, and back. */
  public static long flip(long bits) {
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }
}
