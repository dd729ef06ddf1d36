package org.geoquilt.scan;

import java.util.Arrays;
import java.util.List;

/** Steps through some rows of a segment a block at a time, and selects those that pass. */
public final class BlockCursor {
  /** The rows that were last selected. */
  public final BlockRows rows;

  private final SegmentScan scan;
  private final RowRanges unread;
  private final List<RowFilter> filters;
  private final long[] wanted = new long[BlockRows.WORDS];
  private int block;
  private boolean whole;

  public BlockCursor(SegmentScan scan, RowRanges unread, List<RowFilter> filters) {
    this.scan = scan;
    this.unread = unread;
    this.filters = filters;
    rows = new BlockRows(scan);
  }

  public boolean hasNext() {
    return !unread.isEmpty();
  }

  /** Moves to the next block that has rows in the ranges, and returns its number. */
  public int next() {
    block = unread.first() / BlockRows.SIZE;
    int first = block * BlockRows.SIZE;
    int end = end();
    whole = unread.first() == first && unread.firstEnd() >= end;
    Arrays.fill(wanted, 0);
    while (!unread.isEmpty() && unread.first() < end) {
      int to = Math.min(unread.firstEnd(), end);
      RowBitmaps.set(wanted, unread.first() - first, to - first);
      unread.dropBefore(to);
    }
    return block;
  }

  private int end() {
    return (int) Math.min(scan.segment.rows(), (block + 1L) * BlockRows.SIZE);
  }

  /** Whether every row of the block is in the ranges, and is known to pass or to be deleted. */
  public boolean passesWhole() {
    return whole && scan.passesUnlessDeleted();
  }

  /** Selects the rows that the row filters and the scan's filter keep, and returns their number. */
  public int select() {
    if (rows.skips(block)) {
      return 0;
    }
    for (RowFilter filter : filters) {
      filter.narrow(block, wanted);
      if (RowBitmaps.isEmpty(wanted, 0, wanted.length)) {
        return 0;
      }
    }
    return rows.select(block, wanted);
  }

  /** The same without the row filters. */
  public int selectUnnarrowed() {
    return rows.select(block, wanted);
  }
}
