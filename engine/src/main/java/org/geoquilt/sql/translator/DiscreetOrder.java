package org.geoquilt.sql.translator;

import java.util.Comparator;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;

/**
 * An order that tells nothing of hidden places. The logical order will do as far as it goes by row
 * ids, or by what ORDER BY asks for. But a window's partitions and a grouping's plain keys may be
 * hidden columns that hold places. From such a key on, rows are ordered by what they show.
 */
final class DiscreetOrder {
  private DiscreetOrder() {}

  /** The rows are those of the query, with its logical order. */
  static List<SortKey> of(OrderedPlan rows, RelNode query, Bindings bindings) {
    List<SortKey> order = rows.order();
    List<Type> types = rows.plan().types();
    for (int at = promisedKeys(query, bindings); at < order.size(); at++) {
      int column = order.get(at).column();
      if (types.get(column).hasPlace()
          || (column >= rows.width() && !types.get(column).isInteger())) {
        return PlanBuilder.concat(order.subList(0, at), SortKey.ascending(shownColumns(rows)));
      }
    }
    return order;
  }

  private static int promisedKeys(RelNode query, Bindings bindings) {
    if (query instanceof LogicalProject list && list.getInput() instanceof LogicalSort sort) {
      return promisedKeys(sort, bindings);
    }
    RelNode unsorted = query instanceof LogicalSort sort ? sort.getInput() : query;
    if (OrderPromise.of(unsorted, bindings) != OrderPromise.NONE) {
      return Integer.MAX_VALUE;
    }
    return query instanceof LogicalSort sort ? sort.getCollation().getFieldCollations().size() : 0;
  }

  /**
   * Shapes come last, since a column's grant may hide them. Sequences are called after the sort.
   */
  private static List<Integer> shownColumns(OrderedPlan rows) {
    return PlanBuilder.positions(0, rows.width()).stream()
        .filter(column -> !callsSequence(rows.plan(), column))
        .sorted(Comparator.comparing(column -> rows.plan().types().get(column).hasPlace()))
        .toList();
  }

  private static boolean callsSequence(Plan rows, int column) {
    return rows instanceof Project(Plan source, List<Expr> items)
        && Determinism.callsSequences(new Project(source, List.of(items.get(column))));
  }
}
