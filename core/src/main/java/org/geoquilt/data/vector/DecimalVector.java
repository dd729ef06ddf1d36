package org.geoquilt.data.vector;

import java.math.BigDecimal;
import java.util.stream.LongStream;

/**
 * Short decimals: numerics of one scale whose digits fit in a long. They become {@link BigDecimal}s
 * only if somebody looks.
 */
public final class DecimalVector extends LazyVector {
  public static final int MAX_DIGITS = 18;

  private static final long[] POWERS =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGITS + 1).toArray();

  private final LongVector unscaled;
  private final int scale;

  /** The scale is from 0 to {@link #MAX_DIGITS}. */
  public DecimalVector(LongVector unscaled, int scale) {
    this.unscaled = unscaled;
    this.scale = scale;
  }

  public static long powerOfTen(int exponent) {
    return POWERS[exponent];
  }

  /** The values in this form, if they have it or come from a small dictionary; otherwise null. */
  public static DecimalVector of(Vector values) {
    return switch (values) {
      case LazyVector lazy -> lazy.unboxed() instanceof DecimalVector decimals ? decimals : null;
      case DictionaryVector(ObjectVector entries, int[] ids) -> {
        DecimalVector converted = entries.size() <= ids.length ? convert(entries.values()) : null;
        yield converted == null ? null : converted.take(ids);
      }
      case DictionaryVector(Vector entries, int[] ids) -> of(entries.take(ids));
      default -> null;
    };
  }

  /** The values in this form, even if each must be converted; null if they do not fit it. */
  public static DecimalVector converted(Vector values) {
    DecimalVector decimals = of(values);
    return decimals != null ? decimals : convert(((ObjectVector) values.flat()).values());
  }

  private static DecimalVector convert(Object[] values) {
    long[] digits = new long[values.length];
    boolean[] nulls = null;
    int scale = -1;
    for (int row = 0; row < values.length; row++) {
      if (values[row] == null) {
        nulls = nulls == null ? new boolean[values.length] : nulls;
        nulls[row] = true;
      } else if (values[row] instanceof BigDecimal number
          && number.scale() == Math.clamp(scale < 0 ? number.scale() : scale, 0, MAX_DIGITS)
          && number.precision() <= MAX_DIGITS) {
        scale = number.scale();
        digits[row] = number.scaleByPowerOfTen(scale).longValue();
      } else {
        return null;
      }
    }
    return scale < 0 ? null : new DecimalVector(new LongVector(digits, nulls), scale);
  }

  public LongVector unscaled() {
    return unscaled;
  }

  public int scale() {
    return scale;
  }

  /** The digits at a scale that is no smaller. Throws an ArithmeticException if some do not fit. */
  public long[] unscaledAt(int greaterScale) {
    if (greaterScale == scale) {
      return unscaled.values();
    }
    long factor = POWERS[greaterScale - scale];
    long[] digits = new long[size()];
    for (int row = 0; row < digits.length; row++) {
      digits[row] = Math.multiplyExact(unscaled.values()[row], factor);
    }
    return digits;
  }

  @Override
  public Vector unboxed() {
    return this;
  }

  @Override
  public int size() {
    return unscaled.size();
  }

  @Override
  public DecimalVector take(int[] rows) {
    return new DecimalVector(unscaled.take(rows), scale);
  }

  @Override
  protected Vector load() {
    Object[] numbers = new Object[size()];
    for (int row = 0; row < numbers.length; row++) {
      numbers[row] =
          unscaled.isNull(row) ? null : BigDecimal.valueOf(unscaled.values()[row], scale);
    }
    return new ObjectVector(numbers);
  }
}
