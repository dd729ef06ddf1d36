package org.geoquilt.join.pipeline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.probe.WindowRegion;
import org.geoquilt.join.probe.WindowRegion.Overlap;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowBitmaps;
import org.geoquilt.scan.RowFilter;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/**
 * Keeps exactly the stored points that match a <em>window</em>: a broadcast side of one shape, such
 * as a map's viewport, a drawn polygon or a radius. Boxes of rows that lie wholly inside or outside
 * are decided unread.
 */
final class WindowFilter implements RowFilter {
  private static final int RUNS_A_WORD = Long.SIZE / Segment.RUN_ROWS;

  /** A box that an edge crosses is divided into so many: a block, then 512 rows, then a word. */
  private static final int FANOUT = 8;

  private final Segment segment;
  private final PackedRTree runs;
  private final SegmentScan scan;
  private final WindowRegion region;

  /** The wanted rows of the block in hand that no box has decided. */
  private final IntArrayList undecided = new IntArrayList();

  /** The rows from this one on are known to have places, so their keys need not be read. */
  private int placedFrom = Integer.MAX_VALUE;

  private WindowFilter(SegmentScan scan, WindowRegion region) {
    this.scan = scan;
    this.region = region;
    segment = scan.segment;
    runs = SegmentIndex.of(segment).runs;
  }

  /** Returns null unless the join drops those of the scan's points that miss one window. */
  static WindowFilter of(SpatialJoinOperator join, SegmentScan scan, Runnable checkpoint) {
    if (!join.plan.needsMatch()
        || !(join.plan.side() instanceof JoinSide.BroadcastSide)
        || scan instanceof SecondaryScan
        || !join.isLocalForPoints(scan.segment)) {
      return null;
    }
    WindowRegion region =
        WindowRegion.of(join.plan, join.side(), scan.table.derived(scan.segment), checkpoint);
    return region == null ? null : new WindowFilter(scan, region);
  }

  @Override
  public void narrow(int block, long[] wanted) {
    int first = block * BlockRows.SIZE;
    undecided.clear();
    // Rows that have no place come first, and no box speaks for them.
    if (first < placedFrom && !Grid.mayBePlaceless(segment.homeKey(first))) {
      placedFrom = first;
    }
    if (first < placedFrom) {
      for (int word = 0; word < wanted.length; word++) {
        leaveUndecided(first, word, wanted);
      }
    } else {
      decideByBox(first, 0, wanted.length, wanted);
    }
    if (!undecided.isEmpty()) {
      keepMatching(undecided.toIntArray(), first, wanted);
    }
  }

  /** Decides the rows of some words, or clears them and lists them as undecided. */
  private void decideByBox(int first, int from, int words, long[] wanted) {
    if (RowBitmaps.isEmpty(wanted, from, from + words)) {
      return;
    }
    Box box = boxOfRuns(first / Segment.RUN_ROWS + from * RUNS_A_WORD, words * RUNS_A_WORD);
    Overlap overlap = box.isEmpty() ? Overlap.NONE : region.overlap(box);
    if (overlap == Overlap.NONE) {
      Arrays.fill(wanted, from, from + words, 0);
    } else if (overlap == Overlap.ALL) {
      return;
    } else if (words == 1) {
      leaveUndecided(first, from, wanted);
    } else {
      for (int part = from; part < from + words; part += words / FANOUT) {
        decideByBox(first, part, words / FANOUT, wanted);
      }
    }
  }

  private Box boxOfRuns(int firstRun, int count) {
    int end = Math.min(firstRun + count, Math.ceilDiv(segment.rows(), Segment.RUN_ROWS));
    return runs.boundsOfLeaves(firstRun, end);
  }

  private void leaveUndecided(int first, int word, long[] wanted) {
    for (long bits = wanted[word]; bits != 0; bits &= bits - 1) {
      undecided.add(first + word * Long.SIZE + Long.numberOfTrailingZeros(bits));
    }
    wanted[word] = 0;
  }

  private void keepMatching(int[] rows, int first, long[] wanted) {
    IntArrayList found = region.select(scan.geometry(rows));
    for (int i = 0; i < found.size(); i++) {
      int row = rows[found.getInt(i)];
      wanted[(row - first) / Long.SIZE] |= 1L << row;
    }
  }
}
