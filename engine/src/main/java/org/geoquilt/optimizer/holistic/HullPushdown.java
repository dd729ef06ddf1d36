package org.geoquilt.optimizer.holistic;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.SortKey;

/**
 * Where a collection, or a union of points, is read only by functions of its convex hull, has the
 * grouping keep just the hull's vertices. Any other union has other vertices than its shapes: it
 * drops what has collapsed, and adds rounded crossings.
 */
final class HullPushdown {
  /** Each gives for a shape what it gives for the shape's hull. */
  private static final Set<String> OF_THE_HULL =
      Set.of(
          "st_convexhull",
          "st_envelope",
          "box2d",
          "st_orientedenvelope",
          "st_minimumboundingcircle",
          "st_minimumboundingradius",
          "st_xmin",
          "st_xmax",
          "st_ymin",
          "st_ymax");

  private HullPushdown() {}

  static AggregateUses rewrite(AggregateUses uses, CardinalityEstimator estimates) {
    Aggregate grouping = uses.grouping();
    List<AggregateCall> calls =
        IntStream.range(0, grouping.calls().size())
            .mapToObj(call -> rewrite(uses, call, estimates))
            .toList();
    return new AggregateUses(
        new Aggregate(grouping.input(), grouping.keys(), calls), uses.condition(), uses.columns());
  }

  private static AggregateCall rewrite(
      AggregateUses uses, int position, CardinalityEstimator estimates) {
    AggregateCall call = uses.grouping().calls().get(position);
    String function =
        switch (call.function()) {
          case "st_collect" -> AggregateCall.HULL_OF_COLLECTION;
          case "st_union" ->
              ColumnFacts.arePoints(uses.grouping().input(), call.arguments().getFirst(), estimates)
                  ? AggregateCall.HULL_OF_UNION
                  : null;
          default -> null;
        };
    if (function == null
        || uses.readersOf(position, use -> readsHull(use, uses.result(position))).isEmpty()) {
      return call;
    }
    if (function.equals(AggregateCall.HULL_OF_UNION)) {
      // A union lists its points by their coordinates, whatever order they came in.
      return new AggregateCall(
          function, call.arguments(), false, call.filter(), List.of(), call.type());
    }
    List<SortKey> order =
        call.distinct() && call.order().isEmpty()
            ? SortKey.ascending(call.arguments())
            : call.order();
    return new AggregateCall(
        function, call.arguments(), call.distinct(), call.filter(), order, call.type());
  }

  private static boolean readsHull(Expr use, Expr shape) {
    return use instanceof Expr.Call(String function, List<Expr> arguments, Type type)
        && arguments.equals(List.of(shape))
        && (OF_THE_HULL.contains(function) || (function.equals("cast") && type == Type.BOX2D));
  }
}
