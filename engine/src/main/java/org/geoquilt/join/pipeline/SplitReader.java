package org.geoquilt.join.pipeline;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.join.star.IndexedEdge;
import org.geoquilt.join.star.SlotReader;
import org.geoquilt.join.star.SlottedPoints;
import org.geoquilt.join.star.StarReader;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.BlockCursor;
import org.geoquilt.scan.BlockFilter;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowFilter;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentScan;

/**
 * Reads one split after another below some joins. If it has points, the joins' indexes and windows
 * select its rows exactly, and may divide them into slots for an aggregation.
 */
final class SplitReader {
  private final Scan scan;
  private final List<SpatialJoinOperator> joins;
  private final TaskContext context;

  SplitReader(Scan scan, List<SpatialJoinOperator> joins, TaskContext context) {
    this.scan = scan;
    this.joins = joins;
    this.context = context;
  }

  /** Returns the rows that pass. */
  Iterator<Batch> rows(SplitOrder.Step step) {
    SegmentScan split = step.split();
    RowRanges rows = step.watcher().apply(split.atHome(context.ranges(), step.filters()));
    if (rows.isEmpty()) {
      return Collections.emptyIterator();
    }
    int geometry = scan.columns().indexOf(split.segment.tiledColumn());
    List<RowFilter> exact = rowFilters(step);
    ReducedShapes.of(split, geometry, rows.rows(), joins).ifPresent(exact::add);
    for (SpatialJoinOperator join : joins) {
      WindowFilter window = window(join, split, geometry);
      if (window != null) {
        exact.add(window);
      }
    }
    Iterator<int[]> passing =
        exact.isEmpty()
            ? split.passing(rows)
            : new SelectedRows(new BlockCursor(split, rows, exact), split.rowsInBatch());
    return Iterators.transform(passing, some -> split.batch(some, context.ranges()));
  }

  /**
   * Returns the same rows in slots.
   *
   * @param geometry the scan's column with which the joins probe
   */
  Iterator<SlottedPoints> slots(SplitOrder.Step step, int geometry, StarReader reader) {
    SegmentScan split = step.split();
    RowRanges rows = split.atHome(context.ranges(), step.filters());
    if (rows.isEmpty()) {
      RowRanges _ = step.watcher().apply(rows);
      return Collections.emptyIterator();
    }
    List<RowFilter> windows = new ArrayList<>();
    SlotReader.Joins known = describeJoins(split, geometry, windows);
    if (known == null) {
      return Iterators.transform(rows(step), SlottedPoints::apart);
    }
    List<RowFilter> filters = PlanBuilder.concat(rowFilters(step), windows);
    return reader.read(split, known, new BlockCursor(split, step.watcher().apply(rows), filters));
  }

  /**
   * Adds a filter to the windows for each join that is one. Returns null unless join indexes decide
   * all the others.
   */
  private SlotReader.Joins describeJoins(SegmentScan split, int geometry, List<RowFilter> windows) {
    if (!isOrderedByPoints(split, geometry)) {
      return null;
    }
    List<IndexedEdge> edges = new ArrayList<>();
    KeyRanges inDoubt = KeyRanges.NONE;
    for (SpatialJoinOperator join : joins) {
      WindowFilter window = window(join, split, geometry);
      if (window != null) {
        windows.add(window);
      } else if (join.plan.probesWith(geometry)) {
        List<IndexedSplit> indexes = join.pointIndexes(split.geometry(new int[0]));
        if (indexes == null) {
          return null;
        }
        edges.add(new IndexedEdge(join.plan, indexes));
        inDoubt = inDoubt.union(join.keysInDoubt());
      }
    }
    return new SlotReader.Joins(edges, !windows.isEmpty(), inDoubt);
  }

  private static boolean isOrderedByPoints(SegmentScan split, int geometry) {
    return geometry >= 0
        && split.segment.onlyPoints()
        && split.tableColumn(geometry) == split.segment.tiledColumn()
        && !(split instanceof SecondaryScan chunk && chunk.rows == SecondaryScan.Rows.STRAYS);
  }

  /** The caller must apply the filter that this returns, since the join then tests no point. */
  private WindowFilter window(SpatialJoinOperator join, SegmentScan split, int geometry) {
    if (!(join.plan.side() instanceof JoinSide.BroadcastSide)
        || !join.plan.probesWith(geometry)
        || !isOrderedByPoints(split, geometry)) {
      return null;
    }
    WindowFilter window =
        context.takesFastPath(true) ? WindowFilter.of(join, split, context::checkpoint) : null;
    join.noteWindow(split.segment, window != null);
    return window;
  }

  private List<RowFilter> rowFilters(SplitOrder.Step step) {
    List<RowFilter> exact = new ArrayList<>();
    for (BlockFilter filter : step.filters()) {
      if (filter instanceof RuntimeFilter runtime && context.takesFastPath(true)) {
        runtime.rowFilter(step.split()).ifPresent(exact::add);
      }
    }
    return exact;
  }

  /** Gathers the selected rows of blocks until a batch is worth handing on. */
  private final class SelectedRows extends AbstractIterator<int[]> {
    private final BlockCursor cursor;
    private final int mostRows;
    private final IntArrayList rows = new IntArrayList();
    private int handedOn;

    SelectedRows(BlockCursor cursor, int mostRows) {
      this.cursor = cursor;
      this.mostRows = mostRows;
    }

    @Override
    protected int[] computeNext() {
      if (handedOn == rows.size()) {
        if (!cursor.hasNext()) {
          return endOfData();
        }
        gather();
      }
      int left = rows.size() - handedOn;
      int[] batch = new int[left <= mostRows + mostRows / 2 ? left : mostRows];
      rows.getElements(handedOn, batch, 0, batch.length);
      handedOn += batch.length;
      return batch;
    }

    private void gather() {
      rows.clear();
      handedOn = 0;
      while (cursor.hasNext() && rows.size() <= mostRows / 2) {
        context.checkpoint();
        int block = cursor.next();
        int count = cursor.select();
        if (count == 0) {
          continue;
        }
        int first = block * BlockRows.SIZE;
        int at = rows.size();
        rows.size(at + count);
        int[] offsets = cursor.rows.offsets();
        int[] gathered = rows.elements();
        for (int i = 0; i < count; i++) {
          gathered[at + i] = first + offsets[i];
        }
      }
    }
  }
}
