package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.geoquilt.storage.Segment;

/**
 * A lazy selection bitmap: the rows of a segment that pass a scan's filter and are not deleted. The
 * filter is tested a block at a time, and only where somebody looks. For one thread.
 */
public final class LiveRows {
  private static final int BLOCK_SHIFT = 9;
  private static final int BLOCK_WORDS = (1 << BLOCK_SHIFT) / Long.SIZE;
  private static final int WORD_SHIFT = 6;

  private final SegmentScan scan;
  private final int rows;

  /** Whether each block has been tested. Until then, its bits say only what has been removed. */
  private final boolean[] filtered;

  /** A bit for each row. It is made on first use, since a side of many points seldom needs it. */
  private long[] words;

  private int[] passing;
  private boolean allLive;
  private int filteredBlocks;

  public LiveRows(SegmentScan scan) {
    this.scan = scan;
    rows = scan.segment.rows();
    filtered = new boolean[Math.ceilDiv(rows, 1 << BLOCK_SHIFT)];
    allLive = scan.passesAll();
  }

  public boolean contains(int row) {
    return bit(row) == 1;
  }

  /** Returns 1 or 0, for loops that must not branch on it. */
  public int bit(int row) {
    return allLive ? 1 : (int) (word(row >>> WORD_SHIFT) >>> row) & 1;
  }

  /** Copies the live ones of some[from, to) to an array from a place on, and returns their end. */
  public int copyLive(int[] some, int from, int to, int[] live, int at) {
    if (allLive) {
      System.arraycopy(some, from, live, at, to - from);
      return at + to - from;
    }
    for (int i = from; filteredBlocks < filtered.length && i < to; i++) {
      if (!filtered[some[i] >>> BLOCK_SHIFT]) {
        filter(some[i] >>> BLOCK_SHIFT);
      }
    }
    long[] bits = words;
    int end = at;
    for (int i = from; i < to; i++) {
      int row = some[i];
      live[end] = row;
      end += (int) (bits[row >>> WORD_SHIFT] >>> row) & 1;
    }
    return end;
  }

  /** Returns a bit for each of the {@link Segment#RUN_ROWS} rows of a run. */
  public int ofRun(int run) {
    int first = run * Segment.RUN_ROWS;
    return (int) (word(first >>> WORD_SHIFT) >>> first);
  }

  /** Returns the bits of the 64 rows from {@code 64 * index} on. Those past the end are 0. */
  public long word(int index) {
    int block = index >>> (BLOCK_SHIFT - WORD_SHIFT);
    if (!filtered[block]) {
      filter(block);
    }
    return words[index];
  }

  /** Tests all the rows, and returns how many are live. */
  public int count() {
    int count = 0;
    for (int index = 0; index < Math.ceilDiv(rows, Long.SIZE); index++) {
      count += Long.bitCount(word(index));
    }
    return count;
  }

  /** Returns the live rows of [from, to), where both are multiples of 64. */
  public int[] between(int from, int to) {
    IntArrayList live = new IntArrayList();
    for (int first = from; first < Math.min(to, rows); first += Long.SIZE) {
      for (long bits = word(first >>> WORD_SHIFT); bits != 0; bits &= bits - 1) {
        live.add(first + Long.numberOfTrailingZeros(bits));
      }
    }
    return live.toIntArray();
  }

  public void remove(int row) {
    allLive = false;
    words()[row >>> WORD_SHIFT] &= ~(1L << row);
  }

  /** Removes the rows whose bits are not set. A block with no row left is never filtered. */
  public void retainOnly(long[] kept) {
    allLive = false;
    long[] own = words();
    for (int index = 0; index < Math.ceilDiv(rows, Long.SIZE); index++) {
      own[index] &= kept[index];
    }
  }

  private long[] words() {
    if (words == null) {
      words = new long[filtered.length * BLOCK_WORDS];
      Arrays.fill(words, 0, rows / Long.SIZE, -1);
      if (rows % Long.SIZE != 0) {
        words[rows / Long.SIZE] = (1L << rows) - 1;
      }
    }
    return words;
  }

  private void filter(int block) {
    long[] own = words();
    int first = block * BLOCK_WORDS;
    int from = block << BLOCK_SHIFT;
    int to = from + Math.min(rows - from, 1 << BLOCK_SHIFT);
    long any = 0;
    for (int index = first; index < first + BLOCK_WORDS; index++) {
      any |= own[index];
    }
    if (any != 0 && !scan.passesAll(from, to)) {
      passing = passing == null ? new int[Math.min(rows, 1 << BLOCK_SHIFT)] : passing;
      int count = scan.select(from, to, passing, 0);
      long[] bits = new long[BLOCK_WORDS];
      for (int i = 0; i < count; i++) {
        bits[(passing[i] >>> WORD_SHIFT) - first] |= 1L << passing[i];
      }
      for (int index = 0; index < BLOCK_WORDS; index++) {
        own[first + index] &= bits[index];
      }
    }
    filtered[block] = true;
    filteredBlocks++;
  }
}
