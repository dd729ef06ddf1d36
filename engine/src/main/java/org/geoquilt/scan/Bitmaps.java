package org.geoquilt.scan;

import java.util.Arrays;
import org.geoquilt.data.vector.RowNumbers;

/** Selection bitmaps: the first words of an array, with a bit for each of 64 rows in each. */
final class Bitmaps {
  /** How many places beyond its count {@link #toOffsets} may write to. */
  static final int SLACK = 4;

  /** The offsets of a block, from which a full word's are copied. */
  private static final int[] ASCENDING = RowNumbers.range(0, BlockRows.SIZE);

  private Bitmaps() {}

  static int count(long[] bitmap, int words) {
    int count = 0;
    for (int word = 0; word < words; word++) {
      count += Long.bitCount(bitmap[word]);
    }
    return count;
  }

  /** How many words have any bit set. */
  static int occupiedWords(long[] bitmap, int words) {
    int count = 0;
    for (int word = 0; word < words; word++) {
      count += (int) ((bitmap[word] | -bitmap[word]) >>> (Long.SIZE - 1));
    }
    return count;
  }

  /** Sets just the bits [from, to), where the first of them lies in word 0. Returns the words. */
  static int fill(long[] bitmap, int from, int to) {
    int words = Math.ceilDiv(to, Long.SIZE);
    Arrays.fill(bitmap, 0, words, -1L);
    bitmap[0] &= -1L << from;
    bitmap[words - 1] &= -1L >>> -to;
    return words;
  }

  /** Clears all bits from this one on. */
  static void clearFrom(long[] bitmap, int words, int bit) {
    for (int word = bit / Long.SIZE; word < words; word++) {
      bitmap[word] &= word == bit / Long.SIZE ? ~(-1L << bit) : 0;
    }
  }

  /**
   * Writes {@code first} plus the number of each set bit, ascending, and returns their count. Four
   * are written at a time, needed or not, since a loop's exit is mispredicted once for each word.
   */
  static int toOffsets(long[] bitmap, int words, int first, int[] offsets) {
    int count = 0;
    for (int from = 0; from < words; from += Long.SIZE) {
      long occupied = 0;
      for (int word = from; word < Math.min(words, from + Long.SIZE); word++) {
        occupied |= (bitmap[word] | -bitmap[word]) >>> (Long.SIZE - 1) << word;
      }
      count = addOffsets(bitmap, from, occupied, first, offsets, count);
    }
    return count;
  }

  /**
   * Visits only the occupied ones of 64 words, since a test of each would often be mispredicted.
   */
  private static int addOffsets(
      long[] bitmap, int firstWord, long occupied, int first, int[] offsets, int written) {
    int count = written;
    for (long left = occupied; left != 0; left &= left - 1) {
      int word = firstWord + Long.numberOfTrailingZeros(left);
      long bits = bitmap[word];
      int base = first + word * Long.SIZE;
      int at = count;
      count += Long.bitCount(bits);
      if (bits == -1 && base <= ASCENDING.length - Long.SIZE) {
        System.arraycopy(ASCENDING, base, offsets, at, Long.SIZE);
        continue;
      } else if (bits == -1) {
        for (int i = 0; i < Long.SIZE; i++) {
          offsets[at + i] = base + i;
        }
        continue;
      }
      for (; bits != 0; at += SLACK) {
        offsets[at] = base + Long.numberOfTrailingZeros(bits);
        bits &= bits - 1;
        offsets[at + 1] = base + Long.numberOfTrailingZeros(bits);
        bits &= bits - 1;
        offsets[at + 2] = base + Long.numberOfTrailingZeros(bits);
        bits &= bits - 1;
        offsets[at + 3] = base + Long.numberOfTrailingZeros(bits);
        bits &= bits - 1;
      }
    }
    return count;
  }
}
