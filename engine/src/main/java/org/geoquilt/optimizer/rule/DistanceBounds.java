package org.geoquilt.optimizer.rule;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.DistanceFunction;
import org.geoquilt.expression.ir.Expr;

/**
 * Derives a plain bound on the distance between two shapes from a condition that bounds it in
 * another way, such as {@code ST_Distance(a, b) / 1000 < 5} or {@code ST_DFullyWithin}. The bound
 * is a little generous, so the condition itself must still be tested.
 */
final class DistanceBounds {
  /** More than a sum of reals is rounded by. */
  static final Expr ROUNDING = new Expr.Constant(1.0001, Type.DOUBLE);

  private static final Expr HUGE = new Expr.Constant(1e300, Type.DOUBLE);

  /** These measures are never less than the distance. */
  private static final Set<String> GREATER_MEASURES =
      Set.of("st_maxdistance", "st_hausdorffdistance");

  private DistanceBounds() {}

  /** Returns a comparison of a distance that holds whenever the condition does, or nothing. */
  static Optional<Expr> impliedBy(Expr.Call condition) {
    List<Expr> sides = condition.arguments();
    return switch (condition.function()) {
      case "st_dfullywithin" -> atMost(distanceBetween(sides), sides.get(2));
      case "<", "<=" -> atMost(sides.getFirst(), sides.getLast());
      case ">", ">=" -> atMost(sides.getLast(), sides.getFirst());
      case "=" ->
          sides.stream().allMatch(Expr.Call.class::isInstance)
              ? Optional.empty()
              : atMost(sides.getFirst(), sides.getLast())
                  .or(() -> atMost(sides.getLast(), sides.getFirst()));
      default -> Optional.empty();
    };
  }

  /** Returns a little more than a distance. Every number is less than NaN, so that is infinite. */
  static Expr atLeast(Expr distance) {
    return Expressions.call(
        "case",
        Expressions.call("<", distance, HUGE),
        Expressions.call("*", distance, ROUNDING),
        Expressions.call(">=", distance, HUGE),
        new Expr.Constant(Double.POSITIVE_INFINITY, Type.DOUBLE));
  }

  private static Optional<Expr> atMost(Expr value, Expr limit) {
    if (!(value instanceof Expr.Call(String function, List<Expr> arguments, Type type))) {
      return Optional.empty();
    } else if (GREATER_MEASURES.contains(function)) {
      return atMost(distanceBetween(arguments), limit);
    } else if (DistanceFunction.of(value) != null) {
      Expr bound = Expressions.call("greatest", limit, constant(0));
      return Optional.of(Expressions.call("<=", value, atLeast(bound)));
    }
    double most = numberOf(limit);
    if (!(most >= 0) || arguments.isEmpty() || !isNumber(type)) {
      return Optional.empty();
    }
    Expr first = arguments.getFirst();
    double last = numberOf(arguments.getLast());
    return switch (function) {
      case "*" ->
          last > 0
              ? within(first, most / last)
              : within(arguments.getLast(), most / numberOf(first));
      case "/" -> last > 0 && !type.isInteger() ? within(first, most * last) : Optional.empty();
      case "cast" -> within(first, type.isInteger() ? most + 1 : most);
      case "floor", "ceil", "ceiling" -> within(first, most + 1);
      case "round", "trunc" ->
          arguments.size() == 1
              ? within(first, most + 1)
              : last >= 0 ? within(first, most + Math.pow(10, -last)) : Optional.empty();
      default -> Optional.empty();
    };
  }

  private static Optional<Expr> within(Expr value, double limit) {
    return limit > 0 && limit < Double.POSITIVE_INFINITY && isNumber(value.type())
        ? atMost(value, constant(limit))
        : Optional.empty();
  }

  private static Expr distanceBetween(List<Expr> shapes) {
    return Expressions.call("st_distance", shapes.subList(0, 2));
  }

  /** Returns NaN for anything but a constant number. */
  private static double numberOf(Expr value) {
    return value instanceof Expr.Constant(Number number, Type type) && isNumber(type)
        ? number.doubleValue()
        : Double.NaN;
  }

  private static boolean isNumber(Type type) {
    return type.isInteger() || type == Type.NUMERIC || type.storage() == Type.Storage.DOUBLE;
  }

  private static Expr constant(double value) {
    return new Expr.Constant(value, Type.DOUBLE);
  }
}
