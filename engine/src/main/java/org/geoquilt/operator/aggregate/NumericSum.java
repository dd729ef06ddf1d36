package org.geoquilt.operator.aggregate;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.Vector;

/** Sums short decimals of one scale in longs, and all other numerics as objects. */
final class NumericSum implements Accumulator {
  /** In place of a short total: no row is in it. */
  private static final long NONE = Long.MIN_VALUE;

  private final ObjectAccumulator rest =
      new ObjectAccumulator(Type.NUMERIC, (a, b) -> ((BigDecimal) a).add((BigDecimal) b));
  private long[] totals = {};
  private int scale = -1;

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.NUMERIC);
  }

  @Override
  public void grow(int capacity) {
    int before = totals.length;
    totals = Arrays.copyOf(totals, capacity);
    Arrays.fill(totals, before, capacity, NONE);
    rest.grow(capacity);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    if (!(arguments.getFirst() instanceof DecimalVector numbers)
        || (scale >= 0 && scale != numbers.scale())) {
      rest.add(groups, arguments);
      return;
    }
    scale = numbers.scale();
    long[] digits = numbers.unscaled().values();
    for (int row = 0; row < groups.length; row++) {
      long before = totals[groups[row]] == NONE ? 0 : totals[groups[row]];
      long after = before + digits[row];
      if (((before ^ after) & (digits[row] ^ after)) < 0 || after == NONE) {
        rest.combine(groups[row], BigDecimal.valueOf(before, scale));
        rest.combine(groups[row], BigDecimal.valueOf(digits[row], scale));
        after = 0;
      }
      totals[groups[row]] = after;
    }
  }

  @Override
  public void addWeighted(int[] groups, List<Vector> arguments, long[] weights) {
    Vector terms = arguments.getFirst();
    for (int row = 0; row < groups.length; row++) {
      BigDecimal term = (BigDecimal) terms.get(row);
      rest.combine(groups[row], term.multiply(BigDecimal.valueOf(weights[row])));
    }
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    rest.merge(groups, states);
  }

  @Override
  public List<Vector> states(int from, int to) {
    return List.of(results(from, to));
  }

  @Override
  public Vector results(int from, int to) {
    return Accumulator.tabulate(Type.NUMERIC, from, to, this::of);
  }

  /** Null for a group without rows. */
  BigDecimal of(int group) {
    BigDecimal others = (BigDecimal) rest.of(group);
    if (totals[group] == NONE) {
      return others;
    }
    BigDecimal total = BigDecimal.valueOf(totals[group], scale);
    return others == null ? total : total.add(others);
  }

  @Override
  public long bytes() {
    return rest.bytes() + (long) Long.BYTES * totals.length;
  }
}
