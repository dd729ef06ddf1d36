package org.geoquilt.operator;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

/** What a plan means: boxed rows, nested loops, and no code in common with the operators. */
record PlainTwin(Function<Scan, List<List<Object>>> tables) {
  List<List<Object>> run(Plan plan) {
    return switch (plan) {
      case Scan scan -> tables.apply(scan);
      case Values values -> TestPlans.rows(BatchSource.of(List.of(values.rows())));
      case Union union -> union.inputs().stream().flatMap(input -> run(input).stream()).toList();
      case Limit limit ->
          run(limit.input()).stream().skip(limit.offset()).limit(limit.count()).toList();
      case Sort sort ->
          run(sort.input()).stream().sorted(order(sort.keys())).limit(sort.limit()).toList();
      case Filter filter ->
          run(filter.input()).stream().filter(row -> holds(filter.condition(), row)).toList();
      case Project project ->
          run(project.input()).stream().map(row -> select(project, row)).toList();
      case Join join -> join(join);
      case Aggregate aggregate -> aggregate(aggregate);
      default -> throw new IllegalArgumentException(plan.toString());
    };
  }

  private static List<Object> select(Project project, List<Object> row) {
    return project.expressions().stream()
        .map(column -> row.get(((Expr.Input) column).index()))
        .toList();
  }

  private static boolean holds(Expr condition, List<Object> row) {
    return condition.conjuncts().stream().allMatch(term -> compares((Expr.Call) term, row));
  }

  private static boolean compares(Expr.Call comparison, List<Object> row) {
    Object a = value(comparison.arguments().get(0), row);
    Object b = value(comparison.arguments().get(1), row);
    if (comparison.function().equals("is_not_distinct_from")) {
      return Objects.equals(a, b);
    }
    return a != null
        && b != null
        && (comparison.function().equals("=") ? a.equals(b) : compare(a, b) < 0);
  }

  private static Object value(Expr expr, List<Object> row) {
    return expr instanceof Expr.Input input
        ? row.get(input.index())
        : ((Expr.Constant) expr).value();
  }

  @SuppressWarnings("unchecked")
  private static int compare(Object a, Object b) {
    return ((Comparable<Object>) a).compareTo(b);
  }

  private static Comparator<List<Object>> order(List<SortKey> keys) {
    Comparator<List<Object>> order = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<Object> values = (a, b) -> key.descending() ? compare(b, a) : compare(a, b);
      order =
          order.thenComparing(
              row -> row.get(key.column()),
              key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
    }
    return order;
  }

  private List<List<Object>> join(Join join) {
    List<List<Object>> rights = run(join.right());
    List<List<Object>> rows = new ArrayList<>();
    BitSet matched = new BitSet();
    JoinKind kind = join.kind();
    for (List<Object> left : run(join.left())) {
      List<List<Object>> pairs = new ArrayList<>();
      for (int i = 0; i < rights.size(); i++) {
        List<Object> pair = beside(left, rights.get(i));
        if (holds(join.condition(), pair)) {
          pairs.add(pair);
          matched.set(i);
        }
      }
      if (kind.outputsRight()) {
        rows.addAll(pairs);
      } else if (pairs.isEmpty() == (kind == JoinKind.ANTI)) {
        rows.add(left);
      }
      if (pairs.isEmpty() && (kind == JoinKind.LEFT || kind == JoinKind.FULL)) {
        rows.add(beside(left, nulls(join.right())));
      }
    }
    for (int i = 0; i < rights.size(); i++) {
      if (!matched.get(i) && (kind == JoinKind.RIGHT || kind == JoinKind.FULL)) {
        rows.add(beside(nulls(join.left()), rights.get(i)));
      }
    }
    return rows;
  }

  private static List<Object> nulls(Plan plan) {
    return Collections.nCopies(plan.types().size(), null);
  }

  private static List<Object> beside(List<Object> left, List<Object> right) {
    List<Object> both = new ArrayList<>(left);
    both.addAll(right);
    return both;
  }

  private List<List<Object>> aggregate(Aggregate plan) {
    Map<List<Object>, List<List<Object>>> groups = new HashMap<>();
    if (plan.keys().isEmpty()) {
      groups.put(List.of(), new ArrayList<>());
    }
    for (List<Object> row : run(plan.input())) {
      List<Object> key = plan.keys().stream().map(row::get).toList();
      groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
    }
    List<List<Object>> results = new ArrayList<>();
    groups.forEach(
        (key, rows) ->
            results.add(
                beside(key, plan.calls().stream().map(call -> result(call, rows)).toList())));
    return results;
  }

  private static Object result(AggregateCall call, List<List<Object>> rows) {
    Stream<Object> wanted =
        rows.stream()
            .filter(row -> call.filter() < 0 || Objects.equals(row.get(call.filter()), 1L))
            .sorted(order(call.order()))
            .map(row -> call.arguments().isEmpty() ? row : row.get(call.arguments().getFirst()))
            .filter(value -> value != null || call.function().equals("array_agg"));
    List<Object> values = (call.distinct() ? wanted.distinct() : wanted).toList();
    if (values.isEmpty() && !call.function().equals("count")) {
      return null;
    }
    return switch (call.function()) {
      case "count" -> (long) values.size();
      case "min", "bool_and" -> Collections.min(values, PlainTwin::compare);
      case "max" -> Collections.max(values, PlainTwin::compare);
      case "array_agg" -> values;
      case "avg" -> Numerics.divide(sum(values), BigDecimal.valueOf(values.size()));
      default ->
          switch (call.type()) {
            case BIGINT -> (Object) sum(values).longValueExact();
            case DOUBLE -> (Object) sum(values).doubleValue();
            default -> sum(values);
          };
    };
  }

  private static BigDecimal sum(List<Object> values) {
    return values.stream()
        .map(
            value ->
                value instanceof Double real ? new BigDecimal(real) : new BigDecimal((Long) value))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
