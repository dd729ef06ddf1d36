package org.geoquilt.join.star;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowRanges;

/** Makes a {@link Rollup} by a hash aggregation of its rows. */
final class RollupBuilder {
  /** A cell's key has its tuple above so many bits, and its class in them. */
  private static final int CLASS_BITS = 14;

  /** A rollup may have so many cells, and one more for each {@link #ROWS_A_CELL} rows. */
  private static final int FREE_CELLS = 1 << 16;

  private static final int ROWS_A_CELL = 4;
  private static final int MOST_CELLS = 1 << 18;
  private static final long MOST_CLASS_BYTES = 4 << 20;

  /**
   * The cells of the first classes are found in arrays by tuple, which have so many places in all.
   */
  private static final int MOST_DIRECT_CELLS = 1 << 18;

  private final RollupInput input;

  /** The rows that do not count, ascending, and how many of them have been passed. */
  private final int[] deleted;

  private int passedDeleted;
  private final RollupClasses classes = new RollupClasses();
  private final RollupRows rows;

  /** By class and tuple, one more than a cell's number. Later classes are hashed by key. */
  private final int[][] directCells;

  private final Int2IntOpenHashMap hashedCells = new Int2IntOpenHashMap();

  /** The key of each cell. */
  private final IntArrayList cells = new IntArrayList();

  /** For each cell, its count and then its sums. */
  private final LongArrayList totals = new LongArrayList();

  private final int width;

  /** For each tuple that has a cell, a row with its values. */
  private final int[] examples;

  RollupBuilder(RollupInput input, int[] deleted) {
    this.input = input;
    this.deleted = deleted;
    directCells =
        new int[Math.min(1 << CLASS_BITS, MOST_DIRECT_CELLS / input.dimensions().bound)][];
    rows = new RollupRows(input, classes, BlockRows.SIZE);
    width = 1 + input.summedColumns().size();
    examples = new int[input.dimensions().bound];
  }

  /**
   * Returns the rollup, or {@link Rollup#TOO_LARGE}, or null if a join index lacks a block or
   * memory is short.
   *
   * @param unread at least the rows that no join drops; they are used up
   */
  Rollup build(RowRanges unread, TaskContext context) {
    try (MemoryReservation memory = context.memory().reserve("a rollup")) {
      return build(unread, memory, context::checkpoint);
    }
  }

  private Rollup build(RowRanges unread, MemoryReservation memory, Runnable checkpoint) {
    int mostCells = Math.min(2 * MOST_CELLS / width, FREE_CELLS + unread.rows() / ROWS_A_CELL);
    while (!unread.isEmpty()) {
      checkpoint.run();
      int from = unread.first();
      int to = from + Math.min(unread.firstEnd() - from, BlockRows.SIZE - from % BlockRows.SIZE);
      unread.dropBefore(to);
      if (!memory.tryResize(bytes()) || !rows.read(from, to)) {
        return null;
      } else if (classes.size() > 1 << CLASS_BITS
          || classes.bytes() > MOST_CLASS_BYTES
          || cells.size() > mostCells) {
        return Rollup.TOO_LARGE;
      }
      addRows(from, to - from);
    }
    return finish();
  }

  /** The table is at least a quarter full, and the totals are copied when they grow. */
  private long bytes() {
    return classes.bytes()
        + (long) Integer.BYTES * Math.min(directCells.length, classes.size()) * examples.length
        + Long.BYTES * (4L * cells.size() + 3L * totals.size());
  }

  private void addRows(int from, int count) {
    for (int i = 0; i < count; i++) {
      addRow(from, i, 1);
    }
    for (;
        passedDeleted < deleted.length && deleted[passedDeleted] < from + count;
        passedDeleted++) {
      if (deleted[passedDeleted] >= from) {
        addRow(from, deleted[passedDeleted] - from, -1);
      }
    }
  }

  private void addRow(int from, int i, int sign) {
    if (rows.classes[i] != RollupClasses.DROPPED) {
      int cell = cellOf(rows.tuples[i], rows.classes[i]);
      int first = width * (cell >= 0 ? cell : addCell(rows.tuples[i], rows.classes[i], from + i));
      long[] numbers = totals.elements();
      numbers[first] += sign;
      for (int total = 1; total < width; total++) {
        numbers[first + total] += sign * rows.terms[total - 1][i];
      }
    }
  }

  /** Returns -1 if there is no such cell yet. */
  private int cellOf(int tuple, int number) {
    if (number >= directCells.length) {
      return hashedCells.get(tuple << CLASS_BITS | number) - 1;
    }
    return directCells[number] == null ? -1 : directCells[number][tuple] - 1;
  }

  private int addCell(int tuple, int number, int row) {
    cells.add(tuple << CLASS_BITS | number);
    if (number >= directCells.length) {
      hashedCells.put(cells.topInt(), cells.size());
    } else {
      if (directCells[number] == null) {
        directCells[number] = new int[examples.length];
      }
      directCells[number][tuple] = cells.size();
    }
    examples[tuple] = row;
    for (int total = 0; total < width; total++) {
      totals.add(0);
    }
    return cells.size() - 1;
  }

  private Rollup finish() {
    int[] keys = cells.toIntArray();
    Arrays.sort(keys);
    char[] classOfCell = new char[keys.length];
    long[][] columns = new long[width][keys.length];
    IntArrayList tuples = new IntArrayList();
    IntArrayList starts = new IntArrayList();
    for (int cell = 0; cell < keys.length; cell++) {
      if (tuples.isEmpty() || tuples.topInt() != keys[cell] >> CLASS_BITS) {
        tuples.add(keys[cell] >> CLASS_BITS);
        starts.add(cell);
      }
      classOfCell[cell] = (char) (keys[cell] & ((1 << CLASS_BITS) - 1));
      int first = cellOf(tuples.topInt(), classOfCell[cell]) * width;
      for (int total = 0; total < width; total++) {
        columns[total][cell] = totals.getLong(first + total);
      }
    }
    starts.add(keys.length);
    Batch values = valuesAt(tuples.intStream().map(tuple -> examples[tuple]).toArray());
    return new Rollup(
        classes,
        new Rollup.Cells(tuples.toIntArray(), values, starts.toIntArray(), classOfCell, columns),
        deleted);
  }

  /** Returns the scan's columns, with NULL in those that its filter does not read. */
  private Batch valuesAt(int[] some) {
    Scan scan = input.plan();
    Batch stored = input.scan().batch(some);
    List<Vector> columns = new ArrayList<>();
    for (Type type : scan.types()) {
      columns.add(
          scan.filter().inputs().get(columns.size())
              ? stored.column(columns.size()).flat()
              : Vector.constant(type, null, some.length));
    }
    return new Batch(some.length, columns);
  }
}
