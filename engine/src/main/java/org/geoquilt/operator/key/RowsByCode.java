package org.geoquilt.operator.key;

import java.util.Arrays;

/** The positions in an array of codes, sorted by code; equal codes keep their order. */
public record RowsByCode(int[] starts, int[] rows) {
  /** Sorts codes that are all below the count. */
  public static RowsByCode of(int[] codes, int count) {
    int[] starts = new int[count + 1];
    for (int code : codes) {
      starts[code]++;
    }
    for (int code = 0; code < count; code++) {
      starts[code + 1] += starts[code];
    }
    int[] rows = new int[codes.length];
    for (int row = codes.length - 1; row >= 0; row--) {
      rows[--starts[codes[row]]] = row;
    }
    return new RowsByCode(starts, rows);
  }

  public int[] rowsOf(int code) {
    return Arrays.copyOfRange(rows, starts[code], starts[code + 1]);
  }
}
