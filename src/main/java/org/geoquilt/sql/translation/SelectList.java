package org.geoquilt.sql.translation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.sql.syntax.Meaning;

/**
 * Translates a projection in PostgreSQL's stages: window functions, then set-returning functions,
 * then all else.
 */
record SelectList(Expressions expressions, List<RexNode> items, boolean ordered) {
  /** With its input translated, and nothing computed yet. */
  static SelectList over(Relations relations, LogicalProject project, boolean ordered) {
    List<RexNode> items = project.getProjects();
    boolean windowsSeeOrder = !Calls.find(items, Windows::isOrderSensitive).isEmpty();
    OrderedPlan input = relations.typed(project.getInput(), ordered || windowsSeeOrder);
    return new SelectList(
        new Expressions(relations, Row.over(input, relations.captured())), items, ordered);
  }

  OrderedPlan translate() {
    return translate(Map.of());
  }

  /**
   * The projection, in which some items are wanted only of some rows.
   *
   * @param guards for such an item, the items of which one is true in each of those rows
   */
  OrderedPlan translate(Map<Integer, Set<Integer>> guards) {
    if (!Calls.find(items, SetFunctions::isOne).isEmpty()) {
      addWindows();
      new SetFunctions(expressions, ordered).addAll(items);
    }
    Row row = expressions.row();
    guards.values().stream()
        .flatMap(Set::stream)
        .distinct()
        .forEach(
            item -> row.remember(items.get(item), expressions.guardingCondition(items.get(item))));
    List<Expr> values = new ArrayList<>();
    for (RexNode item : items) {
      Set<Integer> conditions = guards.get(values.size());
      values.add(
          conditions == null
              ? expressions.translate(item)
              : expressions.onlyIf(anyOf(conditions), item));
    }
    return OrderedPlan.project(row.plan(), values, ordered ? row.order() : List.of());
  }

  private Expr anyOf(Set<Integer> conditions) {
    return Functions.call(
        "or",
        conditions.stream().map(item -> expressions.guardingCondition(items.get(item))).toList());
  }

  /** Window functions see the rows before any are repeated or dropped. */
  void addWindows() {
    Calls.find(items, Meaning.Windowed.class::isInstance)
        .forEach(window -> expressions.row().remember(window, expressions.translate(window)));
  }

  /** Computes an item now, and returns the position of its column in the row. */
  int add(int item) {
    Row row = expressions.row();
    Expr column = row.computed(expressions.translate(items.get(item)));
    row.remember(items.get(item), column);
    return row.column(column);
  }
}
