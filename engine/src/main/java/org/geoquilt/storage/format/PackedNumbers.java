package org.geoquilt.storage.format;

import static org.geoquilt.storage.format.Blocks.CHAR;
import static org.geoquilt.storage.format.Blocks.DOUBLE;
import static org.geoquilt.storage.format.Blocks.LONG;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.storage.PackedColumn;
import org.geoquilt.storage.Unpacking;
import org.geoquilt.storage.buffer.Page;

/**
 * Bit-packed numbers in a segment file. Reading them is a hot loop of every query, so it copies the
 * lanes that it needs to an array, and then runs without a branch on the data. {@link #get} is
 * their plain twin.
 */
final class PackedNumbers implements Numbers, PackedColumn.Lanes {
  /** Copying this much for each wanted row costs less than reading the rows one by one. */
  private static final int DENSE_BYTES_A_ROW = 48;

  private static final int WINDOW_ROWS = Batch.TARGET_ROWS;

  /** Lanes are copied here, which stays in the processor's cache as new arrays do not. */
  private static final class Scratch {
    static final ThreadLocal<Scratch> OWN = ThreadLocal.withInitial(Scratch::new);

    /** A longer array is not kept. */
    static final int MOST_KEPT = 2 * Batch.TARGET_ROWS;

    long[] words = {};
    char[] chars = {};
    long[] values = {};

    long[] words(int count) {
      long[] room = count <= words.length ? words : new long[count];
      words = count <= MOST_KEPT ? room : words;
      return room;
    }

    char[] chars(int count) {
      char[] room = count <= chars.length ? chars : new char[count];
      chars = count <= MOST_KEPT ? room : chars;
      return room;
    }

    long[] values(int count) {
      long[] room = count <= values.length ? values : new long[count];
      values = count <= MOST_KEPT ? room : values;
      return room;
    }
  }

  private final Blocks blocks;
  private final int size;
  private final long offset;

  /** Whether the numbers run over the greatest long and on from the least. */
  private final boolean wraps;

  private final long least;
  private final long greatest;
  private final long base;
  private final int bits;
  private final long mask;

  PackedNumbers(Blocks blocks, NumberPacking packing, int size) {
    this.blocks = blocks;
    this.size = size;
    offset = packing.offset();
    wraps = packing.least() > packing.greatest();
    least = wraps ? Long.MIN_VALUE : packing.least();
    greatest = wraps ? Long.MAX_VALUE : packing.greatest();
    base = packing.base();
    bits = packing.bits();
    mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
  }

  /** Returns lanes whose order is that of their numbers. */
  PackedColumn.Lanes orderedLanes() {
    return wraps ? new WidenedLanes(this, size) : this;
  }

  /** Returns the first number, for so many rows. */
  PackedNumbers repeated(int rows) {
    return new PackedNumbers(blocks, new NumberPacking(offset, get(0), get(0)), rows);
  }

  @Override
  public long least() {
    return least;
  }

  @Override
  public long greatest() {
    return greatest;
  }

  @Override
  public int bits() {
    return bits;
  }

  @Override
  public long base() {
    return base;
  }

  @Override
  public void copyWords(int firstRow, int groups, long[] words) {
    int rows = Math.min(groups * Long.SIZE, size - Objects.checkIndex(firstRow, size));
    int stored = Math.ceilDiv(rows * bits, Long.SIZE);
    blocks.copyWords(position(firstRow), words, 0, stored);
    Arrays.fill(words, stored, groups * bits, 0);
  }

  @Override
  public long get(int row) {
    long bit = (long) Objects.checkIndex(row, size) * bits;
    if (bits == 0) {
      return base;
    }
    while (true) {
      Page page = blocks.page((offset + (bit >>> 3)) & -Long.BYTES, Long.BYTES);
      long value = lane(page, bit);
      if (page.wasPresent()) {
        return value;
      }
    }
  }

  /** The number that starts at this bit of the lanes, which must lie in the page. */
  private long lane(Page page, long bit) {
    long word = page.bytes.get(LONG, (offset + (bit >>> 3)) & (Blocks.BLOCK_BYTES - Long.BYTES));
    return base + ((word >>> bit) & mask);
  }

  @Override
  public void copy(int from, int to, long[] values, int at) {
    Objects.checkFromToIndex(from, to, size);
    if (bits == 0) {
      Arrays.fill(values, at, at + to - from, base);
    } else if (bits == Long.SIZE) {
      blocks.copyWords(position(from), values, at, to - from);
    } else {
      int first = from & -(Long.SIZE / bits);
      Unpacking.unpack(this, words(first, to), from - first, to - from, values, at);
    }
  }

  /** The numbers of these rows; any number for row -1. */
  long[] read(RowSelection selection) {
    return read(selection, new long[selection.rows().length]);
  }

  /** The same, in an array that may be longer, until this thread next asks for any numbers. */
  long[] readBriefly(RowSelection selection) {
    return read(selection, Scratch.OWN.get().values(selection.rows().length));
  }

  private long[] read(RowSelection selection, long[] values) {
    int end = selection.highest() + 1;
    if (selection.consecutive()) {
      copy(selection.lowest(), end, values, 0);
    } else if (end - selection.lowest() > Scratch.MOST_KEPT && selection.ascends()) {
      readInWindows(selection.rows(), values);
    } else if (end > 0) {
      read(0, selection.existing(), selection.rows().length, selection.lowest(), end, values);
    }
    return values;
  }

  /** Each window of ascending rows fits the scratch arrays, and is dense or sparse by itself. */
  private void readInWindows(int[] rows, long[] values) {
    Objects.checkFromToIndex(rows[0], rows[rows.length - 1] + 1, size);
    for (int first = 0, end; first < rows.length; first = end) {
      int limit = (rows[first] & -WINDOW_ROWS) + (WINDOW_ROWS - 1);
      int enough = first + Math.ceilDiv(WINDOW_ROWS * bits, Byte.SIZE * DENSE_BYTES_A_ROW);
      if (bits > 0 && (enough >= rows.length || rows[enough] > limit)) {
        end = pickFromOnePage(0, rows, first, Math.min(enough, rows.length), values);
      } else {
        int found = Arrays.binarySearch(rows, first, rows.length, limit);
        end = found < 0 ? ~found : found + 1;
        pick(0, rows, first, end, rows[first], rows[end - 1] + 1, values);
      }
    }
  }

  @Override
  public void read(int firstRow, int[] offsets, int count, int from, int to, long[] values) {
    Objects.checkFromToIndex(firstRow + from, firstRow + to, size);
    if (isSparse(count, from, to)) {
      for (int i = 0; i < count; ) {
        i = pickFromOnePage(firstRow, offsets, i, count, values);
      }
    } else {
      pick(firstRow, offsets, 0, count, from, to, values);
    }
  }

  /** Reads offsets[first, end), which lie in [from, to), from a copy of all those lanes. */
  private void pick(
      int firstRow, int[] offsets, int first, int end, int from, int to, long[] values) {
    if (bits == 0) {
      Arrays.fill(values, first, end, base);
    } else if (bits == Character.SIZE) {
      // Most dates and small numbers have this width, which needs no shifting.
      char[] chars = chars(firstRow + from, firstRow + to);
      for (int i = first; i < end; i++) {
        values[i] = base + chars[offsets[i] - from];
      }
    } else {
      int start = (firstRow + from) & -(Long.SIZE / bits);
      Unpacking.pick(
          this, words(start, firstRow + to), offsets, firstRow - start, first, end, values);
    }
  }

  private boolean isSparse(int count, int from, int to) {
    return (long) (to - from) * bits > (long) Byte.SIZE * DENSE_BYTES_A_ROW * count;
  }

  /** Reads from offsets[first] on while they lie in one block, and returns where to go on. */
  private int pickFromOnePage(int firstRow, int[] offsets, int first, int count, long[] values) {
    long start = position(firstRow + offsets[first]) & -Blocks.BLOCK_BYTES;
    Page page = blocks.page(start);
    MemorySegment bytes = page.bytes;
    long firstBit = (offset - start) * Byte.SIZE + (long) firstRow * bits;
    int i = first;
    for (; i < count; i++) {
      long bit = firstBit + (long) offsets[i] * bits;
      if ((bit & -((long) Blocks.BLOCK_BYTES * Byte.SIZE)) != 0) {
        break;
      }
      values[i] = base + ((bytes.get(LONG, (bit >>> 6) << 3) >>> bit) & mask);
    }
    return page.wasPresent() ? i : first;
  }

  /** The lanes of 16 bits of some rows, until this thread next asks for any. */
  private char[] chars(int from, int to) {
    char[] chars = Scratch.OWN.get().chars(to - from);
    blocks.copy(
        position(from),
        Character.BYTES,
        to - from,
        (page, start, at, n) -> MemorySegment.copy(page, CHAR, start, chars, at, n));
    return chars;
  }

  /** The lanes from a row that starts a word, until this thread next asks for any. */
  private long[] words(int first, int to) {
    int count = Math.ceilDiv(to - first, Long.SIZE / bits);
    long[] words = Scratch.OWN.get().words(count);
    blocks.copyWords(position(first), words, 0, count);
    return words;
  }

  /** The doubles of these rows; any number for row -1. */
  void readDoubles(RowSelection selection, double[] values) {
    int count = selection.rows().length;
    if (bits == Long.SIZE && selection.consecutive()) {
      Objects.checkFromIndexSize(selection.lowest(), count, size);
      blocks.copy(
          position(selection.lowest()),
          Double.BYTES,
          count,
          (page, start, at, n) -> MemorySegment.copy(page, DOUBLE, start, values, at, n));
      return;
    }
    long[] read = readBriefly(selection);
    for (int i = 0; i < count; i++) {
      values[i] = Double.longBitsToDouble(read[i]);
    }
  }

  /** Writes the doubles of [from, to) to every {@code stride}th place, from {@code first}. */
  void readDoubles(int from, int to, double[] values, int first, int stride) {
    if (to - from == 1) {
      values[first] = getDouble(from);
      return;
    }
    long[] read = new long[to - from];
    copy(from, to, read, 0);
    for (int i = 0; i < read.length; i++) {
      values[first + i * stride] = Double.longBitsToDouble(read[i]);
    }
  }

  /** In the file. */
  private long position(int row) {
    return offset + (((long) row * bits) >>> 3);
  }
}
