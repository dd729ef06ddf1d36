package org.geoquilt.storage;

import static org.geoquilt.storage.Blocks.CHAR;
import static org.geoquilt.storage.Blocks.DOUBLE;
import static org.geoquilt.storage.Blocks.LONG;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;

/**
 * Numbers in a mapped file. These are the hot loops of every query: each verifies the blocks that
 * it will read, once, and then runs without a branch on the data. {@link #get} is their plain twin.
 */
final class PackedNumbers implements Numbers {
  /** Copying this much for each wanted row costs less than reading the rows one by one. */
  private static final int DENSE_BYTES_A_ROW = 16;

  private final Blocks blocks;
  private final MemorySegment lanes;
  private final int size;
  private final long offset;
  private final long least;
  private final long greatest;
  private final long base;
  private final int bits;
  private final long mask;

  PackedNumbers(Blocks blocks, Packing packing, int size) {
    this.blocks = blocks;
    this.size = size;
    lanes = blocks.bytes().asSlice(packing.offset());
    offset = packing.offset();
    least = packing.least();
    greatest = packing.greatest();
    base = packing.base();
    bits = packing.bits();
    mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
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
  public long get(int row) {
    blocks.verify(offset + position(Objects.checkIndex(row, size)));
    return unverified(row);
  }

  @Override
  public void copy(int from, int to, long[] values, int at) {
    verify(from, to);
    if (bits == 0) {
      Arrays.fill(values, at, at + to - from, base);
    } else if (bits == Long.SIZE) {
      MemorySegment.copy(lanes, LONG, position(from), values, at, to - from);
    } else {
      int first = from & -(Long.SIZE / bits);
      long[] words = words(first, to);
      for (int row = from; row < to; row++) {
        values[at + row - from] = lane(words, row - first);
      }
    }
  }

  /** The numbers of these rows; any number for row -1. */
  long[] read(Picked picked) {
    long[] values = new long[picked.rows().length];
    if (!verify(picked)) {
      return values;
    }
    int[] rows = picked.existing();
    read(rows, rows.length, picked.lowest(), picked.highest() + 1, values);
    return values;
  }

  /** The numbers of the first rows, of which there is at least one. */
  void readAscending(int[] rows, int count, long[] values) {
    verify(rows[0], rows[count - 1] + 1);
    read(rows, count, rows[0], rows[count - 1] + 1, values);
  }

  /** For verified rows in [from, to). */
  private void read(int[] rows, int count, int from, int to, long[] values) {
    if (bits == 0) {
      Arrays.fill(values, 0, count, base);
    } else if (position(to - from) > (long) DENSE_BYTES_A_ROW * count) {
      for (int i = 0; i < count; i++) {
        values[i] = unverified(rows[i]);
      }
    } else if (bits == Character.SIZE) {
      pickChars(from, to, rows, count, values);
    } else {
      int first = from & -(Long.SIZE / bits);
      pick(words(first, to), first, rows, count, values);
    }
  }

  /** The width of most dates and small numbers, which needs no shifting. */
  private void pickChars(int from, int to, int[] rows, int count, long[] values) {
    char[] chars = new char[to - from];
    MemorySegment.copy(lanes, CHAR, position(from), chars, 0, chars.length);
    for (int i = 0; i < count; i++) {
      values[i] = base + chars[rows[i] - from];
    }
  }

  /** The lanes from a row that starts a word. An array is far quicker to read than a mapping. */
  private long[] words(int first, int to) {
    long[] words = new long[Math.ceilDiv(to - first, Long.SIZE / bits)];
    MemorySegment.copy(lanes, LONG, position(first), words, 0, words.length);
    return words;
  }

  private void pick(long[] words, int first, int[] rows, int count, long[] values) {
    for (int i = 0; i < count; i++) {
      values[i] = lane(words, rows[i] - first);
    }
  }

  private long lane(long[] words, int lane) {
    long bit = (long) lane * bits;
    return base + ((words[(int) (bit >>> 6)] >>> bit) & mask);
  }

  /** The doubles of these rows; any number for row -1. */
  void readDoubles(Picked picked, double[] values) {
    if (!verify(picked)) {
      return;
    }
    int[] rows = picked.existing();
    if (bits < Long.SIZE) {
      for (int i = 0; i < rows.length; i++) {
        values[i] = Double.longBitsToDouble(unverified(rows[i]));
      }
    } else if (picked.consecutive()) {
      MemorySegment.copy(lanes, DOUBLE, position(rows[0]), values, 0, rows.length);
    } else {
      readWholeDoubles(rows, values);
    }
  }

  private void readWholeDoubles(int[] rows, double[] values) {
    for (int i = 0; i < rows.length; i++) {
      values[i] = lanes.get(DOUBLE, (long) Double.BYTES * rows[i]);
    }
  }

  /** Writes the doubles of [from, to) to every {@code stride}th place, from {@code first}. */
  void readDoubles(int from, int to, double[] values, int first, int stride) {
    verify(from, to);
    for (int row = from; row < to; row++) {
      values[first + (row - from) * stride] = Double.longBitsToDouble(unverified(row));
    }
  }

  /** See {@link Segment#selectBetween}. */
  int selectBetween(long low, long high, int from, int to, int[] kept) {
    if (low > high || low > greatest || high < least || from >= to) {
      return 0;
    }
    if (bits > 1 && bits < Long.SIZE) {
      verify(from, to);
      return selectLanes(
          Math.max(low, least) - base, Math.min(high, greatest) - base, from, to, kept);
    }
    for (int row = from; row < to; row++) {
      kept[row - from] = row;
    }
    return keepBetween(low, high, kept, to - from);
  }

  /** Compares a word of lanes at a time, and collects the outcomes of 64 rows as bits. */
  private int selectLanes(long low, long high, int from, int to, int[] kept) {
    int perWord = Long.SIZE / bits;
    long ones = Long.divideUnsigned(-1, mask);
    long guards = ones << (bits - 1);
    long lows = low * ones;
    long highs = (high * ones) | guards;
    int count = 0;
    long[] words = words(from & -perWord, to);
    int at = 0;
    for (int first = from & -perWord; first < to; first += Long.SIZE) {
      int rows = Math.min(Long.SIZE, to - first);

      long passed = 0;
      for (int lane = 0; lane < rows; lane += perWord) {
        long word = words[at++];
        passed |= Long.compress(((word | guards) - lows) & (highs - word), guards) << lane;
      }
      passed &= (-1L >>> (Long.SIZE - rows)) & (-1L << Math.max(0, from - first));
      for (; passed != 0; passed &= passed - 1) {
        kept[count++] = first + Long.numberOfTrailingZeros(passed);
      }
    }
    return count;
  }

  /** See {@link Segment#keepBetween}. */
  int keepBetween(long low, long high, int[] rows, int count) {
    if (low > high || low > greatest || high < least || count == 0) {
      return 0;
    }
    if (low <= least && high >= greatest) {
      return count;
    }
    verify(rows[0], rows[count - 1] + 1);
    long span = high - low;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long distance = unverified(row) - low;
      // The borrow of the unsigned subtraction span - distance.
      long outside =
          ((~span & distance) | (~(span ^ distance) & (span - distance))) >>> (Long.SIZE - 1);
      rows[kept] = row;
      kept += 1 - (int) outside;
    }
    return kept;
  }

  /** Among the lanes. */
  private long position(int row) {
    return ((long) row * bits) >>> 3;
  }

  private long unverified(int row) {
    long bit = (long) row * bits;
    return base + ((lanes.get(LONG, bit >>> 3) >>> (bit & 7)) & mask);
  }

  private void verify(int from, int to) {
    Objects.checkFromToIndex(from, to, size);
    if (from < to) {
      blocks.verify(offset + position(from), offset + position(to - 1) + 1);
    }
  }

  /** Verifies the blocks of these rows, and says whether there is any row but -1. */
  private boolean verify(Picked picked) {
    if (picked.highest() < 0) {
      return false;
    }
    long bytesSpanned = position(picked.highest()) - position(picked.lowest());
    if (bytesSpanned / Blocks.BLOCK_BYTES <= picked.rows().length) {
      verify(picked.lowest(), picked.highest() + 1);
    } else {
      for (int row : picked.existing()) {
        verify(row, row + 1);
      }
    }
    return true;
  }
}
