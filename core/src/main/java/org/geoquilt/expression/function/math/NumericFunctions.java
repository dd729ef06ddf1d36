package org.geoquilt.expression.function.math;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.NUMERIC;
import static org.geoquilt.data.type.Type.TEXT;

import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.DecimalKernels;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.Kernel;

/** Operators and functions of numerics, with the scale that PostgreSQL 15 gives each result. */
public final class NumericFunctions {
  private static final ImmutableList<String> SIZE_UNITS =
      ImmutableList.of("bytes", "kB", "MB", "GB", "TB", "PB");

  private static final double LOG10_E = Math.log10(Math.E);
  private static final int GUARD_DIGITS = 30;

  /** The largest exponent of e. It bounds the digits, and so the time, that one call can take. */
  private static final double MAX_EXPONENT = 6000;

  private static final BigDecimal MAX_POWER = BigDecimal.valueOf(999_999_999);

  private NumericFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    binary(registry, "+", BigDecimal::add, DecimalKernels::add);
    binary(registry, "-", BigDecimal::subtract, DecimalKernels::subtract);
    binary(registry, "*", NumericFunctions::product, DecimalKernels::multiply);
    binary(registry, "/", Numerics::divide);
    binary(registry, "div", NumericFunctions::quotient);
    binary(registry, "% mod", (a, b) -> a.subtract(quotient(a, b).multiply(b)));
    binary(registry, "power pow ^", NumericFunctions::power);
    binary(registry, "log", NumericFunctions::logarithm);
    unary(registry, "+", x -> x);
    unary(registry, "-", BigDecimal::negate);
    unary(registry, "abs @", BigDecimal::abs);
    unary(registry, "sign", x -> BigDecimal.valueOf(x.signum()));
    unary(registry, "floor", x -> x.setScale(0, RoundingMode.FLOOR));
    unary(registry, "ceil ceiling", x -> x.setScale(0, RoundingMode.CEILING));
    unary(registry, "trim_scale", BigDecimal::stripTrailingZeros);
    unary(registry, "sqrt", NumericFunctions::squareRoot);
    unary(registry, "log log10", x -> logarithm(BigDecimal.TEN, x));
    unary(registry, "ln", x -> rounded(logarithmWeight(x), x.scale(), digits -> ln(x, digits)));
    unary(
        registry,
        "exp",
        x -> rounded(exponentWeight(x.doubleValue()), x.scale(), digits -> exp(x, digits)));
    rounding(registry, "round", RoundingMode.HALF_UP);
    rounding(registry, "trunc", RoundingMode.DOWN);
    registry
        .define("width_bucket", NUMERIC, NUMERIC, NUMERIC, INTEGER)
        .returns(INTEGER, NumericFunctions::widthBucket);
    registry.define("scale", NUMERIC).returns(INTEGER, row -> row.numeric(0).scale());
    registry.define("pg_size_pretty", NUMERIC).returns(TEXT, row -> prettySize(row.numeric(0)));
    registry
        .define("pg_size_pretty", BIGINT)
        .returns(TEXT, row -> prettySize(BigDecimal.valueOf(row.integer(0))));
  }

  /** Writes a number of bytes in the first unit in which it rounds to less than 10,240. */
  private static String prettySize(BigDecimal bytes) {
    BigDecimal limit = BigDecimal.valueOf(10 << 10);
    BigDecimal shown = bytes;
    int unit = 0;
    while (shown.abs().compareTo(limit) >= 0 && unit < SIZE_UNITS.size() - 1) {
      unit++;
      shown = bytes.divide(BigDecimal.TWO.pow(10 * unit), 0, RoundingMode.HALF_UP);
    }
    return shown.toPlainString() + " " + SIZE_UNITS.get(unit);
  }

  private static void unary(
      FunctionRegistry registry, String names, UnaryOperator<BigDecimal> function) {
    registry
        .define(names, NUMERIC)
        .returns(NUMERIC, row -> Numerics.checked(function.apply(row.numeric(0))));
  }

  private static void binary(
      FunctionRegistry registry, String names, BinaryOperator<BigDecimal> function) {
    binary(registry, names, function, Kernel.NONE);
  }

  private static void binary(
      FunctionRegistry registry, String names, BinaryOperator<BigDecimal> function, Kernel kernel) {
    registry
        .define(names, NUMERIC, NUMERIC)
        .kernel(_ -> kernel)
        .returns(NUMERIC, row -> Numerics.checked(function.apply(row.numeric(0), row.numeric(1))));
  }

  private static void rounding(FunctionRegistry registry, String name, RoundingMode mode) {
    registry
        .define(name, NUMERIC)
        .optional(INTEGER)
        .returns(
            NUMERIC,
            row -> {
              int scale =
                  Math.clamp(row.integer(1, 0), -Numerics.MAX_WHOLE_DIGITS - 1, Numerics.MAX_SCALE);
              BigDecimal rounded = row.numeric(0).setScale(scale, mode);
              return rounded.signum() == 0 && scale < 0
                  ? BigDecimal.ZERO
                  : Numerics.checked(rounded);
            });
  }

  private static long widthBucket(Arguments row) {
    long buckets = row.integer(3);
    BigDecimal width = row.numeric(2).subtract(row.numeric(1));
    MathFunctions.checkBuckets(buckets, width.signum() != 0);
    BigDecimal offset = row.numeric(0).subtract(row.numeric(1));
    double before =
        offset
            .multiply(BigDecimal.valueOf(buckets))
            .divide(width, 0, RoundingMode.FLOOR)
            .doubleValue();
    return Numerics.checked(INTEGER, Math.clamp((long) before, -1, buckets) + 1);
  }

  private static BigDecimal product(BigDecimal one, BigDecimal other) {
    BigDecimal exact = one.multiply(other);
    return exact.setScale(Math.min(exact.scale(), Numerics.MAX_SCALE), RoundingMode.HALF_UP);
  }

  private static BigDecimal quotient(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw Numerics.divisionByZero();
    }
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
  }

  private static BigDecimal squareRoot(BigDecimal x) {
    MathFunctions.radicand(x.signum());
    return rounded(2 * Numerics.weight(x) + 1, x.scale(), x::sqrt);
  }

  private static BigDecimal logarithm(BigDecimal base, BigDecimal x) {
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw Numerics.divisionByZero();
    }
    return rounded(
        logarithmWeight(x) - logarithmWeight(base),
        Math.max(base.scale(), x.scale()),
        digits -> ln(x, digits).divide(ln(base, digits), digits));
  }

  private static BigDecimal power(BigDecimal base, BigDecimal exponent) {
    boolean whole = exponent.stripTrailingZeros().scale() <= 0;
    MathFunctions.checkPower(base.signum(), exponent.signum() * (whole ? 1 : 0.5));
    if (exponent.abs().compareTo(MAX_POWER) > 0) {
      throw SqlException.unsupported("a numeric exponent of more than nine digits");
    }
    if (whole) {
      return wholePower(base, exponent.intValueExact());
    }
    if (base.signum() == 0) {
      return BigDecimal.ZERO.setScale(Numerics.resultScale(0, 0));
    }
    // PostgreSQL takes the scale from an estimate of eight digits, rounding errors and all.
    int roughScale = Math.max(0, 8 - logarithmWeight(base));
    BigDecimal logarithm =
        ln(base, digits(0, roughScale)).setScale(roughScale, RoundingMode.HALF_UP);
    BigDecimal estimate = logarithm.multiply(exponent).setScale(roughScale, RoundingMode.HALF_UP);
    return rounded(
        exponentWeight(estimate.doubleValue()),
        Math.max(base.scale(), exponent.scale()),
        digits -> exp(ln(base, digits).multiply(exponent), digits));
  }

  private static BigDecimal wholePower(BigDecimal base, int exponent) {
    int scale = Numerics.resultScale(0, base.scale());
    int weight = base.signum() == 0 ? 0 : exponentWeight(roughLn(base.abs()) * exponent);
    BigDecimal power =
        weight < -scale - 1 ? BigDecimal.ZERO : base.pow(exponent, digits(weight, scale));
    return power.setScale(scale, RoundingMode.HALF_UP);
  }

  /** Computes a result of about ten to the {@code weight} with spare digits, then rounds it. */
  private static BigDecimal rounded(
      int weight, int operandScale, Function<MathContext, BigDecimal> computation) {
    int scale = Numerics.resultScale(weight, operandScale);
    return computation.apply(digits(weight, scale)).setScale(scale, RoundingMode.HALF_UP);
  }

  private static MathContext digits(int weight, int scale) {
    return new MathContext(Math.max(weight, 0) + scale + GUARD_DIGITS);
  }

  private static int exponentWeight(double exponent) {
    if (exponent >= MAX_EXPONENT) {
      throw Numerics.overflow();
    }
    return (int) (Math.max(exponent, -MAX_EXPONENT) * LOG10_E);
  }

  /** About the power of ten of the natural logarithm. */
  private static int logarithmWeight(BigDecimal x) {
    MathFunctions.logarithmand(x.signum());
    BigDecimal excess = x.subtract(BigDecimal.ONE);
    if (Math.abs(excess.doubleValue()) <= 0.1) {
      return excess.signum() == 0 ? 0 : excess.precision() - excess.scale() - 1;
    }
    return (int) Math.log10(Math.abs(roughLn(x)));
  }

  private static double roughLn(BigDecimal x) {
    int weight = x.precision() - x.scale();
    return Math.log(x.scaleByPowerOfTen(-weight).doubleValue()) + weight / LOG10_E;
  }

  /** Newton's method, which doubles the correct digits at each step. */
  private static BigDecimal ln(BigDecimal x, MathContext digits) {
    BigDecimal guess = BigDecimal.valueOf(roughLn(x));
    for (int correct = 8; correct < digits.getPrecision(); correct *= 2) {
      guess = guess.add(x.divide(exp(guess, digits), digits).subtract(BigDecimal.ONE), digits);
    }
    return guess;
  }

  /** Taylor's series on a small fraction of the argument, raised to the power again. */
  private static BigDecimal exp(BigDecimal x, MathContext digits) {
    if (x.doubleValue() <= -MAX_EXPONENT) {
      return BigDecimal.ZERO;
    }
    int pieces = 1 + (int) Math.abs(x.doubleValue() * 16);
    BigDecimal piece = x.divide(BigDecimal.valueOf(pieces), digits);
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = BigDecimal.ONE;
    for (int n = 1;
        term.signum() != 0 && term.scale() - term.precision() < digits.getPrecision();
        n++) {
      term = term.multiply(piece).divide(BigDecimal.valueOf(n), digits);
      sum = sum.add(term, digits);
    }
    return sum.pow(pieces, digits);
  }
}
