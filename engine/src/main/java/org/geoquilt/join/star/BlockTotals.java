package org.geoquilt.join.star;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.join.index.IndexSummaries;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.scan.BlockCursor;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.LiveRows;
import org.geoquilt.scan.SegmentScan;

/**
 * Reads whole blocks of points from the counts and sums that a join index keeps for each of its
 * lists, and makes those on first use. No filter of the shapes goes into them, and no other segment
 * does, so a load of other shapes leaves them true.
 */
final class BlockTotals {
  /** A block with more deleted rows keeps no totals, since it would have to list those rows. */
  private static final int MOST_DELETED_ROWS = 256;

  /** Nor does a block with more lists, such as a feed's. Few of its rows share a total. */
  private static final int MOST_LISTS = BlockRows.SIZE / 4;

  /** In place of a column, for totals that only count. */
  private static final int NO_COLUMN = Integer.MIN_VALUE;

  /** The sum of a block's numbers of 32 bits fits in so many, and their count lies above it. */
  private static final int SUM_BITS = 48;

  private static final long ONE_ROW = 1L << SUM_BITS;

  private final StoredTotals needs;
  private final SegmentScan scan;
  private final MatchSlots slots;
  private final TaskContext context;
  private final int[] columns;

  /** For each index that is alone in an edge which needs a match, its live shapes; or else null. */
  private final List<LiveRows> required = new ArrayList<>();

  /** The only index of all, if the join keeps all its live pairs; or else null. */
  private final IndexedSplit only;

  /** By the shapes that stand for a list's live ones, the position of a gathered row with those. */
  private final Long2IntOpenHashMap positions = new Long2IntOpenHashMap();

  private final IntArrayList rows = new IntArrayList();

  /** The counts of the gathered rows, and then each of their sums. */
  private final LongArrayList[] totals;

  BlockTotals(
      StoredTotals needs,
      SegmentScan scan,
      List<IndexedEdge> edges,
      MatchSlots slots,
      TaskContext context) {
    this.needs = needs;
    this.scan = scan;
    this.slots = slots;
    this.context = context;
    columns =
        needs.summedColumns.isEmpty() ? new int[] {NO_COLUMN} : Ints.toArray(needs.summedColumns);
    totals = new LongArrayList[1 + needs.summedColumns.size()];
    Arrays.setAll(totals, _ -> new LongArrayList());
    for (IndexedEdge edge : edges) {
      boolean isSole = edge.plan().needsMatch() && edge.splits().size() == 1;
      edge.splits().forEach(split -> required.add(isSole ? split.shapes().live : null));
    }
    List<IndexedSplit> all = edges.stream().flatMap(edge -> edge.splits().stream()).toList();
    only = all.size() == 1 && hasOwnPairs(all.getFirst().shapes().scan) ? all.getFirst() : null;
    positions.defaultReturnValue(-1);
  }

  /** Whether a join of points keeps every live pair that an index has with this split. */
  private static boolean hasOwnPairs(SegmentScan scan) {
    return scan.isAllOfItsPart || (!scan.segment.onlyPoints() && scan.speaksForItsCoverage());
  }

  int size() {
    return rows.size();
  }

  /** Returns false, and has done nothing, unless the whole block is wanted and can have totals. */
  boolean add(int block, BlockCursor cursor) {
    if (!cursor.passesWhole() || !slots.isOnHeap(block) || !slots.open(block, 0)) {
      return false;
    }
    int sole = slots.soleIndex();
    int first = block * BlockRows.SIZE;
    int end = first + Math.min(BlockRows.SIZE, scan.segment.rows() - first);
    if (sole < 0
        || !context.takesFastPath(
            scan.deleted.countIn(first, end) <= MOST_DELETED_ROWS
                && slots.block(sole).lists() <= MOST_LISTS)) {
      return false;
    }
    IndexSummaries summaries = slots.index(sole).summaries;
    int[] deleted = scan.deleted.rowsIn(first, end);
    long[][] kept = new long[columns.length][];
    int selected = -1;
    for (int i = 0; i < kept.length; i++) {
      kept[i] = summaries.totals(columns[i], block, deleted);
      if (kept[i] == null && selected < 0 && !summaries.takesTotals(block)) {
        return false;
      } else if (kept[i] == null) {
        selected = selected < 0 ? cursor.selectUnnarrowed() : selected;
        kept[i] = total(columns[i], cursor.rows, selected, slots.block(sole));
        summaries.keepTotals(columns[i], block, deleted, kept[i]);
      }
    }
    gather(kept, first, slots.block(sole), required.get(sole));
    context.count("pre-aggregation", end - first);
    return true;
  }

  /** Returns a count with a sum for each list, and then the offset of a row of each. */
  private static long[] total(int column, BlockRows selected, int count, JoinIndexBlock pairs) {
    long[] values = new long[count];
    if (column != NO_COLUMN) {
      selected.readLongs(column, values);
    }
    long[] byList = new long[2 * pairs.lists()];
    int[] offsets = selected.offsets();
    for (int i = 0; i < count; i++) {
      int list = pairs.listOf(offsets[i]);
      byList[list] += ONE_ROW + values[i];
      byList[pairs.lists() + list] = offsets[i];
    }
    return byList;
  }

  private void gather(long[][] kept, int first, JoinIndexBlock pairs, LiveRows live) {
    for (int list = 0; list < pairs.lists(); list++) {
      // All the rows of a list may have been deleted.
      if ((live == null || hasLive(pairs, list, live)) && kept[0][list] != 0) {
        int at = positionOf(pairs, list);
        if (at == rows.size()) {
          rows.add(first + (int) kept[0][pairs.lists() + list]);
          for (LongArrayList total : totals) {
            total.add(0);
          }
        }
        totals[0].elements()[at] += (kept[0][list] + ONE_ROW / 2) >> SUM_BITS;
        for (int sum = 1; sum < totals.length; sum++) {
          totals[sum].elements()[at] +=
              kept[sum - 1][list] << (Long.SIZE - SUM_BITS) >> (Long.SIZE - SUM_BITS);
        }
      }
    }
  }

  /**
   * Returns the gathered row that is joined to the same values as a list's points, or else the next
   * position. A city's parcels mostly get the same from their subjoin, and so share a few rows.
   */
  private int positionOf(JoinIndexBlock pairs, int list) {
    if (only == null || pairs.start(list + 1) - pairs.start(list) > 2) {
      return rows.size();
    }
    long shapes = 0;
    for (int entry = pairs.start(list); entry < pairs.start(list + 1); entry++) {
      shapes = (shapes << Integer.SIZE) | (only.side().representative(pairs.shape(entry)) + 1L);
    }
    int known = positions.putIfAbsent(shapes, rows.size());
    return known < 0 ? rows.size() : known;
  }

  private static boolean hasLive(JoinIndexBlock pairs, int list, LiveRows live) {
    for (int entry = pairs.start(list); entry < pairs.start(list + 1); entry++) {
      if (live.contains(pairs.shape(entry))) {
        return true;
      }
    }
    return false;
  }

  /** Returns what has been gathered, and forgets it. */
  SlottedPoints drain() {
    long[][] drained = new long[totals.length][];
    for (int total = 0; total < totals.length; total++) {
      drained[total] = totals[total].toLongArray();
      totals[total].clear();
    }
    Batch points = scan.batch(rows.toIntArray(), context.ranges());
    rows.clear();
    positions.clear();
    return needs.standingFor(points, drained);
  }
}
