package org.geoquilt.storage.format;

import java.io.IOException;
import java.util.function.IntToLongFunction;

/**
 * Frame-of-reference bit packing: where and how numbers lie in a file: each as its distance from
 * the least, in a lane of 0, 1, 4, 8, 16 or 32 bits, or else whole in 64. Lanes fill 64-bit words
 * from the low end.
 *
 * <p>In lanes of 4 to 32 bits the top bit is always clear. That guard bit lets one subtraction
 * compare all the lanes of a word.
 */
public record NumberPacking(long offset, long least, long greatest) {
  int bits() {
    int needed = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    return needed <= 1 ? needed : Math.min(Long.SIZE, 2 * Integer.highestOneBit(needed));
  }

  /** What is added to a lane to get the number. */
  long base() {
    return bits() == Long.SIZE ? 0 : least;
  }

  /** Returns a packing of the same lanes that claims no bounds, unless the lanes need them. */
  NumberPacking unboundedIfWhole() {
    return bits() == Long.SIZE ? new NumberPacking(offset, Long.MIN_VALUE, Long.MAX_VALUE) : this;
  }

  boolean liesIn(Blocks blocks, long count) {
    return offset % Long.BYTES == 0
        && blocks.holds(offset, Math.ceilDiv(count * bits(), Byte.SIZE));
  }

  /** Writes numbers that lie within the bounds, asking for each once and in order. */
  public static NumberPacking write(
      BlockOutput out, int count, long least, long greatest, IntToLongFunction numbers)
      throws IOException {
    return write(out, count, new Computed(least, greatest, numbers));
  }

  /** Numbers that a function gives. */
  public record Computed(long least, long greatest, IntToLongFunction numbers) implements Numbers {
    @Override
    public long get(int row) {
      return numbers.applyAsLong(row);
    }
  }

  public static NumberPacking write(BlockOutput out, int count, Numbers numbers)
      throws IOException {
    NumberPacking packing = new NumberPacking(out.align(), numbers.least(), numbers.greatest());
    long[] values = new long[packing.bits() == 0 ? 0 : Math.min(count, Numbers.CHUNK)];
    for (int from = 0, rows; values.length > 0 && from < count; from += rows) {
      rows = Math.min(values.length, count - from);
      numbers.copy(from, from + rows, values, 0);
      out.writeWords(values, packing.pack(values, rows));
    }
    return packing;
  }

  /** Turns the first values into words, in place, and returns the number of words. */
  private int pack(long[] values, int count) {
    int bits = bits();
    if (bits == Long.SIZE) {
      return count;
    }
    long base = base();
    int words = 0;
    for (int row = 0; row < count; words++) {
      long word = 0;
      for (int shift = 0; shift < Long.SIZE && row < count; shift += bits) {
        word |= (values[row++] - base) << shift;
      }
      values[words] = word;
    }
    return words;
  }
}
