package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Window;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;

/**
 * The logical order of the groups of a query that must not tell places. Groups come by their keys,
 * but only as far as the first key that is a shape or is computed from one. From there on they come
 * as their first rows did. So whatever reads their order, such as a LIMIT, a window function or a
 * sequence, learns no more than it would of a table's rows.
 *
 * @param rows those that are grouped, with their logical order
 * @param keys the columns by which they are grouped
 */
record GroupOrder(OrderedPlan rows, List<Integer> keys) {

  /** Whether the order of the keys would tell places. */
  boolean needsFirstRows() {
    return plainKeys() < keys.size();
  }

  /**
   * Returns the aggregates that locate a group among the rows: the least of each row id or ordinal.
   * In a join, groups can share all of those, so the greatest follow.
   */
  List<AggregateCall> firstRows() {
    List<Type> types = rows.plan().types();
    List<Integer> counters =
        rows.order().stream()
            .map(SortKey::column)
            .filter(column -> types.get(column).isInteger())
            .toList();
    return (counters.size() > 1 ? Stream.of("min", "max") : Stream.of("min"))
        .flatMap(name -> counters.stream().map(at -> PlanBuilder.call(name, types.get(at), at)))
        .toList();
  }

  /** Returns the columns to sort by, of groups that begin with their keys. */
  List<Integer> columns(List<Integer> firstRows) {
    List<Integer> order = new ArrayList<>(PlanBuilder.positions(0, keys.size()));
    order.addAll(firstRows.isEmpty() ? 0 : plainKeys(), firstRows);
    return order;
  }

  /** Returns the order of a window's rows, in which no key of its partitions is from a shape. */
  static List<SortKey> ofPartitions(Window window) {
    List<Boolean> placed = fromShapes(window.input());
    List<Integer> plain = window.partition().stream().filter(key -> !placed.get(key)).toList();
    return new Window(window.input(), plain, window.order(), window.tieBreaks(), window.calls())
        .sortKeys();
  }

  private int plainKeys() {
    List<Boolean> placed = fromShapes(rows.plan());
    return (int) keys.stream().takeWhile(key -> !placed.get(key)).count();
  }

  /** Taint analysis: tells of each column whether it is a shape, or is computed from one. */
  static List<Boolean> fromShapes(Plan plan) {
    List<Boolean> read =
        plan.inputs().stream().flatMap(input -> fromShapes(input).stream()).toList();
    List<Type> types = plan.types();
    return IntStream.range(0, types.size())
        .mapToObj(
            column ->
                types.get(column).hasPlace()
                    || sources(plan, column, types.size(), read.size())
                        .anyMatch(at -> at < 0 || read.get(at)))
        .toList();
  }

  /**
   * Returns what a column is computed from, among the columns of all inputs side by side. A value
   * of an enclosing query has a negative number, and may be from a shape.
   */
  static Stream<Integer> sources(Plan plan, int column, int width, int inputWidth) {
    return switch (plan) {
      case Project list ->
          ExpressionExtractor.parts(list.expressions().get(column))
              .filter(Expr.Input.class::isInstance)
              .map(part -> ((Expr.Input) part).index());
      case Union _ -> Stream.iterate(column, at -> at < inputWidth, at -> at + width);
      case Aggregate(Plan _, List<Integer> keys, List<AggregateCall> calls) ->
          column < keys.size()
              ? Stream.of(keys.get(column))
              : calls.get(column - keys.size()).columns().stream();
      case Generate function when column == inputWidth -> function.arguments().stream();
      case Window window when column >= inputWidth ->
          Stream.concat(
              window.calls().get(column - inputWidth).function().columns().stream(),
              window.order().stream().map(SortKey::column));
      default -> Stream.of(column).filter(at -> at < inputWidth);
    };
  }
}
