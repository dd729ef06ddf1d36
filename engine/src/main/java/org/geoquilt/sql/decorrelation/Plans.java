package org.geoquilt.sql.decorrelation;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Functions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowCall;
import org.geoquilt.runtime.Checkpoint;

/** Small pieces of logical plans. */
public final class Plans {
  private Plans() {}

  public static List<Expr> columns(Plan plan) {
    List<Type> types = plan.types();
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(i -> new Expr.Input(i, types.get(i)))
        .toList();
  }

  public static Expr lastColumn(Plan plan) {
    return columns(plan).getLast();
  }

  public static int width(Plan plan) {
    return plan.types().size();
  }

  public static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }

  public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    List<T> both = new ArrayList<>(first);
    both.addAll(second);
    return List.copyOf(both);
  }

  public static Plan filter(Plan input, Expr condition) {
    return condition.equals(Expr.TRUE) ? input : new Filter(input, condition);
  }

  public static Plan project(Plan input, List<Expr> expressions) {
    return expressions.equals(columns(input)) ? input : new Project(input, expressions);
  }

  public static Plan append(Plan input, List<Expr> expressions) {
    return project(input, concat(columns(input), expressions));
  }

  /** Appends each row's number within its partition, from 1. */
  public static Plan numbered(Plan input, List<Integer> partition, List<SortKey> order) {
    return new Window(
        input, partition, order, List.of(new WindowCall(call("row_number", Type.BIGINT))));
  }

  public static AggregateCall call(String function, Type type, Integer... arguments) {
    return new AggregateCall(function, List.of(arguments), false, -1, List.of(), type);
  }

  static List<Integer> shift(List<Integer> columns, int by) {
    return columns.stream().map(column -> column + by).toList();
  }

  static AggregateCall shift(AggregateCall call, int by) {
    return new AggregateCall(
        call.function(),
        shift(call.arguments(), by),
        call.distinct(),
        call.filter() < 0 ? -1 : call.filter() + by,
        shiftOrder(call.order(), by),
        call.type());
  }

  public static List<SortKey> shiftOrder(List<SortKey> order, int by) {
    return order.stream().map(key -> key.on(key.column() + by)).toList();
  }

  public static Expr bigint(long value) {
    return new Expr.Constant(value, Type.BIGINT);
  }

  /** The parts of an expression, itself included. */
  public static Stream<Expr> parts(Expr expression) {
    return expression instanceof Expr.Call call
        ? Stream.concat(Stream.of(call), call.arguments().stream().flatMap(Plans::parts))
        : Stream.of(expression);
  }

  /** The expressions in all the operators of a plan that this package may be given. */
  public static Stream<Expr> expressions(Plan plan) {
    Checkpoint.pass();
    return Stream.concat(
        Determinism.expressions(plan).stream(), plan.inputs().stream().flatMap(Plans::expressions));
  }

  /**
   * Whether an expression over a plan can fail, also once the plan's projections are merged into
   * it.
   */
  public static boolean mayFail(Plan plan, Expr expression) {
    return Functions.mayFail(expression)
        || (expression instanceof Expr.Input input
            && input.index() >= 0
            && mayFail(plan, input.index()))
        || (expression instanceof Expr.Call call
            && call.arguments().stream().anyMatch(argument -> mayFail(plan, argument)));
  }

  private static boolean mayFail(Plan plan, int column) {
    return switch (plan) {
      case Project project -> mayFail(project.input(), project.expressions().get(column));
      case Filter filter -> mayFail(filter.input(), column);
      case Join join ->
          column < width(join.left())
              ? mayFail(join.left(), column)
              : mayFail(join.right(), column - width(join.left()));
      default -> false;
    };
  }
}
