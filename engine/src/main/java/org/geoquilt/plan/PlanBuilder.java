package org.geoquilt.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;

/** Builds plan nodes and their lists of columns, leaving out the nodes that would do nothing. */
public final class PlanBuilder {
  private PlanBuilder() {}

  public static Plan filter(Plan input, List<Expr> conditions) {
    return filter(input, Expr.and(conditions));
  }

  public static Plan filter(Plan input, Expr condition) {
    return condition.equals(Expr.TRUE) ? input : new Filter(input, condition);
  }

  public static Plan project(Plan input, List<Expr> expressions) {
    return expressions.equals(columns(input)) ? input : new Project(input, expressions);
  }

  /** References to columns of these types, numbered from {@code first}. */
  public static List<Expr> columns(List<Type> types, int first) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(column -> new Expr.Input(first + column, types.get(column)))
        .toList();
  }

  public static List<Expr> columns(Plan plan) {
    return columns(plan.types(), 0);
  }

  public static Expr lastColumn(Plan plan) {
    return columns(plan).getLast();
  }

  public static int width(Plan plan) {
    return plan.types().size();
  }

  public static List<Integer> positions(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }

  public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    List<T> both = new ArrayList<>(first);
    both.addAll(second);
    return List.copyOf(both);
  }

  /** The input, joined by each edge in turn. */
  public static Plan spatialJoins(Plan input, List<JoinEdge> edges) {
    Plan joined = input;
    for (JoinEdge edge : edges) {
      joined = new SpatialJoin(joined, edge);
    }
    return joined;
  }

  public static Plan append(Plan input, List<Expr> expressions) {
    return project(input, concat(columns(input), expressions));
  }

  /** Appends each row's number within its partition, from 1. */
  public static Plan numbered(Plan input, List<Integer> partition, List<SortKey> order) {
    return numbered(input, partition, order, List.of());
  }

  /** The same, with the {@link Window#tieBreaks} that make the numbers repeatable. */
  public static Plan numbered(
      Plan input, List<Integer> partition, List<SortKey> order, List<SortKey> tieBreaks) {
    return new Window(
        input,
        partition,
        order,
        tieBreaks,
        List.of(new WindowCall(call("row_number", Type.BIGINT))));
  }

  /** Keeps any one of the rows that have the same value in a column. */
  public static Plan onePerKey(Plan rows, int key) {
    return onePerKey(rows, key, List.of());
  }

  /** Keeps the first of them by this order, which is total or empty. */
  public static Plan onePerKey(Plan rows, int key, List<SortKey> order) {
    Plan numbered = numbered(rows, List.of(key), List.of(), order);
    return new Project(
        filter(numbered, Expressions.call("=", lastColumn(numbered), bigint(1))), columns(rows));
  }

  public static AggregateCall call(String function, Type type, Integer... arguments) {
    return new AggregateCall(function, List.of(arguments), false, -1, List.of(), type);
  }

  public static List<Integer> shift(List<Integer> columns, int by) {
    return columns.stream().map(column -> column + by).toList();
  }

  public static AggregateCall shift(AggregateCall call, int by) {
    return call.renumber(column -> column + by);
  }

  public static List<SortKey> shiftOrder(List<SortKey> order, int by) {
    return order.stream().map(key -> key.on(key.column() + by)).toList();
  }

  /** The value of a column that is plainly a constant; otherwise null. */
  public static Object constantAt(Plan plan, int column) {
    return switch (plan) {
      case Project(Plan input, List<Expr> columns) ->
          switch (columns.get(column)) {
            case Expr.Constant constant -> constant.value();
            case Expr.Input below -> constantAt(input, below.index());
            default -> null;
          };
      case Window _, Filter _, Sort _, GroupLimit _, Shuffle _, Fence _
          when column < width(plan.inputs().getFirst()) ->
          constantAt(plan.inputs().getFirst(), column);
      default -> null;
    };
  }

  public static Expr bigint(long value) {
    return new Expr.Constant(value, Type.BIGINT);
  }

  /** One row for each SRID that the shapes have, leaving out those that are NULL or empty. */
  public static Plan distinctSrids(Plan rows, Expr shape) {
    return distinctSrids(rows, shape, List.of());
  }

  /** The same, each with the values of some keys that it occurs with. */
  public static Plan distinctSrids(Plan rows, Expr shape, List<Expr> keys) {
    List<Integer> all = IntStream.rangeClosed(0, keys.size()).boxed().toList();
    return new Aggregate(srids(rows, shape, keys), all, List.of());
  }

  /** The SRID and then the keys, of each row whose shape is neither NULL nor empty. */
  public static Plan srids(Plan rows, Expr shape, List<Expr> keys) {
    List<Expr> columns = new ArrayList<>(keys);
    columns.addFirst(Expressions.call("srid_unless_empty", shape));
    Expr srid = new Expr.Input(0, Type.INTEGER);
    return new Filter(new Project(rows, columns), Expressions.call("=", srid, srid));
  }

  /** The expression, over the input of a projection instead of its output. */
  public static Expr through(List<Expr> projection, Expr expression) {
    return PlanLimits.checked(expression.substitute(input -> projection.get(input.index())));
  }

  public static BitSet inputs(List<Expr> expressions) {
    BitSet inputs = new BitSet();
    expressions.forEach(expression -> inputs.or(expression.inputs()));
    return inputs;
  }

  public static boolean readsOnly(Expr expression, BitSet columns) {
    BitSet others = expression.inputs();
    others.andNot(columns);
    return others.isEmpty();
  }

  public static BitSet range(int from, int to) {
    BitSet columns = new BitSet();
    columns.set(from, to);
    return columns;
  }

  /** Removes the conditions that pass a test, and returns them. */
  public static List<Expr> extract(List<Expr> conditions, Predicate<Expr> test) {
    List<Expr> extracted = conditions.stream().filter(test).toList();
    conditions.removeIf(test);
    return extracted;
  }

  public static BitSet union(BitSet some, BitSet others) {
    BitSet both = (BitSet) some.clone();
    both.or(others);
    return both;
  }

  /** A logical plan, with each expression of each of its operators rewritten. */
  public static Plan mapExpressions(Plan plan, UnaryOperator<Expr> rewrite) {
    Plan step = plan.mapInputs(input -> mapExpressions(input, rewrite));
    return switch (step) {
      case Filter(Plan input, Expr condition) -> new Filter(input, rewrite.apply(condition));
      case Project(Plan input, List<Expr> values) ->
          new Project(input, values.stream().map(rewrite).toList());
      case Join join ->
          new Join(join.kind(), join.left(), join.right(), rewrite.apply(join.condition()));
      case NearestJoin join -> join.over(join.left(), rewrite);
      default -> step;
    };
  }
}
