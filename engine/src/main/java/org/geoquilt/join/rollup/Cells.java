package org.geoquilt.join.rollup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.aggregate.GroupTable;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.operator.key.RowCoder;
import org.geoquilt.operator.key.RowsByCode;
import org.geoquilt.plan.PlanBuilder;

/**
 * Aggregated rows, in <em>slices</em> that a task takes or leaves whole. If the plan has
 * dimensions, a slice has one tuple of their values; or else one shape of the pivot. A group may be
 * in several cells. Immutable, and it refers to no segment.
 */
final class Cells {
  /** So many consecutive slices of tuples are also kept merged, since filters are often ranges. */
  private static final int SLICES_A_RUN = 32;

  /** Runs are kept if they have so many times fewer cells. */
  private static final int LEAST_GAIN_OF_RUNS = 4;

  /** So many cells stay in the first level of the processor's cache. */
  private static final int CELLS_A_BATCH = 1024;

  /** For each slice, the scan's columns with its tuple; null if there are no dimensions. */
  final Batch tuples;

  /** For each slice, its shape's number; null if there are dimensions, or there is no pivot. */
  final long[] shapes;

  /** The first keys, which tell the slices apart. */
  private final Batch sliceKeys;

  final int slices;

  /** The first cell of each slice, then that of each run if those are kept, and then the end. */
  private final int[] starts;

  /** The other keys, and then the calls' states. */
  private final CompactBatch rows;

  /**
   * Takes states whose keys are the dimensions, the number of the pivot's shape and the inner keys.
   */
  Cells(RollupPlan plan, Batch states) {
    int dimensions = plan.dimensions.size();
    List<Type> types = plan.cellGrouping().stateTypes();
    int width = dimensions > 0 || plan.pivot == RollupPlan.NONE ? dimensions : 1;
    Batch keys = states.select(PlanBuilder.positions(0, width));
    RowCoder coder = new RowCoder(types.subList(0, width));
    int[] codes = coder.encode(keys);
    slices = states.size() == 0 ? 0 : coder.size();
    Batch distinct = coder.decode(0, slices).flat();
    int[] order = RowNumbers.range(0, slices);
    if (width > 0 && distinct.column(0) instanceof LongVector first) {
      LongArrays.quickSortIndirect(order, first.values());
    }
    int[] rank = new int[slices];
    for (int place = 0; place < slices; place++) {
      rank[order[place]] = place;
    }
    sliceKeys = distinct.take(order).flat();
    tuples = dimensions == 0 ? null : asScanned(plan, sliceKeys);
    shapes = width > dimensions ? ((LongVector) sliceKeys.column(0)).values() : null;
    RowsByCode sorted = RowsByCode.of(RowNumbers.take(rank, codes), slices);
    List<Type> keptTypes = types.subList(width, types.size());
    Batch kept =
        states.select(PlanBuilder.positions(width, types.size())).take(sorted.rows()).flat();
    IntArrayList bounds = new IntArrayList(sorted.starts());
    Batch runs = dimensions == 0 ? null : runs(plan, kept, bounds);
    starts = bounds.toIntArray();
    rows =
        new CompactBatch(
            runs == null ? kept : Batch.concat(keptTypes, List.of(kept, runs)), keptTypes);
  }

  /** Returns the cells of both. */
  Cells plus(Cells other, RollupPlan plan) {
    return new Cells(
        plan, Batch.concat(plan.cellGrouping().stateTypes(), List.of(states(), other.states())));
  }

  /** Returns the cells as the constructor takes them. */
  Batch states() {
    int[] sliceOfCell = new int[size()];
    for (int slice = 0; slice < slices; slice++) {
      Arrays.fill(sliceOfCell, starts[slice], starts[slice + 1], slice);
    }
    return sliceKeys.take(sliceOfCell).beside(rows.take(RowNumbers.range(0, size())));
  }

  int size() {
    return starts[slices];
  }

  private static Batch asScanned(RollupPlan plan, Batch values) {
    List<Vector> columns = new ArrayList<>();
    for (Type type : plan.chain.scan().types()) {
      int dimension = plan.dimensions.indexOf(columns.size());
      columns.add(
          dimension < 0 ? Vector.constant(type, null, values.size()) : values.column(dimension));
    }
    return new Batch(values.size(), columns);
  }

  /** Returns the merged cells of the whole runs and adds their ends, or else returns null. */
  private Batch runs(RollupPlan plan, Batch cells, IntArrayList bounds) {
    GroupingSpec grouping = plan.mergedGrouping(plan.pivot != RollupPlan.NONE);
    List<Batch> runs = new ArrayList<>();
    IntArrayList ends = new IntArrayList();
    int size = 0;
    for (int end = SLICES_A_RUN; end <= slices; end += SLICES_A_RUN) {
      GroupTable table = new GroupTable(grouping, false, () -> {});
      table.addStates(cells.slice(bounds.getInt(end - SLICES_A_RUN), bounds.getInt(end)));
      runs.add(table.states(0, table.size()));
      size += table.size();
      ends.add(cells.size() + size);
      if (size > cells.size() / LEAST_GAIN_OF_RUNS) {
        return null;
      }
    }
    bounds.addAll(ends);
    return Batch.concat(grouping.stateTypes(), runs);
  }

  /** Adds the cells of some slices, which ascend, to a table. */
  void addTo(GroupTable table, int[] wanted, boolean withShapes) {
    boolean hasRuns = starts.length > slices + 1;
    int[] taken = new int[Math.min(size(), CELLS_A_BATCH)];
    long[] owners = shapes != null && withShapes ? new long[taken.length] : null;
    int count = 0;
    for (int i = 0; i < wanted.length; i++) {
      int slice = wanted[i];
      int last = i + SLICES_A_RUN - 1;
      if (hasRuns
          && slice % SLICES_A_RUN == 0
          && last < wanted.length
          && wanted[last] == slice + SLICES_A_RUN - 1) {
        slice = slices + slice / SLICES_A_RUN;
        i = last;
      }
      for (int cell = starts[slice], end = starts[slice + 1]; cell < end; cell++) {
        if (owners != null) {
          owners[count] = shapes[slice];
        }
        taken[count++] = cell;
        if (count == taken.length) {
          table.addStates(take(taken, owners, count));
          count = 0;
        }
      }
    }
    if (count > 0) {
      table.addStates(take(Arrays.copyOf(taken, count), owners, count));
    }
  }

  private Batch take(int[] cells, long[] owners, int count) {
    return owners == null
        ? rows.take(cells)
        : new Batch(count, List.of(new LongVector(Arrays.copyOf(owners, count))))
            .beside(rows.take(cells));
  }

  long heapBytes() {
    return rows.heapBytes()
        + (tuples == null ? 0 : HeapSize.of(tuples))
        + (long) (Integer.BYTES + Long.BYTES) * starts.length;
  }
}
