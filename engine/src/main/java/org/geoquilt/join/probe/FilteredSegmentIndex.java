package org.geoquilt.join.probe;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Predicate;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.LiveRows;
import org.geoquilt.scan.RunsInRanges;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/**
 * A segment's R-tree with a lazy filter: searches give only the rows that pass a scan's filter,
 * which is tested only where somebody looks.
 */
public final class FilteredSegmentIndex implements GeometryIndex {
  /** A segment with no more rows is filtered at once, since that may rule all of it out. */
  private static final int FEW_ROWS = 512;

  public final SegmentScan scan;

  /** A row that is removed from these is left out of all later searches. */
  public final LiveRows live;

  private final Segment segment;
  private final SegmentIndex index;
  private final Reach reach;

  public FilteredSegmentIndex(SegmentScan scan, Reach reach) {
    this.scan = scan;
    this.reach = reach;
    segment = scan.segment;
    index = SegmentIndex.of(segment);
    live = new LiveRows(scan);
  }

  @Override
  public int[] search(Predicate<Box> test) {
    IntArrayList rows = new IntArrayList();
    index.searchRuns(segment, test, run -> addPassing(run, test, rows));
    return rows.toIntArray();
  }

  /** The rows whose box meets the ranges. */
  public int[] near(KeyRanges ranges) {
    IntArrayList rows = new IntArrayList();
    long[] meeting = scan.table.derived(segment).rowsMeeting(ranges);
    for (int word = 0; word < meeting.length; word++) {
      for (long bits = meeting[word] == 0 ? 0 : meeting[word] & live.word(word);
          bits != 0;
          bits &= bits - 1) {
        rows.add(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
    return rows.toIntArray();
  }

  /** A quick test, which lets a join pass over most of a table's shards and small segments. */
  public boolean mayHaveLiveRowsIn(Box box) {
    return index.runs.bounds().intersects(box) && (segment.rows() > FEW_ROWS || live.count() > 0);
  }

  public RunsInRanges runsIn(KeyRanges ranges) {
    return scan.table.derived(segment).runsIn(ranges);
  }

  private void addPassing(int run, Predicate<Box> test, IntArrayList rows) {
    int among = live.ofRun(run);
    if (among != 0) {
      SegmentIndex.searchRun(segment, run, among, test, (row, _) -> rows.add(row));
    }
  }

  @Override
  public Box reach(int row) {
    return SegmentIndex.box(segment, row);
  }

  @Override
  public Box box(int row) {
    return reach(row);
  }

  @Override
  public boolean mayReach(int row, Box box) {
    return reach == Reach.BOXES || form(row) != SpatialForm.GIANT || shape(row).mayTouch(box);
  }

  @Override
  public SpatialForm form(int row) {
    return segment.form(row);
  }

  @Override
  public PreparedShape shape(int row) {
    return scan.table.shape(segment, row, reach(row));
  }

  /** Like {@link #shape}, but a giant has only the fragments that this segment holds. */
  public PreparedShape shapeInSegment(int row) {
    return scan.table.derived(segment).shape(row, reach(row));
  }

  @Override
  public Vector geometry(int[] rows) {
    return scan.geometry(rows);
  }

  @Override
  public double distance(int row) {
    return 0;
  }

  @Override
  public Vector distance(int[] rows) {
    return null;
  }
}
