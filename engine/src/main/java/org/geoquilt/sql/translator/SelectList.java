package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Sort;
import org.geoquilt.sql.tree.CallMeaning;

/**
 * Translates a projection in PostgreSQL's stages: window functions, then set-returning functions,
 * then all else.
 */
record SelectList(ExpressionTranslator expressions, List<RexNode> items, boolean ordered) {
  /**
   * With its input translated, and nothing computed yet. Rows draw numbers in their logical order.
   */
  static SelectList over(RelationTranslator relations, LogicalProject project, boolean ordered) {
    List<RexNode> items = project.getProjects();
    boolean windowsSeeOrder =
        !OpaqueCalls.find(items, WindowTranslator::isOrderSensitive).isEmpty();
    // Programs such as QGIS number a query's rows, and ask for them by number later.
    OrderedPlan input =
        relations
            .repeatableIf(windowsSeeOrder)
            .typed(project.getInput(), ordered || windowsSeeOrder);
    if (relations.captured().isEmpty()
        && callsSequences(project)
        && relations.bindings().mayFollowPlaces(input.plan())) {
      OrderedPlan keyed = relations.discreetly().typed(project.getInput(), true);
      input =
          keyed.order().isEmpty()
              ? keyed
              : keyed.with(new Sort(keyed.plan(), keyed.order(), Long.MAX_VALUE));
    }
    return new SelectList(
        new ExpressionTranslator(relations.at(project), RowScope.over(input, relations.captured())),
        items,
        ordered);
  }

  static boolean callsSequences(RelNode node) {
    return node instanceof LogicalProject list
        && !OpaqueCalls.find(
                list.getProjects(),
                meaning ->
                    meaning instanceof CallMeaning.Function call
                        && SequenceCalls.isFunction(call.name()))
            .isEmpty();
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
    if (!OpaqueCalls.find(items, SetFunctionTranslator::isOne).isEmpty()) {
      addWindows();
      new SetFunctionTranslator(expressions, ordered).addAll(items);
    }
    RowScope row = expressions.row();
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
    return Expressions.call(
        "or",
        conditions.stream().map(item -> expressions.guardingCondition(items.get(item))).toList());
  }

  /** Window functions see the rows before any are repeated or dropped. */
  void addWindows() {
    OpaqueCalls.find(items, CallMeaning.Windowed.class::isInstance)
        .forEach(window -> expressions.row().remember(window, expressions.translate(window)));
  }

  /** Computes an item now, and returns the position of its column in the row. */
  int add(int item) {
    RowScope row = expressions.row();
    Expr column = row.computed(expressions.translate(items.get(item)));
    row.remember(items.get(item), column);
    return row.column(column);
  }
}
