package org.geoquilt.scan;

import static org.geoquilt.storage.Segment.GROUP_ROWS;
import static org.geoquilt.storage.Segment.RUN_ROWS;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * A vectorised scan of one split, with late materialisation: it selects the numbers of the rows
 * that pass, testing bounds on the packed columns first, and gives their columns unread. For one
 * thread.
 */
public sealed class SegmentScan permits SecondaryScan {

  /** A batch ends once its shapes or its texts are this large, since all may be decoded at once. */
  private static final long MOST_BYTES = 1 << 20;

  public final StoredTable table;
  public final Segment segment;
  public final KeyRanges ranges;

  /** Whether no other segment here has rows of the same part. */
  public final boolean isAllOfItsPart;

  private final Scan scan;
  private final TaskContext context;
  private final Map<Integer, ScanFilter.Bounds> bounds;

  /** Null if the bounds are the whole filter. */
  private final Evaluator rest;

  private final BitSet deleted;
  private int[] selected;

  private SegmentScan(
      Scan scan,
      ScanFilter filter,
      Evaluator rest,
      StoredTable table,
      Split split,
      TaskContext context) {
    this.scan = scan;
    this.bounds = filter.bounds();
    this.rest = rest;
    this.table = table;
    this.context = context;
    segment = split.segment();
    ranges = split.ranges();
    deleted = table.deleted(segment);
    isAllOfItsPart = table.hasOneSegmentOf(segment.part());
  }

  /** The same scan of another order of the rows. */
  SegmentScan(SegmentScan split, Segment reordered) {
    scan = split.scan;
    bounds = split.bounds;
    rest = split.rest;
    table = split.table;
    context = split.context;
    segment = reordered;
    ranges = KeyRanges.ALL;
    deleted = new BitSet();
    isAllOfItsPart = split.isAllOfItsPart;
  }

  /** One for each split that is held here. */
  public static List<SegmentScan> all(Scan scan, StoredTable table, TaskContext context) {
    ScanFilter filter = ScanFilter.of(scan);
    Evaluator rest =
        filter.rest().equals(Expr.TRUE) ? null : ExpressionCompiler.compile(filter.rest());
    return table.view.rows().stream()
        .filter(split -> split.segment().rows() > 0)
        .map(split -> new SegmentScan(scan, filter, rest, table, split, context))
        .toList();
  }

  public boolean passesAll() {
    return passesAll(0, segment.rows());
  }

  /** Whether the rows of [from, to) are known to pass without a test. */
  boolean passesAll(int from, int to) {
    return bounds.isEmpty() && rest == null && !hasDeleted(from, to);
  }

  private boolean hasDeleted(int from, int to) {
    return from < deleted.length() && (to >= deleted.length() || !deleted.get(from, to).isEmpty());
  }

  /** The scan's columns, of which nothing is read yet. */
  public Batch batch(int[] rows) {
    return batch(rows, KeyRanges.ALL);
  }

  /** The same, for rows that are known to have their homes in these ranges. */
  public Batch batch(int[] rows, KeyRanges homes) {
    List<Vector> columns = new ArrayList<>(scan.columns().size());
    StoredColumn geometry = geometry(rows).withHomesIn(homes);
    scan.columns().forEach(column -> columns.add(geometry.sibling(column)));
    return new Batch(rows.length, columns);
  }

  public StoredColumn geometry(int[] rows) {
    return new StoredColumn(table, segment, segment.tiledColumn(), rows);
  }

  /**
   * Writes the rows of [from, to), at most a batch, that pass the filter and are not deleted, to an
   * array from this place on. Returns their number.
   */
  public int select(int from, int to, int[] rows, int at) {
    int count = selectInBounds(from, to);
    int[] kept = rest == null ? selected : keepRest(Arrays.copyOf(selected, count));
    count = rest == null ? count : kept.length;
    System.arraycopy(kept, 0, rows, at, count);
    return count;
  }

  private int selectInBounds(int from, int to) {
    selected = selected == null ? new int[Math.min(Batch.TARGET_ROWS, segment.rows())] : selected;
    int count = -1;
    for (Map.Entry<Integer, ScanFilter.Bounds> entry : bounds.entrySet()) {
      ScanFilter.Bounds bound = entry.getValue();
      count =
          count < 0
              ? segment.selectBetween(
                  entry.getKey(), bound.least(), bound.greatest(), from, to, selected)
              : segment.keepBetween(
                  entry.getKey(), bound.least(), bound.greatest(), selected, count);
    }
    if (count < 0) {
      count = to - from;
      for (int i = 0; i < count; i++) {
        selected[i] = from + i;
      }
    }
    return keepLive(selected, count);
  }

  /** In place, for the first rows, which ascend. Returns how many are left. */
  int keepLive(int[] rows, int count) {
    if (count == 0 || !hasDeleted(rows[0], rows[count - 1] + 1)) {
      return count;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      rows[kept] = rows[i];
      kept += deleted.get(rows[i]) ? 0 : 1;
    }
    return kept;
  }

  /** The rows whose home is in the ranges, less those that are deleted. */
  BitSet liveAtHome(KeyRanges homes) {
    BitSet live = atHome(homes).groups(1);
    live.andNot(deleted);
    return live;
  }

  /** Where a column of the scan is in the table. */
  public int tableColumn(int column) {
    return scan.columns().get(column);
  }

  private int[] keepRest(int[] rows) {
    return rest == null || rows.length == 0
        ? rows
        : RowNumbers.take(rows, rest.select(batch(rows)));
  }

  /** The rows whose home is in the ranges, less most of those that any of the filters rules out. */
  public RowRanges atHome(KeyRanges homes, List<? extends BlockFilter> filters) {
    RowRanges wanted = atHome(homes);
    if (filters.isEmpty()) {
      return wanted;
    }
    BitSet groups = wanted.groups(GROUP_ROWS);
    filters.forEach(filter -> filter.narrow(this, groups));
    return wanted.within(groups, GROUP_ROWS);
  }

  /** The rows whose home is in the ranges, less most of those in boxes that fail the test. */
  public RowRanges atHome(KeyRanges homes, Predicate<Box> test) {
    PackedRTree runs = SegmentIndex.of(segment).runs;
    RowRanges kept = new RowRanges();
    for (RowRanges left = atHome(homes); !left.isEmpty(); left.dropBefore(left.firstEnd())) {
      int from = left.first();
      int to = left.firstEnd();
      runs.search(
          from / RUN_ROWS,
          Math.ceilDiv(to, RUN_ROWS),
          PackedRTree.FANOUT,
          test,
          (run, end) ->
              kept.add(Math.max(from, run * RUN_ROWS), (int) Math.min(to, (long) end * RUN_ROWS)));
    }
    return kept;
  }

  /** A bit for each group of so many rows that has any whose home is in the ranges. */
  public BitSet groupsAtHome(KeyRanges homes, int groupRows) {
    return homes.isEmpty() ? new BitSet(0) : atHome(homes).groups(groupRows);
  }

  RowRanges atHome(KeyRanges homes) {
    KeyRanges mine = homes.intersection(ranges);
    RowRanges wanted = new RowRanges();
    for (int range = 0; range < mine.size(); range++) {
      wanted.add(
          segment.firstRowFrom(mine.firstKey(range)), segment.firstRowFrom(mine.endKey(range)));
    }
    return segment.foreignRows().isEmpty()
        ? wanted
        : wanted.within(segment.occupiedGroups(), GROUP_ROWS);
  }

  /** Those of the rows that pass, ascending, in batches. */
  public Iterator<int[]> passing(RowRanges wanted) {
    return new Batches(wanted);
  }

  /** Gathers rows until a batch is worth handing on, however few of them pass. */
  private final class Batches extends AbstractIterator<int[]> {
    private final RowRanges unread;
    private final IntArrayList rows = new IntArrayList();
    private final int mostRows;

    Batches(RowRanges unread) {
      this.unread = unread;
      long rowBytes = 1;
      for (int column : scan.columns()) {
        rowBytes += column == Scan.ROW_ID ? 0 : segment.meanBytes(column);
      }
      mostRows = Math.clamp(MOST_BYTES / rowBytes, 1, Batch.TARGET_ROWS);
    }

    @Override
    protected int[] computeNext() {
      if (unread.isEmpty()) {
        return endOfData();
      }
      context.checkpoint();
      rows.clear();
      long shapeBytes = 0;
      while (!unread.isEmpty() && rows.size() <= mostRows / 2 && shapeBytes <= MOST_BYTES) {
        int from = unread.first();
        int to = from + Math.min(unread.firstEnd() - from, mostRows);
        if (!segment.onlyPoints() && scan.columns().contains(segment.tiledColumn())) {
          int end = to;
          for (to = from; to < end && shapeBytes <= MOST_BYTES; to++) {
            shapeBytes += segment.shapeBytes(to);
          }
        }
        int count = selectInBounds(from, to);
        rows.addElements(rows.size(), selected, 0, count);
        unread.dropBefore(to);
      }
      return keepRest(rows.toIntArray());
    }
  }
}
