package org.geoquilt.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.PackedCondition.Field;
import org.geoquilt.storage.PackedColumn;

/**
 * The rows that a scan selects from one <em>block</em> of its segment at a time, and their columns.
 * It reuses its arrays, which so stay in the processor's cache. For one thread.
 */
public final class BlockRows {
  public static final int SIZE = 4096;

  /** The length of a bitmap of a block's rows. */
  public static final int WORDS = SIZE / Long.SIZE;

  private final SegmentScan scan;
  private final int[] offsets;
  private OrderedRows ordered;
  private int firstRow;
  private int count;

  /**
   * Counts the changes of the selection. A batch of an earlier one can no longer use the copies.
   */
  private long selections;

  /** Whether the rows are in the order of {@link #ordered}, and not ascending. */
  private boolean isReordered;

  public BlockRows(SegmentScan scan) {
    this.scan = scan;
    offsets = new int[Math.min(SIZE, scan.segment.rows()) + Bitmaps.SLACK];
  }

  /**
   * Selects the wanted rows that pass the filter and are not deleted, and returns their count.
   *
   * @param wanted a bit for each row of the block, in {@link #WORDS} words, which this may change
   * @param anyOrder whether the rows need not ascend
   */
  public int select(int block, long[] wanted, boolean anyOrder) {
    firstRow = block * SIZE;
    isReordered = false;
    selections++;
    Bitmaps.clearFrom(wanted, WORDS, scan.segment.rows() - firstRow);
    scan.keepLive(firstRow, wanted, WORDS);
    SegmentFilter filter = scan.filter();
    filter.adapt();
    PackedCondition condition = filter.packed();
    int wantedRows = Bitmaps.count(wanted, WORDS);
    if (wantedRows == 0 || condition.isAlwaysFalse()) {
      count = 0;
    } else if (condition.isAlwaysTrue()) {
      count = Bitmaps.toOffsets(wanted, WORDS, 0, offsets);
    } else {
      count = selectPacked(condition, block, wanted, wantedRows, anyOrder);
    }
    if (count > 0 && filter.hasResidual()) {
      retain(filter.selectResidual(batch()));
    }
    return count;
  }

  private int selectPacked(
      PackedCondition condition, int block, long[] wanted, int wantedRows, boolean anyOrder) {
    if (ordered == null || !ordered.isFor(condition)) {
      ordered = new OrderedRows(scan.context, scan.segment, condition);
    }
    int found = ordered.select(block, wanted, wantedRows, anyOrder, offsets);
    if (found < 0) {
      scan.filter().keepPacked(firstRow, wanted, WORDS);
      ordered.missed(wantedRows, Bitmaps.count(wanted, WORDS), anyOrder);
    } else if (anyOrder || found == 0) {
      isReordered = true;
      return found;
    } else {
      Arrays.fill(wanted, 0, WORDS, 0);
      for (int i = 0; i < found; i++) {
        wanted[offsets[i] >>> 6] |= 1L << offsets[i];
      }
    }
    return Bitmaps.toOffsets(wanted, WORDS, 0, offsets);
  }

  private void retain(int[] places) {
    count = places.length;
    selections++;
    for (int i = 0; i < count; i++) {
      offsets[i] = offsets[places[i]];
    }
    if (isReordered) {
      ordered.retain(places);
    }
  }

  /** Its first places have the selected rows, less the block's first row. Not to be changed. */
  public int[] offsets() {
    return offsets;
  }

  /** Writes the selected values of a table's column of longs that has no NULL in the segment. */
  public void readLongs(int column, long[] values) {
    if (count == 0) {
      return;
    }
    PackedColumn packed = scan.segment.packed(column);
    if (packed == null) {
      LongVector read = (LongVector) scan.segment.read(column, rows());
      System.arraycopy(read.values(), 0, values, 0, count);
    } else if (!isReordered && offsets[count - 1] - offsets[0] == count - 1) {
      packed.values().copy(firstRow + offsets[0], firstRow + offsets[0] + count, values, 0);
    } else if (!isReordered) {
      packed.values().read(firstRow, offsets, count, offsets[0], offsets[count - 1] + 1, values);
    } else if (!ordered.read(new Field(column, false), packed.values(), count, values)) {
      int end = Math.min(SIZE, scan.segment.rows() - firstRow);
      packed.values().read(firstRow, offsets, count, 0, end, values);
    }
  }

  /** The scan's columns at the selected rows, of which nothing is read yet. */
  public Batch batch() {
    Batch stored = scan.batch(rows());
    if (!isReordered || count == 0) {
      return stored;
    }
    List<Vector> columns = new ArrayList<>(stored.columns());
    long selection = selections;
    for (int i = 0; i < columns.size(); i++) {
      Type.Storage storage = scan.filter().type(i).storage();
      int column = scan.tableColumn(i);
      if (storage != Type.Storage.OBJECT && column != Scan.ROW_ID) {
        Supplier<Vector> copy = () -> selection == selections ? readCopy(column, storage) : null;
        columns.set(i, new CopiedColumn((StoredColumn) columns.get(i), copy));
      }
    }
    return new Batch(count, columns);
  }

  /** Null unless the column's values and its NULLs both have copies. */
  private Vector readCopy(int column, Type.Storage storage) {
    PackedColumn packed = scan.segment.packed(column);
    long[] values = new long[count];
    boolean[] nulls = packed.nulls().greatest() == 0 ? null : new boolean[count];
    boolean hasNulls =
        nulls == null || ordered.read(new Field(column, true), packed.nulls(), count, values);
    for (int i = 0; nulls != null && i < count; i++) {
      nulls[i] = values[i] != 0;
    }
    if (!ordered.read(new Field(column, false), packed.values(), count, values) || !hasNulls) {
      return null;
    } else if (storage == Type.Storage.LONG) {
      return new LongVector(values, nulls);
    }
    double[] doubles = new double[count];
    for (int i = 0; i < count; i++) {
      doubles[i] = Double.longBitsToDouble(values[i]);
    }
    return new DoubleVector(doubles, nulls);
  }

  private int[] rows() {
    int[] rows = new int[count];
    for (int i = 0; i < count; i++) {
      rows[i] = firstRow + offsets[i];
    }
    return rows;
  }
}
