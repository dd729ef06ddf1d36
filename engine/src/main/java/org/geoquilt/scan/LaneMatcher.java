package org.geoquilt.scan;

import java.util.Arrays;
import org.geoquilt.storage.PackedColumn.Lanes;

/**
 * SIMD within a register: tests the packed lanes of 64 rows against a set of values, and gives a
 * bit for each. Nothing is unpacked, and no branch depends on a value. The evaluator of expressions
 * is the plain twin. See journal/packed-filters.md.
 */
final class LaneMatcher {
  /** With more ranges than this, it is quicker to look up each row than to test each range. */
  private static final int MOST_RANGES = 4;

  private static final long GUARDS_16 = 0x8000_8000_8000_8000L;
  private static final long EVERY_FOURTH = 0x1111_1111_1111_1111L;
  private static final int LEAST_WORDS_IN_BULK = 8;

  /** With fewer wanted rows in a word, only those are looked up in the table. */
  private static final int LEAST_ROWS_TO_LOOK_UP_ALL = 24;

  /** How many words {@link #fold} combines. */
  static final int FOLDED_WORDS = 4;

  private final ValueRanges values;
  private final int bits;
  private final long base;
  private final long laneMask;

  /** The top bit of each lane of a word. */
  private final long guards;

  /** All ones if {@link #operands} describe the values that fail, since those have fewer ranges. */
  private final long inversion;

  /**
   * Two for each range, or null if there are too many. For whole words they are its bounds, which
   * have one sign. For narrower lanes they are addends that carry into the guard bit of a lane that
   * has reached the range, and of one that has passed it.
   */
  private final long[] operands;

  /** In place of the operands, for narrow lanes: 1 for each lane that passes. */
  private final byte[] table;

  /** The values lie within the bounds of the lanes, and are neither all nor none of them. */
  LaneMatcher(Lanes lanes, ValueRanges values) {
    this.values = values;
    bits = lanes.bits();
    base = lanes.base();
    laneMask = -1L >>> -bits;
    guards = Long.divideUnsigned(-1, laneMask) << (bits - 1);
    ValueRanges others =
        values.complement().intersection(ValueRanges.between(lanes.least(), lanes.greatest()));
    inversion = others.size() < values.size() ? -1 : 0;
    ValueRanges tested = inversion == 0 ? values : others;
    operands = tested.size() <= MOST_RANGES ? operands(tested) : null;
    table = operands == null && bits <= Short.SIZE ? table(lanes) : null;
  }

  private long[] operands(ValueRanges tested) {
    long[] found = new long[2 * tested.size() + 2];
    int count = 0;
    long ones = guards >>> (bits - 1);
    for (int range = 0; range < tested.size(); range++) {
      long low = tested.low(range);
      long high = tested.high(range);
      if (bits == Long.SIZE && low < 0 && high >= 0) {
        found[count++] = low;
        found[count++] = -1;
        low = 0;
      }
      found[count++] = bits == Long.SIZE ? low : guards - (low - base) * ones;
      found[count++] = bits == Long.SIZE ? high : guards - (high - base + 1) * ones;
    }
    return Arrays.copyOf(found, count);
  }

  private byte[] table(Lanes lanes) {
    byte[] passes = new byte[(int) (lanes.greatest() - base) + 1];
    for (int range = 0; range < values.size(); range++) {
      Arrays.fill(
          passes,
          (int) (values.low(range) - base),
          (int) (values.high(range) - base) + 1,
          (byte) 1);
    }
    return passes;
  }

  /** 1 if the value passes, and otherwise 0. */
  long bitOf(long value) {
    if (table != null) {
      return table[(int) (value - base)];
    } else if (values.size() == 1 && bits < Long.SIZE) {
      return ~((value - values.low(0)) | (values.high(0) - value)) >>> (Long.SIZE - 1);
    }
    return values.contains(value) ? 1 : 0;
  }

  /**
   * Clears the rows that fail from the words [from, to) of a bitmap.
   *
   * @param at where the lanes of the first of those words begin
   */
  void keep(long[] lanes, int at, long[] bitmap, int from, int to) {
    for (int word = from; word < to; word++, at += bits) {
      if (bitmap[word] != 0) {
        bitmap[word] &= match(lanes, at, bitmap[word]);
      }
    }
  }

  /**
   * The same, for lanes that begin at word 0 of a buffer. Where many words are wanted, the first
   * steps run over the whole buffer, in loops that the compiler turns into vector instructions.
   *
   * @param marks space that is {@link #FOLDED_WORDS} longer than the lanes
   */
  void keepAll(long[] lanes, long[] marks, long[] bitmap, int from, int to) {
    if (bits != Short.SIZE || operands == null || to - from < LEAST_WORDS_IN_BULK) {
      keep(lanes, 0, bitmap, from, to);
      return;
    }
    int count = (to - from) * Short.SIZE;
    Arrays.fill(marks, 0, count, 0);
    for (int i = 0; i < operands.length; i += 2) {
      mark(lanes, count, operands[i], operands[i + 1], marks);
    }
    fold(marks, count);
    for (int word = from, at = 0; word < to; word++, at += Short.SIZE) {
      // Bit 16 * lane + n has the outcome of that lane of word n, which is row 4 * n + lane.
      long byLane = marks[at] >>> 12 | marks[at + 4] >>> 8 | marks[at + 8] >>> 4 | marks[at + 12];
      long passed =
          Long.expand(byLane, EVERY_FOURTH)
              | Long.expand(byLane >>> 16, EVERY_FOURTH << 1)
              | Long.expand(byLane >>> 32, EVERY_FOURTH << 2)
              | Long.expand(byLane >>> 48, EVERY_FOURTH << 3);
      bitmap[word] &= passed ^ inversion;
    }
  }

  private static void mark(long[] lanes, int count, long reach, long pass, long[] marks) {
    for (int i = 0; i < count; i++) {
      marks[i] |= ((lanes[i] + reach) ^ (lanes[i] + pass)) & GUARDS_16;
    }
  }

  /** Gives the top four bits of each lane the marks of its word and of the next three. */
  private static void fold(long[] marks, int count) {
    for (int i = 0; i < count; i++) {
      marks[i] = marks[i] >>> 3 | marks[i + 1] >>> 2 | marks[i + 2] >>> 1 | marks[i + 3];
    }
  }

  /** A bit for each of 64 rows. The bits of rows that are not wanted may have any value. */
  long match(long[] lanes, int at, long wanted) {
    if (bits == 1) {
      return values.low(0) == base ? ~lanes[at] : lanes[at];
    } else if (operands == null) {
      return bits == Short.SIZE && Long.bitCount(wanted) >= LEAST_ROWS_TO_LOOK_UP_ALL
          ? lookUpShorts(lanes, at, table)
          : lookUp(lanes, at, wanted);
    }
    long passed = 0;
    for (int i = 0; i < operands.length; i += 2) {
      passed |=
          switch (bits) {
            case Short.SIZE -> matchShorts(lanes, at, operands[i], operands[i + 1]);
            case Long.SIZE -> matchLongs(lanes, at, operands[i], operands[i + 1]);
            default -> matchLanes(lanes, at, operands[i], operands[i + 1]);
          };
    }
    return passed ^ inversion;
  }

  /** The width of most dates and codes. With constant bounds the loop is unrolled whole. */
  private static long matchShorts(long[] lanes, int at, long reach, long pass) {
    long passed = 0;
    for (int i = 0; i < Short.SIZE; i++) {
      long word = lanes[at + i];
      passed |= Long.compress((word + reach) ^ (word + pass), GUARDS_16) << (4 * i);
    }
    return passed;
  }

  private long matchLanes(long[] lanes, int at, long reach, long pass) {
    int perWord = Long.bitCount(guards);
    long passed = 0;
    for (int i = 0, shift = 0; i < bits; i++, shift += perWord) {
      long word = lanes[at + i];
      passed |= Long.compress((word + reach) ^ (word + pass), guards) << shift;
    }
    return passed;
  }

  /** A value that has the sign of both bounds can be subtracted from them without overflow. */
  private static long matchLongs(long[] lanes, int at, long low, long high) {
    long failed = 0;
    for (int i = 0; i < Long.SIZE; i++) {
      long value = lanes[at + i];
      failed |= (((value ^ low) | (value - low) | (high - value)) >>> (Long.SIZE - 1)) << i;
    }
    return ~failed;
  }

  private static long lookUpShorts(long[] lanes, int at, byte[] table) {
    long passed = 0;
    for (int i = 0; i < Short.SIZE; i++) {
      long word = lanes[at + i];
      long four =
          table[(int) word & 0xffff]
              + 2L * table[(int) word >>> 16]
              + 4L * table[(int) (word >>> 32) & 0xffff]
              + 8L * table[(int) (word >>> 48)];
      passed |= four << (4 * i);
    }
    return passed;
  }

  private long lookUp(long[] lanes, int at, long wanted) {
    long passed = 0;
    for (; wanted != 0; wanted &= wanted - 1) {
      int row = Long.numberOfTrailingZeros(wanted);
      int bit = row * bits;
      long lane = (lanes[at + (bit >>> 6)] >>> bit) & laneMask;
      passed |= bitOf(base + lane) << row;
    }
    return passed;
  }
}
