package org.geoquilt.operator.aggregate;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.OrderedBits;

/** The least or the greatest of numbers, times or booleans. NaN is the greatest number. */
final class MinMaxAccumulator extends LongAccumulator {
  private final Type type;
  private final boolean greatest;

  MinMaxAccumulator(Type type, boolean greatest) {
    super(greatest ? Long.MIN_VALUE : Long.MAX_VALUE);
    this.type = type;
    this.greatest = greatest;
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BIGINT);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    Vector flat = arguments.getFirst().flat();
    if (flat instanceof DoubleVector doubles) {
      long[] ranks = new long[groups.length];
      Arrays.setAll(ranks, row -> OrderedBits.flip(Double.doubleToLongBits(doubles.values()[row])));
      accumulate(groups, ranks);
    } else {
      accumulate(groups, ((LongVector) flat).values());
    }
  }

  @Override
  void accumulate(int[] groups, long[] more) {
    long[] best = values;
    for (int row = 0; row < groups.length; row++) {
      int group = groups[row];
      long value = more[row];
      // Equality counts, so that a first value which is the identity still clears the NULL.
      if (greatest ? value >= best[group] : value <= best[group]) {
        best[group] = value;
        empty[group] = false;
      }
    }
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    mergeLongs(groups, states.getFirst());
  }

  @Override
  public List<Vector> states(int from, int to) {
    return List.of(longs(from, to));
  }

  @Override
  public Vector results(int from, int to) {
    LongVector best = longs(from, to);
    if (type.storage() == Type.Storage.LONG) {
      return best;
    }
    double[] doubles = new double[to - from];
    Arrays.setAll(doubles, i -> Double.longBitsToDouble(OrderedBits.flip(best.values()[i])));
    return new DoubleVector(doubles, best.nulls());
  }
}
