package org.geoquilt.sql.translator;

import com.google.common.collect.ImmutableSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SortKey;
import org.geoquilt.sql.decorrelation.Correlation;
import org.geoquilt.sql.decorrelation.LateralDecorrelator;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.OpaqueOperator;

/** Translates joins. One with a subquery in its ON is treated as lateral. */
record JoinTranslator(RelationTranslator relations, LogicalJoin node) {
  private static final String CLAUSE = "JOIN/ON";

  /** Whether the right side reads the left. */
  static boolean isCorrelated(LogicalJoin join) {
    return !readByRight(join).isEmpty();
  }

  /** Takes the terms that can be asked before a lateral join, and returns the join with them. */
  static RelNode filteringLeft(LogicalJoin join, List<RexNode> terms) {
    if (!leadsToLateral(join)) {
      return join;
    }
    RelNode left = join.getLeft();
    int width = left.getRowType().getFieldCount();
    List<RexNode> early =
        terms.stream()
            .filter(
                term ->
                    RelOptUtil.InputFinder.bits(term).length() <= width
                        && !RecheckMarks.isMark(term)
                        && OpaqueCalls.count(term, JoinTranslator::waitsForJoin) == 0)
            .toList();
    terms.removeAll(early);
    return early.isEmpty()
        ? join
        : join.copy(
            join.getTraitSet(), List.of(filter(left, conjunction(early, join)), join.getRight()));
  }

  /** Threads share the algebra, so this avoids {@code create}, which fills Calcite's caches. */
  static RelNode filter(RelNode input, RexNode condition) {
    return new LogicalFilter(
        input.getCluster(), input.getTraitSet(), input, condition, ImmutableSet.of());
  }

  static RexNode conjunction(List<RexNode> terms, RelNode owner) {
    if (terms.isEmpty()) {
      return owner.getCluster().getRexBuilder().makeLiteral(true);
    }
    OpaqueOperator.Scalar and = new OpaqueOperator.Scalar("and", new CallMeaning.Function("and"));
    return owner.getCluster().getRexBuilder().makeCall(terms.getFirst().getType(), and, terms);
  }

  private static boolean leadsToLateral(RelNode node) {
    return node instanceof LogicalJoin join
        && !join.getJoinType().generatesNullsOnLeft()
        && (isCorrelated(join) || leadsToLateral(join.getLeft()));
  }

  /** The type of a column of USING is not known before its join. */
  private static boolean waitsForJoin(CallMeaning meaning) {
    return meaning instanceof CallMeaning.Subquery
        || meaning instanceof CallMeaning.Merged
        || (meaning instanceof CallMeaning.Function function && function.isVolatile());
  }

  private static List<RexNode> readByRight(LogicalJoin join) {
    return isLateral(join)
        ? OpaqueCalls.operands(OpaqueCalls.operands(join.getCondition()).getLast())
        : List.of();
  }

  private static boolean isLateral(LogicalJoin join) {
    return OpaqueCalls.meaning(join.getCondition()) instanceof CallMeaning.Lateral;
  }

  OrderedPlan translate(boolean ordered) {
    Map<RexNode, Expr> keys = new LinkedHashMap<>();
    OrderedPlan left = withKeys(relations.typed(node.getLeft(), ordered), keys);
    // A lateral side numbers its correlation for itself; any other shares those of this query.
    List<Expr> read =
        isLateral(node)
            ? new ExpressionTranslator(relations, RowScope.over(left, relations.captured()))
                .translate(readByRight(node))
            : relations.captured();
    List<Expr> references = relations.correlation(read).references();
    OrderedPlan right =
        (isLateral(node)
                ? relations.capturing(references, readByRight(node))
                : relations.capturing(references))
            .typed(node.getRight(), ordered);
    boolean lateral =
        isCorrelated(node)
            || (kind() != JoinKind.INNER && hasOtherSubquery(keys))
            || (kind() == JoinKind.LEFT && LateralDecorrelator.projectsAfterJoin(right.plan()));
    Plan pairs = lateral ? lateral(left, right, read, keys) : plain(left, right, keys);
    List<SortKey> rightOrder =
        PlanBuilder.shiftOrder(right.order(), PlanBuilder.width(left.plan()));
    List<SortKey> order =
        ordered && rightLeads()
            ? PlanBuilder.concat(rightOrder, left.order())
            : PlanBuilder.concat(left.order(), rightOrder);
    return OrderedPlan.project(pairs, columns(left, right), order);
  }

  /**
   * Computes, for each left row, the sides of equalities in ON that have a subquery and read only
   * that row. They can then be keys of the join, as in PostgreSQL.
   *
   * @param keys gets the column that stands for each such side
   */
  private OrderedPlan withKeys(OrderedPlan left, Map<RexNode, Expr> keys) {
    if (isCorrelated(node) || relations.bindings().recheckMarks().isPresent()) {
      return left;
    }
    RowScope row = RowScope.over(left, relations.captured());
    for (RexNode term : OpaqueCalls.conjuncts(on())) {
      List<RexNode> sides =
          OpaqueCalls.isFunction(term, "=") ? OpaqueCalls.operands(term) : List.of();
      for (RexNode side : sides) {
        if (isScalarSubqueryOf(left, side)
            && sides.stream().anyMatch(each -> readsRight(left, each))) {
          keys.put(side, row.computed(new ExpressionTranslator(relations, row).translate(side)));
        }
      }
    }
    return keys.isEmpty() ? left : left.with(row.plan());
  }

  private static boolean isScalarSubqueryOf(OrderedPlan left, RexNode value) {
    return OpaqueCalls.meaning(value) instanceof CallMeaning.Subquery(CallMeaning.Use use, _, _)
        && use == CallMeaning.Use.SCALAR
        && !RelOptUtil.InputFinder.bits(value).isEmpty()
        && !readsRight(left, value);
  }

  private static boolean readsRight(OrderedPlan left, RexNode value) {
    return RelOptUtil.InputFinder.bits(value).length() > left.width();
  }

  private boolean hasOtherSubquery(Map<RexNode, Expr> keys) {
    return OpaqueCalls.find(List.of(on()), CallMeaning.Subquery.class::isInstance).stream()
        .anyMatch(subquery -> !keys.containsKey(subquery));
  }

  /** Whether the right side is the outer loop: it is the one that is kept, or that has an order. */
  private boolean rightLeads() {
    return kind() == JoinKind.RIGHT
        || (kind() == JoinKind.INNER
            && !isCorrelated(node)
            && relations.promise(node.getLeft()) == OrderPromise.NONE
            && relations.promise(node.getRight()) != OrderPromise.NONE);
  }

  private JoinKind kind() {
    return JoinKind.valueOf(node.getJoinType().name());
  }

  private RexNode on() {
    return on(node);
  }

  static RexNode on(LogicalJoin join) {
    return isLateral(join)
        ? OpaqueCalls.operands(join.getCondition()).getFirst()
        : join.getCondition();
  }

  /** Returns the condition that the join would have with another ON. */
  static RexNode withOn(LogicalJoin join, RexNode on) {
    return isLateral(join) && join.getCondition() instanceof RexCall lateral
        ? lateral.clone(lateral.getType(), List.of(on, lateral.getOperands().getLast()))
        : on;
  }

  /** The two relations' own columns, in a pair of their plans' rows. */
  private static List<Expr> columns(OrderedPlan left, OrderedPlan right) {
    int start = PlanBuilder.width(left.plan());
    return PlanBuilder.concat(
        left.columns(),
        right.columns().stream().map(column -> column.renumber(i -> start + i)).toList());
  }

  private Plan plain(OrderedPlan left, OrderedPlan right, Map<RexNode, Expr> keys) {
    Plan product = new Join(JoinKind.INNER, left.plan(), right.plan(), Expr.TRUE);
    RowScope row = new RowScope(product, columns(left, right), relations.captured(), List.of());
    ExpressionTranslator expressions = new ExpressionTranslator(relations, row);
    keys.forEach(row::remember);
    if (!hasOtherSubquery(keys)) {
      return new Join(kind(), left.plan(), right.plan(), expressions.condition(on(), CLAUSE));
    }
    new SubqueryTranslator(expressions).filter(OpaqueCalls.conjuncts(on()), CLAUSE);
    return row.plan();
  }

  /** ON becomes a filter of the right side, which captures whatever else that reads. */
  private Plan lateral(
      OrderedPlan left, OrderedPlan right, List<Expr> read, Map<RexNode, Expr> keys) {
    if (kind() != JoinKind.INNER && kind() != JoinKind.LEFT) {
      throw SqlException.unsupported(
          "a " + kind() + " JOIN that is lateral or has a subquery in ON");
    }
    int leftEnd = read.size() + left.width();
    int capturedEnd = leftEnd + relations.captured().size();
    Correlation correlation =
        relations.correlation(
            Stream.of(read, left.columns(), relations.captured(), keys.values())
                .flatMap(Collection::stream)
                .toList());
    List<Expr> references = correlation.references();
    RowScope row =
        new RowScope(
            right.plan(),
            PlanBuilder.concat(references.subList(read.size(), leftEnd), right.columns()),
            references.subList(leftEnd, capturedEnd),
            List.of());
    Iterator<Expr> keyValues = references.listIterator(capturedEnd);
    keys.keySet().forEach(key -> row.remember(key, keyValues.next()));
    new SubqueryTranslator(new ExpressionTranslator(relations, row))
        .filter(OpaqueCalls.conjuncts(on()), CLAUSE);
    Plan matches = PlanBuilder.project(row.plan(), PlanBuilder.columns(right.plan()));
    return new LateralDecorrelator(kind(), left.plan(), correlation)
        .attach(matches)
        .beside(PlanBuilder.width(left.plan()));
  }
}
