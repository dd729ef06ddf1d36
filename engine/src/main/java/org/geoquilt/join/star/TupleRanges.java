package org.geoquilt.join.star;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.operator.key.RowsByCode;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.PartialAggregate;

/**
 * Pairs each point with one tuple in place of many, where the conditions only compare the point's
 * values with one value of the shapes. A slot's tuples are sorted by that value, so those that pass
 * are a range, and its length is the pair's weight. The grouping may read the shapes only for
 * extremes that lie at one end of the range, such as {@code min(s.seen_on - b.burned_on)}.
 */
final class TupleRanges {
  private static final Map<String, String> MIRRORED =
      Map.of("<", ">", "<=", ">=", ">", "<", ">=", "<=", "=", "=");

  /** An operand of the points is an upper or a lower bound for the compared value. */
  private record Bound(int operand, boolean isUpper, boolean isInclusive) {}

  /** Pairs that have passed the conditions. */
  record Weighted(SlotPairs pairs, long[] weights) {}

  private final StarExpressions expressions;
  private final List<Bound> bounds = new ArrayList<>();

  /** The operand of the shapes. */
  private int compared = -1;

  /** Which end of a range the grouping needs: 1 for the last, -1 for the first, or 0 for none. */
  private int end;

  private TupleRanges(StarExpressions expressions) {
    this.expressions = expressions;
  }

  /** Returns null unless the conditions and the grouping are of this kind. */
  static TupleRanges of(PartialAggregate grouping, StarExpressions expressions) {
    TupleRanges ranges = new TupleRanges(expressions);
    return !expressions.pairConditions.isEmpty()
            && expressions.pairConditions.stream()
                .flatMap(condition -> condition.expression.conjuncts().stream())
                .allMatch(ranges::addBounds)
            && ranges.readOnlyPoints(grouping.keys())
            && grouping.calls().stream().allMatch(ranges::serves)
        ? ranges
        : null;
  }

  private boolean addBounds(Expr term) {
    if (!(term instanceof Expr.Call(String operator, List<Expr> operands, _))
        || !MIRRORED.containsKey(operator)
        || !(operands.getFirst() instanceof Expr.Input(int first, Type type))
        || !(operands.getLast() instanceof Expr.Input(int second, Type other))
        || type.storage() != Type.Storage.LONG
        || !(type == other || (type.isInteger() && other.isInteger()))
        || expressions.ofPoints.get(first) == expressions.ofPoints.get(second)) {
      return false;
    }
    boolean isPointFirst = expressions.ofPoints.get(first);
    String shapeFirst = isPointFirst ? MIRRORED.get(operator) : operator;
    for (boolean isUpper : List.of(true, false)) {
      if (!shapeFirst.startsWith(isUpper ? ">" : "<")) {
        bounds.add(new Bound(isPointFirst ? first : second, isUpper, operator.endsWith("=")));
      }
    }
    int shape = isPointFirst ? second : first;
    compared = compared < 0 ? shape : compared;
    return compared == shape;
  }

  private boolean readOnlyPoints(List<Integer> columns) {
    BitSet read = expressions.readBy(columns);
    read.andNot(expressions.ofPoints);
    return read.isEmpty();
  }

  private boolean serves(AggregateCall call) {
    if (readOnlyPoints(call.columns())) {
      return Accumulators.takesWeights(call);
    } else if (call.columns().size() != 1 || call.filter() >= 0) {
      return false;
    }
    int slope = slopeOf(expressions.columns.get(call.columns().getFirst()).expression);
    int wanted =
        switch (call.function()) {
          case "max" -> slope;
          case "min" -> -slope;
          default -> 0;
        };
    end = end == 0 ? wanted : end;
    return wanted != 0 && wanted == end;
  }

  /**
   * Returns 1 if a value rises with the compared one, -1 if it falls, and 0 if neither is known.
   * Only one end is evaluated, so it must be unable to overflow at the other, as a difference of
   * dates is.
   */
  private int slopeOf(Expr value) {
    if (value instanceof Expr.Input(int operand, _)) {
      return operand == compared ? 1 : 0;
    } else if (value instanceof Expr.Call(String operator, List<Expr> terms, _)
        && operator.equals("-")
        && terms.size() == 2
        && terms.getFirst() instanceof Expr.Input(int first, Type type)
        && terms.getLast() instanceof Expr.Input(int second, Type other)
        && type == Type.DATE
        && other == Type.DATE) {
      return first == compared && expressions.ofPoints.get(second)
          ? 1
          : second == compared && expressions.ofPoints.get(first) ? -1 : 0;
    }
    return 0;
  }

  /** Both factors' rows must count once. */
  Weighted pair(Factor points, Factor tuples, int slotCount) {
    LongVector values = (LongVector) tuples.values()[compared].flat();
    int[] slotOfTuple = tuples.slots().clone();
    for (int tuple = 0; tuple < slotOfTuple.length; tuple++) {
      // A NULL passes no comparison, so it goes to a slot that no point has.
      slotOfTuple[tuple] = values.isNull(tuple) ? slotCount : slotOfTuple[tuple];
    }
    RowsByCode bySlot = RowsByCode.of(slotOfTuple, slotCount + 1);
    int[] starts = bySlot.starts();
    for (int slot = 0; slot < slotCount; slot++) {
      LongArrays.quickSortIndirect(bySlot.rows(), values.values(), starts[slot], starts[slot + 1]);
    }
    long[] sorted = values.take(bySlot.rows()).values();
    int[] froms = new int[points.size()];
    int[] tos = new int[froms.length];
    for (int point = 0; point < froms.length; point++) {
      froms[point] = starts[points.slots()[point]];
      tos[point] = starts[points.slots()[point] + 1];
    }
    for (Bound bound : bounds) {
      narrow(bound, (LongVector) points.values()[bound.operand].flat(), sorted, froms, tos);
    }
    return ends(froms, tos, bySlot.rows());
  }

  private static void narrow(
      Bound bound, LongVector limits, long[] sorted, int[] froms, int[] tos) {
    long[] values = limits.values();
    boolean countsEqual = bound.isUpper == bound.isInclusive;
    int[] moved = bound.isUpper ? tos : froms;
    for (int point = 0; point < froms.length; point++) {
      long limit = values[point];
      int first = froms[point];
      // The number of steps depends on the slot alone, so no branch depends on the point.
      for (int left = tos[point] - first; left > 0; left /= 2) {
        long middle = sorted[first + left / 2];
        first += (countsEqual ? middle <= limit : middle < limit) ? left - left / 2 : 0;
      }
      moved[point] = first;
    }
    for (int point = 0; limits.nulls() != null && point < froms.length; point++) {
      tos[point] = limits.nulls()[point] ? froms[point] : tos[point];
    }
  }

  private Weighted ends(int[] froms, int[] tos, int[] order) {
    int count = 0;
    for (int point = 0; point < froms.length; point++) {
      count += tos[point] > froms[point] ? 1 : 0;
    }
    int[] points = new int[count];
    for (int point = 0, pair = 0; pair < count; point++) {
      points[pair] = point;
      pair += tos[point] > froms[point] ? 1 : 0;
    }
    int[] tuples = new int[count];
    long[] weights = new long[count];
    for (int pair = 0; pair < count; pair++) {
      int point = points[pair];
      tuples[pair] = order[end > 0 ? tos[point] - 1 : froms[point]];
      weights[pair] = (long) tos[point] - froms[point];
    }
    return new Weighted(new SlotPairs(count, points, tuples), weights);
  }
}
