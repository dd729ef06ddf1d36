package org.geoquilt.scan;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.Stream;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.PackedColumn.Lanes;

/**
 * An inverted index of one column, the <em>key</em>, for some consecutive <em>spans</em> of rows.
 * Each span's rows are sorted by their stored numbers, and a <em>position</em> is a place in that
 * order. The sort is stable, so an index that is built again fits the copies that were made with
 * the first. Immutable.
 */
final class Postings {
  /** The most rows whose offsets fit in a char. */
  static final int SPAN_ROWS = 1 << Character.SIZE;

  private static final int DIGIT_BITS = 12;
  private static final int DIGITS = 1 << DIGIT_BITS;

  private final int firstRow;

  /** For each position, its row's offset in its span. */
  final char[] offsets;

  /** For each span, its distinct keys in ascending order, and where in the span each begins. */
  private final long[][] keys;

  private final char[][] starts;

  Postings(Lanes key, int firstRow, int rows) {
    this.firstRow = firstRow;
    offsets = new char[rows];
    keys = new long[Math.ceilDiv(rows, SPAN_ROWS)][];
    starts = new char[keys.length][];
    long[] values = new long[rowsOf(0)];
    for (int span = 0; span < keys.length; span++) {
      read(key, span, values);
      char[] sorted = sort(values, rowsOf(span), key.least(), key.greatest());
      System.arraycopy(sorted, 0, offsets, span * SPAN_ROWS, sorted.length);
      listKeys(span, values, sorted);
    }
  }

  private int rowsOf(int span) {
    return Math.min(SPAN_ROWS, offsets.length - span * SPAN_ROWS);
  }

  private void read(Lanes lanes, int span, long[] values) {
    Checkpoint.poll();
    int from = firstRow + span * SPAN_ROWS;
    lanes.copy(from, from + rowsOf(span), values, 0);
  }

  /** A radix sort, from the least significant digit of each key's distance from the least. */
  private static char[] sort(long[] keys, int count, long least, long greatest) {
    char[] order = new char[count];
    for (int i = 0; i < count; i++) {
      order[i] = (char) i;
    }
    char[] spare = new char[count];
    int[] starts = new int[DIGITS + 1];
    int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    for (int shift = 0; shift < bits; shift += DIGIT_BITS) {
      Arrays.fill(starts, 0);
      for (int i = 0; i < count; i++) {
        starts[1 + ((int) ((keys[i] - least) >>> shift) & (DIGITS - 1))]++;
      }
      for (int digit = 0; digit < DIGITS; digit++) {
        starts[digit + 1] += starts[digit];
      }
      for (char offset : order) {
        spare[starts[(int) ((keys[offset] - least) >>> shift) & (DIGITS - 1)]++] = offset;
      }
      char[] sorted = spare;
      spare = order;
      order = sorted;
    }
    return order;
  }

  private void listKeys(int span, long[] values, char[] sorted) {
    LongArrayList distinct = new LongArrayList();
    CharArrayList firsts = new CharArrayList();
    for (int i = 0; i < sorted.length; i++) {
      if (i == 0 || values[sorted[i]] != values[sorted[i - 1]]) {
        distinct.add(values[sorted[i]]);
        firsts.add((char) i);
      }
    }
    keys[span] = distinct.toLongArray();
    starts[span] = firsts.toCharArray();
  }

  /** Returns the span's first position whose key is at least this, or else its end. */
  int firstFrom(int span, long key) {
    int place = search(keys[span], key);
    return positionOf(span, place < 0 ? ~place : place);
  }

  /** Returns the span's first position whose key is greater than this, or else its end. */
  int firstAfter(int span, long key) {
    int place = search(keys[span], key);
    return positionOf(span, place < 0 ? ~place : place + 1);
  }

  /**
   * Answers as a binary search does. Distinct integers lie at least 1 apart, so it gallops down
   * from the place that the key has if none is missing, and misses the cache less often.
   */
  private static int search(long[] sorted, long key) {
    if (key < sorted[0]) {
      return ~0;
    }
    long distance = key - sorted[0];
    int end = distance < 0 || distance >= sorted.length ? sorted.length : (int) distance + 1;
    int from = end - 1;
    for (int step = 1; sorted[from] > key; step *= 2) {
      end = from;
      from = Math.max(0, from - step);
    }
    return Arrays.binarySearch(sorted, from, end, key);
  }

  private int positionOf(int span, int place) {
    return span * SPAN_ROWS + (place < starts[span].length ? starts[span][place] : rowsOf(span));
  }

  /** Returns some lanes of the same rows by position, packed as the segment packs them. */
  long[] copy(Lanes lanes) {
    int bits = lanes.bits();
    long base = lanes.base();
    long[] words = new long[Math.ceilDiv(offsets.length, Long.SIZE) * bits];
    long[] values = new long[rowsOf(0)];
    for (int span = 0; span < keys.length; span++) {
      read(lanes, span, values);
      for (int position = span * SPAN_ROWS, end = position + rowsOf(span);
          position < end;
          position++) {
        int bit = position * bits;
        words[bit >>> 6] |= (values[offsets[position]] - base) << bit;
      }
    }
    return words;
  }

  long heapBytes() {
    long distinct = Stream.of(keys).mapToLong(each -> each.length).sum();
    return (long) Character.BYTES * offsets.length + (Long.BYTES + Character.BYTES) * distinct;
  }
}
