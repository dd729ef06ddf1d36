package org.geoquilt.client.read;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.LongVector;

/**
 * The values of one page of a column that is not nested, as the file stores them. It never changes.
 *
 * @param numbers those of a type that is not held in bytes, or else null. Of a floating-point type
 *     they are the bits of doubles
 * @param strings those of any other type, or else null
 */
record ParquetPage(PrimitiveType field, LongVector numbers, FieldValues.Slices strings) {
  /** The days from the year 1 to the year 9999, whose dates are spelt in the usual way. */
  private static final long FIRST_DAY = -719_162;

  private static final long LAST_DAY = 2_932_896;
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final int NANOS_PER_MICRO = 1000;

  /** Returns what {@link ParquetValues#value} would. */
  Object value(int row) {
    if (numbers != null) {
      return numbers.isNull(row) ? null : ParquetValues.ofBits(field, numbers.values()[row]);
    }
    int start = strings.starts()[row];
    return start < 0
        ? null
        : ParquetValues.ofBinary(
            field,
            Binary.fromConstantByteArray(strings.bytes(), start, strings.ends()[row] - start));
  }

  /** Returns the bytes of the longest of its strings. */
  int longestValue() {
    int longest = 0;
    for (int row = 0; row < strings.starts().length; row++) {
      longest = Math.max(longest, strings.ends()[row] - strings.starts()[row]);
    }
    return longest;
  }

  /** Returns the rows [from, to) as values of the type that {@link ParquetValues} gives them. */
  FieldValues slice(int from, int to) {
    LogicalTypeAnnotation meaning = field.getLogicalTypeAnnotation();
    Type type = ParquetValues.typeOf(field);
    if (strings != null
        && (type == Type.BYTEA
            || meaning instanceof StringLogicalTypeAnnotation
            || meaning instanceof EnumLogicalTypeAnnotation)) {
      return new FieldValues.Slices(
          type,
          strings.bytes(),
          Arrays.copyOfRange(strings.starts(), from, to),
          Arrays.copyOfRange(strings.ends(), from, to));
    }
    long[] values =
        numbers == null ? new long[to - from] : Arrays.copyOfRange(numbers.values(), from, to);
    boolean isInt96 = field.getPrimitiveTypeName() == PrimitiveTypeName.INT96;
    int scale = meaning instanceof DecimalLogicalTypeAnnotation decimal ? decimal.getScale() : 0;
    boolean exact =
        switch (meaning) {
          case null -> isInt96 ? readJulianTimes(from, values) : numbers != null;
          case IntLogicalTypeAnnotation integer ->
              integer.isSigned()
                  || (integer.getBitWidth() < Long.SIZE
                      && areWithin(values, 0, (1L << integer.getBitWidth()) - 1));
          case DateLogicalTypeAnnotation _ -> areWithin(values, FIRST_DAY, LAST_DAY);
          case TimestampLogicalTypeAnnotation time -> toMicros(values, time.getUnit());
          case DecimalLogicalTypeAnnotation _ ->
              scale <= DecimalVector.MAX_DIGITS && (numbers != null || readDigits(from, values));
          default -> false;
        };
    return exact
        ? new FieldValues.Scalars(type, new LongVector(values, nulls(from, to)), scale)
        : new FieldValues.ByRow();
  }

  private boolean[] nulls(int from, int to) {
    if (numbers != null) {
      return numbers.nulls() == null ? null : Arrays.copyOfRange(numbers.nulls(), from, to);
    }
    boolean[] nulls = new boolean[to - from];
    for (int row = from; row < to; row++) {
      nulls[row - from] = strings.isNull(row);
    }
    return nulls;
  }

  private static boolean areWithin(long[] values, long least, long greatest) {
    boolean within = true;
    for (long value : values) {
      within &= value >= least && value <= greatest;
    }
    return within;
  }

  private static boolean toMicros(long[] values, LogicalTypeAnnotation.TimeUnit unit) {
    if (unit == LogicalTypeAnnotation.TimeUnit.NANOS) {
      boolean whole = true;
      for (int row = 0; row < values.length; row++) {
        whole &= values[row] % NANOS_PER_MICRO == 0;
        values[row] /= NANOS_PER_MICRO;
      }
      return whole;
    }
    long factor = unit == LogicalTypeAnnotation.TimeUnit.MILLIS ? 1000 : 1;
    long perDay = Times.MICROS_PER_DAY / factor;
    boolean within = areWithin(values, FIRST_DAY * perDay, LAST_DAY * perDay);
    for (int row = 0; row < values.length; row++) {
      values[row] *= factor;
    }
    return within;
  }

  /** Each is the nanoseconds since midnight, and then a Julian day. */
  private boolean readJulianTimes(int from, long[] values) {
    ByteBuffer bytes = ByteBuffer.wrap(strings.bytes()).order(ByteOrder.LITTLE_ENDIAN);
    for (int row = 0; row < values.length; row++) {
      int start = strings.starts()[from + row];
      if (start >= 0) {
        long nanos = bytes.getLong(start);
        long day = bytes.getInt(start + Long.BYTES) - JULIAN_DAY_OF_EPOCH;
        long micros = nanos / NANOS_PER_MICRO;
        if (nanos < 0
            || nanos % NANOS_PER_MICRO != 0
            || micros >= Times.MICROS_PER_DAY
            || day < FIRST_DAY
            || day > LAST_DAY) {
          return false;
        }
        values[row] = day * Times.MICROS_PER_DAY + micros;
      }
    }
    return true;
  }

  /** Each is a big-endian integer with a sign, which may be too large for a long. */
  private boolean readDigits(int from, long[] values) {
    for (int row = 0; row < values.length; row++) {
      int start = strings.starts()[from + row];
      if (start >= 0 && start == strings.ends()[from + row]) {
        return false;
      }
      long value = start < 0 ? 0 : strings.bytes()[start];
      for (int at = start + 1; start >= 0 && at < strings.ends()[from + row]; at++) {
        if (value << Byte.SIZE >> Byte.SIZE != value) {
          return false;
        }
        value = value << Byte.SIZE | (strings.bytes()[at] & 0xFF);
      }
      values[row] = value;
    }
    return true;
  }
}
