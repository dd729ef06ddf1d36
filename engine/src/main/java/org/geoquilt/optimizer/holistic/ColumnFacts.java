package org.geoquilt.optimizer.holistic;

import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.spatial.TransformFunctions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.GroupLimit;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Window;

/** What can be told of a column from where it comes: column lineage, and the types on the way. */
final class ColumnFacts {
  private static final Set<Type> NARROW =
      Set.of(Type.BOOLEAN, Type.SMALLINT, Type.INTEGER, Type.DATE);

  private static final Set<String> MAKE_POINTS =
      Set.of("st_point", "st_makepoint", "st_centroid", "st_pointonsurface");
  private static final Set<String> KEEP_POINTS =
      Set.of("st_transform", TransformFunctions.WITH_ADDED_SYSTEMS, "st_setsrid", "st_translate");

  private ColumnFacts() {}

  /** An expression over a plan's columns, as far down as it can be followed. */
  private record Origin(Plan plan, Expr value) {
    static Origin of(Plan plan, int column) {
      return switch (plan) {
        case Project(Plan input, List<Expr> columns) -> of(input, columns.get(column));
        case Filter _,
            Sort _,
            Limit _,
            Fence _,
            Window _,
            Generate _,
            GroupLimit _,
            Join _,
            SpatialJoin _
            when column < PlanBuilder.width(plan.inputs().getFirst()) ->
            of(plan.inputs().getFirst(), column);
        case Join join -> of(join.right(), column - PlanBuilder.width(join.left()));
        case SpatialJoin join ->
            of(join.edge().side().asPlan(), column - PlanBuilder.width(join.input()));
        default -> new Origin(plan, new Expr.Input(column, plan.types().get(column)));
      };
    }

    static Origin of(Plan plan, Expr value) {
      return value instanceof Expr.Input input ? of(plan, input.index()) : new Origin(plan, value);
    }

    Origin firstArgument() {
      return of(plan, ((Expr.Call) value).arguments().getFirst());
    }

    boolean calls(Set<String> functions) {
      return value instanceof Expr.Call call && functions.contains(call.function());
    }
  }

  /** A guess, by its type before any cast and its statistics, that a column has few values. */
  static boolean hasFewValues(Plan plan, int column, long few, CardinalityEstimator estimates) {
    Origin origin = Origin.of(plan, column);
    while (!NARROW.contains(origin.value.type()) && origin.calls(Set.of("cast"))) {
      origin = origin.firstArgument();
    }
    return NARROW.contains(origin.value.type())
        && !(origin.value instanceof Expr.Input stored
            && estimates.hasMoreValues(origin.plan, stored.index(), few));
  }

  /** A guess, by its stored type, that a column tells its table's rows apart. */
  static boolean isIdentifier(Plan plan, int column) {
    Origin origin = Origin.of(plan, column);
    Type type = origin.value.type();
    return origin.plan instanceof Scan
        && origin.value instanceof Expr.Input
        && (type == Type.BIGINT || type == Type.UUID || type.isSpatial());
  }

  /** Whether every value is sure to be a point, or NULL. */
  static boolean arePoints(Plan plan, int column, CardinalityEstimator estimates) {
    Origin origin = Origin.of(plan, column);
    while (origin.calls(KEEP_POINTS)) {
      origin = origin.firstArgument();
    }
    if (origin.plan instanceof Scan scan && origin.value instanceof Expr.Input(int index, _)) {
      Table table = estimates.table(scan);
      return scan.columns().get(index) == Scan.placing(table.columns())
          && table.geometry().shapes() == 0
          && !table.geometry().hasEmpties();
    }
    return origin.calls(MAKE_POINTS);
  }
}
