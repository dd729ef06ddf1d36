package org.geoquilt.join.planning;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.data.Type;
import org.geoquilt.expression.Expr;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sizes;

/** Builds plan nodes, leaving out those that would do nothing. */
final class Plans {
  private Plans() {}

  static Plan filter(Plan input, List<Expr> conditions) {
    Expr condition = Expr.and(conditions);
    return condition.equals(Expr.TRUE) ? input : new Filter(input, condition);
  }

  static Plan project(Plan input, List<Expr> expressions) {
    return expressions.equals(columns(input.types(), 0)) ? input : new Project(input, expressions);
  }

  /** References to columns of these types, numbered from {@code first}. */
  static List<Expr> columns(List<Type> types, int first) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(column -> new Expr.Input(first + column, types.get(column)))
        .toList();
  }

  /** The expression, over the input of a projection instead of its output. */
  static Expr through(List<Expr> projection, Expr expression) {
    return Sizes.checked(expression.substitute(input -> projection.get(input.index())));
  }

  static BitSet inputs(List<Expr> expressions) {
    BitSet inputs = new BitSet();
    expressions.forEach(expression -> inputs.or(expression.inputs()));
    return inputs;
  }

  static boolean readsOnly(Expr expression, BitSet columns) {
    BitSet others = expression.inputs();
    others.andNot(columns);
    return others.isEmpty();
  }

  static BitSet range(int from, int to) {
    BitSet columns = new BitSet();
    columns.set(from, to);
    return columns;
  }

  /** Removes the conditions that pass a test, and returns them. */
  static List<Expr> extract(List<Expr> conditions, Predicate<Expr> test) {
    List<Expr> extracted = conditions.stream().filter(test).toList();
    conditions.removeIf(test);
    return extracted;
  }

  static BitSet union(BitSet some, BitSet others) {
    BitSet both = (BitSet) some.clone();
    both.or(others);
    return both;
  }
}
