package org.geoquilt.optimizer.cost;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.geoquilt.catalog.statistics.ValueDistribution;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;

/**
 * Selectivity estimation: the share of rows that pass a condition. A column that is compared with
 * constants is looked up in its statistics. All else gets the textbook guesses.
 *
 * @param columns the statistics of the columns that a condition reads, by position
 */
record Selectivity(IntFunction<Optional<ValueDistribution>> columns) {
  private static final double EQUALITY = 0.1;
  private static final double OTHER_CONDITION = 0.4;

  /** The values above one and up to another, in a column. */
  private record Range(ValueDistribution column, double low, double high) {
    Range within(Range other) {
      return new Range(column, Math.max(low, other.low), Math.min(high, other.high));
    }
  }

  /**
   * Columns are seldom independent, and too few rows is the dearer mistake. So the shares that are
   * known are combined with exponential backoff: the least counts in full, the next by its square
   * root, and so on.
   */
  double of(Expr condition) {
    double kept = 1;
    List<Double> known = new ArrayList<>();
    Map<Integer, Range> ranges = new HashMap<>();
    for (Expr term : condition.conjuncts()) {
      Optional<Range> range = range(term);
      Optional<Double> share = range.isEmpty() ? share(term) : Optional.empty();
      range.ifPresent(own -> ranges.merge(term.inputs().nextSetBit(0), own, Range::within));
      share.ifPresent(known::add);
      if (range.isEmpty() && share.isEmpty()) {
        kept *= CardinalityEstimator.isEquality(term) ? EQUALITY : OTHER_CONDITION;
      }
    }
    ranges.values().forEach(range -> known.add(range.column.between(range.low, range.high)));
    known.sort(null);
    for (int place = 0; place < known.size(); place++) {
      kept *= Math.pow(Math.clamp(known.get(place), 0, 1), Math.pow(0.5, place));
    }
    return kept;
  }

  private Optional<Double> share(Expr term) {
    if (!(term instanceof Expr.Call(String function, List<Expr> arguments, _))) {
      return column(term).map(flags -> flags.equalTo(1L));
    }
    return switch (function) {
      case "is_null" -> column(arguments.getFirst()).map(ValueDistribution::nulls);
      case "is_not_null" -> column(arguments.getFirst()).map(values -> 1 - values.nulls());
      case "=" -> among(arguments).or(() -> among(arguments.reversed()));
      case "in" -> among(arguments);
      case ExpressionCompiler.GUARD -> Optional.of(of(arguments.getFirst()));
      case "<>" -> among(arguments).or(() -> among(arguments.reversed())).map(equal -> 1 - equal);
      case "not" ->
          isKnown(arguments.getFirst())
              ? Optional.of(1 - of(arguments.getFirst()))
              : Optional.empty();
      case "or" ->
          arguments.stream().allMatch(this::isKnown)
              ? Optional.of(arguments.stream().mapToDouble(this::of).sum())
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  /** Whether it compares columns that have statistics with constants, and has no nested logic. */
  boolean isKnown(Expr condition) {
    return condition.conjuncts().stream()
        .allMatch(term -> !isLogic(term) && (range(term).isPresent() || share(term).isPresent()));
  }

  private static boolean isLogic(Expr term) {
    return term instanceof Expr.Call call && List.of("or", "not").contains(call.function());
  }

  /** The share of rows in which the first operand is one of the others. */
  private Optional<Double> among(List<Expr> operands) {
    List<Expr> values = operands.subList(1, operands.size());
    return column(operands.getFirst())
        .filter(_ -> values.stream().allMatch(Expr.Constant.class::isInstance))
        .map(
            column ->
                values.stream()
                    .map(value -> ((Expr.Constant) value).value())
                    .mapToDouble(value -> value == null ? 0 : column.equalTo(value))
                    .sum());
  }

  private Optional<Range> range(Expr term) {
    if (!(term instanceof Expr.Call(String function, List<Expr> sides, _))
        || !List.of("<", "<=", ">", ">=").contains(function)) {
      return Optional.empty();
    }
    boolean mirrored = sides.getFirst() instanceof Expr.Constant;
    if (!(sides.get(mirrored ? 0 : 1) instanceof Expr.Constant(Number bound, Type type))
        || Double.isNaN(bound.doubleValue())) {
      return Optional.empty();
    }
    boolean upTo = function.startsWith("<") != mirrored;
    double value = bound.doubleValue();
    double justBelow = type.storage() == Type.Storage.LONG ? value - 1 : Math.nextDown(value);
    double cut = function.endsWith("=") == upTo ? value : justBelow;
    return column(sides.get(mirrored ? 1 : 0))
        .filter(ValueDistribution::isOrdered)
        .map(
            column ->
                upTo
                    ? new Range(column, Double.NEGATIVE_INFINITY, cut)
                    : new Range(column, cut, Double.POSITIVE_INFINITY));
  }

  /** Of a column, also under a cast that keeps its values. */
  Optional<ValueDistribution> column(Expr operand) {
    return switch (operand) {
      case Expr.Input input -> columns.apply(input.index());
      case Expr.Call(String function, List<Expr> arguments, Type type)
          when function.equals("cast") && keepsValues(arguments.getFirst().type(), type) ->
          column(arguments.getFirst());
      default -> Optional.empty();
    };
  }

  private static boolean keepsValues(Type from, Type to) {
    boolean fraction = to == Type.DOUBLE || to == Type.NUMERIC;
    return (from.isInteger() && (to.isInteger() || fraction))
        || ((from == Type.REAL || from == Type.NUMERIC) && fraction)
        || (from == Type.VARCHAR && to == Type.TEXT);
  }
}
