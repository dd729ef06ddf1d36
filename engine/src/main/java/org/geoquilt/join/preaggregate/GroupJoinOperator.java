package org.geoquilt.join.preaggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.eval.Try;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.key.RowCoder;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.GroupJoin;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.SegmentScan;

/**
 * Runs a {@link GroupJoin} in one task. It is offered each block of points before the ordinary
 * joins, and takes a block whole or not at all. It leaves them those that lack an index, lie at
 * keys in doubt, or might raise an error, so that they alone decide such cases.
 */
public final class GroupJoinOperator implements BatchSource {
  /** Later blocks go to the ordinary aggregation, which can hand its groups on. */
  private static final int MOST_GROUPS = 1 << 18;

  /** An error costs more than a block, so a task that has met so many stops trying. */
  private static final int MOST_ERRORS = 8;

  /** So few rows of a block are quicker to join together with those of other blocks. */
  private static final int FEW_ROWS = 32;

  private final GroupJoin plan;
  private final TaskContext context;
  private final MemoryReservation memory;
  private final List<SortedMatches> arms;
  private final List<MeasureTotals> measures;
  private final Projection keys;
  private final RowCoder groups;
  private final BitSet columnsRead = new BitSet();
  private final long[] weights = new long[BlockRows.SIZE];
  private final int[] joinedRows = new int[BlockRows.SIZE];

  private long[] rowsOfGroup = {};

  /** A bound on the joined rows so far. */
  private double mostRows;

  private int errors;
  private PointColumns columns;
  private BitSet blocksInDoubt;
  private BatchSource output;

  public GroupJoinOperator(GroupJoin plan, TaskContext context) {
    this.plan = plan;
    this.context = context;
    arms = plan.arms().stream().map(SortedMatches::new).toList();
    measures = plan.measures().stream().map(measure -> new MeasureTotals(measure, arms)).toList();
    keys = new Projection(plan.keys());
    groups = new RowCoder(plan.keys().stream().map(Expr::type).toList());
    plan.keys().forEach(key -> columnsRead.or(key.inputs()));
    plan.arms()
        .forEach(arm -> arm.bounds().forEach(bound -> columnsRead.or(bound.point().inputs())));
    plan.measures().stream()
        .map(GroupJoin.Measure::point)
        .filter(Objects::nonNull)
        .forEach(term -> columnsRead.or(term.inputs()));
    memory = context.memory().reserve("a group join");
  }

  /**
   * Moves on to another segment of points.
   *
   * @param sides for each arm, the splits of its side in which the points may have a match
   * @param inDoubt the keys at which a point may have matches that the indexes do not know
   */
  public void startSegment(SegmentScan scan, List<List<IndexedSplit>> sides, KeyRanges inDoubt) {
    for (int arm = 0; arm < arms.size(); arm++) {
      arms.get(arm).startSegment(scan, sides.get(arm));
    }
    columns = new PointColumns(plan.scan(), columnsRead, scan.segment);
    blocksInDoubt = scan.groupsAtHome(inDoubt, BlockRows.SIZE);
  }

  /** Aggregates a block's selected rows. Returns false if it has left all of them. */
  public boolean tryAdd(int block, BlockRows rows, int count) {
    if (errors >= MOST_ERRORS
        || blocksInDoubt.get(block)
        || !hasRoom()
        || !context.takesFastPath(count > FEW_ROWS)) {
      return false;
    }
    int[] groupOfRow;
    try {
      Batch points = columns.of(rows, count);
      if (!read(block, rows.offsets(), points)) {
        return false;
      }
      groupOfRow = groups.encode(keys.apply(points));
    } catch (SqlException failure) {
      if (!Try.catches(failure.state())) {
        throw failure;
      }
      errors++;
      return false;
    }
    add(groupOfRow);
    context.count("group join", count);
    return true;
  }

  private boolean hasRoom() {
    long bytes = groups.bytes() + (1 + 2L * measures.size()) * Long.BYTES * rowsOfGroup.length;
    return groups.size() < MOST_GROUPS && (bytes <= memory.bytes() || memory.tryResize(bytes));
  }

  private boolean read(int block, int[] offsets, Batch points) {
    double blockRows = points.size();
    for (SortedMatches arm : arms) {
      if (!arm.find(block, offsets, points)) {
        return false;
      }
      blockRows *= arm.depth();
    }
    mostRows += blockRows;
    return mostRows < SortedMatches.VALUE_LIMIT
        && measures.stream().allMatch(measure -> measure.read(points, mostRows));
  }

  private void add(int[] groupOfRow) {
    if (groups.size() > rowsOfGroup.length) {
      rowsOfGroup = Arrays.copyOf(rowsOfGroup, 2 * groups.size());
      measures.forEach(measure -> measure.grow(rowsOfGroup.length));
    }
    Arrays.fill(weights, 0, groupOfRow.length, 1);
    arms.forEach(arm -> arm.multiply(weights, groupOfRow.length));
    int count = 0;
    for (int row = 0; row < groupOfRow.length; row++) {
      joinedRows[count] = row;
      count += (int) (-weights[row] >>> (Long.SIZE - 1));
    }
    MeasureTotals.JoinedPoints joined =
        new MeasureTotals.JoinedPoints(joinedRows, count, groupOfRow, weights);
    joined.addWeightsTo(rowsOfGroup);
    measures.forEach(measure -> measure.add(joined));
  }

  /**
   * Returns the keys and the states of groups that have joined rows. No block may be added later.
   */
  @Override
  public Batch next() {
    if (output == null) {
      output =
          BatchSource.inSlices(
                  Math.min(groups.size(), rowsOfGroup.length), Batch.TARGET_ROWS, this::states)
              .withoutEmptyBatches();
    }
    return output.next();
  }

  private Batch states(int from, int to) {
    int[] joined = IntStream.range(from, to).filter(group -> rowsOfGroup[group] > 0).toArray();
    Batch joinedKeys =
        groups.decode(from, to).take(Arrays.stream(joined).map(group -> group - from).toArray());
    List<Vector> states = new ArrayList<>(joinedKeys.columns());
    measures.forEach(measure -> states.addAll(measure.states(joined, rowsOfGroup)));
    return new Batch(joined.length, states);
  }

  @Override
  public void close() {
    memory.close();
  }
}
