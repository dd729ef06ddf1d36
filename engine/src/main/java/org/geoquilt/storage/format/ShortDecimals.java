package org.geoquilt.storage.format;

import com.google.common.primitives.Booleans;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.LongVector;

/**
 * Reads a {@link DecimalVector} straight from numerics in PostgreSQL's binary form: the number of
 * groups of four digits, the first one's weight, the sign, the scale and the groups, in 16 bits
 * each.
 */
final class ShortDecimals {
  private static final ValueLayout.OfShort WORD =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final int HEADER_WORDS = 4;
  private static final int MOST_GROUPS = 4;
  private static final int NEGATIVE = 0x4000;
  private static final long UNSUITABLE = Long.MIN_VALUE;

  private ShortDecimals() {}

  /** Null unless all the rows are short and of one scale. */
  static DecimalVector read(PackedBlobs column, int[] rows, boolean[] isNull) {
    int first = isNull == null ? 0 : Booleans.indexOf(isNull, false);
    int scale = first < 0 ? -1 : word(column.get(rows[first]), 0, 3);
    if (scale < 0 || scale > DecimalVector.MAX_DIGITS) {
      return null;
    }
    long[] digits = new long[rows.length];
    boolean allShort =
        column.visit(
            rows,
            (i, bytes, at, length) -> {
              digits[i] = isNull != null && isNull[i] ? 0 : unscaled(bytes, at, length, scale);
              return digits[i] != UNSUITABLE;
            });
    return allShort ? new DecimalVector(new LongVector(digits, isNull), scale) : null;
  }

  private static long unscaled(MemorySegment bytes, long at, long length, int scale) {
    int groups = (int) (length / Short.BYTES) - HEADER_WORDS;
    int sign = word(bytes, at, 2);
    int shift = scale - (groups - 1 - word(bytes, at, 1)) * Numerics.GROUP_DIGITS;
    if (groups > MOST_GROUPS
        || (sign & ~NEGATIVE) != 0
        || word(bytes, at, 3) != scale
        || shift <= -Numerics.GROUP_DIGITS
        || groups * Numerics.GROUP_DIGITS + shift > DecimalVector.MAX_DIGITS) {
      return UNSUITABLE;
    }
    long value = 0;
    for (int group = 0; group < groups; group++) {
      value = value * 10_000 + word(bytes, at, HEADER_WORDS + group);
    }
    // The last group is padded with zeros. A division by a constant is a multiplication.
    value =
        switch (shift) {
          case -3 -> value / 1000;
          case -2 -> value / 100;
          case -1 -> value / 10;
          default -> value * DecimalVector.powerOfTen(shift);
        };
    return sign == 0 ? value : -value;
  }

  private static int word(MemorySegment bytes, long at, int number) {
    return bytes.get(WORD, at + (long) Short.BYTES * number);
  }
}
