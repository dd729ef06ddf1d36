package org.geoquilt.join.star;

import com.google.common.collect.Iterators;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.eval.Try;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.operator.aggregate.GroupStates;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.operator.aggregate.WeightedRows;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.StarJoin;

/**
 * Makes a grouping's rows from points and from the tuples of shapes that were joined to their
 * slots. Where that saves pairs, it first merges the points of a slot that the grouping cannot tell
 * apart into <em>cells</em>, and likewise the tuples. For one task.
 */
public final class StarAggregation {
  /** Merging is tried only where a row of the merged side is in so many pairs, on average. */
  private static final int LEAST_PAIRS_A_ROW = 2;

  /** After points have hardly merged, so many batches do not try. */
  private static final int BATCHES_BETWEEN_TRIALS = 8;

  private final PartialAggregate grouping;
  private final StarJoin star;
  private final TaskContext context;
  private final Numbering numbering = new Numbering();
  private final List<Type> columnTypes;
  private StarExpressions expressions;
  private boolean hoists;

  /** The calls that read only the points, and that a cell can hold a state of. */
  private BitSet ofCells;

  private Pass whole;

  /** This one has the calls that read no point, and the next has those that no cell can serve. */
  private Pass cellPass;

  private Pass rowPass;
  private int batchesToSkip;

  /** Null unless ranges of tuples can stand for the pairs. */
  private TupleRanges ranges;

  /** For points that come with states. */
  private Pass totalsPass;

  private Set<Integer> totalledCalls;

  public StarAggregation(PartialAggregate grouping, StarJoin star, TaskContext context) {
    this.grouping = grouping;
    this.star = star;
    this.context = context;
    columnTypes = star.columns().stream().map(Expr::type).toList();
    plan(context.takesFastPath(true));
  }

  private void plan(boolean hoisting) {
    hoists = hoisting;
    expressions = new StarExpressions(star, hoists);
    ofCells = new BitSet();
    BitSet ofShapes = new BitSet();
    BitSet others = new BitSet();
    for (int position = 0; position < grouping.calls().size(); position++) {
      AggregateCall call = grouping.calls().get(position);
      BitSet read = expressions.readBy(call.columns());
      if (!read.intersects(expressions.ofPoints)) {
        (Accumulators.takesWeights(call) ? ofShapes : others).set(position);
      } else {
        boolean hasState =
            Accumulators.hasSmallState(call) && call.columns().stream().allMatch(this::isOfPoints);
        (hasState ? ofCells : others).set(position);
      }
    }
    whole = pass(PlanBuilder.range(0, grouping.calls().size()));
    cellPass = pass(ofShapes);
    rowPass = pass(others);
    ranges = TupleRanges.of(grouping, expressions);
    totalledCalls = null;
  }

  private boolean isOfPoints(int column) {
    return expressions.columns.get(column).expression instanceof Expr.Input(int operand, _)
        && expressions.ofPoints.get(operand);
  }

  private Pass pass(BitSet calls) {
    return new Pass(grouping, calls, expressions);
  }

  /**
   * Returns the grouping's rows.
   *
   * @param joined some of what the joins made of the points' probes
   */
  public Iterator<WeightedRows> rows(SlottedPoints points, Batch joined) {
    try {
      return prepare(points, joined);
    } catch (SqlException failure) {
      if (!hoists || !Try.catches(failure.state())) {
        throw failure;
      }
      // An operand may have failed for a row that no pair needs.
      plan(false);
      return prepare(points, joined);
    }
  }

  /** Evaluates the operands at once, and all else when the rows are asked for. */
  private Iterator<WeightedRows> prepare(SlottedPoints given, Batch joined) {
    Batch passing = expressions.passing(joined);
    if (passing.size() == 0) {
      return Collections.emptyIterator();
    }
    long[] wide = ((LongVector) passing.column(star.slotColumn()).flat()).values();
    int[] slots = new int[wide.length];
    for (int tuple = 0; tuple < slots.length; tuple++) {
      slots[tuple] = (int) wide[tuple];
    }
    Pass pass = given.states().isEmpty() ? whole : passBeside(given.states().keySet());
    Factor tuples =
        new Factor(expressions.evaluate(passing, pass.operands, false), slots, null, Map.of());
    if (given.slots() != null) {
      return pairBySlot(given, tuples);
    }
    // Each tuple has the columns of its one point.
    Factor totals = new Factor(null, slots, given.counts(), given.states());
    Factor points =
        new Factor(
            expressions.evaluate(passing, pass.operands, true),
            slots,
            totals.weightsAt(slots),
            totals.statesAt(slots));
    return Iterators.transform(
        Iterators.singletonIterator(new SlotPairs(slots.length, null, null)),
        pairs -> pass.rows(points, tuples, pairs));
  }

  private Pass passBeside(Set<Integer> totalled) {
    if (!totalled.equals(totalledCalls)) {
      BitSet others = PlanBuilder.range(0, grouping.calls().size());
      totalled.forEach(others::clear);
      totalledCalls = totalled;
      totalsPass = pass(others);
    }
    return totalsPass;
  }

  private Iterator<WeightedRows> pairBySlot(SlottedPoints given, Factor tuples) {
    int slotCount = given.probes().size();
    boolean[] isJoined = new boolean[slotCount];
    int joinedSlots = 0;
    for (int slot : tuples.slots()) {
      joinedSlots += isJoined[slot] ? 0 : 1;
      isJoined[slot] = true;
    }
    Factor points = joinedPoints(given, joinedSlots == slotCount ? null : isJoined);
    boolean fansOut = tuples.size() >= LEAST_PAIRS_A_ROW * joinedSlots;
    boolean fansIn = points.size() >= LEAST_PAIRS_A_ROW * joinedSlots;
    if (ranges != null && context.takesFastPath(fansIn && fansOut)) {
      return Iterators.transform(
          Iterators.singletonIterator(ranges.pair(points, tuples, slotCount)),
          ends -> whole.rows(points, tuples, ends.pairs(), ends.weights()));
    }
    boolean isQuick = !rowPass.hasCalls() && !cellPass.operands.intersects(expressions.ofPoints);
    Factor cells =
        context.takesFastPath(fansIn && (isQuick || (fansOut && batchesToSkip-- <= 0)))
            ? cells(points)
            : null;
    boolean mergesTuples = fansIn && fansOut;
    if (cells == null) {
      return pair(whole, points, tuples, slotCount, mergesTuples);
    }
    return Iterators.concat(
        pair(cellPass, cells, tuples, slotCount, false),
        rowPass.hasCalls()
            ? pair(rowPass, points, tuples, slotCount, mergesTuples)
            : Collections.emptyIterator());
  }

  /** Reads the points of the joined slots, which are all if that array is null. */
  private Factor joinedPoints(SlottedPoints given, boolean[] isJoined) {
    Batch points = given.points();
    int[] slots = given.slots();
    if (isJoined != null) {
      int[] kept = SlotPairing.pointsOf(isJoined, slots);
      points = points.take(kept);
      slots = RowNumbers.take(slots, kept);
    }
    return new Factor(expressions.evaluate(points, whole.operands, true), slots, null, Map.of());
  }

  /** Returns null if the points hardly merge. */
  private Factor cells(Factor points) {
    Factor.Classes classes = points.classify(cellPass.operands, numbering);
    if (classes == null
        || !context.takesFastPath(LEAST_PAIRS_A_ROW * classes.size() <= points.size())) {
      batchesToSkip = BATCHES_BETWEEN_TRIALS;
      return null;
    }
    Map<Integer, Batch> states = new HashMap<>();
    for (int call = ofCells.nextSetBit(0); call >= 0; call = ofCells.nextSetBit(call + 1)) {
      states.put(call, statesOf(grouping.calls().get(call), points, classes));
    }
    return points.merge(classes, cellPass.operands, states);
  }

  private Batch statesOf(AggregateCall call, Factor points, Factor.Classes classes) {
    Vector[] columns = Pass.unread(columnTypes.size(), points.slots());
    for (int column : call.columns()) {
      columns[column] = points.values()[expressions.columns.get(column).inputs.nextSetBit(0)];
    }
    GroupStates states =
        new GroupStates(new GroupingSpec(columnTypes, List.of(), List.of(call)), false, () -> {});
    states.makeRoom(classes.size());
    states.add(new Batch(points.size(), Arrays.asList(columns)), classes.ofRow());
    return states.states(0, classes.size());
  }

  private Iterator<WeightedRows> pair(
      Pass pass, Factor points, Factor tuples, int slotCount, boolean mergesTuples) {
    Factor.Classes classes =
        points.weights() == null && pass.takesWeights && context.takesFastPath(mergesTuples)
            ? tuples.classify(pass.operands, numbering)
            : null;
    Factor merged =
        classes == null || classes.size() == tuples.size()
            ? tuples
            : tuples.merge(classes, pass.operands, Map.of());
    return new SlotPairing(pass, slotCount, context).rows(points, merged);
  }
}
