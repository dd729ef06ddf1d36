package org.geoquilt.join.preaggregate;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.SegmentScan;

/**
 * Pre-aggregation below a join: runs a {@link PreAggregate} over one segment, a block of the join
 * indexes at a time. Points that have the same matches in every index are one equivalence
 * <em>class</em>, and one of them is joined for all. Where an index is lacking, each point is a
 * class of its own.
 */
public final class PreAggregation extends AbstractIterator<Batch> {
  private static final int BLOCK_ROWS = 1 << JoinIndex.POINT_BLOCK_SHIFT;

  /** Fewer points of a block than this are quicker to join than to aggregate. */
  private static final int LEAST_ROWS = 16;

  /** In classes this large, searching for the end of each run beats looking at every row. */
  private static final int LEAST_MEAN_CLASS = 64;

  private final SegmentScan scan;
  private final TaskContext context;
  private final RowRanges rowRanges;

  /** Null if some edge cannot use its indexes for this segment. */
  private final List<JoinIndex.Lookup> indexes;

  private final List<PreAggregateTotal> totals;
  private final IntArrayList representatives = new IntArrayList();

  // The block in hand.
  private final int[] rows;
  private final int[] classOfRow;
  private final Classes classes;

  /**
   * The classes of one block.
   *
   * @param sizes by class
   * @param members one row of each class that has any
   * @param filled the classes that have rows
   * @param runEnds where each run of rows with one class ends
   */
  record Classes(int[] sizes, int[] members, IntArrayList filled, IntArrayList runEnds) {}

  /**
   * For some rows of a segment.
   *
   * @param indexes those of every edge that probes with the points; null if some edge has none
   */
  public PreAggregation(
      PreAggregate plan,
      SegmentScan scan,
      RowRanges rowRanges,
      List<JoinIndex.Lookup> indexes,
      TaskContext context) {
    this.scan = scan;
    this.rowRanges = rowRanges;
    this.context = context;
    int most = Math.min(BLOCK_ROWS, scan.segment.rows());
    rows = new int[most];
    classOfRow = new int[most];
    classes = new Classes(new int[most], new int[most], new IntArrayList(), new IntArrayList());
    totals =
        plan.totals().stream()
            .map(total -> new PreAggregateTotal(total, plan.scan(), scan.segment, most))
            .toList();
    this.indexes = indexes;
  }

  @Override
  protected Batch computeNext() {
    if (rowRanges.isEmpty()) {
      return endOfData();
    }
    while (!rowRanges.isEmpty() && representatives.size() < Batch.TARGET_ROWS) {
      context.checkpoint();
      aggregateBlock(rowRanges.first() / BLOCK_ROWS);
    }
    int[] representativeRows = representatives.toIntArray();
    representatives.clear();
    List<Vector> sums = totals.stream().map(PreAggregateTotal::drain).toList();
    return scan.batch(representativeRows, context.ranges())
        .beside(new Batch(representativeRows.length, sums));
  }

  private void aggregateBlock(int block) {
    int count = 0;
    int blockEnd = (int) Math.min(scan.segment.rows(), (block + 1L) * BLOCK_ROWS);
    while (!rowRanges.isEmpty() && rowRanges.first() < blockEnd) {
      int to = Math.min(rowRanges.firstEnd(), blockEnd);
      count += scan.select(rowRanges.first(), to, rows, count);
      rowRanges.dropBefore(to);
    }
    if (count == 0) {
      return;
    }
    int classCount = count < LEAST_ROWS || indexes == null ? 0 : classify(block, count);
    if (classCount == 0) {
      representatives.addElements(representatives.size(), rows, 0, count);
    } else {
      gather(count, classCount);
    }
    for (PreAggregateTotal total : totals) {
      if (classCount == 0) {
        total.addEach(rows, count);
      } else {
        total.addClasses(rows, classOfRow, count, classes);
      }
    }
  }

  /** Gives each row its class, and returns a bound on their number; 0 if they cannot be known. */
  private int classify(int block, int count) {
    int classCount = 1;
    Arrays.fill(classOfRow, 0, count, 0);
    for (JoinIndex.Lookup index : indexes) {
      JoinIndexBlock indexBlock = index.block(block, count);
      if (indexBlock == null || (long) classCount * indexBlock.lists() > rows.length) {
        return 0;
      }
      indexBlock.refine(rows, count, block * BLOCK_ROWS, classOfRow);
      classCount *= indexBlock.lists();
    }
    return classCount;
  }

  /** Lists where each run of rows with one class ends. */
  private void findRuns(int count, int classCount) {
    IntArrayList ends = classes.runEnds;
    ends.clear();
    if (classCount * LEAST_MEAN_CLASS <= count) {
      for (int from = 0; from < count; from = ends.topInt()) {
        ends.add(RowNumbers.runEnd(classOfRow, from, count));
      }
      return;
    }
    ends.size(count);
    int[] found = ends.elements();
    int size = 0;
    for (int i = 1; i < count; i++) {
      int change = classOfRow[i - 1] ^ classOfRow[i];
      found[size] = i;
      size += -change >>> (Integer.SIZE - 1);
    }
    found[size] = count;
    ends.size(size + 1);
  }

  private void gather(int count, int classCount) {
    int[] sizes = classes.sizes;
    int[] members = classes.members;
    Arrays.fill(sizes, 0, classCount, 0);
    findRuns(count, classCount);
    int[] ends = classes.runEnds.elements();
    for (int i = 0, from = 0; from < count; from = ends[i++]) {
      sizes[classOfRow[from]] += ends[i] - from;
      members[classOfRow[from]] = rows[from];
    }
    classes.filled.clear();
    for (int each = 0; each < classCount; each++) {
      if (sizes[each] > 0) {
        classes.filled.add(each);
        representatives.add(members[each]);
      }
    }
  }
}
