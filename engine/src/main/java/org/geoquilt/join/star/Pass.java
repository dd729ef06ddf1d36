package org.geoquilt.join.star;

import java.util.Arrays;
import java.util.BitSet;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.operator.aggregate.WeightedRows;
import org.geoquilt.plan.PartialAggregate;

/** Feeds some of a grouping's calls from pairs. It computes only the columns that they read. */
final class Pass {
  /** It stands for the columns that nobody reads. */
  private static final Vector UNREAD = new LongVector(new long[0]);

  private final StarExpressions expressions;
  private final BitSet added;
  private final BitSet columns = new BitSet();
  private final BitSet ofColumns;

  /** The operands that the conditions, the keys and the calls read. */
  final BitSet operands = new BitSet();

  final boolean takesWeights;

  /** Whether every pair counts, and there are keys, which are all operands of the shapes. */
  private final boolean groupsByTuples;

  /** The calls at these positions are given the pairs. */
  Pass(PartialAggregate grouping, BitSet added, StarExpressions expressions) {
    this.expressions = expressions;
    this.added = added;
    grouping.keys().forEach(columns::set);
    boolean allTakeWeights = true;
    for (int call = added.nextSetBit(0); call >= 0; call = added.nextSetBit(call + 1)) {
      grouping.calls().get(call).columns().forEach(columns::set);
      allTakeWeights &= Accumulators.takesWeights(grouping.calls().get(call));
    }
    takesWeights = allTakeWeights;
    ofColumns = expressions.readBy(columns.stream().boxed().toList());
    operands.or(ofColumns);
    expressions.pairConditions.forEach(condition -> operands.or(condition.inputs));
    groupsByTuples =
        expressions.pairConditions.isEmpty()
            && !grouping.keys().isEmpty()
            && grouping.keys().stream()
                .allMatch(
                    key ->
                        expressions.columns.get(key).expression instanceof Expr.Input(int at, _)
                            && !expressions.ofPoints.get(at));
  }

  boolean hasCalls() {
    return !added.isEmpty();
  }

  /** At most one of the factors has weights. */
  WeightedRows rows(Factor points, Factor tuples, SlotPairs candidates) {
    SlotPairs pairs = candidates;
    for (StarExpressions.Value condition : expressions.pairConditions) {
      if (pairs.size() > 0) {
        pairs =
            pairs.take(
                condition.evaluator().select(operands(points, tuples, pairs, condition.inputs)));
      }
    }
    return rows(
        points,
        tuples,
        pairs,
        tuples.weights() == null
            ? points.weightsAt(pairs.points())
            : tuples.weightsAt(pairs.tuples()));
  }

  /** Takes pairs that are known to pass the conditions. The weights may be null. */
  WeightedRows rows(Factor points, Factor tuples, SlotPairs pairs, long[] weights) {
    Batch given = operands(points, tuples, pairs, ofColumns);
    Vector[] values = unread(expressions.columns.size(), pairs.anyArray(points));
    for (int i = columns.nextSetBit(0); i >= 0; i = columns.nextSetBit(i + 1)) {
      values[i] = expressions.columns.get(i).of(given);
    }
    return new WeightedRows(
        new Batch(pairs.size(), Arrays.asList(values)),
        weights,
        added,
        points.statesAt(pairs.points()),
        groupsByTuples && pairs.usesAllTuples());
  }

  private Batch operands(Factor points, Factor tuples, SlotPairs pairs, BitSet wanted) {
    Vector[] values = unread(expressions.operandCount(), pairs.anyArray(points));
    for (int i = wanted.nextSetBit(0); i >= 0; i = wanted.nextSetBit(i + 1)) {
      values[i] =
          expressions.ofPoints.get(i)
              ? points.valuesAt(i, pairs.points())
              : tuples.entriesAt(i, pairs.tuples());
    }
    return new Batch(pairs.size(), Arrays.asList(values));
  }

  /** Returns columns of as many rows as the array has, whose values must not be read. */
  static Vector[] unread(int count, int[] anyIds) {
    Vector[] values = new Vector[count];
    Arrays.fill(values, new DictionaryVector(UNREAD, anyIds));
    return values;
  }
}
