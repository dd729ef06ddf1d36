package org.geoquilt.join.preaggregate;

import com.google.common.collect.AbstractIterator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.aggregate.GroupRuns;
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

  /** With runs this long, searching for the end of each beats looking at every row. */
  private static final int LONG_RUN = 20;

  private final SegmentScan scan;
  private final TaskContext context;
  private final RowRanges rowRanges;

  /** Null if some edge cannot use its indexes for this segment. */
  private final List<JoinIndex.Lookup> indexes;

  private final BitSet blocksInDoubt;
  private final ClassTotals totals;
  private final int[] representatives;
  private int represented;
  private int classified;

  /** Of the last block, which the next one is likely to resemble. */
  private boolean hadLongRuns;

  // The block in hand.
  private final int[] rows;
  private final int[] classOfRow;
  private final int[] runStarts;
  private final int[] placeOfRun;

  /** Each class's place among the representatives; -1 if it has none yet. */
  private final int[] placeOfClass;

  /**
   * For some rows of a segment.
   *
   * @param indexes those of every edge that probes with the points; null if some edge has none
   * @param inDoubt the keys at which a point may have matches that those do not know
   */
  public PreAggregation(
      PreAggregate plan,
      SegmentScan scan,
      RowRanges rowRanges,
      List<JoinIndex.Lookup> indexes,
      KeyRanges inDoubt,
      TaskContext context) {
    this.scan = scan;
    this.rowRanges = rowRanges;
    this.context = context;
    int most = Math.min(BLOCK_ROWS, scan.segment.rows());
    representatives = new int[Math.min(Batch.TARGET_ROWS, scan.segment.rows()) + most + 1];
    rows = new int[most];
    classOfRow = new int[most];
    runStarts = new int[most + 1];
    placeOfRun = new int[most];
    placeOfClass = new int[most];
    totals = new ClassTotals(plan, scan, most);
    this.indexes = indexes;
    blocksInDoubt = scan.groupsAtHome(inDoubt, BLOCK_ROWS);
  }

  @Override
  protected Batch computeNext() {
    if (rowRanges.isEmpty()) {
      return endOfData();
    }
    while (!rowRanges.isEmpty() && represented < Batch.TARGET_ROWS) {
      context.checkpoint();
      aggregateBlock(rowRanges.first() / BLOCK_ROWS);
    }
    int[] representativeRows = Arrays.copyOf(representatives, represented);
    represented = 0;
    context.count("pre-aggregation", classified);
    classified = 0;
    return scan.batch(representativeRows, context.ranges())
        .beside(totals.drain(representativeRows.length));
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
    int classCount =
        count < LEAST_ROWS || indexes == null || blocksInDoubt.get(block)
            ? 0
            : classify(block, count);
    GroupRuns classes = classCount == 0 ? eachAlone(count) : runsOfClasses(count, classCount);
    totals.add(rows, count, classes, represented);
    classified += classCount == 0 ? 0 : count;
  }

  private GroupRuns eachAlone(int count) {
    int first = represented;
    System.arraycopy(rows, 0, representatives, first, count);
    represented += count;
    return new GroupRuns(
        RowNumbers.range(0, count + 1), RowNumbers.range(first, first + count), count);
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

  /** The first point of each class becomes its representative. */
  private GroupRuns runsOfClasses(int count, int classCount) {
    int runs = findRuns(count, classCount);
    hadLongRuns = runs * LONG_RUN <= count;
    runStarts[runs] = count;
    Arrays.fill(placeOfClass, 0, classCount, -1);
    int places = represented;
    // Without a branch, since whether a run's class is new cannot be predicted.
    for (int run = 0; run < runs; run++) {
      int each = classOfRow[runStarts[run]];
      int isNew = placeOfClass[each] >> (Integer.SIZE - 1);
      int place = placeOfClass[each] + (isNew & (places + 1));
      placeOfClass[each] = place;
      placeOfRun[run] = place;
      representatives[places] = rows[runStarts[run]];
      places -= isNew;
    }
    represented = places;
    return new GroupRuns(runStarts, placeOfRun, runs);
  }

  /** Lists where each run of rows with one class starts, and returns their number. */
  private int findRuns(int count, int classCount) {
    int runs = 1;
    if (classCount == 1 || hadLongRuns) {
      while ((runStarts[runs] = RowNumbers.runEnd(classOfRow, runStarts[runs - 1], count))
          < count) {
        runs++;
      }
      return runs;
    }
    for (int i = 1; i < count; i++) {
      runStarts[runs] = i;
      runs += -(classOfRow[i - 1] ^ classOfRow[i]) >>> (Integer.SIZE - 1);
    }
    return runs;
  }
}
