package org.geoquilt.expression.function;

import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.Evaluator;

/** Kernels for numerics that come as a {@link DecimalVector}. They decline if a long overflows. */
public final class DecimalKernels {
  /** Integers up to this, and every power of ten that is a scale, are doubles. */
  private static final long EXACT_IN_DOUBLE = 1L << 53;

  private DecimalKernels() {}

  public static Vector add(Vector[] arguments) {
    return aligned(arguments, Math::addExact, DecimalVector::new);
  }

  public static Vector subtract(Vector[] arguments) {
    return aligned(arguments, Math::subtractExact, DecimalVector::new);
  }

  /** The function gives the result for the sign of the difference. */
  public static Kernel comparing(IntToLongFunction truth) {
    return arguments ->
        aligned(arguments, (a, b) -> truth.applyAsLong(Long.compare(a, b)), (truths, _) -> truths);
  }

  public static Vector multiply(Vector[] arguments) {
    return binary(
        arguments,
        (a, b) ->
            a.scale() + b.scale() > DecimalVector.MAX_DIGITS
                ? null
                : new DecimalVector(
                    combine(a, a.scale(), b, b.scale(), Math::multiplyExact),
                    a.scale() + b.scale()));
  }

  /** One division of exact operands rounds correctly. */
  static Vector toDoubles(Vector[] arguments) {
    DecimalVector numbers = DecimalVector.of(arguments[0]);
    if (numbers == null) {
      return null;
    }
    long[] digits = numbers.unscaled().values();
    double divisor = (double) DecimalVector.powerOfTen(numbers.scale());
    double[] values = new double[digits.length];
    long magnitudes = 0;
    for (int row = 0; row < values.length; row++) {
      values[row] = (double) digits[row] / divisor;
      magnitudes |= digits[row] ^ (digits[row] >> 63);
    }
    return magnitudes < EXACT_IN_DOUBLE
        ? new DoubleVector(values, numbers.unscaled().nulls())
        : null;
  }

  /** Brings both operands to the greater of their scales first. */
  private static Vector aligned(
      Vector[] arguments,
      LongBinaryOperator operator,
      BiFunction<LongVector, Integer, Vector> result) {
    return binary(
        arguments,
        (a, b) -> {
          int scale = Math.max(a.scale(), b.scale());
          return result.apply(combine(a, scale, b, scale, operator), scale);
        });
  }

  private static Vector binary(
      Vector[] arguments, BiFunction<DecimalVector, DecimalVector, Vector> loop) {
    DecimalVector first = DecimalVector.of(arguments[0]);
    DecimalVector second = first == null ? null : DecimalVector.of(arguments[1]);
    try {
      return second == null ? null : loop.apply(first, second);
    } catch (ArithmeticException _) {
      return null;
    }
  }

  private static LongVector combine(
      DecimalVector a, int scaleOfA, DecimalVector b, int scaleOfB, LongBinaryOperator operator) {
    long[] first = a.unscaledAt(scaleOfA);
    long[] second = b.unscaledAt(scaleOfB);
    long[] results = new long[first.length];
    for (int row = 0; row < results.length; row++) {
      results[row] = operator.applyAsLong(first[row], second[row]);
    }
    return new LongVector(
        results, Evaluator.eitherNull(a.unscaled().nulls(), b.unscaled().nulls(), results.length));
  }
}
