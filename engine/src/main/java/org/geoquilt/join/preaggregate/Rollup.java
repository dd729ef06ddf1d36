package org.geoquilt.join.preaggregate;

import java.util.Arrays;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;

/**
 * A data cube of one segment's points: their counts and sums for each class, and for each tuple of
 * the columns that a scan filters by. It answers every filter on those columns without reading a
 * row. It counts deleted rows too, and a task subtracts those of its snapshot. It refers to no
 * segment, and is thread-safe. See journal/rollups.md.
 */
final class Rollup {
  /** Stands in the cache for a rollup that would save too little. */
  static final Rollup TOO_LARGE = new Rollup(null, null);

  /** With more deleted rows than this, a segment is scanned. */
  static final int MOST_DELETED_ROWS = 1 << 13;

  /**
   * The totals, ordered by tuple.
   *
   * @param tuples those that have any cell, ascending
   * @param values the scan's columns for each of them
   * @param starts the first cell of each of them, and then the number of cells
   * @param totals the cells' counts, and then each of their sums
   */
  record Cells(int[] tuples, Batch values, int[] starts, char[] classes, long[][] totals) {}

  /** Ascending rows, and for each the place of its tuple, its class and its share of the totals. */
  private record Deletions(int[] rows, int[] places, int[] classes, long[][] totals) {
    Deletions(int[] rows, int width) {
      this(rows, new int[rows.length], new int[rows.length], new long[width][rows.length]);
    }
  }

  final RollupClasses classes;
  private final Cells cells;

  /** Those of the last task. The next will have the same, or a few more. */
  private volatile Deletions latest = new Deletions(new int[0], 0);

  Rollup(RollupClasses classes, Cells cells) {
    this.classes = classes;
    this.cells = cells;
  }

  /** Returns a row for each tuple, for the scan's filter to select from. */
  Batch tupleValues() {
    return cells.values;
  }

  /**
   * Returns the counts and then the sums, by class; or null if a join index lacks a block.
   *
   * @param passing the places in {@link #tupleValues} of the wanted tuples
   * @param deleted the rollup's rows that do not count, ascending
   */
  long[][] totals(int[] passing, int[] deleted, RollupInput input) {
    Deletions deletions = classify(deleted, input);
    if (deletions == null) {
      return null;
    }
    long[][] totals = new long[cells.totals.length][classes.size()];
    boolean[] passes = new boolean[cells.tuples.length];
    for (int first = 0, i = 0; i < passing.length; i++) {
      passes[passing[i]] = true;
      if (i + 1 == passing.length || passing[i + 1] != passing[i] + 1) {
        for (int total = 0; total < totals.length; total++) {
          addCells(
              cells.starts[passing[first]], cells.starts[passing[i] + 1], total, totals[total]);
        }
        first = i + 1;
      }
    }
    for (int i = 0; i < deleted.length; i++) {
      if (deletions.classes[i] != RollupClasses.DROPPED && passes[deletions.places[i]]) {
        for (int total = 0; total < totals.length; total++) {
          totals[total][deletions.classes[i]] -= deletions.totals[total][i];
        }
      }
    }
    return totals;
  }

  private void addCells(int from, int to, int total, long[] byClass) {
    char[] classOfCell = cells.classes;
    long[] terms = cells.totals[total];
    for (int cell = from; cell < to; cell++) {
      byClass[classOfCell[cell]] += terms[cell];
    }
  }

  private Deletions classify(int[] deleted, RollupInput input) {
    Deletions known = latest;
    if (Arrays.equals(known.rows, deleted)) {
      return known;
    }
    Deletions made = new Deletions(deleted, cells.totals.length);
    RollupRows row = new RollupRows(input, classes, 1);
    Arrays.fill(made.totals[0], 1);
    for (int i = 0; i < deleted.length; i++) {
      int old = Arrays.binarySearch(known.rows, deleted[i]);
      if (old < 0 && !row.read(deleted[i], deleted[i] + 1)) {
        return null;
      }
      made.classes[i] = old < 0 ? row.classes[0] : known.classes[old];
      made.places[i] =
          old < 0 ? Arrays.binarySearch(cells.tuples, row.tuples[0]) : known.places[old];
      for (int total = 1; total < made.totals.length; total++) {
        made.totals[total][i] = old < 0 ? row.terms[total - 1][0] : known.totals[total][old];
      }
    }
    latest = made;
    return made;
  }

  /** Returns its size with as many deleted rows as it may come to know. */
  long heapBytes() {
    if (cells == null) {
      return 0;
    }
    long totalBytes = (long) Long.BYTES * cells.totals.length;
    return classes.bytes()
        + HeapSize.of(cells.values)
        + 2L * Integer.BYTES * cells.starts.length
        + (Character.BYTES + totalBytes) * cells.classes.length
        + (3 * Integer.BYTES + totalBytes) * MOST_DELETED_ROWS;
  }
}
