package org.geoquilt.session.dml;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;

/**
 * Tells whether a statement names its rows by a key, and so means the same rows on any snapshot.
 */
final class KeyedRows {
  private static final Set<String> EQUALITIES = Set.of("=", "in", "in_array");

  private KeyedRows() {}

  /** Whether the plan reads only the table, and gives constants for all the columns of a key. */
  static boolean areSelectedBy(Plan plan, Table table) {
    if (plan instanceof Project project) {
      return areSelectedBy(project.input(), table);
    }
    if (!(plan instanceof Filter(Scan scan, Expr condition)) || scan.table() != table.id()) {
      return false;
    }
    Set<Integer> fixed = new HashSet<>();
    for (Expr term : condition.conjuncts()) {
      if (term instanceof Expr.Call(String function, List<Expr> operands, _)
          && EQUALITIES.contains(function)
          && Casts.withoutIdleCasts(operands.getFirst()) instanceof Expr.Input column
          && operands.stream().skip(1).allMatch(Expr.Constant.class::isInstance)) {
        fixed.add(scan.columns().get(column.index()));
      }
    }
    return table.rules(TableRule.Key.class).stream()
        .anyMatch(key -> fixed.containsAll(Column.positions(table.columns(), key.columns())));
  }
}
