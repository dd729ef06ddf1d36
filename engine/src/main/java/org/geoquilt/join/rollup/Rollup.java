package org.geoquilt.join.rollup;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.storage.Segment;

/**
 * The {@link Cells} of one chunk of a segment, as they were with some of its rows deleted. A task
 * whose snapshot has lost other rows adds a <em>correction</em>, which the next ones share.
 * Thread-safe.
 */
final class Rollup {
  /** Stands in the cache for a rollup that would save too little. */
  static final Rollup TOO_LARGE = new Rollup(null, new int[0]);

  /** Stands for one whose rows have too many pairs to be built at once. */
  static final Rollup TOO_SLOW = new Rollup(null, new int[0]);

  /** A chunk gets a new rollup each time that it has lost so many more rows. */
  static final int DELETIONS_A_ROLLUP = 1 << 12;

  private static final int MOST_CORRECTED_ROWS = 4 * DELETIONS_A_ROLLUP;
  private static final int BYTES_A_CORRECTED_ROW = 64;

  private record Correction(int[] deleted, Cells cells) {}

  private final Cells cells;
  private final int[] deleted;

  /** Under a feed, tasks of two snapshots often take turns. */
  private volatile List<Correction> latest = List.of();

  /** The deleted rows ascend. */
  Rollup(Cells cells, int[] deleted) {
    this.cells = cells;
    this.deleted = deleted;
  }

  boolean hasCells() {
    return cells != null;
  }

  /** Returns cells that add up to the chunk's with these deleted rows, or null if it cannot. */
  List<Cells> with(int[] nowDeleted, Segment segment, Supplier<CellBuilder> builder) {
    if (Arrays.equals(deleted, nowDeleted)) {
      return List.of(cells);
    }
    List<Correction> known = latest;
    for (Correction correction : known) {
      if (Arrays.equals(correction.deleted, nowDeleted)) {
        return List.of(cells, correction.cells);
      }
    }
    RowRanges restored = difference(deleted, nowDeleted);
    RowRanges removed = difference(nowDeleted, deleted);
    Cells correction =
        restored.rows() + removed.rows() > MOST_CORRECTED_ROWS
            ? null
            : builder.get().correction(segment, restored, removed);
    if (correction == null) {
      return null;
    }
    Correction made = new Correction(nowDeleted, correction);
    latest = known.isEmpty() ? List.of(made) : List.of(made, known.getFirst());
    return List.of(cells, correction);
  }

  private static RowRanges difference(int[] some, int[] others) {
    RowRanges rows = new RowRanges();
    int other = 0;
    for (int row : some) {
      while (other < others.length && others[other] < row) {
        other++;
      }
      if (other == others.length || others[other] != row) {
        rows.add(row, row + 1);
      }
    }
    return rows;
  }

  /** Returns its size, with room for the usual corrections. */
  long heapBytes() {
    return cells == null
        ? 0
        : cells.heapBytes()
            + 3L * Integer.BYTES * deleted.length
            + (long) BYTES_A_CORRECTED_ROW * Math.min(DELETIONS_A_ROLLUP, 16 * cells.slices);
  }
}
