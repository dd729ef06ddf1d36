package org.geoquilt.join.star;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.runtime.Checkpoint;

/**
 * A data cube of the points in one chunk of a segment: their counts and sums for each class, and
 * for each tuple of the columns that a scan filters by. It answers every filter on those columns
 * without reading a row. Each task first corrects the totals for the rows in which its snapshot
 * differs from the last task's. It refers to no segment, and is thread-safe. See
 * journal/rollups.md.
 */
final class Rollup {
  /** Stands in the cache for a rollup that would save too little. */
  static final Rollup TOO_LARGE = new Rollup(null, null, null);

  /**
   * The totals, ordered by tuple and then by class. A deleted row has a cell too.
   *
   * @param tuples those that have any cell, ascending
   * @param values the scan's columns for each of them
   * @param starts the first cell of each of them, and then the number of cells
   * @param totals the cells' counts, and then each of their sums; guarded by the rollup
   */
  record Cells(int[] tuples, Batch values, int[] starts, char[] classes, long[][] totals) {
    int find(int tuple, int number) {
      int place = Arrays.binarySearch(tuples, tuple);
      return Arrays.binarySearch(classes, starts[place], starts[place + 1], (char) number);
    }
  }

  final RollupClasses classes;
  private final Cells cells;

  /** The rows that the totals leave out, ascending. It changes together with them. */
  private volatile int[] deleted;

  Rollup(RollupClasses classes, Cells cells, int[] deleted) {
    this.classes = classes;
    this.cells = cells;
    this.deleted = deleted;
  }

  /** Returns a row for each tuple, for the scan's filter to select from. */
  Batch tupleValues() {
    return cells.values;
  }

  /**
   * Returns the counts and then the sums, by class; or null if a join index lacks a block.
   *
   * @param passing the places in {@link #tupleValues} of the wanted tuples
   * @param unwanted the rollup's rows that do not count, ascending
   */
  @SuppressWarnings("ReferenceEquality") // The array is replaced whenever the totals change.
  long[][] totals(int[] passing, int[] unwanted, RollupInput input) {
    // Reading rows may wait, so it happens outside the lock. A round fails only if another
    // succeeds.
    while (true) {
      int[] known = deleted;
      LongArrayList corrections = corrections(known, unwanted, input);
      if (corrections == null) {
        return null;
      }
      synchronized (this) {
        if (deleted == known) {
          apply(corrections);
          deleted = Arrays.equals(known, unwanted) ? known : unwanted;
          return sum(passing);
        }
      }
    }
  }

  /**
   * Returns, for each row that is in only one of the arrays, its cell and what each total of that
   * must gain; or null if a join index lacks a block.
   */
  private LongArrayList corrections(int[] before, int[] after, RollupInput input) {
    LongArrayList corrections = new LongArrayList();
    int same = Arrays.mismatch(before, after);
    if (same < 0) {
      return corrections;
    }
    RollupRows reader = new RollupRows(input, classes, 1);
    for (int i = same, j = same; i < before.length || j < after.length; ) {
      int restored = i < before.length ? before[i] : Integer.MAX_VALUE;
      int removed = j < after.length ? after[j] : Integer.MAX_VALUE;
      i += restored <= removed ? 1 : 0;
      j += removed <= restored ? 1 : 0;
      if (restored != removed) {
        int row = Math.min(restored, removed);
        if (!reader.read(row, row + 1)) {
          return null;
        }
        addCorrection(reader, restored < removed ? 1 : -1, corrections);
      }
    }
    return corrections;
  }

  private void addCorrection(RollupRows row, int sign, LongArrayList corrections) {
    Checkpoint.poll();
    if (row.classes[0] != RollupClasses.DROPPED) {
      corrections.add(cells.find(row.tuples[0], row.classes[0]));
      corrections.add(sign);
      for (long[] terms : row.terms) {
        corrections.add(sign * terms[0]);
      }
    }
  }

  private void apply(LongArrayList corrections) {
    for (int at = 0; at < corrections.size(); ) {
      int cell = (int) corrections.getLong(at++);
      for (long[] total : cells.totals) {
        total[cell] += corrections.getLong(at++);
      }
    }
  }

  private long[][] sum(int[] passing) {
    long[][] totals = new long[cells.totals.length][classes.size()];
    for (int first = 0, i = 0; i < passing.length; i++) {
      if (i + 1 == passing.length || passing[i + 1] != passing[i] + 1) {
        for (int total = 0; total < totals.length; total++) {
          addCells(
              cells.starts[passing[first]], cells.starts[passing[i] + 1], total, totals[total]);
        }
        first = i + 1;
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

  /** Returns its size with so many more deleted rows. */
  long heapBytes(int moreDeletedRows) {
    if (cells == null) {
      return 0;
    }
    return classes.bytes()
        + HeapSize.of(cells.values)
        + 2L * Integer.BYTES * cells.starts.length
        + (Character.BYTES + (long) Long.BYTES * cells.totals.length) * cells.classes.length
        + (long) Integer.BYTES * (deleted.length + moreDeletedRows);
  }
}
