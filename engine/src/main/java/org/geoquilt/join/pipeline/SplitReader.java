package org.geoquilt.join.pipeline;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.preaggregate.GroupJoinOperator;
import org.geoquilt.join.preaggregate.IndexedEdge;
import org.geoquilt.join.preaggregate.PreAggregation;
import org.geoquilt.join.preaggregate.RollupReader;
import org.geoquilt.join.preaggregate.ShapeCodes;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.scan.BlockCursor;
import org.geoquilt.scan.BlockFilter;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowFilter;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentScan;

/**
 * Reads one split after another below some joins. If it has points, the joins' indexes and windows
 * select its rows exactly, and may classify them for a pre-aggregation.
 */
final class SplitReader implements AutoCloseable {
  private final List<SpatialJoinOperator> joins;
  private final TaskContext context;
  private final IdentityHashMap<SideIndex, ShapeCodes> codes = new IdentityHashMap<>(4);

  /** It is offered the blocks of {@link #rows} first. Null if there is none. */
  private final GroupJoinOperator groupJoin;

  private MemoryReservation memory;
  private RollupReader rollups;

  SplitReader(List<SpatialJoinOperator> joins, GroupJoinOperator groupJoin, TaskContext context) {
    this.joins = joins;
    this.groupJoin = groupJoin;
    this.context = context;
  }

  /**
   * Returns those of the rows that pass.
   *
   * @param geometry the scan's column by which the split is ordered, or -1
   * @param filters the runtime filters that gave the rows
   */
  Iterator<Batch> rows(SegmentScan split, int geometry, RowRanges rows, List<BlockFilter> filters) {
    if (rows.isEmpty()) {
      return Collections.emptyIterator();
    }
    List<RowFilter> exact = rowFilters(split, filters);
    ReducedShapes.of(split, geometry, rows.rows(), joins).ifPresent(exact::add);
    for (SpatialJoinOperator join : joins) {
      WindowFilter window = window(join, split, geometry);
      if (window != null) {
        exact.add(window);
      }
    }
    boolean offersBlocks = groupJoin != null && startGroupJoin(split, geometry);
    Iterator<int[]> passing =
        exact.isEmpty() && !offersBlocks
            ? split.passing(rows)
            : new SelectedRows(
                new BlockCursor(split, rows, exact), split.rowsInBatch(), offersBlocks);
    return Iterators.transform(passing, some -> split.batch(some, context.ranges()));
  }

  /**
   * The same, pre-aggregated.
   *
   * @param rows not asked for if rollups have the whole answer
   * @param watcher is shown the rows that will be read
   */
  Iterator<Batch> classes(
      SegmentScan split,
      PreAggregate plan,
      Supplier<RowRanges> rows,
      List<BlockFilter> filters,
      UnaryOperator<RowRanges> watcher) {
    boolean hasBroadcast = false;
    for (SpatialJoinOperator join : joins) {
      hasBroadcast |= join.plan.side() instanceof JoinSide.BroadcastSide;
    }
    // A window misses most splits, and then nothing need be prepared for them.
    if ((hasBroadcast ? rows.get() : split.atHome(context.ranges(), List.of())).isEmpty()) {
      RowRanges _ = watcher.apply(new RowRanges());
      return Collections.emptyIterator();
    }
    List<RowFilter> windows = new ArrayList<>();
    PreAggregation.Joins known = describeJoins(split, plan, windows);
    rollups = rollups == null ? new RollupReader(plan, context) : rollups;
    RollupReader.Result rolledUp =
        rollups.read(
            split,
            known,
            rows,
            Suppliers.memoize(() -> split.atHomeUnfiltered(context.ranges(), filters)));
    RowRanges unread = watcher.apply(rolledUp.unread());
    if (unread.isEmpty()) {
      return rolledUp.batches().iterator();
    }
    List<RowFilter> exact = rowFilters(split, filters);
    exact.addAll(windows);
    memory = memory == null ? context.memory().reserve("a pre-aggregation") : memory;
    return Iterators.concat(
        rolledUp.batches().iterator(),
        new PreAggregation(
            plan, split, new BlockCursor(split, unread, exact), known, memory, context));
  }

  /** Also adds a filter to the windows for each join that is one. */
  private PreAggregation.Joins describeJoins(
      SegmentScan split, PreAggregate plan, List<RowFilter> windows) {
    List<IndexedEdge> edges = new ArrayList<>();
    boolean classifies = isOrderedByPoints(split, plan.geometry());
    KeyRanges inDoubt = KeyRanges.NONE;
    for (SpatialJoinOperator join : joins) {
      WindowFilter window = window(join, split, plan.geometry());
      if (window != null) {
        windows.add(window);
      } else if (classifies && join.plan.probesWith(plan.geometry())) {
        List<IndexedSplit> indexes = join.pointIndexes(split.geometry(new int[0]));
        classifies = indexes != null;
        if (classifies) {
          edges.add(indexedEdge(join, indexes));
          inDoubt = inDoubt.union(join.keysInDoubt());
        }
      }
    }
    return new PreAggregation.Joins(classifies ? edges : null, !windows.isEmpty(), inDoubt);
  }

  /** Returns false unless join indexes decide every join of the split. */
  private boolean startGroupJoin(SegmentScan split, int geometry) {
    List<List<IndexedSplit>> sides = new ArrayList<>();
    KeyRanges inDoubt = KeyRanges.NONE;
    for (SpatialJoinOperator join : joins) {
      List<IndexedSplit> indexes =
          join.plan.probesWith(geometry) && isOrderedByPoints(split, geometry)
              ? join.pointIndexes(split.geometry(new int[0]))
              : null;
      if (indexes == null) {
        return false;
      }
      sides.add(indexes);
      inDoubt = inDoubt.union(join.keysInDoubt());
    }
    groupJoin.startSegment(split, sides, inDoubt);
    return true;
  }

  private static boolean isOrderedByPoints(SegmentScan split, int geometry) {
    return geometry >= 0
        && split.segment.onlyPoints()
        && split.tableColumn(geometry) == split.segment.tiledColumn()
        && !(split instanceof SecondaryScan chunk && chunk.rows == SecondaryScan.Rows.STRAYS);
  }

  private WindowFilter window(SpatialJoinOperator join, SegmentScan split, int geometry) {
    return join.plan.probesWith(geometry)
            && isOrderedByPoints(split, geometry)
            && context.takesFastPath(true)
        ? WindowFilter.of(join, split, context::checkpoint)
        : null;
  }

  private List<RowFilter> rowFilters(SegmentScan split, List<BlockFilter> filters) {
    List<RowFilter> exact = new ArrayList<>();
    for (BlockFilter filter : filters) {
      if (filter instanceof RuntimeFilter runtime && context.takesFastPath(true)) {
        runtime.rowFilter(split).ifPresent(exact::add);
      }
    }
    return exact;
  }

  private IndexedEdge indexedEdge(SpatialJoinOperator join, List<IndexedSplit> splits) {
    List<JoinIndex.Lookup> indexes = new ArrayList<>();
    List<ShapeCodes> coded = new ArrayList<>();
    for (IndexedSplit split : splits) {
      indexes.add(split.lookup());
      coded.add(
          codes.computeIfAbsent(split.side(), _ -> new ShapeCodes(join.plan, split, context)));
    }
    return new IndexedEdge(join.plan, indexes, coded);
  }

  /** Gathers the selected rows of blocks until a batch is worth handing on. */
  private final class SelectedRows extends AbstractIterator<int[]> {
    private final BlockCursor cursor;
    private final int mostRows;
    private final boolean offersBlocks;
    private final IntArrayList rows = new IntArrayList();
    private int handedOn;

    SelectedRows(BlockCursor cursor, int mostRows, boolean offersBlocks) {
      this.cursor = cursor;
      this.offersBlocks = offersBlocks;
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
        if (count == 0 || (offersBlocks && groupJoin.tryAdd(block, cursor.rows, count))) {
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

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }
}
