package org.geoquilt.sql.translator;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.TableName;

/**
 * Derivation of the order property: whether PostgreSQL's users rely on the order of a relation's
 * rows, and what keeping it takes. ORDER BY, VALUES and set-returning functions give such an order.
 * Projections, filters, UNION ALL, and lateral and left joins pass it on.
 */
enum OrderPromise {
  /** The rows may come in any order. */
  NONE,
  /** They must be sorted by their {@link OrderedPlan logical order}, since a join lies between. */
  NEEDS_SORT,
  /** They come in order by themselves. */
  KEPT;

  static OrderPromise of(RelNode node, Bindings bindings) {
    return switch (node) {
      case LogicalValues _ -> KEPT;
      case TableScan scan -> ofTable(RelationTranslator.nameOf(scan), bindings);
      case LogicalSort sort ->
          sort.getCollation().getFieldCollations().isEmpty() ? of(sort.getInput(), bindings) : KEPT;
      case LogicalProject _, LogicalFilter _ -> of(node.getInput(0), bindings).atMost(ofStep(node));
      case LogicalUnion union when union.all ->
          of(union.getInput(0), bindings).atMost(of(union.getInput(1), bindings));
      case LogicalJoin join -> of(join.getLeft(), bindings).atMost(ofJoin(join));
      default -> NONE;
    };
  }

  private static OrderPromise ofTable(TableName table, Bindings bindings) {
    return bindings
        .view(table)
        .map(view -> of(view.root(), view.bindings()))
        .orElseGet(() -> bindings.isComputed(table) ? KEPT : NONE);
  }

  /** What a projection or a filter does to an order. A subquery is a join, and a window a sort. */
  private static OrderPromise ofStep(RelNode step) {
    List<RexNode> nodes =
        step instanceof LogicalProject project
            ? project.getProjects()
            : List.of(((LogicalFilter) step).getCondition());
    if (!OpaqueCalls.find(nodes, WindowTranslator::sortsRows).isEmpty()) {
      return NONE;
    }
    return nodes.stream().anyMatch(OpaqueCalls::hasSubquery) ? NEEDS_SORT : KEPT;
  }

  private static OrderPromise ofJoin(LogicalJoin join) {
    if (join.getJoinType() == JoinRelType.LEFT) {
      return NEEDS_SORT;
    } else if (!JoinTranslator.isCorrelated(join)) {
      return NONE;
    }
    return isRowWise(join.getRight()) && !OpaqueCalls.hasSubquery(join.getCondition())
        ? KEPT
        : NEEDS_SORT;
  }

  /** Whether a lateral side, such as a function, is computed from the left row alone. */
  private static boolean isRowWise(RelNode node) {
    return switch (node) {
      case LogicalValues _ -> true;
      case LogicalProject project when ValuesTranslator.isOne(project) || hasOwnRows(project) ->
          false;
      case LogicalProject _, LogicalFilter _ -> ofStep(node) == KEPT && isRowWise(node.getInput(0));
      default -> false;
    };
  }

  /** A function that reads nothing of the left row becomes a relation, and is joined like any. */
  private static boolean hasOwnRows(LogicalProject project) {
    return OpaqueCalls.find(project.getProjects(), SetFunctionTranslator::isOne).stream()
        .filter(call -> !OpaqueCalls.isFunction(call, CallMeaning.ORDINALITY))
        .anyMatch(call -> OpaqueCalls.count(call, CallMeaning.Captured.class::isInstance) == 0);
  }

  private OrderPromise atMost(OrderPromise other) {
    return compareTo(other) < 0 ? this : other;
  }
}
