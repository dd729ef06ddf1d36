package org.geoquilt.data.type;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** PostgreSQL's rules for the range of integers, and for the range and scale of numerics. */
public final class Numerics {
  public static final int MAX_WHOLE_DIGITS = 131_072;
  public static final int MAX_SCALE = 16_383;

  /** PostgreSQL holds a numeric in groups of four digits, and its choice of scale shows that. */
  public static final int GROUP_DIGITS = 4;

  private static final int SIGNIFICANT_DIGITS = 16;
  private static final int MAX_COMPUTED_SCALE = 1000;

  private Numerics() {}

  /** Whether a value lies in the range of an integer type. */
  public static boolean fits(Type type, long value) {
    if (type == Type.INTEGER) {
      return value == (int) value;
    }
    if (type == Type.SMALLINT) {
      return value == (short) value;
    }
    return type != Type.OID || value >>> Integer.SIZE == 0;
  }

  /** The value, if it {@link #fits}. */
  public static long checked(Type type, long value) {
    if (!fits(type, value)) {
      throw outOfRange(type);
    }
    return value;
  }

  /** The value without a negative scale, if a numeric can hold it. */
  public static BigDecimal checked(BigDecimal value) {
    if (value.scale() > MAX_SCALE || (long) value.precision() - value.scale() > MAX_WHOLE_DIGITS) {
      throw overflow();
    }
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  /** Rounded half away from zero, to at least 16 significant digits and either operand's scale. */
  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw divisionByZero();
    }
    int weight = weight(dividend) - weight(divisor);
    if (leadingGroup(dividend) <= leadingGroup(divisor)) {
      weight--;
    }
    int scale = resultScale(weight * GROUP_DIGITS, Math.max(dividend.scale(), divisor.scale()));
    return checked(dividend.divide(divisor, scale, RoundingMode.HALF_UP));
  }

  /** The scale that gives a result of about ten to this power its 16 significant digits. */
  public static int resultScale(int decimalWeight, int operandScale) {
    return Math.clamp(
        Math.max(SIGNIFICANT_DIGITS - decimalWeight, operandScale), 0, MAX_COMPUTED_SCALE);
  }

  /** The power of 10,000 of the first group of digits that is not zero. */
  public static int weight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, GROUP_DIGITS);
  }

  private static int leadingGroup(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-GROUP_DIGITS * weight(value)).intValue();
  }

  /** The nearest integer of a type; of two, the even one. */
  public static long rounded(Type type, double value) {
    double rounded = Math.rint(value);
    if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
      throw outOfRange(type);
    }
    return checked(type, (long) rounded);
  }

  public static SqlException outOfRange(Type type) {
    return new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, type.sqlName() + " out of range");
  }

  public static SqlException divisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static SqlException notFinite() {
    return SqlException.unsupported("a numeric that is NaN or infinite");
  }

  public static SqlException overflow() {
    return new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "value overflows numeric format");
  }

  /** The result, unless it is infinite or zero only because it left the range of its type. */
  public static double checked(double result, boolean mayBeInfinite, boolean mayBeZero) {
    if ((Double.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
      throw new SqlException(
          SqlState.NUMERIC_OUT_OF_RANGE,
          "value out of range: " + (result == 0 ? "underflow" : "overflow"));
    }
    return result;
  }
}
