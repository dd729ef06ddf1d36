package org.geoquilt.operator.aggregate;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The exact sum of integers, as a bigint or a numeric. */
final class IntegerSum extends LongAccumulator {
  private final Type result;
  private final SumOverflows carries = new SumOverflows();

  IntegerSum(Type result) {
    super(0);
    this.result = result;
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BIGINT, Type.NUMERIC);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    accumulate(groups, ((LongVector) arguments.getFirst().flat()).values());
  }

  @Override
  public void addRuns(GroupRuns runs, List<Vector> arguments) {
    if (result == Type.NUMERIC) {
      add(runs.groupOfRow(), arguments);
      return;
    }
    // A bigint sum has arguments of 32 bits, or totals of a few thousand such, so one batch of them
    // cannot overflow.
    long[] terms = ((LongVector) arguments.getFirst().flat()).values();
    long[] sums = new long[runs.count()];
    for (int run = 0; run < sums.length; run++) {
      long sum = 0;
      for (int row = runs.start(run), end = runs.end(run); row < end; row++) {
        sum += terms[row];
      }
      sums[run] = sum;
    }
    accumulate(runs.groups(), sums);
  }

  @Override
  void accumulate(int[] groups, long[] more) {
    long[] sums = values;
    boolean[] unseen = empty;
    for (int row = 0; row < groups.length; row++) {
      int group = groups[row];
      long before = sums[group];
      long sum = before + more[row];
      if (((before ^ sum) & (more[row] ^ sum)) < 0) {
        carries.add(group, BigDecimal.valueOf(before));
        sum = more[row];
      }
      sums[group] = sum;
      unseen[group] = false;
    }
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    mergeLongs(groups, states.get(0));
    carries.merge(groups, states.get(1));
  }

  @Override
  public List<Vector> states(int from, int to) {
    return List.of(longs(from, to), carries.states(from, to));
  }

  @Override
  public Vector results(int from, int to) {
    if (result == Type.NUMERIC) {
      return Accumulator.tabulate(result, from, to, group -> empty[group] ? null : exact(group));
    }
    LongVector sums = longs(from, to);
    for (int group = from; group < to; group++) {
      if (carries.has(group)) {
        BigInteger sum = exact(group).toBigInteger();
        if (sum.bitLength() >= Long.SIZE) {
          throw new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "bigint out of range");
        }
        sums.values()[group - from] = sum.longValue();
      }
    }
    return sums;
  }

  BigDecimal exact(int group) {
    return carries.of(group).add(BigDecimal.valueOf(values[group]));
  }

  @Override
  public long bytes() {
    return super.bytes() + carries.bytes();
  }
}
