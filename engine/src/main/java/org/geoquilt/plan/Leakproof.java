package org.geoquilt.plan;

import java.util.List;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.ir.Expr;

/**
 * The allow-list of what may pass a security barrier, like PostgreSQL's LEAKPROOF functions. Such
 * an expression cannot fail, and no value makes it slow, so its author learns nothing if it runs on
 * a hidden one. Whatever is not listed here is taken to tell its arguments.
 */
public final class Leakproof {
  private static final Set<String> OF_ANY_VALUES =
      Set.of("and", "or", "not", "is_null", "is_not_null", "case", "coalesce");

  private static final Set<String> COMPARISONS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "in", "is_not_distinct_from");

  private static final Set<Type> WIDER_THAN_INTEGERS = Set.of(Type.NUMERIC, Type.REAL, Type.DOUBLE);

  private static final Set<Type> SCALARS = Set.of(Type.NUMERIC, Type.BYTEA, Type.UUID);

  /** On the globe, any shape may have an edge between antipodes, which is an error. */
  private static final Set<String> ON_THE_PLANE =
      Set.of(
          "&&",
          "st_intersects",
          "st_dwithin",
          "st_contains",
          "st_within",
          "st_covers",
          "st_coveredby");

  private Leakproof() {}

  /** Whether a join's predicate is leakproof for comparable shapes. The distance may be null. */
  public static boolean is(SpatialPredicate predicate, Expr distance) {
    return predicate.reach() != SpatialPredicate.Reach.GEODESIC
        && ON_THE_PLANE.contains(predicate.test().function())
        && (distance == null
            || (distance instanceof Expr.Constant(Double length, _)
                && length >= 0
                && Double.isFinite(length)));
  }

  public static boolean is(Expr expression) {
    return !(expression instanceof Expr.Call call)
        || (isListed(call) && call.arguments().stream().allMatch(Leakproof::is));
  }

  private static boolean isListed(Expr.Call call) {
    if (call.function().equals("cast")) {
      Type from = call.arguments().getFirst().type();
      return Casts.changesNothing(from, call.type())
          || (from.isInteger() && WIDER_THAN_INTEGERS.contains(call.type()));
    }
    return OF_ANY_VALUES.contains(call.function())
        || (COMPARISONS.contains(call.function())
            && call.argumentTypes().stream().allMatch(Leakproof::isScalar));
  }

  private static boolean isScalar(Type type) {
    return type.storage() != Type.Storage.OBJECT || type.isString() || SCALARS.contains(type);
  }

  /**
   * Whether a condition on a plan's rows is still leakproof wherever it is pushed. A view's column
   * that is computed, as {@code name::int}, would take its function along to the hidden rows.
   */
  public static boolean isWithin(Plan plan, Expr condition) {
    return is(condition) && condition.inputs().stream().allMatch(at -> isColumnOf(plan, at));
  }

  private static boolean isColumnOf(Plan plan, int column) {
    return switch (plan) {
      case Project(Plan input, List<Expr> values) -> isWithin(input, values.get(column));
      case Aggregate groups ->
          column >= groups.keys().size() || isColumnOf(groups.input(), groups.keys().get(column));
      case Union union -> union.inputs().stream().allMatch(input -> isColumnOf(input, column));
      default -> {
        // Any other step has the columns of its inputs in their order, and then its own.
        int at = column;
        for (Plan input : plan.inputs()) {
          if (at < PlanBuilder.width(input)) {
            yield isColumnOf(input, at);
          }
          at -= PlanBuilder.width(input);
        }
        yield true;
      }
    };
  }
}
