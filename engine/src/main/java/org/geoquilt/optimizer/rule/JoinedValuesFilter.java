package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.runtime.Checkpoint;

/**
 * Semi-join reduction by a list of values: where a table is joined to a few constant rows by an id,
 * its scan gets the condition {@code id IN (those values)}, which a key index can answer. This
 * serves {@code UPDATE ... FROM (VALUES ...)}, MERGE, upserts and the checks of unique keys.
 */
public final class JoinedValuesFilter {
  private static final int MOST_VALUES = 4096;

  private JoinedValuesFilter() {}

  /** Rewrites a plan whose predicates have been pushed down, as they are in the result. */
  public static Plan apply(Plan plan) {
    Checkpoint.pass();
    Plan rewritten = plan.mapInputs(JoinedValuesFilter::apply);
    if (!(rewritten instanceof Join join)) {
      return rewritten;
    }
    int width = PlanBuilder.width(join.left());
    Plan left = join.left();
    Plan right = join.right();
    for (Expr condition : join.condition().conjuncts()) {
      if (condition instanceof Expr.Call(String function, List<Expr> operands, _)
          && function.equals("=")
          && operands.getFirst().type().isUsedForIds()
          && TransitiveFilters.compareAlike(operands.getFirst().type(), operands.getLast().type())
          && Casts.withoutIdleCasts(operands.getFirst()) instanceof Expr.Input first
          && Casts.withoutIdleCasts(operands.getLast()) instanceof Expr.Input last
          && (first.index() < width) != (last.index() < width)) {
        List<Expr> ordered = first.index() < width ? operands : operands.reversed();
        Expr leftKey = ordered.getFirst();
        Expr rightKey = ordered.getLast().renumber(column -> column - width);
        if (join.kind().dropsUnmatchedLeft()) {
          left = reduce(left, leftKey, join.right(), rightKey);
        }
        if (join.kind().dropsUnmatchedRight()) {
          right = reduce(right, rightKey, join.left(), leftKey);
        }
      }
    }
    return new Join(join.kind(), left, right, join.condition());
  }

  private static Plan reduce(Plan table, Expr key, Plan other, Expr otherKey) {
    Set<Object> values = new LinkedHashSet<>();
    if (!isOneTable(table) || !collectValues(other, otherKey, values)) {
      return table;
    }
    List<Expr> operands = new ArrayList<>(List.of(key));
    values.remove(null);
    values.forEach(value -> operands.add(new Expr.Constant(value, otherKey.type())));
    return values.isEmpty()
        ? table
        : PredicatePushdown.apply(PlanBuilder.filter(table, Expressions.call("in", operands)));
  }

  private static boolean isOneTable(Plan plan) {
    return plan instanceof Scan || (plan instanceof Project(Plan input, _) && isOneTable(input));
  }

  /** Adds every value that an expression can have, and returns whether they are known and few. */
  private static boolean collectValues(Plan plan, Expr expression, Set<Object> values) {
    if (expression instanceof Expr.Constant constant) {
      values.add(constant.value());
      return values.size() <= MOST_VALUES;
    }
    if (!(Casts.withoutIdleCasts(expression) instanceof Expr.Input column)) {
      return false;
    }
    return switch (plan) {
      case Values(_, Batch rows) when values.size() + rows.size() <= MOST_VALUES -> {
        for (int row = 0; row < rows.size(); row++) {
          values.add(rows.column(column.index()).get(row));
        }
        yield true;
      }
      case Project(Plan input, List<Expr> columns) ->
          collectValues(input, columns.get(column.index()), values);
      case Filter _, Union _ ->
          plan.inputs().stream().allMatch(input -> collectValues(input, column, values));
      default -> false;
    };
  }
}
