package org.geoquilt.session.statement;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;

/**
 * The rows of a join's first table, with whose ids the order of loading begins.
 *
 * @param id the column of their ids
 * @param joining gives the whole join, with other rows in their place
 */
record FirstTable(Plan rows, int id, UnaryOperator<Plan> joining) {
  /**
   * Follows a column down to the highest plan without a join, which has any policy within it. It
   * returns nothing unless the column holds row ids.
   */
  static Optional<FirstTable> of(Plan plan, int column) {
    if (plan instanceof Scan scan) {
      return Optional.of(new FirstTable(scan, column, rows -> rows))
          .filter(_ -> scan.columns().get(column) == Scan.ROW_ID);
    }
    return columnBelow(plan, column)
        .flatMap(below -> of(plan.inputs().getFirst(), below))
        .map(
            table ->
                hasJoin(plan)
                    ? new FirstTable(
                        table.rows(), table.id(), rows -> over(plan, table.joining().apply(rows)))
                    : new FirstTable(plan, column, rows -> rows));
  }

  /**
   * Returns the first table of a whole result, whose {@code joining} sorts it too. It returns
   * nothing unless the result's order begins with row ids.
   */
  static Optional<FirstTable> ofSorted(Plan plan) {
    Optional<FirstTable> below =
        switch (plan) {
          case Project(Plan input, _) -> ofSorted(input);
          case Sort(Plan rows, List<SortKey> keys, long limit)
              when limit == Long.MAX_VALUE && !keys.isEmpty() && !keys.getFirst().descending() ->
              of(rows, keys.getFirst().column());
          default -> Optional.empty();
        };
    return below.map(
        table ->
            new FirstTable(
                table.rows(),
                table.id(),
                rows -> plan.mapInputs(_ -> table.joining().apply(rows))));
  }

  /** Returns the join of those rows whose ids lie in [from, to). */
  Plan joiningIds(long from, long to) {
    Expr column = PlanBuilder.columns(rows).get(id);
    Plan later = new Filter(rows, Expressions.call(">=", column, PlanBuilder.bigint(from)));
    return joining.apply(new Filter(later, Expressions.call("<", column, PlanBuilder.bigint(to))));
  }

  /** Only operators that treat each row of their first input by itself pass a column on. */
  private static Optional<Integer> columnBelow(Plan plan, int column) {
    if (plan instanceof Project list) {
      return list.expressions().get(column) instanceof Expr.Input below
          ? Optional.of(below.index())
          : Optional.empty();
    }
    boolean isRowWise =
        switch (plan) {
          case Filter _, Generate _, NearestJoin _ -> true;
          case Join join -> join.kind() != JoinKind.RIGHT && join.kind() != JoinKind.FULL;
          case Fence fence -> !fence.secures() || !hasJoin(fence);
          case Sort sort -> sort.limit() == Long.MAX_VALUE;
          default -> false;
        };
    return Optional.of(column)
        .filter(_ -> isRowWise && column < PlanBuilder.width(plan.inputs().getFirst()));
  }

  private static Plan over(Plan operator, Plan firstInput) {
    return switch (operator) {
      case Join join -> new Join(join.kind(), firstInput, join.right(), join.condition());
      case NearestJoin join ->
          new NearestJoin(
              join.kind(),
              firstInput,
              join.right(),
              join.condition(),
              join.distance(),
              join.tieBreaks(),
              join.count());
      default -> operator.mapInputs(_ -> firstInput);
    };
  }

  static boolean hasJoin(Plan plan) {
    return plan instanceof Join
        || plan instanceof NearestJoin
        || plan.inputs().stream().anyMatch(FirstTable::hasJoin);
  }
}
