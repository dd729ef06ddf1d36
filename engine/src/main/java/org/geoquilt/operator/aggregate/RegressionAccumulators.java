package org.geoquilt.operator.aggregate;

import java.math.BigDecimal;
import java.math.MathContext;
import org.geoquilt.data.type.Type;

/** Statistics of two variables, {@code (y, x)}, each from exact sums. */
final class RegressionAccumulators {
  private static final MathContext PRECISION = MathContext.DECIMAL128;

  private final CountAccumulator count = new CountAccumulator(false);
  private final FloatSum y = new FloatSum(Type.DOUBLE, 0);
  private final FloatSum x = new FloatSum(Type.DOUBLE, 1);
  private final FloatSum yy = new FloatSum(Type.DOUBLE, 0, 0);
  private final FloatSum xx = new FloatSum(Type.DOUBLE, 1, 1);
  private final FloatSum xy = new FloatSum(Type.DOUBLE, 0, 1);

  Accumulator accumulator(String function) {
    int leastRows = function.equals("covar_samp") ? 2 : 1;
    return VarianceAccumulators.over(
        count, leastRows, Type.DOUBLE, group -> result(function, group), y, x, yy, xx, xy);
  }

  private Double result(String function, int group) {
    if (!x.isFinite(group) || !y.isFinite(group)) {
      return Double.NaN;
    }
    BigDecimal value = exact(function, group);
    return value == null ? null : FloatSum.finite(value.doubleValue());
  }

  private BigDecimal exact(String function, int group) {
    BigDecimal rows = BigDecimal.valueOf(count.of(group));
    BigDecimal together = deviations(xy, x, y, group);
    if (function.startsWith("covar_")) {
      return together.divide(
          VarianceAccumulators.divisor(rows, function.equals("covar_samp")), PRECISION);
    }
    BigDecimal ofX = deviations(xx, x, x, group);
    if (ofX.signum() <= 0) {
      return null;
    }
    BigDecimal slope = together.divide(ofX, PRECISION);
    BigDecimal ofBoth = ofX.multiply(deviations(yy, y, y, group));
    return switch (function) {
      case "regr_slope" -> slope;
      case "regr_intercept" ->
          y.exact(group).subtract(slope.multiply(x.exact(group))).divide(rows, PRECISION);
      case "regr_r2" ->
          ofBoth.signum() <= 0 ? BigDecimal.ONE : together.pow(2).divide(ofBoth, PRECISION);
      default -> ofBoth.signum() <= 0 ? null : together.divide(ofBoth.sqrt(PRECISION), PRECISION);
    };
  }

  /** The sum of the products of two variables' deviations from their means, times the rows. */
  private BigDecimal deviations(FloatSum products, FloatSum a, FloatSum b, int group) {
    BigDecimal rows = BigDecimal.valueOf(count.of(group));
    return rows.multiply(products.exact(group)).subtract(a.exact(group).multiply(b.exact(group)));
  }
}
