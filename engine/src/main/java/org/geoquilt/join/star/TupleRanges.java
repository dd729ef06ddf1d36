package org.geoquilt.join.star;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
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

  /** So many tuples are quicker to compare one by one with a run of points than to search. */
  private static final int MOST_SCANNED_TUPLES = 32;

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

  // Each point's range among the sorted tuples, and the place of a bound. These are reused.
  private int[] froms = {};
  private int[] tos = {};
  private long[] below = {};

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
    int count = points.size();
    froms = IntArrays.grow(froms, count, 0);
    tos = IntArrays.grow(tos, count, 0);
    below = LongArrays.grow(below, count, 0);
    int[] slots = points.slots();
    for (int from = 0, to; from < count; from = to) {
      to = RowNumbers.runEnd(slots, from, count);
      Arrays.fill(froms, from, to, starts[slots[from]]);
      Arrays.fill(tos, from, to, starts[slots[from] + 1]);
    }
    for (Bound bound : bounds) {
      LongVector limits = (LongVector) points.values()[bound.operand].flat();
      findPlaces(limits.values(), bound.isUpper == bound.isInclusive, slots, starts, sorted);
      narrow(bound.isUpper, limits.nulls(), count);
    }
    return ends(count, bySlot.rows());
  }

  /** Finds, for each point, where the sorted values of its slot that are less, or equal, end. */
  private void findPlaces(
      long[] limits, boolean orEqual, int[] slots, int[] starts, long[] sorted) {
    boolean areSmall = areSmall(limits) && areSmall(sorted);
    for (int from = 0, to; from < slots.length; from = to) {
      to = RowNumbers.runEnd(slots, from, slots.length);
      int first = starts[slots[from]];
      int end = starts[slots[from] + 1];
      if (areSmall && end - first <= MOST_SCANNED_TUPLES) {
        Arrays.fill(below, from, to, first);
        for (int tuple = first, next = first; tuple < end; tuple = next) {
          while (next < end && sorted[next] == sorted[tuple]) {
            next++;
          }
          addIfGreater(limits, sorted[tuple] - (orEqual ? 1 : 0), next - tuple, from, to, below);
        }
      } else {
        for (int point = from; point < to; point++) {
          below[point] = search(sorted, first, end, limits[point], orEqual);
        }
      }
    }
  }

  /** Whether no difference of such numbers overflows. */
  private static boolean areSmall(long[] values) {
    long magnitudes = 0;
    for (long value : values) {
      magnitudes |= value ^ (value >> (Long.SIZE - 1));
    }
    return magnitudes >>> (Long.SIZE - 3) == 0;
  }

  /** This loop becomes vector instructions. */
  private static void addIfGreater(
      long[] limits, long value, long count, int from, int to, long[] below) {
    for (int point = from; point < to; point++) {
      below[point] += ((value - limits[point]) >> (Long.SIZE - 1)) & count;
    }
  }

  private static int search(long[] sorted, int from, int to, long limit, boolean orEqual) {
    int first = from;
    for (int left = to - from; left > 0; left /= 2) {
      long middle = sorted[first + left / 2];
      first += (orEqual ? middle <= limit : middle < limit) ? left - left / 2 : 0;
    }
    return first;
  }

  private void narrow(boolean isUpper, boolean[] nulls, int count) {
    for (int point = 0; isUpper && point < count; point++) {
      tos[point] = Math.min(tos[point], (int) below[point]);
    }
    for (int point = 0; !isUpper && point < count; point++) {
      froms[point] = Math.max(froms[point], (int) below[point]);
    }
    for (int point = 0; nulls != null && point < count; point++) {
      tos[point] = nulls[point] ? 0 : tos[point];
    }
  }

  /** The signs of differences decide, since a branch would often be mispredicted. */
  private Weighted ends(int pointCount, int[] order) {
    int[] firsts = froms;
    int[] lasts = tos;
    int count = 0;
    for (int point = 0; point < pointCount; point++) {
      count += (firsts[point] - lasts[point]) >>> (Integer.SIZE - 1);
    }
    int[] points = new int[count];
    for (int point = 0, pair = 0; pair < count; point++) {
      points[pair] = point;
      pair += (firsts[point] - lasts[point]) >>> (Integer.SIZE - 1);
    }
    int[] tuples = new int[count];
    long[] weights = new long[count];
    for (int pair = 0; pair < count; pair++) {
      int point = points[pair];
      tuples[pair] = order[end > 0 ? lasts[point] - 1 : firsts[point]];
      weights[pair] = (long) lasts[point] - firsts[point];
    }
    return new Weighted(new SlotPairs(count, points, tuples), weights);
  }
}
