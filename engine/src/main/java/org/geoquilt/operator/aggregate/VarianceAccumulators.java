package org.geoquilt.operator.aggregate;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Type;

/** Means, variances and standard deviations, each from exact sums. */
final class VarianceAccumulators {
  private VarianceAccumulators() {}

  static Accumulator mean(Type argument) {
    CountAccumulator count = new CountAccumulator(false);
    if (argument.storage() == Type.Storage.DOUBLE) {
      FloatSum sum = new FloatSum(Type.DOUBLE, 0);
      return over(count, 1, Type.DOUBLE, group -> sum.rounded(group) / count.of(group), sum);
    }
    if (argument.isInteger()) {
      IntegerSum sum = new IntegerSum(Type.NUMERIC);
      IntFunction<Object> mean = group -> Numerics.divide(sum.exact(group), decimal(count, group));
      return over(count, 1, Type.NUMERIC, mean, sum);
    }
    if (argument == Type.NUMERIC) {
      NumericSum sum = new NumericSum();
      IntFunction<Object> mean = group -> Numerics.divide(sum.of(group), decimal(count, group));
      return over(count, 1, argument, mean, sum);
    }
    ObjectAccumulator sum = Accumulators.intervalSum();
    IntFunction<Object> mean =
        group -> ((Interval) sum.of(group)).dividedBy((double) count.of(group));
    return over(count, 1, argument, mean, sum);
  }

  /** The variance of a sample or of a population, or its square root. */
  static Accumulator spread(Type argument, boolean sample, boolean root) {
    return argument.storage() == Type.Storage.DOUBLE
        ? floatSpread(sample, root)
        : decimalSpread(argument, sample, root);
  }

  private static Accumulator floatSpread(boolean sample, boolean root) {
    CountAccumulator count = new CountAccumulator(false);
    FloatSum sum = new FloatSum(Type.DOUBLE, 0);
    FloatSum squares = new FloatSum(Type.DOUBLE, 0, 0);
    IntFunction<Object> spread =
        group -> {
          if (!sum.isFinite(group)) {
            return Double.NaN;
          }
          BigDecimal rows = decimal(count, group);
          BigDecimal exact =
              deviations(rows, sum.exact(group), squares.exact(group))
                  .divide(divisor(rows, sample), MathContext.DECIMAL128);
          double variance = FloatSum.finite(exact.doubleValue());
          return root ? Math.sqrt(variance) : variance;
        };
    return over(count, sample ? 2 : 1, Type.DOUBLE, spread, sum, squares);
  }

  private static Accumulator decimalSpread(Type argument, boolean sample, boolean root) {
    CountAccumulator count = new CountAccumulator(false);
    BinaryOperator<Object> plus = (a, b) -> decimal(a).add(decimal(b));
    Accumulator sum =
        argument.isInteger()
            ? new IntegerSum(Type.NUMERIC)
            : new ObjectAccumulator(Type.NUMERIC, plus);
    Accumulator squares =
        argument == Type.INTEGER || argument == Type.SMALLINT
            ? IntegerSum.ofSquares()
            : new ObjectAccumulator(Type.NUMERIC, value -> decimal(value).pow(2), plus);
    IntFunction<Object> spread =
        group -> {
          BigDecimal rows = decimal(count, group);
          BigDecimal deviations = deviations(rows, total(sum, group), total(squares, group));
          if (deviations.signum() == 0) {
            return BigDecimal.ZERO;
          }
          BigDecimal variance = Numerics.divide(deviations, divisor(rows, sample));
          return root ? rootAtSameScale(variance) : variance;
        };
    return over(count, sample ? 2 : 1, Type.NUMERIC, spread, sum, squares);
  }

  private static BigDecimal total(Accumulator sum, int group) {
    return (BigDecimal) sum.results(group, group + 1).get(0);
  }

  /** The sum of squared deviations from the mean, times the number of rows. */
  private static BigDecimal deviations(BigDecimal rows, BigDecimal sum, BigDecimal squares) {
    return rows.multiply(squares).subtract(sum.pow(2)).max(BigDecimal.ZERO);
  }

  static BigDecimal divisor(BigDecimal rows, boolean sample) {
    return rows.multiply(sample ? rows.subtract(BigDecimal.ONE) : rows);
  }

  private static BigDecimal rootAtSameScale(BigDecimal value) {
    MathContext enough = new MathContext(value.precision() + value.scale() + 2, RoundingMode.DOWN);
    return value.sqrt(enough).setScale(value.scale(), RoundingMode.HALF_UP);
  }

  /** A statistic that is NULL for a group of too few rows. */
  static Accumulator over(
      CountAccumulator count,
      int leastRows,
      Type type,
      IntFunction<Object> statistic,
      Accumulator... sums) {
    Accumulator[] parts = Arrays.copyOf(sums, sums.length + 1);
    parts[sums.length] = count;
    return new DerivedAccumulator(
        type, group -> count.of(group) < leastRows ? null : statistic.apply(group), parts);
  }

  private static BigDecimal decimal(CountAccumulator count, int group) {
    return BigDecimal.valueOf(count.of(group));
  }

  private static BigDecimal decimal(Object number) {
    return number instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) number;
  }
}
