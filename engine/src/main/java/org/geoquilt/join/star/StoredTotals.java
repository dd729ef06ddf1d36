package org.geoquilt.join.star;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.StarJoin;
import org.geoquilt.storage.Segment;

/**
 * What an aggregation needs of one segment's points, if a count and some sums may stand for all the
 * points that agree in their matches. {@link BlockTotals} keeps those.
 */
final class StoredTotals {
  private final PartialAggregate grouping;
  private final StarJoin star;
  private final Segment segment;

  /** The table's columns whose sums are needed. They have integers of at most 32 bits. */
  final List<Integer> summedColumns = new ArrayList<>();

  /** By the position of a call, that of its sum. */
  private final Map<Integer, Integer> sumOfCall = new HashMap<>();

  /** Whether nothing else of the points is read, and every call can take one in place of many. */
  final boolean suffice;

  StoredTotals(PartialAggregate grouping, StarJoin star, Segment segment) {
    this.grouping = grouping;
    this.star = star;
    this.segment = segment;
    BitSet read = PlanBuilder.inputs(star.conditions());
    star.columnsOfEdges().forEach(read::set);
    grouping.keys().forEach(key -> read.or(star.columns().get(key).inputs()));
    for (int position = 0; position < grouping.calls().size(); position++) {
      AggregateCall call = grouping.calls().get(position);
      Expr.Input argument = argumentWithoutNulls(call);
      if (argument != null && isSmallSum(call, argument)) {
        int column = star.scan().columns().get(argument.index());
        if (!summedColumns.contains(column)) {
          summedColumns.add(column);
        }
        sumOfCall.put(position, summedColumns.indexOf(column));
      } else if (argument == null || !call.function().equals("count")) {
        call.columns().forEach(column -> read.or(star.columns().get(column).inputs()));
      }
    }
    suffice =
        read.get(0, star.slotColumn()).isEmpty()
            && grouping.calls().stream().allMatch(Accumulators::takesWeights);
  }

  /** Returns null unless the call reads only one stored column, which has no NULL. */
  private Expr.Input argumentWithoutNulls(AggregateCall call) {
    if (call.distinct()
        || call.arguments().size() != 1
        || call.filter() >= 0
        || !(star.columns().get(call.arguments().getFirst()) instanceof Expr.Input input)
        || input.index() >= star.slotColumn()) {
      return null;
    }
    int column = star.scan().columns().get(input.index());
    return column == Scan.ROW_ID || !segment.mayHaveNulls(column) ? input : null;
  }

  private static boolean isSmallSum(AggregateCall call, Expr.Input argument) {
    return (call.function().equals("sum") || call.function().equals("avg"))
        && (argument.type() == Type.INTEGER || argument.type() == Type.SMALLINT);
  }

  /**
   * Returns points that each stand for several.
   *
   * @param totals the counts, and then the sums of each of the summed columns
   */
  SlottedPoints standingFor(Batch points, long[][] totals) {
    Map<Integer, Batch> states = new HashMap<>();
    sumOfCall.forEach(
        (call, sum) ->
            states.put(
                call,
                Accumulators.statesOfIntegers(
                    grouping.calls().get(call).function(), totals[0], totals[1 + sum])));
    return new SlottedPoints(points, null, points, totals[0], states);
  }
}
