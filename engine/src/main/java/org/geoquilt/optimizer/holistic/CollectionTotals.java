package org.geoquilt.optimizer.holistic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.algorithm.ExactTotal;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.rule.ColumnPruning;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Where a collection is read only for measures that add up, or for the centroid of its points, has
 * the grouping keep sums over the shapes in its place. Those functions add up the members of a
 * large collection exactly, as {@code sum} does, so no digit changes. They add those of a small one
 * in their order, so a first pass finds the small groups, which keep their collections.
 */
final class CollectionTotals {
  private static final Set<String> ADDITIVE =
      Set.of("st_area", "st_length", "st_perimeter", "st_npoints");

  private final Rows rows;
  private final List<AggregateCall> calls;
  private final List<Integer> keys;

  private CollectionTotals(Aggregate grouping) {
    rows = new Rows(grouping.input());
    calls = new ArrayList<>(grouping.calls());
    keys = grouping.keys();
  }

  static AggregateUses rewrite(AggregateUses uses, CardinalityEstimator estimates) {
    Aggregate grouping = uses.grouping();
    CollectionTotals totals = new CollectionTotals(grouping);
    Map<Expr, Expr> replacements = new HashMap<>();
    for (int i = 0; i < grouping.calls().size(); i++) {
      AggregateCall call = grouping.calls().get(i);
      Expr collection = uses.result(i);
      if (call.function().equals("st_collect") && !call.distinct()) {
        boolean arePoints =
            ColumnFacts.arePoints(grouping.input(), call.arguments().getFirst(), estimates);
        List<Expr> readers = uses.readersOf(i, use -> addsUp(use, collection, arePoints));
        if (!readers.isEmpty()) {
          totals.replace(i, readers, replacements);
        }
      }
    }
    return new AggregateUses(
        new Aggregate(totals.rows.plan(), grouping.keys(), List.copyOf(totals.calls)),
        AggregateUses.replace(uses.condition(), replacements),
        uses.columns().stream()
            .map(column -> AggregateUses.replace(column, replacements))
            .toList());
  }

  private static boolean addsUp(Expr use, Expr collection, boolean arePoints) {
    return use instanceof Expr.Call(String function, List<Expr> arguments, _)
        && arguments.equals(List.of(collection))
        && (ADDITIVE.contains(function) || (arePoints && function.equals("st_centroid")));
  }

  private void replace(int position, List<Expr> readers, Map<Expr, Expr> replacements) {
    AggregateCall call = calls.get(position);
    Expr given = rows.at(call.arguments().getFirst());
    // The filter also guards what is computed from the shape.
    Expr shape =
        call.filter() < 0 ? given : rows.at(rows.add("case", rows.at(call.filter()), given));
    int srid = rows.add("st_srid", shape);
    int member = rows.add(shape);
    int isSmall = rows.join(JoinKind.LEFT, keys, smallGroups(member));
    calls.set(
        position,
        new AggregateCall(
            call.function(), List.of(member), false, isSmall, call.order(), call.type()));
    Expr isKept = call("is_not_null", new Expr.Input(keys.size() + position, call.type()));
    Expr least = total("min", rows.at(srid));
    Expr flag = call("st_zmflag", shape);
    Expr other = origin(total("max", rows.at(srid)));
    Expr isMixed = call("<>", total("min", flag), total("max", flag));
    // As the collection would be, this is NULL without a shape, and fails if the SRIDs or the
    // dimensions are mixed.
    Expr standIn =
        call("st_collect", origin(least), call("case", isMixed, call("st_force3d", other), other));
    for (Expr reader : readers) {
      String function = ((Expr.Call) reader).function();
      Expr value =
          ADDITIVE.contains(function)
              ? Expressions.cast(total("sum", call(function, shape)), reader.type())
              : call("st_setsrid", centroid(shape), least);
      replacements.put(reader, call("case", isKept, reader, call("is_not_null", standIn), value));
    }
  }

  /** The keys of the groups that have few shapes, each followed by TRUE. */
  private Plan smallGroups(int shape) {
    Rows groups = rows.groupBy(keys, List.of(rows.call("count", shape, -1)));
    groups.filter(call("<", groups.at(keys.size()), PlanBuilder.bigint(ExactTotal.LEAST_MEMBERS)));
    List<Integer> own = PlanBuilder.positions(0, keys.size());
    return ColumnPruning.apply(
        groups.select(PlanBuilder.concat(own, List.of(groups.add(Expr.TRUE)))));
  }

  private Expr centroid(Expr point) {
    return call(
        "coalesce",
        call("st_makepoint", total("avg", call("st_x", point)), total("avg", call("st_y", point))),
        call("st_geomfromtext", new Expr.Constant("POINT EMPTY", Type.TEXT)));
  }

  /** Adds a call to the grouping, and returns its result. */
  private Expr total(String function, Expr value) {
    calls.add(rows.call(function, rows.add(value), -1));
    return new Expr.Input(keys.size() + calls.size() - 1, calls.getLast().type());
  }

  private static Expr origin(Expr srid) {
    Expr zero = new Expr.Constant(0.0, Type.DOUBLE);
    return call("st_setsrid", call("st_makepoint", zero, zero), srid);
  }

  private static Expr call(String function, Expr... arguments) {
    return Expressions.call(function, arguments);
  }
}
