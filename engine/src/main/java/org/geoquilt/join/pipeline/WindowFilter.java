package org.geoquilt.join.pipeline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.SidePages;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowBitmaps;
import org.geoquilt.scan.RowFilter;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/**
 * Keeps exactly the stored points that match a <em>window</em>: a broadcast side of one shape, such
 * as a map's viewport or a drawn polygon. Boxes of rows that lie wholly inside or outside are
 * decided unread.
 */
final class WindowFilter implements RowFilter {
  private static final int RUNS_A_WORD = Long.SIZE / Segment.RUN_ROWS;

  /** A box that an edge crosses is divided into so many: a block, then 512 rows, then a word. */
  private static final int FANOUT = 8;

  private final Segment segment;
  private final PackedRTree runs;
  private final PreparedShape shape;
  private final Where where;

  /** Null unless the points that match are just those in this closed box. */
  private final Box rectangle;

  /** The wanted rows of the block in hand that no box has decided. */
  private final IntArrayList undecided = new IntArrayList();

  private WindowFilter(Segment segment, BatchIndex window, Where where) {
    this.segment = segment;
    this.where = where;
    runs = SegmentIndex.of(segment).runs;
    shape = window.shape(0);
    Geometry geometry = (Geometry) window.geometry(new int[1]).get(0);
    rectangle = where == Where.ANYWHERE && geometry.isRectangle() ? Box.of(geometry) : null;
  }

  /** Returns null unless the join drops those of the scan's points that miss one window. */
  static WindowFilter of(SpatialJoinOperator join, SegmentScan scan) {
    if (!join.plan.needsMatch()
        || !(join.plan.side() instanceof JoinSide.BroadcastSide)
        || scan instanceof SecondaryScan
        || !join.isLocalForPoints(scan.segment)) {
      return null;
    }
    LookupSource side = join.side();
    Where where = side.refinement().wherePointMustBeInArea(true);
    return where != null
            && where != Where.BOUNDARY
            && side.pages().equals(SidePages.NONE)
            && side.srids().accepts(scan.segment.srids())
            && side.indexes().getFirst().geometries() instanceof BatchIndex window
            && window.size() == 1
            && !window.reach(0).isEmpty()
            && window.shape(0) != null
            && window.shape(0).isArea()
        ? new WindowFilter(scan.segment, window, where)
        : null;
  }

  @Override
  public void narrow(int block, long[] wanted) {
    int first = block * BlockRows.SIZE;
    undecided.clear();
    // Rows that have no place come first, and no box speaks for them.
    if (Grid.mayBePlaceless(segment.homeKey(first))) {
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
    if (box.isEmpty() || (rectangle != null ? !rectangle.intersects(box) : shape.misses(box))) {
      Arrays.fill(wanted, from, from + words, 0);
    } else if (rectangle != null ? rectangle.contains(box) : shape.encloses(box)) {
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
    double[] x = new double[rows.length];
    double[] y = new double[rows.length];
    segment.readPoints(rows, x, y);
    if (rectangle != null) {
      for (int i = 0; i < rows.length; i++) {
        wanted[(rows[i] - first) / Long.SIZE] |=
            (rectangle.contains(x[i], y[i]) ? 1L : 0L) << rows[i];
      }
      return;
    }
    IntArrayList found = new IntArrayList(rows.length);
    new PointTree(x, y).findIn(shape, where, found);
    for (int i = 0; i < found.size(); i++) {
      int row = rows[found.getInt(i)];
      wanted[(row - first) / Long.SIZE] |= 1L << row;
    }
  }
}
