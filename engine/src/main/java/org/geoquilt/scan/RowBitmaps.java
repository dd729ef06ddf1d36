package org.geoquilt.scan;

/** Operations on selection bitmaps, which have a bit for each row of a block. */
public final class RowBitmaps {
  private RowBitmaps() {}

  /** Sets the bits of [from, to), which is not empty. */
  public static void set(long[] bitmap, int from, int to) {
    int first = from / Long.SIZE;
    int last = (to - 1) / Long.SIZE;
    long head = -1L << from;
    long tail = -1L >>> -to;
    if (first == last) {
      bitmap[first] |= head & tail;
    } else {
      bitmap[first] |= head;
      for (int word = first + 1; word < last; word++) {
        bitmap[word] = -1;
      }
      bitmap[last] |= tail;
    }
  }

  /** Whether no bit is set in the words [from, to). */
  public static boolean isEmpty(long[] bitmap, int from, int to) {
    long any = 0;
    for (int word = from; word < to; word++) {
      any |= bitmap[word];
    }
    return any == 0;
  }
}
