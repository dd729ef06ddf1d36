package org.geoquilt.join.preaggregate;

import com.google.common.collect.AbstractIterator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.index.IndexSummaries;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.scan.BlockCursor;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.SegmentScan;

/**
 * Pre-aggregation below a join: runs a {@link PreAggregate} over one segment. Points that the joins
 * and the grouping cannot tell apart are one equivalence <em>class</em>, and one of them is joined
 * for all. Where a join index is lacking, each point is a class of its own.
 *
 * <p>Each block takes the cheapest of three ways: totals that its index has kept, totals by {@link
 * BlockSlots slot}, or a class for each row.
 */
public final class PreAggregation extends AbstractIterator<Batch> {
  /** The classes are handed on at this number, since their tables would miss the cache. */
  private static final int MOST_CLASSES = 1 << 16;

  /** So much needs no reservation, as a batch needs none. */
  private static final long FREE_BYTES = 256 << 10;

  private static final long MOST_BYTES = 16 << 20;

  /** A block with more deleted rows keeps no totals, since it would have to list those rows. */
  private static final int MOST_DELETED_ROWS = 256;

  /** Nor does a block with more lists, such as a feed's. Few of its rows share a total. */
  private static final int MOST_LISTS = BlockRows.SIZE / 4;

  /** So few rows of a block are quicker to join one by one, together with those of other blocks. */
  private static final int FEW_ROWS = 24;

  /** In place of a column, for totals that only count. */
  private static final int NO_COLUMN = Integer.MIN_VALUE;

  /**
   * What the joins tell of a segment's points.
   *
   * @param edges those that probe with the points, but windows; null if some edge has no indexes
   * @param hasWindows whether a row filter of the cursor stands for an edge, and so must be applied
   * @param inDoubt the keys at which a point may have matches that the indexes do not know
   */
  public record Joins(List<IndexedEdge> edges, boolean hasWindows, KeyRanges inDoubt) {}

  private final PreAggregate plan;
  private final SegmentScan scan;
  private final BlockCursor cursor;
  private final Joins joins;
  private final MemoryReservation memory;
  private final TaskContext context;
  private final BitSet blocksInDoubt;
  private final List<IndexedEdge> edges;
  private final BlockSlots slots;
  private final boolean allPlain;
  private final PointColumns columns;
  private final long[] values;

  /** The columns that totals are made of: those with plain sums, or else only NO_COLUMN. */
  private final int[] totalledColumns;

  private final long[][] slotTotals;

  /** The slots that have rows in the block in hand, and the offset of one row of each. */
  private final int[] used;

  private final int[] rowOfUsed;

  /** A number for each slot, for any purpose. It is all 0 between blocks. */
  private int[] memo = {};

  private PointClasses classes;
  private ClassTotals totals;
  private int handedOn;
  private boolean hasAggregated;

  public PreAggregation(
      PreAggregate plan,
      SegmentScan scan,
      BlockCursor cursor,
      Joins joins,
      MemoryReservation memory,
      TaskContext context) {
    this.plan = plan;
    this.scan = scan;
    this.cursor = cursor;
    this.joins = joins;
    this.memory = memory;
    this.context = context;
    edges = joins.edges() == null ? List.of() : joins.edges();
    values = new long[Math.min(BlockRows.SIZE, scan.segment.rows())];
    used = new int[values.length + 1];
    rowOfUsed = new int[values.length];
    slots = new BlockSlots(edges, values.length);
    blocksInDoubt = scan.groupsAtHome(joins.inDoubt(), BlockRows.SIZE);
    startClasses();
    allPlain = plan.keys().isEmpty() && totals.areAllPlain();
    BitSet read = totals.columnsOfOthers();
    plan.keys().forEach(read::set);
    columns = new PointColumns(plan.scan(), read, scan.segment);
    totalledColumns =
        totals.summedColumns.isEmpty()
            ? new int[] {NO_COLUMN}
            : totals.summedColumns.stream().mapToInt(Integer::intValue).toArray();
    slotTotals = new long[totalledColumns.length][0];
  }

  private void startClasses() {
    classes = new PointClasses(plan, edges);
    totals = new ClassTotals(plan, scan.segment);
    handedOn = PointClasses.DROPPED + 1;
  }

  @Override
  protected Batch computeNext() {
    while (handedOn == classes.size()) {
      memory.close();
      if (!cursor.hasNext()) {
        return endOfData();
      } else if (hasAggregated) {
        startClasses();
      }
      aggregateBlocks();
      hasAggregated = true;
    }
    int from = handedOn;
    handedOn = Math.min(classes.size(), from + Batch.TARGET_ROWS);
    return scan.batch(classes.representatives(from, handedOn), context.ranges())
        .beside(totals.columns(from, handedOn));
  }

  private void aggregateBlocks() {
    long classified = 0;
    boolean hasRoom = true;
    for (int blocks = 1; cursor.hasNext() && hasRoom; blocks++) {
      if (blocks % 8 == 1 || !allPlain) {
        context.checkpoint();
      }
      classified += aggregateBlock(cursor.next());
      // Signatures take memory even if all their points are dropped, and no class is new.
      hasRoom = hasRoom();
    }
    context.count("pre-aggregation", classified);
  }

  private boolean hasRoom() {
    long bytes = classes.bytes() + totals.bytes();
    return context.takesFastPath(true)
        && classes.size() < MOST_CLASSES
        && bytes < MOST_BYTES
        && (bytes <= FREE_BYTES + memory.bytes() || memory.tryResize(bytes));
  }

  /** Returns the number of points that were classified. */
  private int aggregateBlock(int block) {
    int first = block * BlockRows.SIZE;
    boolean isIndexed = joins.edges() != null && !blocksInDoubt.get(block);
    if (isIndexed && addKeptTotals(block)) {
      return Math.min(BlockRows.SIZE, scan.segment.rows() - first);
    }
    int count = cursor.select();
    if (count == 0) {
      return 0;
    } else if (!isIndexed
        || !context.takesFastPath(!allPlain || count > FEW_ROWS)
        || !slots.open(block, count)) {
      int[] alone = classes.addEachAlone(first, cursor.rows.offsets(), count);
      addRows(alone, allPlain ? null : columns.of(cursor.rows, count));
      return 0;
    }
    if (memo.length < slots.bound()) {
      memo = new int[Math.min(BlockSlots.MOST_SLOTS, 2 * slots.bound())];
    }
    if (allPlain && context.takesFastPath(slots.bound() <= 4 * count)) {
      totalBySlot(count);
      addSlots(first, count);
    } else {
      addByRow(first, slots.of(cursor.rows.offsets(), count), count);
    }
    return count;
  }

  /** Returns false, and has done nothing, unless the whole block is wanted and can have totals. */
  private boolean addKeptTotals(int block) {
    if (!allPlain
        || joins.hasWindows()
        || !cursor.passesWhole()
        || !slots.isOnHeap(block)
        || !slots.open(block, 0)) {
      return false;
    }
    JoinIndex index = slots.soleIndex();
    int first = block * BlockRows.SIZE;
    int end = first + Math.min(BlockRows.SIZE, scan.segment.rows() - first);
    if (index == null
        || !context.takesFastPath(
            scan.deleted.countIn(first, end) <= MOST_DELETED_ROWS && slots.bound() <= MOST_LISTS)) {
      return false;
    }
    int[] deleted = scan.deleted.rowsIn(first, end);
    long[][] kept = new long[totalledColumns.length][];
    for (int column = 0; column < kept.length; column++) {
      kept[column] = index.summaries.totals(totalledColumns[column], block, deleted);
    }
    if (Arrays.asList(kept).contains(null)) {
      if (!index.summaries.takesTotals(block)) {
        return false;
      }
      makeTotals(index.summaries, block, deleted, kept);
    }
    int lists = slots.bound();
    int usedCount = 0;
    for (int list = 0; list < lists; list++) {
      // All the rows of a list may have been deleted.
      if (kept[0][list] != 0) {
        used[usedCount] = list;
        rowOfUsed[usedCount++] = (int) kept[0][lists + list];
      }
    }
    int[] found = classes.signatures(slots, used, usedCount);
    findClasses(found, usedCount, first);
    totals.makeRoom(classes.size());
    totals.addSlots(kept, used, found, usedCount);
    return true;
  }

  /** Fills in what is missing. Each has a total for each list, and then a row of each list. */
  private void makeTotals(IndexSummaries summaries, int block, int[] deleted, long[][] kept) {
    int count = cursor.selectUnnarrowed();
    int[] offsets = cursor.rows.offsets();
    int[] slotOfRow = slots.of(offsets, count);
    totalBySlot(count);
    for (int column = 0; column < kept.length; column++) {
      if (kept[column] == null) {
        kept[column] = Arrays.copyOf(slotTotals[column], 2 * slots.bound());
        for (int i = 0; i < count; i++) {
          kept[column][slots.bound() + slotOfRow[i]] = offsets[i];
        }
        summaries.keepTotals(totalledColumns[column], block, deleted, kept[column]);
      }
    }
  }

  private void totalBySlot(int count) {
    for (int column = 0; column < totalledColumns.length; column++) {
      if (slotTotals[column].length < slots.bound()) {
        slotTotals[column] = new long[2 * slots.bound()];
      }
      // With no column, the values are never written, and stay 0.
      if (totalledColumns[column] != NO_COLUMN) {
        cursor.rows.readLongs(totalledColumns[column], values);
      }
      SlotTotals.compute(slots, cursor.rows.offsets(), values, count, slotTotals[column]);
    }
  }

  /** Adds the totals of each slot that has rows to its class. */
  private void addSlots(int first, int count) {
    long[] counted = slotTotals[0];
    int usedCount = 0;
    for (int slot = 0, bound = slots.bound(); slot < bound; slot++) {
      used[usedCount] = slot;
      usedCount += (int) (-counted[slot] >>> (Long.SIZE - 1));
    }
    int[] found = classes.signatures(slots, used, usedCount);
    // Few blocks bring a new class, so only those look for their slots' rows.
    if (!classes.knowsAll(found, usedCount)) {
      int[] offsets = cursor.rows.offsets();
      int[] slotOfRow = slots.of(offsets, count);
      for (int i = 0; i < count; i++) {
        memo[slotOfRow[i]] = offsets[i];
      }
      for (int i = 0; i < usedCount; i++) {
        rowOfUsed[i] = memo[used[i]];
        memo[used[i]] = 0;
      }
    }
    findClasses(found, usedCount, first);
    totals.makeRoom(classes.size());
    totals.addSlots(slotTotals, used, found, usedCount);
  }

  /** Replaces the used slots' signatures with their classes. */
  private void findClasses(int[] signatures, int count, int first) {
    for (int i = 0; i < count; i++) {
      int known = classes.find(signatures[i]);
      signatures[i] =
          known != PointClasses.UNKNOWN ? known : classes.add(signatures[i], first + rowOfUsed[i]);
    }
  }

  private void addByRow(int first, int[] slotOfRow, int count) {
    int usedCount = listUsedSlots(slotOfRow, count);
    int[] found = classes.signatures(slots, used, usedCount);
    if (plan.keys().isEmpty()) {
      findClasses(found, usedCount, first);
      totals.makeRoom(classes.size());
      totals.addCounts(memo, used, found, usedCount);
    }
    for (int i = 0; i < usedCount; i++) {
      memo[used[i]] = found[i];
    }
    int[] ofRow = new int[count];
    for (int i = 0; i < count; i++) {
      ofRow[i] = memo[slotOfRow[i]];
    }
    for (int i = 0; i < usedCount; i++) {
      memo[used[i]] = 0;
    }
    Batch points = allPlain ? null : columns.of(cursor.rows, count);
    if (plan.keys().isEmpty()) {
      addCountedRows(ofRow, points);
    } else {
      addRows(classes.of(ofRow, points.select(plan.keys()), first, cursor.rows.offsets()), points);
    }
  }

  /**
   * Counts each slot's rows in the memo, lists the slots that have any, and returns their number.
   */
  private int listUsedSlots(int[] slotOfRow, int count) {
    int[] offsets = cursor.rows.offsets();
    int[] seen = memo;
    int usedCount = 0;
    for (int i = 0; i < count; i++) {
      if (seen[slotOfRow[i]]++ == 0) {
        used[usedCount] = slotOfRow[i];
        rowOfUsed[usedCount++] = offsets[i];
      }
    }
    return usedCount;
  }

  /** The points may be null if all calls are plain. */
  private void addRows(int[] classOfRow, Batch points) {
    totals.makeRoom(classes.size());
    totals.addCounts(classOfRow);
    addCountedRows(classOfRow, points);
  }

  private void addCountedRows(int[] classOfRow, Batch points) {
    totals.addSums(cursor.rows, classOfRow, values);
    if (points != null) {
      totals.addOthers(points, classOfRow, classes.size());
    }
  }
}
