package org.geoquilt.join.rollup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.storage.Segment;

/**
 * The {@link Cells} of one chunk of a segment, as they were with some of its rows deleted, and for
 * the shapes of the pivot that it <em>knows</em>. A task that wants other shapes {@linkplain
 * #extended extends} it. One whose snapshot has lost other rows adds a <em>correction</em>, which
 * the next ones share. Thread-safe.
 */
final class Rollup {
  /** Stands in the cache for a rollup that would save too little. */
  static final Rollup TOO_LARGE = new Rollup(List.of(), null, new int[0], null);

  /** Stands for one whose rows have too many pairs to be built at once. */
  static final Rollup TOO_SLOW = new Rollup(List.of(), null, new int[0], null);

  /** A chunk gets a new rollup each time that it has lost so many more rows. */
  static final int DELETIONS_A_ROLLUP = 1 << 12;

  private static final int MOST_CORRECTED_ROWS = 4 * DELETIONS_A_ROLLUP;
  private static final int BYTES_A_CORRECTED_ROW = 64;

  /** So few cells cost less to merge with the next than every task would pay for another layer. */
  private static final int FEW_CELLS = 1 << 12;

  private record Correction(int[] deleted, BitSet known, Cells cells) {}

  /** Each shape has its cells in one of these. The first is the build's, and the others halve. */
  final List<Cells> layers;

  /** The numbers of those shapes, also of the ones without any cell. It is never changed. */
  final BitSet known;

  final int[] deleted;

  /** It is null unless the rollup is one of the {@link LastingRollups}. */
  final RollupShelf.Slot slot;

  /** Under a feed, tasks of two snapshots often take turns. */
  private volatile List<Correction> latest = List.of();

  /** The deleted rows ascend. */
  Rollup(List<Cells> layers, BitSet known, int[] deleted, RollupShelf.Slot slot) {
    this.layers = layers;
    this.known = known;
    this.deleted = deleted;
    this.slot = slot;
  }

  /** Returns the same rollup in a slot, which its extensions will have too. */
  Rollup in(RollupShelf.Slot given) {
    return new Rollup(layers, known, deleted, given);
  }

  boolean hasCells() {
    return !layers.isEmpty();
  }

  /**
   * Returns a rollup that knows all the task's shapes too. Only the new ones are joined.
   *
   * @param near those of the chunk's rows that may have a pair with a new shape
   */
  Rollup extended(Segment segment, RowRanges near, PivotShapes pivot, CellBuilder builder) {
    BitSet added = pivot.toAddTo(known);
    if (near.isEmpty()) {
      Rollup same = new Rollup(layers, pivot.addedTo(known), deleted, slot);
      same.latest =
          latest.stream()
              .map(
                  old -> new Correction(old.deleted, PivotShapes.plus(old.known, added), old.cells))
              .toList();
      return same;
    }
    Cells cells = builder.extension(segment, near.minus(difference(deleted, new int[0])), added);
    if (cells == null) {
      return null;
    }
    List<Cells> more = new ArrayList<>(layers);
    while (more.size() > 1 && more.getLast().size() <= Math.max(FEW_CELLS, 2 * cells.size())) {
      cells = more.removeLast().plus(cells, builder.plan);
    }
    more.add(cells);
    return new Rollup(more, pivot.addedTo(known), deleted, slot);
  }

  /** Returns cells that add up to the chunk's with these deleted rows, or null if it cannot. */
  List<Cells> with(
      int[] nowDeleted, Segment segment, PivotShapes pivot, Supplier<CellBuilder> builder) {
    if (Arrays.equals(deleted, nowDeleted)) {
      return layers;
    }
    List<Correction> earlier = latest;
    for (Correction correction : earlier) {
      if (Arrays.equals(correction.deleted, nowDeleted) && pivot.areAllAmong(correction.known)) {
        return PlanBuilder.concat(layers, List.of(correction.cells));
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
    Correction made = new Correction(nowDeleted, pivot.present(), correction);
    latest = earlier.isEmpty() ? List.of(made) : List.of(made, earlier.getFirst());
    return PlanBuilder.concat(layers, List.of(correction));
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
    return layers.isEmpty()
        ? 0
        : layers.stream().mapToLong(Cells::heapBytes).sum()
            + known.size() / Byte.SIZE
            + 3L * Integer.BYTES * deleted.length
            + (long) BYTES_A_CORRECTED_ROW
                * Math.min(DELETIONS_A_ROLLUP, 16 * layers.getFirst().slices);
  }
}
