package org.geoquilt.operator.key;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/** The distinct pairs of codes seen so far, in order of arrival: a bitmap while that is small. */
public final class PairSet {
  /** One mebibyte of bits. */
  private static final int MAX_BITMAP_BITS = 23;

  private final IntArrayList firsts = new IntArrayList();
  private final IntArrayList seconds = new IntArrayList();
  private long[] bitmap;
  private int firstBits;
  private int secondBits;
  private LongOpenHashSet hashed;

  /** Adds each row's pair. Every first code is below one count, and every second below another. */
  public void add(int[] first, int firstCount, int[] second, int secondCount) {
    fit(PairCoder.bitsFor(firstCount), PairCoder.bitsFor(secondCount));
    int row = nextUnmarked(first, second, 0);
    for (; row < first.length; row = nextUnmarked(first, second, row + 1)) {
      if (mark(first[row], second[row])) {
        firsts.add(first[row]);
        seconds.add(second[row]);
      }
    }
  }

  /** Passes over the pairs that the bitmap has, in a loop that changes nothing and so is fast. */
  private int nextUnmarked(int[] first, int[] second, int from) {
    if (bitmap == null) {
      return from;
    }
    for (int row = from; row < first.length; row++) {
      int bit = first[row] << secondBits | second[row];
      if ((bitmap[bit >>> 6] & (1L << bit)) == 0) {
        return row;
      }
    }
    return first.length;
  }

  /** Whether the pair is new. */
  private boolean mark(int first, int second) {
    if (hashed != null) {
      return hashed.add(PairCoder.pack(first, second));
    }
    int bit = first << secondBits | second;
    if ((bitmap[bit >>> 6] & (1L << bit)) != 0) {
      return false;
    }
    bitmap[bit >>> 6] |= 1L << bit;
    return true;
  }

  private void fit(int first, int second) {
    if (hashed != null || (first == firstBits && second == secondBits)) {
      return;
    }
    firstBits = first;
    secondBits = second;
    boolean small = first + second <= MAX_BITMAP_BITS;
    bitmap = small ? new long[(1 << (first + second)) / Long.SIZE] : null;
    hashed = small ? null : new LongOpenHashSet(size());
    for (int i = 0; i < size(); i++) {
      mark(firsts.getInt(i), seconds.getInt(i));
    }
  }

  public int size() {
    return firsts.size();
  }

  /** The first codes of the pairs that arrived at these positions. */
  public int[] firsts(int from, int to) {
    return Arrays.copyOfRange(firsts.elements(), from, to);
  }

  public int[] seconds(int from, int to) {
    return Arrays.copyOfRange(seconds.elements(), from, to);
  }

  public long bytes() {
    long lookup = bitmap != null ? bitmap.length : 3L * size();
    return Long.BYTES * (lookup + firsts.elements().length);
  }
}
