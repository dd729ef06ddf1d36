package org.geoquilt.scan;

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
  private PostingsFilter postings;
  private int firstRow;
  private int count;

  public BlockRows(SegmentScan scan) {
    this.scan = scan;
    offsets = new int[Math.min(SIZE, scan.segment.rows()) + Bitmaps.SLACK];
  }

  /**
   * Selects the wanted rows that pass the filter and are not deleted, and returns their count.
   *
   * @param wanted a bit for each row of the block, in {@link #WORDS} words, which this may change
   */
  public int select(int block, long[] wanted) {
    firstRow = block * SIZE;

    Bitmaps.clearFrom(wanted, WORDS, scan.segment.rows() - firstRow);
    scan.keepLive(firstRow, wanted, WORDS);
    SegmentFilter filter = scan.filter();
    filter.adapt();
    PackedCondition condition = filter.packed();
    int wantedRows = Bitmaps.count(wanted, WORDS);
    if (wantedRows == 0 || condition.isAlwaysFalse()) {
      count = 0;
    } else {
      if (!condition.isAlwaysTrue()) {
        keepPacked(condition, block, wanted, wantedRows);
      }
      count = Bitmaps.toOffsets(wanted, WORDS, 0, offsets);
    }
    if (count > 0 && filter.hasResidual()) {
      retain(filter.selectResidual(batch()));
    }
    return count;
  }

  private void keepPacked(PackedCondition condition, int block, long[] wanted, int wantedRows) {
    if (postings == null || !postings.isFor(condition)) {
      postings = new PostingsFilter(scan.context, scan.segment, condition);
    }
    if (!postings.narrow(block, wanted)) {
      int words = Bitmaps.occupiedWords(wanted, WORDS);
      scan.filter().keepPacked(firstRow, wanted, WORDS);
      postings.missed(words, wantedRows, Bitmaps.count(wanted, WORDS));
    }
  }

  /** Returns true if it is known already that no row of the block passes. */
  boolean skips(int block) {
    return postings != null && postings.skips(block);
  }

  private void retain(int[] places) {
    count = places.length;

    for (int i = 0; i < count; i++) {
      offsets[i] = offsets[places[i]];
    }
  }

  /**
   * Its first places have the selected rows in ascending order, less the block's first row. Not to
   * be changed.
   */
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
    } else if (offsets[count - 1] - offsets[0] == count - 1) {
      packed.values().copy(firstRow + offsets[0], firstRow + offsets[0] + count, values, 0);
    } else {
      packed.values().read(firstRow, offsets, count, offsets[0], offsets[count - 1] + 1, values);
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
