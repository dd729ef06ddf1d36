package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.geoquilt.data.vector.RowNumbers;

/**
 * Sorts rows by key, and then by id. Each row's number is packed under the leading bits of its key,
 * and those words are radix sorted, which reads memory in order. Only rows whose leading bits are
 * equal are then compared through their numbers.
 */
final class KeyOrder {
  private static final int DIGIT_BITS = 11;
  private static final int DIGITS = 1 << DIGIT_BITS;

  private KeyOrder() {}

  /** Returns the rows' numbers in order. No key is negative. */
  static int[] of(long[] keys, long[] ids) {
    int[] order = RowNumbers.range(0, keys.length);
    if (keys.length < DIGITS) {
      LongArrays.radixSortIndirect(order, keys, ids, false);
      return order;
    }
    int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(keys.length);
    int passes = (Long.SIZE - rowBits) / DIGIT_BITS;
    long[] words = packed(keys, passes * DIGIT_BITS, rowBits);
    long[] spare = new long[words.length];
    for (int pass = 0; pass < passes; pass++) {
      distribute(words, spare, rowBits + pass * DIGIT_BITS);
      long[] sorted = spare;
      spare = words;
      words = sorted;
    }
    for (int at = 0, tiedFrom = 0; at < words.length; at++) {
      order[at] = (int) (words[at] & ((1L << rowBits) - 1));
      if (at + 1 == words.length || (words[at] ^ words[at + 1]) >>> rowBits != 0) {
        if (at > tiedFrom) {
          LongArrays.radixSortIndirect(order, keys, ids, tiedFrom, at + 1, false);
        }
        tiedFrom = at + 1;
      }
    }
    return order;
  }

  private static long[] packed(long[] keys, int keyBits, int rowBits) {
    long least = Arrays.stream(keys).min().orElseThrow();
    long span = Arrays.stream(keys).max().orElseThrow() - least;
    int dropped = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - keyBits);
    long[] words = new long[keys.length];
    for (int row = 0; row < words.length; row++) {
      words[row] = ((keys[row] - least) >>> dropped) << rowBits | row;
    }
    return words;
  }

  /** One stable pass of a counting sort, by the digit at this bit. */
  private static void distribute(long[] from, long[] to, int shift) {
    int[] next = new int[DIGITS + 1];
    for (long word : from) {
      next[1 + ((int) (word >>> shift) & (DIGITS - 1))]++;
    }
    for (int digit = 1; digit < DIGITS; digit++) {
      next[digit] += next[digit - 1];
    }
    for (long word : from) {
      to[next[(int) (word >>> shift) & (DIGITS - 1)]++] = word;
    }
  }
}
