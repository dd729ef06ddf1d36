package org.geoquilt.scan;

import java.util.Arrays;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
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
    } else if (!isReordered) {
      packed.values().read(firstRow, offsets, count, offsets[0], offsets[count - 1] + 1, values);
    } else if (!ordered.read(column, packed.values(), count, values)) {
      int end = Math.min(SIZE, scan.segment.rows() - firstRow);
      packed.values().read(firstRow, offsets, count, 0, end, values);
    }
  }

  /** The scan's columns at the selected rows, of which nothing is read yet. */
  public Batch batch() {
    return scan.batch(rows());
  }

  private int[] rows() {
    int[] rows = new int[count];
    for (int i = 0; i < count; i++) {
      rows[i] = firstRow + offsets[i];
    }
    return rows;
  }
}
