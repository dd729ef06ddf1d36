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
  private static final int LONG_RUN = 48;

  private final Type result;
  private final boolean squares;
  private final SumOverflows carries = new SumOverflows();
  private long[] running = {};

  IntegerSum(Type result) {
    this(result, false);
  }

  /** Of the squares of integers that have at most 32 bits. */
  static IntegerSum ofSquares() {
    return new IntegerSum(Type.NUMERIC, true);
  }

  private IntegerSum(Type result, boolean squares) {
    super(0);
    this.squares = squares;
    this.result = result;
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BIGINT, Type.NUMERIC);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    long[] terms = ((LongVector) arguments.getFirst().flat()).values();
    for (int row = 0; row < groups.length; row++) {
      add(groups[row], squares ? terms[row] * terms[row] : terms[row]);
    }
  }

  @Override
  public void addWeighted(int[] groups, List<Vector> arguments, long[] weights) {
    long[] terms = ((LongVector) arguments.getFirst().flat()).values();
    for (int row = 0; row < groups.length; row++) {
      long term = squares ? terms[row] * terms[row] : terms[row];
      long product = term * weights[row];
      if (Math.multiplyHigh(term, weights[row]) != product >> (Long.SIZE - 1)) {
        carries.add(
            groups[row], BigDecimal.valueOf(term).multiply(BigDecimal.valueOf(weights[row])));
        product = 0;
      }
      add(groups[row], product);
    }
  }

  @Override
  public void addRuns(GroupRuns runs, List<Vector> arguments) {
    if (result == Type.NUMERIC) {
      add(runs.groupOfRow(), arguments);
      return;
    }
    // A bigint sum has arguments of 32 bits, so one batch of them cannot overflow.
    long[] terms = ((LongVector) arguments.getFirst().flat()).values();
    if (runs.rows() < LONG_RUN * runs.count()) {
      addShortRuns(runs, terms);
      return;
    }
    for (int run = 0; run < runs.count(); run++) {
      long sum = 0;
      for (int row = runs.start(run), end = runs.end(run); row < end; row++) {
        sum += terms[row];
      }
      add(runs.group(run), sum);
    }
  }

  /** By differences of a running sum, since the end of a loop over each would be mispredicted. */
  private void addShortRuns(GroupRuns runs, long[] terms) {
    long[] before = running.length > terms.length ? running : new long[terms.length + 1];
    running = before;
    long sum = 0;
    for (int row = 0; row < runs.rows(); row++) {
      sum += terms[row];
      before[row + 1] = sum;
    }
    for (int run = 0; run < runs.count(); run++) {
      add(runs.group(run), before[runs.end(run)] - before[runs.start(run)]);
    }
  }

  @Override
  void accumulate(int[] groups, long[] more) {
    for (int row = 0; row < groups.length; row++) {
      add(groups[row], more[row]);
    }
  }

  private void add(int group, long more) {
    long before = values[group];
    long sum = before + more;
    if (((before ^ sum) & (more ^ sum)) < 0) {
      carries.add(group, BigDecimal.valueOf(before));
      sum = more;
    }
    values[group] = sum;
    empty[group] = false;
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
