package org.geoquilt.optimizer.holistic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.PlanBuilder;

/**
 * Where a collection is read only for its centroid or for measures that add up, has the grouping
 * keep sums over the shapes in its place. They are exact, and so may differ from PostGIS's in the
 * last digit.
 */
final class CollectionTotals {
  private static final Set<String> ADDITIVE =
      Set.of("st_area", "st_length", "st_perimeter", "st_npoints");

  private final Rows rows;
  private final List<AggregateCall> calls;
  private final int keyCount;

  private CollectionTotals(Aggregate grouping) {
    rows = new Rows(grouping.input());
    calls = new ArrayList<>(grouping.calls());
    keyCount = grouping.keys().size();
  }

  static AggregateUses rewrite(AggregateUses uses, CardinalityEstimator estimates) {
    Aggregate grouping = uses.grouping();
    CollectionTotals totals = new CollectionTotals(grouping);
    Map<Expr, Expr> replacements = new HashMap<>();
    for (int i = 0; i < grouping.calls().size(); i++) {
      AggregateCall call = grouping.calls().get(i);
      Expr collection = uses.result(i);
      List<Expr> readers =
          call.function().equals("st_collect") && !call.distinct()
              ? uses.readersOf(i, use -> addsUp(use, collection))
              : List.of();
      if (!readers.isEmpty()) {
        boolean arePoints =
            ColumnFacts.arePoints(grouping.input(), call.arguments().getFirst(), estimates);
        totals.replace(i, readers, arePoints ? 0 : 2, replacements);
      }
    }
    return new AggregateUses(
        new Aggregate(totals.rows.plan(), grouping.keys(), List.copyOf(totals.calls)),
        AggregateUses.replace(uses.condition(), replacements),
        uses.columns().stream()
            .map(column -> AggregateUses.replace(column, replacements))
            .toList());
  }

  private static boolean addsUp(Expr use, Expr collection) {
    return use instanceof Expr.Call(String function, List<Expr> arguments, _)
        && arguments.equals(List.of(collection))
        && (ADDITIVE.contains(function) || function.equals("st_centroid"));
  }

  private void replace(
      int position, List<Expr> readers, int dimension, Map<Expr, Expr> replacements) {
    AggregateCall call = calls.get(position);
    Expr given = rows.at(call.arguments().getFirst());
    // The filter also guards what is computed from the shape.
    Expr shape =
        call.filter() < 0 ? given : rows.at(rows.add("case", rows.at(call.filter()), given));
    int srid = rows.add("st_srid", shape);
    calls.set(position, rows.call("min", srid, -1));
    Expr least = new Expr.Input(keyCount + position, Type.INTEGER);
    // As the collection would be, this is NULL without a shape, and fails if the SRIDs are mixed.
    Expr standIn = call("st_collect", origin(least), origin(total("max", rows.at(srid))));
    for (Expr reader : readers) {
      String function = ((Expr.Call) reader).function();
      Expr value =
          ADDITIVE.contains(function)
              ? Expressions.cast(total("sum", call(function, shape)), reader.type())
              : call("st_setsrid", centroid(shape, dimension), least);
      replacements.put(reader, call("case", call("is_not_null", standIn), value));
    }
  }

  /**
   * The mean of the shapes' centroids by weight, in the highest dimension in which they have any.
   */
  private Expr centroid(Expr shape, int highestDimension) {
    Expr centre = highestDimension == 0 ? shape : rows.at(rows.add("st_centroid", shape));
    Expr x = rows.at(rows.add("st_x", centre));
    Expr y = rows.at(rows.add("st_y", centre));
    Expr empty = call("st_geomfromtext", new Expr.Constant("POINT EMPTY", Type.TEXT));
    if (highestDimension == 0) {
      return call("coalesce", call("st_makepoint", total("avg", x), total("avg", y)), empty);
    }
    Expr centroid = empty;
    for (long dimension = 0; dimension <= highestDimension; dimension++) {
      Expr weight = rows.at(rows.add("centroid_weight", shape, PlanBuilder.bigint(dimension)));
      Expr all = total("sum", weight);
      Expr mean =
          call(
              "st_makepoint",
              call("/", total("sum", call("*", weight, x)), all),
              call("/", total("sum", call("*", weight, y)), all));
      centroid = call("case", call(">", all, new Expr.Constant(0.0, Type.DOUBLE)), mean, centroid);
    }
    return centroid;
  }

  /** Adds a call to the grouping, and returns its result. */
  private Expr total(String function, Expr value) {
    calls.add(rows.call(function, rows.add(value), -1));
    return new Expr.Input(keyCount + calls.size() - 1, calls.getLast().type());
  }

  private static Expr origin(Expr srid) {
    Expr zero = new Expr.Constant(0.0, Type.DOUBLE);
    return call("st_setsrid", call("st_makepoint", zero, zero), srid);
  }

  private static Expr call(String function, Expr... arguments) {
    return Expressions.call(function, arguments);
  }
}
