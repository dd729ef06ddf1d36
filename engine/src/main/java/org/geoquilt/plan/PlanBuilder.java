package org.geoquilt.plan;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/** Builds plan nodes, leaving out those that would do nothing. */
public final class PlanBuilder {
  private PlanBuilder() {}

  public static Plan filter(Plan input, List<Expr> conditions) {
    Expr condition = Expr.and(conditions);
    return condition.equals(Expr.TRUE) ? input : new Filter(input, condition);
  }

  public static Plan project(Plan input, List<Expr> expressions) {
    return expressions.equals(columns(input.types(), 0)) ? input : new Project(input, expressions);
  }

  /** References to columns of these types, numbered from {@code first}. */
  public static List<Expr> columns(List<Type> types, int first) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(column -> new Expr.Input(first + column, types.get(column)))
        .toList();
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
}
