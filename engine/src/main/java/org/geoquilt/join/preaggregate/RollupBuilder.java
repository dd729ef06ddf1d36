package org.geoquilt.join.preaggregate;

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
  private static final int MOST_CELLS = 1 << 19;
  private static final long MOST_CLASS_BYTES = 4 << 20;

  private final RollupInput input;
  private final RollupClasses classes = new RollupClasses();
  private final RollupRows rows;

  /** By a cell's key, one more than its number. */
  private final Int2IntOpenHashMap cells = new Int2IntOpenHashMap();

  /** For each cell, its count and then its sums. */
  private final LongArrayList totals = new LongArrayList();

  private final int width;

  /** For each tuple that has a cell, a row with its values. */
  private final int[] examples;

  RollupBuilder(RollupInput input) {
    this.input = input;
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
    return classes.bytes() + Long.BYTES * (4L * cells.size() + 3L * totals.size());
  }

  private void addRows(int from, int count) {
    for (int i = 0; i < count; i++) {
      if (rows.classes[i] == RollupClasses.DROPPED) {
        continue;
      }
      int cell =
          cells.putIfAbsent(rows.tuples[i] << CLASS_BITS | rows.classes[i], cells.size() + 1);
      if (cell == 0) {
        cell = cells.size();
        examples[rows.tuples[i]] = from + i;
        for (int total = 0; total < width; total++) {
          totals.add(0);
        }
      }
      long[] numbers = totals.elements();
      numbers[(cell - 1) * width]++;
      for (int total = 1; total < width; total++) {
        numbers[(cell - 1) * width + total] += rows.terms[total - 1][i];
      }
    }
  }

  private Rollup finish() {
    int[] keys = cells.keySet().toIntArray();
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
      int first = (cells.get(keys[cell]) - 1) * width;
      for (int total = 0; total < width; total++) {
        columns[total][cell] = totals.getLong(first + total);
      }
    }
    starts.add(keys.length);
    Batch values = valuesAt(tuples.intStream().map(tuple -> examples[tuple]).toArray());
    return new Rollup(
        classes,
        new Rollup.Cells(tuples.toIntArray(), values, starts.toIntArray(), classOfCell, columns));
  }

  /** Returns the scan's columns, with NULL in those that its filter does not read. */
  private Batch valuesAt(int[] some) {
    Scan scan = input.plan().scan();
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
