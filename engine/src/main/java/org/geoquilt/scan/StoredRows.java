package org.geoquilt.scan;

import java.util.Arrays;
import org.geoquilt.scan.PackedCondition.Leaf;

/**
 * Consecutive rows of a segment, for a condition to test. It reads only the lanes of words that
 * have a wanted row, into a buffer that stays in the processor's cache. For one thread.
 */
final class StoredRows implements PackedCondition.Rows {
  private static final int BUFFER_WORDS = 1024;

  /** Reading and testing one row by itself costs as much as so many words of lanes do in bulk. */
  private static final int WORDS_A_SINGLE_ROW = 8;

  /** Copying so many words of lanes in vain costs less than starting another copy. */
  private static final int WORDS_TO_BRIDGE = 48;

  private long[] buffer;
  private long[] marks;
  private int[] offsets;
  private int firstRow;

  /** Moves to the rows from a multiple of 64 on. */
  StoredRows from(int row) {
    firstRow = row;
    return this;
  }

  @Override
  public void keep(Leaf leaf, long[] bitmap, int words) {
    if (buffer == null) {
      buffer = new long[BUFFER_WORDS];
      marks = new long[BUFFER_WORDS + LaneMatcher.FOLDED_WORDS];
    }
    int bits = leaf.lanes.bits();
    if (Bitmaps.count(bitmap, words) * WORDS_A_SINGLE_ROW
        < Bitmaps.occupiedWords(bitmap, words) * bits) {
      keepSingleRows(leaf, bitmap, words);
      return;
    }
    int longestGap = WORDS_TO_BRIDGE / bits;
    int longestRun = BUFFER_WORDS / bits;
    for (int from = 0; from < words; from++) {
      if (bitmap[from] != 0) {
        int last = from;
        int end = Math.min(words, from + longestRun);
        for (int word = from + 1; word < end && word <= last + 1 + longestGap; word++) {
          last = bitmap[word] != 0 ? word : last;
        }
        leaf.lanes.copyWords(firstRow + from * Long.SIZE, last + 1 - from, buffer);
        leaf.matcher().keepAll(buffer, marks, bitmap, from, last + 1);
        from = last;
      }
    }
  }

  /** The values are all read before any is tested, so that their cache misses overlap. */
  private void keepSingleRows(Leaf leaf, long[] bitmap, int words) {
    offsets = offsets == null ? new int[BUFFER_WORDS] : offsets;
    int count = Bitmaps.toOffsets(bitmap, words, 0, offsets);
    leaf.lanes.read(firstRow, offsets, count, offsets[0], offsets[count - 1] + 1, buffer);
    Arrays.fill(bitmap, 0, words, 0);
    LaneMatcher matcher = leaf.matcher();
    for (int i = 0; i < count; i++) {
      bitmap[offsets[i] >>> 6] |= matcher.bitOf(buffer[i]) << offsets[i];
    }
  }
}
