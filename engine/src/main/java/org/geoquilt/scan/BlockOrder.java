package org.geoquilt.scan;

import static org.geoquilt.scan.BlockRows.SIZE;
import static org.geoquilt.scan.BlockRows.WORDS;

import java.util.Arrays;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.PackedColumn.Lanes;

/**
 * The rows of each of some consecutive blocks, sorted by the stored numbers of one column, the
 * <em>key</em>. The sort is stable, so an order that is built again fits the copies that were made
 * with the first. Immutable.
 */
final class BlockOrder {
  private static final int DIGITS = 1 << Byte.SIZE;

  private final int firstRow;
  private final int blocks;

  /** For each position, its row's offset in its block. */
  final short[] offsets;

  /**
   * For each block, the key at every 64th position and then the last key. They are stored by fence
   * and then by block, so searches in successive blocks read the same cache lines.
   */
  private final long[] fences;

  BlockOrder(Lanes key, int firstRow, int rows) {
    this.firstRow = firstRow;
    blocks = Math.ceilDiv(rows, SIZE);
    offsets = new short[rows];
    fences = new long[(WORDS + 1) * blocks];
    long[] keys = new long[rowsOf(0)];
    for (int block = 0; block < blocks; block++) {
      Checkpoint.poll();
      int count = rowsOf(block);
      key.copy(firstRow + block * SIZE, firstRow + block * SIZE + count, keys, 0);
      short[] sorted = sort(keys, count, key.least(), key.greatest());
      System.arraycopy(sorted, 0, offsets, block * SIZE, count);
      for (int fence = 0; fence <= WORDS; fence++) {
        fences[fence * blocks + block] = keys[sorted[Math.min(fence * Long.SIZE, count - 1)]];
      }
    }
  }

  long heapBytes() {
    return (long) Short.BYTES * offsets.length + (long) Long.BYTES * fences.length;
  }

  int blocks() {
    return blocks;
  }

  int rowsOf(int block) {
    return Math.min(SIZE, offsets.length - block * SIZE);
  }

  /** A radix sort, from the least significant byte of each key's distance from the least. */
  private static short[] sort(long[] keys, int count, long least, long greatest) {
    short[] order = new short[count];
    for (int i = 0; i < count; i++) {
      order[i] = (short) i;
    }
    short[] spare = new short[count];
    int[] starts = new int[DIGITS + 1];
    int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    for (int shift = 0; shift < bits; shift += Byte.SIZE) {
      Arrays.fill(starts, 0);
      for (int i = 0; i < count; i++) {
        starts[1 + ((int) ((keys[i] - least) >>> shift) & (DIGITS - 1))]++;
      }
      for (int digit = 0; digit < DIGITS; digit++) {
        starts[digit + 1] += starts[digit];
      }
      for (short offset : order) {
        spare[starts[(int) ((keys[offset] - least) >>> shift) & (DIGITS - 1)]++] = offset;
      }
      short[] sorted = spare;
      spare = order;
      order = sorted;
    }
    return order;
  }

  /** The first word of 64 positions that may have a key of at least this; 64 if there is none. */
  int firstWordFrom(int block, long key) {
    return key == Long.MIN_VALUE ? 0 : wordsUpTo(block + blocks, key - 1);
  }

  /** How many words begin with a key of at most this. */
  int wordsUpTo(int block, long key) {
    int count = 0;
    for (int step = WORDS / 2; step > 0; step /= 2) {
      count += fences[(count + step - 1) * blocks + block] <= key ? step : 0;
    }
    return count + (fences[count * blocks + block] <= key ? 1 : 0);
  }

  /** A copy of some lanes of the same rows, in this order, and packed as the segment packs them. */
  long[] copy(Lanes lanes) {
    int bits = lanes.bits();
    long base = lanes.base();
    long[] words = new long[Math.ceilDiv(offsets.length, Long.SIZE) * bits];
    long[] values = new long[rowsOf(0)];
    for (int block = 0; block < blocks; block++) {
      int count = rowsOf(block);
      lanes.copy(firstRow + block * SIZE, firstRow + block * SIZE + count, values, 0);
      for (int position = block * SIZE; position < block * SIZE + count; position++) {
        int bit = position * bits;
        words[bit >>> 6] |= (values[offsets[position]] - base) << bit;
      }
    }
    return words;
  }
}
