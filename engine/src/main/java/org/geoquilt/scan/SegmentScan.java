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
import java.util.Optional;
import java.util.function.Predicate;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * A vectorised scan of one split, with late materialisation: it selects the numbers of the rows
 * that pass, testing what it can on the packed columns first, and gives their columns unread. For
 * one thread.
 */
public sealed class SegmentScan permits SecondaryScan {

  /** A batch ends once its shapes or its texts are this large, since all may be decoded at once. */
  private static final long MOST_BYTES = 1 << 20;

  /** Sizes are uneven, so a step whose rows have more than this is shortened. */
  private static final long MOST_BYTES_OF_A_STEP = 8 * MOST_BYTES;

  /** A search of boxes ends at nodes with about so many rows that pass, or else so many runs. */
  private static final int ROWS_A_TEST = 8;

  private static final int MOST_RUNS_A_TEST = 64;

  public final StoredTable table;
  public final Segment segment;
  public final KeyRanges ranges;

  /** Whether no other segment here can have one of its rows. */
  public final boolean isAllOfItsPart;

  private final Scan scan;
  final TaskContext context;
  private final ScanFilter terms;

  /** The rows that {@link StoredTable#deleted} leaves out, and any {@link HiddenRows}. */
  public final DeletedRows deleted;

  /** These leave the hidden rows out, for a reader that tests the scan's whole filter itself. */
  public final DeletedRows trulyDeleted;

  /** The rows that {@link StoredTable#surplus} leaves out. None is at home in the split. */
  public final BitSet surplus;

  private final DeletedRows surplusRows;
  private final Split split;

  /** Of a segment of points, the only rows that are read; null for all. */
  private final RowRanges only;

  /** Null until somebody asks. A join does so for each batch. */
  private Boolean speaksForItsCoverage;

  private SegmentFilter filter;
  private long[] bitmap;
  private int[] selected;

  /** How many rows the packed condition has been tested on, and how many of them passed. */
  private long rowsTested;

  private long rowsPassed;

  private SegmentScan(ScanFilter terms, StoredTable table, Split split, TaskContext context) {
    this.scan = terms.scan();
    this.table = table;
    this.context = context;
    segment = split.segment();
    ranges = split.ranges();
    trulyDeleted = table.deleted(split);
    surplus = table.surplus(split);
    surplusRows = DeletedRows.of(surplus);
    Optional<DeletedRows> unseen = HiddenRows.plusDeleted(trulyDeleted, scan, segment, context);
    this.terms = unseen.isPresent() ? terms.withoutFirstTerm() : terms;
    deleted = unseen.orElse(trulyDeleted);
    isAllOfItsPart = table.isAlone(split);
    this.split = split;
    only = null;
  }

  /** A scan of other rows of the same split. */
  private SegmentScan(SegmentScan other, ScanFilter terms, DeletedRows deleted, RowRanges only) {
    scan = other.scan;
    table = other.table;
    context = other.context;
    segment = other.segment;
    ranges = other.ranges;
    trulyDeleted = other.trulyDeleted;
    surplus = other.surplus;
    surplusRows = other.surplusRows;
    isAllOfItsPart = other.isAllOfItsPart;
    split = other.split;
    this.terms = terms;
    this.deleted = deleted;
    this.only = only;
  }

  /** The same scan of another order of the rows. */
  SegmentScan(SegmentScan split, Segment reordered) {
    scan = split.scan;
    terms = split.terms;
    table = split.table;
    context = split.context;
    segment = reordered;
    ranges = KeyRanges.ALL;
    deleted = DeletedRows.NONE;
    trulyDeleted = deleted;
    surplus = new BitSet(0);
    surplusRows = DeletedRows.NONE;
    isAllOfItsPart = split.isAllOfItsPart;
    this.split = split.split;
    only = null;
  }

  /** One for each split that is held here. */
  public static List<SegmentScan> all(Scan scan, StoredTable table, TaskContext context) {
    ScanFilter filter = ScanFilter.of(scan);
    List<SegmentScan> scans = new ArrayList<>();
    for (Split split : table.view.rows()) {
      ScanFilter own = split.segment().rows() == 0 ? null : filter.forRowIdsOf(split.segment());
      if (own != null) {
        scans.add(new SegmentScan(own, table, split, context));
      }
    }
    return scans;
  }

  /** Returns this scan without some rows of a segment of shapes. The set must never change. */
  public SegmentScan without(BitSet rows) {
    return new SegmentScan(this, terms, deleted.union(DeletedRows.of(rows)), only);
  }

  /** Returns this scan with only some of its rows. */
  public SegmentScan only(RowRanges rows) {
    if (segment.onlyPoints()) {
      return new SegmentScan(this, terms, deleted, rows);
    }
    BitSet others = rows.groups(1);
    others.flip(0, segment.rows());
    return without(others);
  }

  /**
   * Returns this scan with all the rows that any snapshot has. The filter tests a policy again,
   * whose hidden rows may have counted as deleted.
   */
  public SegmentScan withAllVersions() {
    return new SegmentScan(
        this,
        ScanFilter.of(scan).forRowIdsOf(segment),
        DeletedRows.of(segment.foreignRows()),
        only);
  }

  /** Whether the segment has a row, and that is neither deleted nor of another version. */
  public boolean has(long homeKey, long rowId) {
    int row = SegmentIndex.find(segment, homeKey, rowId);
    return row >= 0 && areLive(row, row + 1);
  }

  private boolean areLive(int from, int to) {
    return !deleted.anyIn(from, to) && !surplusRows.anyIn(from, to);
  }

  /** Whether a row that passes once may fail when it is tested again. */
  public boolean hasVolatileFilter() {
    return !Determinism.canMove(scan.filter());
  }

  public boolean passesAll() {
    return passesAll(0, segment.rows());
  }

  /** Whether the rows of [from, to) are known to pass without a test. */
  public boolean passesAll(int from, int to) {
    return filter().passesAll() && areLive(from, to);
  }

  SegmentFilter filter() {
    filter = filter == null ? new SegmentFilter(terms, segment, context) : filter;
    return filter;
  }

  /** Whether every row at home that is not {@link #deleted} is known to pass without a test. */
  boolean passesUnlessDeleted() {
    return filter().passesAll();
  }

  /**
   * Whether the split's ranges are all the held keys that its segment covers. That is so unless
   * segments overlap, as they may around a move.
   */
  public boolean speaksForItsCoverage() {
    if (speaksForItsCoverage == null) {
      speaksForItsCoverage =
          ranges.contains(segment.coverage())
              || ranges.contains(segment.coverage().intersection(table.view.held()));
    }
    return speaksForItsCoverage;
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
    filter().adapt();
    int count = selectPacked(from, to);
    int[] kept = filter().hasResidual() ? keepResidual(Arrays.copyOf(selected, count)) : selected;
    count = filter().hasResidual() ? kept.length : count;
    System.arraycopy(kept, 0, rows, at, count);
    return count;
  }

  /** Writes the live rows of [from, to) that pass the packed condition to {@link #selected}. */
  private int selectPacked(int from, int to) {
    if (selected == null) {
      int mostRows = Math.min(Batch.TARGET_ROWS, segment.rows());
      selected = new int[mostRows + Bitmaps.SLACK];
      bitmap = new long[mostRows / Long.SIZE + 2];
    }
    if (from == to) {
      return 0;
    }
    int first = from & -Long.SIZE;
    int words = Bitmaps.fill(bitmap, from - first, to - first);
    keepLive(first, bitmap, words);
    filter().keepPacked(first, bitmap, words);
    int count = Bitmaps.toOffsets(bitmap, words, first, selected);
    rowsTested += to - from;
    rowsPassed += count;
    return count;
  }

  /** Clears the deleted and surplus rows from a bitmap that begins at this row. */
  void keepLive(int firstRow, long[] rows, int words) {
    deleted.clearFrom(firstRow, rows, words);
    surplusRows.clearFrom(firstRow, rows, words);
  }

  /** The rows whose home is in the ranges, less those that are deleted. */
  BitSet liveAtHome(KeyRanges homes) {
    BitSet live = atHome(homes).groups(1);
    deleted.clearFrom(live);
    return live;
  }

  /** Where a column of the scan is in the table. */
  public int tableColumn(int column) {
    return scan.columns().get(column);
  }

  private int[] keepResidual(int[] rows) {
    return !filter().hasResidual() || rows.length == 0
        ? rows
        : RowNumbers.take(rows, filter().selectResidual(batch(rows)));
  }

  /** The rows whose home is in the ranges, less most of those that any of the filters rules out. */
  public RowRanges atHome(KeyRanges homes, List<? extends BlockFilter> filters) {
    return narrow(candidatesAtHome(homes), filters);
  }

  /** All the rows whose home is in the ranges. */
  public RowRanges atHomeUnfiltered(KeyRanges homes) {
    return atHome(homes);
  }

  private RowRanges narrow(RowRanges wanted, List<? extends BlockFilter> filters) {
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
    // A test of a box costs as much as filtering hundreds of rows, so it must spare some that pass.
    int grain =
        Math.clamp(
            ROWS_A_TEST * (rowsTested + 1) / (rowsPassed + 1) / RUN_ROWS,
            PackedRTree.FANOUT,
            MOST_RUNS_A_TEST);
    RowRanges kept = new RowRanges();
    for (RowRanges left = candidatesAtHome(homes);
        !left.isEmpty();
        left.dropBefore(left.firstEnd())) {
      int from = left.first();
      int to = left.firstEnd();
      runs.search(
          from / RUN_ROWS,
          Math.ceilDiv(to, RUN_ROWS),
          grain,
          test,
          (run, end) ->
              kept.add(Math.max(from, run * RUN_ROWS), (int) Math.min(to, (long) end * RUN_ROWS)));
    }
    return kept;
  }

  /** Returns the rows whose home is in the ranges, less most of those that lack a wanted id. */
  private RowRanges candidatesAtHome(KeyRanges homes) {
    if (!terms.keys().isEmpty() && filter().packed().isAlwaysFalse()) {
      return new RowRanges();
    }
    RowRanges rows = atHome(homes);
    for (KeyCondition key : terms.keys()) {
      rows = new KeyLookup(segment, key, context).narrow(rows);
    }
    return rows;
  }

  /** A bit for each group of so many rows that has any whose home is in the ranges. */
  public BitSet groupsAtHome(KeyRanges homes, int groupRows) {
    return homes.isEmpty() ? new BitSet(0) : atHome(homes).groups(groupRows);
  }

  RowRanges atHome(KeyRanges homes) {
    KeyRanges mine = homes.intersection(ranges);
    RowRanges wanted = new RowRanges();
    if (segment.onlyPoints() && mine.contains(segment.coverage())) {
      wanted.add(0, segment.rows());
    } else {
      wanted.addAll(table.derived(segment).rowsAtHome(mine));
    }
    wanted = only == null ? wanted : wanted.intersection(only);
    return segment.foreignRows().isEmpty()
        ? wanted
        : wanted.within(segment.occupiedGroups(), GROUP_ROWS);
  }

  /** Those of the rows that pass, ascending, in batches. */
  public Iterator<int[]> passing(RowRanges wanted) {
    return new Batches(wanted);
  }

  /** Returns how many rows make a batch, which is fewer if they have many or large values. */
  public int rowsInBatch() {
    long rowBytes = 1;
    for (int column : scan.columns()) {
      rowBytes += column == Scan.ROW_ID ? 0 : segment.meanBytes(column);
    }
    return Math.clamp(MOST_BYTES / rowBytes, 1, Batch.targetRows(scan.columns().size()));
  }

  /** Gathers rows until a batch is worth handing on, however few of them pass. */
  private final class Batches extends AbstractIterator<int[]> {
    private final RowRanges unread;
    private final IntArrayList rows = new IntArrayList();
    private final int mostRows;

    /** The columns that have enough bytes in all to make a step too large. */
    private final int[] heavy;

    Batches(RowRanges unread) {
      this.unread = unread;
      mostRows = rowsInBatch();
      heavy =
          scan.columns().stream()
              .mapToInt(column -> column)
              .filter(column -> column != Scan.ROW_ID)
              .filter(column -> (segment.meanBytes(column) + 1) * segment.rows() > MOST_BYTES)
              .toArray();
    }

    /** Returns the end of a step that takes at least one row, and at most those before this. */
    private int endOfStep(int from, int latest) {
      return latest - from <= 1 || bytesOf(from, latest) <= MOST_BYTES_OF_A_STEP
          ? latest
          : endOfStep(from, (from + latest) >>> 1);
    }

    private long bytesOf(int from, int to) {
      long bytes = 0;
      for (int column : heavy) {
        bytes += segment.bytesBetween(column, from, to);
      }
      return bytes;
    }

    @Override
    protected int[] computeNext() {
      if (unread.isEmpty()) {
        return endOfData();
      }
      context.checkpoint();
      rows.clear();
      filter().adapt();
      long shapeBytes = 0;
      long bytes = 0;
      while (!unread.isEmpty()
          && rows.size() <= mostRows / 2
          && shapeBytes <= MOST_BYTES
          && bytes <= MOST_BYTES_OF_A_STEP) {
        int from = unread.first();
        int to = endOfStep(from, from + Math.min(unread.firstEnd() - from, mostRows));
        context.trace().at(segment, (from + to) >>> 1);
        int count = selectPacked(from, to);
        if (!segment.onlyPoints() && scan.columns().contains(segment.tiledColumn())) {
          int passed = count;
          for (count = 0; count < passed && shapeBytes <= MOST_BYTES; count++) {
            shapeBytes += segment.shapeBytes(selected[count]);
          }
          to = count < passed ? selected[count] : to;
        }
        bytes += count == 0 ? 0 : bytesOf(from, to) * count / (to - from);
        rows.addElements(rows.size(), selected, 0, count);
        unread.dropBefore(to);
      }
      return keepResidual(rows.toIntArray());
    }
  }
}
