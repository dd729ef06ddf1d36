package org.geoquilt.optimizer.holistic;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.ProjectionChain;

/**
 * A grouping, and all that is done with its rows before anything else sees them.
 *
 * @param condition its HAVING, over the grouping's columns
 * @param columns its select list, likewise
 */
record AggregateUses(Aggregate grouping, Expr condition, List<Expr> columns) {
  static Optional<AggregateUses> of(Plan plan) {
    Plan source = plan;
    while (source instanceof Project || source instanceof Filter) {
      if (!Determinism.canMerge(source)) {
        return Optional.empty();
      }
      source = source.inputs().getFirst();
    }
    if (!(source instanceof Aggregate grouping)
        || grouping.calls().stream().noneMatch(AggregateUses::gathersShapes)) {
      return Optional.empty();
    }
    ProjectionChain above = ProjectionChain.of(plan);
    if (!(above.input() instanceof Filter filter)) {
      return Optional.of(new AggregateUses(grouping, Expr.TRUE, above.columns()));
    }
    return filter.input() instanceof Aggregate
        ? Optional.of(new AggregateUses(grouping, filter.condition(), above.columns()))
        : Optional.empty();
  }

  private static boolean gathersShapes(AggregateCall call) {
    return call.function().equals("st_collect") || call.function().equals("st_union");
  }

  /** The column of a call's result. */
  Expr.Input result(int call) {
    return new Expr.Input(grouping.keys().size() + call, grouping.calls().get(call).type());
  }

  /**
   * The outermost expressions that pass a test, if a call's result is read only inside them;
   * otherwise none.
   */
  List<Expr> readersOf(int call, Predicate<Expr> test) {
    Set<Expr> readers = new LinkedHashSet<>();
    return PlanBuilder.concat(columns, List.of(condition)).stream()
            .allMatch(use -> findReaders(use, result(call), test, readers))
        ? List.copyOf(readers)
        : List.of();
  }

  private static boolean findReaders(
      Expr use, Expr.Input result, Predicate<Expr> test, Set<Expr> readers) {
    if (!use.inputs().get(result.index())) {
      return true;
    } else if (test.test(use)) {
      readers.add(use);
      return true;
    }
    return use instanceof Expr.Call call
        && call.arguments().stream().allMatch(each -> findReaders(each, result, test, readers));
  }

  /** The same steps over other rows, with some of their expressions replaced. */
  Plan over(Plan rows, Map<Expr, Expr> replacements) {
    return PlanBuilder.project(
        PlanBuilder.filter(rows, replace(condition, replacements)),
        columns.stream().map(column -> replace(column, replacements)).toList());
  }

  static Expr replace(Expr expression, Map<Expr, Expr> replacements) {
    if (replacements.containsKey(expression)) {
      return replacements.get(expression);
    }
    return expression instanceof Expr.Call(String function, List<Expr> arguments, Type type)
        ? new Expr.Call(
            function, arguments.stream().map(each -> replace(each, replacements)).toList(), type)
        : expression;
  }
}
