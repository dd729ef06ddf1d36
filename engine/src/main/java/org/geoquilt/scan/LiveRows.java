package org.geoquilt.scan;

import java.util.Arrays;
import org.geoquilt.storage.Segment;

/**
 * A lazy selection bitmap: the rows of a segment that pass a scan's filter and are not deleted. The
 * filter is tested a block at a time, and only where somebody looks. For one thread.
 */
public final class LiveRows {
  private static final int FILTERED_TOGETHER = 512;

  private final SegmentScan scan;

  /** For each block that has been filtered, a word for each run and a bit for each live row. */
  private final int[][] blocks;

  private boolean allLive;

  public LiveRows(SegmentScan scan) {
    this.scan = scan;
    blocks = new int[Math.ceilDiv(scan.segment.rows(), FILTERED_TOGETHER)][];
    allLive = scan.passesAll();
  }

  public boolean contains(int row) {
    return bit(row) == 1;
  }

  /** 1 or 0, for loops that must not branch on it. */
  public int bit(int row) {
    return allLive ? 1 : block(row)[runInBlock(row)] >>> row & 1;
  }

  /** A bit for each of the {@link Segment#RUN_ROWS} rows of a run. */
  public int ofRun(int run) {
    int first = run * Segment.RUN_ROWS;
    return block(first)[runInBlock(first)];
  }

  public void remove(int row) {
    allLive = false;
    block(row)[runInBlock(row)] &= ~(1 << row % Segment.RUN_ROWS);
  }

  private static int runInBlock(int row) {
    return (row & FILTERED_TOGETHER - 1) / Segment.RUN_ROWS;
  }

  private int[] block(int row) {
    int[] bits = blocks[row / FILTERED_TOGETHER];
    return bits != null ? bits : filter(row / FILTERED_TOGETHER);
  }

  private int[] filter(int block) {
    int[] bits = new int[FILTERED_TOGETHER / Segment.RUN_ROWS];
    int from = block * FILTERED_TOGETHER;
    int count = Math.min(scan.segment.rows() - from, FILTERED_TOGETHER);
    if (scan.passesAll(from, from + count)) {
      Arrays.fill(bits, -1);
    } else {
      int[] rows = new int[count];
      int passing = scan.select(from, from + count, rows, 0);
      for (int i = 0; i < passing; i++) {
        bits[runInBlock(rows[i])] |= 1 << rows[i] % Segment.RUN_ROWS;
      }
    }
    blocks[block] = bits;
    return bits;
  }
}
