package org.geoquilt.storage.format;

/**
 * A selection vector: rows that are about to be read, and what one pass over them shows.
 *
 * @param lowest of the rows that are not -1
 * @param highest -1 if there is no such row
 * @param padded whether any row is -1
 * @param consecutive whether they are just the rows from the lowest to the highest, in order
 */
record RowSelection(int[] rows, int lowest, int highest, boolean padded, boolean consecutive) {
  /** Each loop is simple enough to be vectorised. */
  static RowSelection of(int[] rows) {
    if (isRange(rows)) {
      return new RowSelection(rows, rows[0], rows[rows.length - 1], false, true);
    }
    int lowest = Integer.MAX_VALUE;
    int highest = -1;
    int signs = 0;
    for (int row : rows) {
      lowest = Math.min(lowest, row & Integer.MAX_VALUE);
      highest = Math.max(highest, row);
      signs |= row;
    }
    return new RowSelection(rows, lowest, highest, signs < 0, false);
  }

  private static boolean isRange(int[] rows) {
    if (rows.length == 0 || rows[0] < 0 || rows[rows.length - 1] - rows[0] != rows.length - 1) {
      return false;
    }
    int first = rows[0];
    int differences = 0;
    for (int i = 0; i < rows.length; i++) {
      differences |= rows[i] ^ (first + i);
    }
    return differences == 0;
  }

  /** Whether each row is greater than the one before, and none is -1. */
  boolean ascends() {
    int previous = -1;
    for (int row : rows) {
      if (row <= previous) {
        return false;
      }
      previous = row;
    }
    return true;
  }

  /** The rows, with one that exists in place of each -1. */
  int[] existing() {
    int[] existing = padded ? new int[rows.length] : rows;
    for (int i = 0; padded && i < rows.length; i++) {
      existing[i] = Math.max(rows[i], lowest);
    }
    return existing;
  }
}
