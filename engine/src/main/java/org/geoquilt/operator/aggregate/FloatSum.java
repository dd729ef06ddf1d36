package org.geoquilt.operator.aggregate;

import static org.geoquilt.expression.function.spatial.algorithm.ExactTotal.roundingError;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Exact summation: the sum of floating-point numbers, or of products of two, kept exactly and
 * rounded once.
 *
 * <p>A group's sum is {@code high + low + lowest + carry}. The rounding error of each addition to
 * {@code high} is itself a double (Knuth's two-sum) and goes to {@code low}, and likewise on to
 * {@code lowest}, which products need. An error there is carried, which takes values whose bits
 * span more than about 150 places. Infinities and NaN add up apart.
 */
final class FloatSum implements Accumulator {
  private final Type result;
  private final int[] factors;
  private final SumOverflows carries = new SumOverflows();
  private double[] high = {};
  private double[] low = {};
  private double[] lowest = {};
  private double[] notFinite = {};
  private boolean[] seen = {};

  /** Sums the argument at one position, or the product of those at two. */
  FloatSum(Type result, int... factors) {
    this.result = result;
    this.factors = factors;
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.DOUBLE, Type.DOUBLE, Type.DOUBLE, Type.DOUBLE, Type.NUMERIC);
  }

  @Override
  public void grow(int capacity) {
    high = Arrays.copyOf(high, capacity);
    low = Arrays.copyOf(low, capacity);
    lowest = Arrays.copyOf(lowest, capacity);
    notFinite = Arrays.copyOf(notFinite, capacity);
    seen = Arrays.copyOf(seen, capacity);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    double[] first = ((DoubleVector) arguments.get(factors[0]).flat()).values();
    double[] second =
        factors.length == 1 ? null : ((DoubleVector) arguments.get(factors[1]).flat()).values();
    for (int row = 0; row < groups.length; row++) {
      if (second == null) {
        add(groups[row], first[row]);
      } else {
        addProduct(groups[row], first[row], second[row]);
      }
    }
  }

  @Override
  public void addWeighted(int[] groups, List<Vector> arguments, long[] weights) {
    if (factors.length > 1) {
      Accumulator.super.addWeighted(groups, arguments, weights);
      return;
    }
    double[] terms = ((DoubleVector) arguments.get(factors[0]).flat()).values();
    for (int row = 0; row < groups.length; row++) {
      if (weights[row] == 1 || !Double.isFinite(terms[row])) {
        add(groups[row], terms[row]);
      } else {
        seen[groups[row]] = true;
        addProduct(groups[row], terms[row], (double) weights[row]);
      }
    }
  }

  /** A run is summed in registers, and again row by row if two doubles could not hold it. */
  @Override
  public void addRuns(GroupRuns runs, List<Vector> arguments) {
    double[] terms = ((DoubleVector) arguments.get(factors[0]).flat()).values();
    if (factors.length > 1) {
      addRunsOfProducts(runs, terms, ((DoubleVector) arguments.get(factors[1]).flat()).values());
      return;
    }
    for (int run = 0; run < runs.count(); run++) {
      int group = runs.group(run);
      double sum = high[group];
      double errors = low[group];
      double lost = 0;
      for (int row = runs.start(run), end = runs.end(run); row < end; row++) {
        double error = roundingError(sum, terms[row], sum + terms[row]);
        lost += Math.abs(roundingError(errors, error, errors + error));
        sum += terms[row];
        errors += error;
      }
      if (lost == 0) {
        seen[group] = true;
        high[group] = sum;
        low[group] = errors;
      } else {
        for (int row = runs.start(run); row < runs.end(run); row++) {
          add(group, terms[row]);
        }
      }
    }
  }

  /** The products and their rounding errors each have a sum in two doubles, if those hold them. */
  private void addRunsOfProducts(GroupRuns runs, double[] first, double[] second) {
    for (int run = 0; run < runs.count(); run++) {
      double sum = 0;
      double errors = 0;
      double tails = 0;
      double tailErrors = 0;
      double lost = 0;
      for (int row = runs.start(run), end = runs.end(run); row < end; row++) {
        double product = first[row] * second[row];
        double tail = Math.fma(first[row], second[row], -product);
        double error = roundingError(sum, product, sum + product);
        double tailError = roundingError(tails, tail, tails + tail);
        lost +=
            Math.abs(roundingError(errors, error, errors + error))
                + Math.abs(roundingError(tailErrors, tailError, tailErrors + tailError));
        sum += product;
        errors += error;
        tails += tail;
        tailErrors += tailError;
      }
      int group = runs.group(run);
      if (lost == 0) {
        for (double part : new double[] {sum, errors, tails, tailErrors}) {
          add(group, part);
        }
      } else {
        for (int row = runs.start(run); row < runs.end(run); row++) {
          addProduct(group, first[row], second[row]);
        }
      }
    }
  }

  private void add(int group, double value) {
    seen[group] = true;
    double sum = high[group] + value;
    double error = roundingError(high[group], value, sum);
    double errors = low[group] + error;
    double rest = roundingError(low[group], error, errors);
    if (rest == 0 || roundingError(lowest[group], rest, lowest[group] + rest) == 0) {
      high[group] = sum;
      low[group] = errors;
      lowest[group] += rest;
    } else if (Double.isFinite(value)) {
      carries.add(group, uncarried(group));
      high[group] = value;
      low[group] = 0;
      lowest[group] = 0;
    } else {
      notFinite[group] += value;
    }
  }

  /** Factors that are not finite are left out: their own sums tell of them. */
  private void addProduct(int group, double a, double b) {
    double product = a * b;
    if (Double.isFinite(product)) {
      add(group, product);
      add(group, Math.fma(a, b, -product));
    } else if (Double.isFinite(a) && Double.isFinite(b)) {
      carries.add(group, new BigDecimal(a).multiply(new BigDecimal(b)));
    }
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    for (Vector state : states.subList(0, 4)) {
      DoubleVector terms = (DoubleVector) state.flat();
      for (int row = 0; row < groups.length; row++) {
        if (!terms.isNull(row)) {
          add(groups[row], terms.values()[row]);
        }
      }
    }
    carries.merge(groups, states.getLast());
  }

  @Override
  public List<Vector> states(int from, int to) {
    boolean[] nulls = new boolean[to - from];
    for (int group = from; group < to; group++) {
      nulls[group - from] = !seen[group];
    }
    return List.of(
        new DoubleVector(Arrays.copyOfRange(high, from, to), nulls),
        new DoubleVector(Arrays.copyOfRange(low, from, to), nulls),
        new DoubleVector(Arrays.copyOfRange(lowest, from, to), nulls),
        new DoubleVector(Arrays.copyOfRange(notFinite, from, to), nulls),
        carries.states(from, to));
  }

  @Override
  public Vector results(int from, int to) {
    return Accumulator.tabulate(result, from, to, group -> seen[group] ? rounded(group) : null);
  }

  double rounded(int group) {
    if (!isFinite(group)) {
      return notFinite[group];
    }
    double sum =
        carries.has(group) || lowest[group] != 0
            ? exact(group).doubleValue()
            : high[group] + low[group];
    return finite(result == Type.REAL ? (float) sum : sum);
  }

  /** A result of finite inputs, which must be finite too. */
  static double finite(double result) {
    if (Double.isInfinite(result)) {
      throw new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "value out of range: overflow");
    }
    return result;
  }

  boolean isFinite(int group) {
    return notFinite[group] == 0;
  }

  /** The sum of the finite values. */
  BigDecimal exact(int group) {
    return carries.of(group).add(uncarried(group));
  }

  private BigDecimal uncarried(int group) {
    return new BigDecimal(high[group])
        .add(new BigDecimal(low[group]))
        .add(new BigDecimal(lowest[group]));
  }

  @Override
  public long bytes() {
    return (4L * Double.BYTES + 1) * high.length + carries.bytes();
  }
}
