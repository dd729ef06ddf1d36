package org.geoquilt.data.vector;

import java.util.Arrays;

/** Selection vectors: arrays of row numbers, in which -1 stands for a row of NULLs. */
public final class RowNumbers {
  private RowNumbers() {}

  /** The numbers from {@code from} up to, and without, {@code to}. */
  public static int[] range(int from, int to) {
    int[] rows = new int[to - from];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = from + i;
    }
    return rows;
  }

  /** Whether these are all the rows of a batch of this size, in order. */
  public static boolean areAll(int[] rows, int size) {
    int differences = rows.length ^ size;
    for (int i = 0; differences == 0 && i < rows.length; i++) {
      differences = rows[i] ^ i;
    }
    return differences == 0;
  }

  /**
   * Where the run of equal numbers that begins at {@code from} ends, at {@code to} at the latest.
   * It compares them with themselves one place on, which the JVM does many at a time.
   */
  public static int runEnd(int[] numbers, int from, int to) {
    int same = Arrays.mismatch(numbers, from, to - 1, numbers, from + 1, to);
    return same < 0 ? to : from + same + 1;
  }

  public static int[] take(int[] source, int[] rows) {
    int[] taken = new int[rows.length];
    for (int i = 0; i < rows.length; i++) {
      taken[i] = rows[i] < 0 ? -1 : source[rows[i]];
    }
    return taken;
  }

  static boolean[] takeNulls(boolean[] nulls, int[] rows) {
    boolean[] taken = new boolean[rows.length];
    for (int i = 0; i < rows.length; i++) {
      taken[i] = rows[i] < 0 || (nulls != null && nulls[rows[i]]);
    }
    return taken;
  }

  static boolean[] nullsOf(Object[] values) {
    boolean[] nulls = null;
    for (int row = 0; row < values.length; row++) {
      if (values[row] == null) {
        nulls = nulls == null ? new boolean[values.length] : nulls;
        nulls[row] = true;
      }
    }
    return nulls;
  }
}
