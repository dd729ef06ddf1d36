package org.geoquilt.sql.translator;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PlanLimits;

/**
 * View expansion: a view's query, which is translated where it is used, with no name of that
 * statement in scope.
 *
 * @param types those of its columns when it was created
 */
public record ViewQuery(String name, RelNode root, Bindings bindings, List<Type> types) {
  /** Its rows, in the order that it promises. */
  public Plan result() {
    Plan rows = SessionZone.withUtcLiterals(() -> new RelationTranslator(bindings).result(root));
    return checked(OrderedPlan.unordered(rows), List.of()).plan();
  }

  /** Its rows as a table's. In place of an id, each has a constant that shows that it is there. */
  OrderedPlan asTable(boolean repeatable, boolean ordered) {
    return checked(
        SessionZone.withUtcLiterals(
            () -> new RelationTranslator(bindings, List.of(), repeatable).typed(root, ordered)),
        List.of(PlanBuilder.bigint(0)));
  }

  private OrderedPlan checked(OrderedPlan rows, List<Expr> more) {
    // A query of no columns has a hidden one.
    List<Expr> columns = types.isEmpty() ? List.of() : rows.columns();
    if (!fits(columns.stream().map(Expr::type).toList(), types)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "the columns of view \"" + name + "\" have changed",
          "Drop it and create it again.",
          null);
    }
    List<Expr> typed =
        IntStream.range(0, types.size())
            .mapToObj(i -> Expressions.cast(columns.get(i), types.get(i)))
            .toList();
    return OrderedPlan.project(
        PlanLimits.checked(rows.plan()), PlanBuilder.concat(typed, more), rows.order());
  }

  /**
   * Whether a query's columns can be assigned to a view's. They need not be the same, since an
   * earlier release may have given the query other types.
   */
  public static boolean fits(List<Type> given, List<Type> stored) {
    return given.size() == stored.size()
        && IntStream.range(0, given.size())
            .allMatch(i -> Casts.allows(given.get(i), stored.get(i), Casts.Context.ASSIGNMENT));
  }
}
