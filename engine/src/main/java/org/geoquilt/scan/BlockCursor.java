package org.geoquilt.scan;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.operator.WorkTrace;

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
  private int tracedPartFrom;
  private boolean endsTracedPart;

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
    int end = tracedEnd();
    whole = unread.first() == first && unread.firstEnd() >= end && end == end();
    Arrays.fill(wanted, 0);
    while (!unread.isEmpty() && unread.first() < end) {
      int to = Math.min(unread.firstEnd(), end);
      RowBitmaps.set(wanted, unread.first() - first, to - first);
      unread.dropBefore(to);
    }
    return block;
  }

  /** In a traced task, a small segment's block is visited several times, for a few rows each. */
  private int tracedEnd() {
    WorkTrace trace = scan.context.trace();
    if (trace.equals(WorkTrace.NONE)) {
      return end();
    }
    int from = unread.first();
    int rowsInPart = Math.max(WorkTrace.LEAST_ROWS, scan.segment.rows() / trace.resolution());
    int end = from + Math.min(rowsInPart, end() - from);
    trace.at(
        scan.segment, ThreadLocalRandom.current().nextInt(from, Math.min(end, unread.firstEnd())));
    endsTracedPart = end - tracedPartFrom >= rowsInPart;
    tracedPartFrom = endsTracedPart ? end : tracedPartFrom;
    return end;
  }

  /**
   * Whether a reader that gathers rows should hand them on after this block. Otherwise a trace
   * could not tell the work for them from that for later rows.
   */
  public boolean endsTracedPart() {
    return endsTracedPart;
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
