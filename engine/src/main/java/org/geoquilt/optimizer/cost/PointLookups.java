package org.geoquilt.optimizer.cost;

import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.FewRows;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;

/**
 * Recognises the plans that only find a few rows by their ids, as a correction does. They go to
 * every worker but cost each next to nothing, so they are scheduled like a map's window.
 */
public final class PointLookups {

  private static final Set<String> EQUALITIES = Set.of("=", "in", "in_array");
  private static final int MOST_ROWS = 100;

  private PointLookups() {}

  public static boolean isOne(Plan plan, Snapshot snapshot) {
    return switch (plan) {
      case Scan scan ->
          scan.filter().conjuncts().stream().anyMatch(term -> picksFewRows(scan, term, snapshot));
      case Project _, Filter _, Sort _, Limit _, Gather _, FewRows _ ->
          isOne(plan.inputs().getFirst(), snapshot);
      default -> false;
    };
  }

  private static boolean picksFewRows(Scan scan, Expr term, Snapshot snapshot) {
    return term instanceof Expr.Call(String function, List<Expr> arguments, _)
        && EQUALITIES.contains(function)
        && arguments.stream().filter(each -> !(each instanceof Expr.Constant)).count() == 1
        && new CardinalityEstimator(snapshot)
                .rows(new Scan(scan.table(), scan.name(), scan.columns(), scan.types(), term))
            <= MOST_ROWS;
  }
}
