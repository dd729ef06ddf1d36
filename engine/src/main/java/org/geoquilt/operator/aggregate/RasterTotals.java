package org.geoquilt.operator.aggregate;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.raster.RasterStatistics;

/**
 * {@code ST_SummaryStatsAgg}, over each tile's {@link RasterStatistics#TOTALS}. They are added as
 * exact decimals, so the result depends on no order, and the spread suffers no cancellation.
 */
final class RasterTotals {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int MIN = 2;
  private static final int MAX = 3;
  private static final int SPREAD_COUNT = 4;
  private static final int MEAN = 5;
  private static final int SQUARES = 6;

  private RasterTotals() {}

  static Accumulator accumulator() {
    ObjectAccumulator exact =
        new ObjectAccumulator(Type.NUMERIC_ARRAY, RasterTotals::exact, RasterTotals::plus);
    ObjectAccumulator rest =
        new ObjectAccumulator(Type.DOUBLE_ARRAY, RasterTotals::rest, RasterTotals::both);
    return new DerivedAccumulator(
        Type.RECORD,
        group -> result((List<?>) exact.of(group), (List<?>) rest.of(group)),
        exact,
        rest);
  }

  private static double real(Object array, int at) {
    return (Double) ((List<?>) array).get(at);
  }

  private static BigDecimal decimal(Object array, int at) {
    return (BigDecimal) ((List<?>) array).get(at);
  }

  private static BigDecimal finite(Object tile, int at) {
    return Double.isFinite(real(tile, at)) ? BigDecimal.valueOf(real(tile, at)) : BigDecimal.ZERO;
  }

  /** Returns the count and sum, and then the first three moments of the pixels of the spread. */
  private static Object exact(Object tile) {
    BigDecimal count = finite(tile, SPREAD_COUNT);
    BigDecimal mean = finite(tile, MEAN);
    BigDecimal first = count.multiply(mean);
    BigDecimal second = first.multiply(mean).add(finite(tile, SQUARES));
    BigDecimal sum =
        Double.isFinite(real(tile, SUM)) ? new BigDecimal(real(tile, SUM)) : BigDecimal.ZERO;
    return List.of(finite(tile, COUNT), sum, count, first, second);
  }

  private static Object plus(Object some, Object others) {
    return IntStream.range(0, ((List<?>) some).size())
        .mapToObj(at -> decimal(some, at).add(decimal(others, at)))
        .toList();
  }

  /** Returns the extremes, and then the sum and the squares where those are not finite. */
  private static Object rest(Object tile) {
    double sum = real(tile, SUM);
    double squares = real(tile, SQUARES);
    return real(tile, COUNT) == 0
        ? null
        : List.of(
            real(tile, MIN),
            real(tile, MAX),
            Double.isFinite(sum) ? 0 : sum,
            Double.isFinite(squares) ? 0 : squares);
  }

  private static Object both(Object some, Object others) {
    return List.of(
        least(real(some, 0), real(others, 0)),
        -least(-real(some, 1), -real(others, 1)),
        real(some, 2) + real(others, 2),
        real(some, 3) + real(others, 3));
  }

  private static double least(double one, double other) {
    return Double.isNaN(one) ? other : Double.isNaN(other) ? one : Math.min(one, other);
  }

  private static Object result(List<?> exact, List<?> rest) {
    if (exact == null || rest == null) {
      return exact == null ? null : RasterStatistics.record(0, 0, 0, 0, 0);
    }
    BigDecimal count = decimal(exact, 2);
    BigDecimal squares =
        count.signum() == 0
            ? count
            : decimal(exact, 4)
                .multiply(count)
                .subtract(decimal(exact, 3).pow(2))
                .divide(count, MathContext.DECIMAL128);
    return RasterStatistics.record(
        decimal(exact, 0).longValue(),
        decimal(exact, 1).doubleValue() + real(rest, 2),
        squares.doubleValue() + real(rest, 3),
        real(rest, 0),
        real(rest, 1));
  }
}
