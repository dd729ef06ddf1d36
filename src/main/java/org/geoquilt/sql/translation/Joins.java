package org.geoquilt.sql.translation;

import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.SqlException;
import org.geoquilt.expression.Expr;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SortKey;
import org.geoquilt.sql.syntax.Meaning;
import org.geoquilt.sql.syntax.Opaque;
import org.geoquilt.sql.unnesting.Captures;
import org.geoquilt.sql.unnesting.Lateral;
import org.geoquilt.sql.unnesting.Plans;

/** Translates joins. One with a subquery in its ON is treated as lateral. */
record Joins(Relations relations, LogicalJoin node) {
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
                        && Calls.count(term, Joins::waitsForJoin) == 0)
            .toList();
    terms.removeAll(early);
    return early.isEmpty()
        ? join
        : join.copy(
            join.getTraitSet(),
            List.of(LogicalFilter.create(left, conjunction(early, join)), join.getRight()));
  }

  private static RexNode conjunction(List<RexNode> terms, RelNode owner) {
    Opaque.Scalar and = new Opaque.Scalar("and", new Meaning.Function("and"));
    return owner.getCluster().getRexBuilder().makeCall(terms.getFirst().getType(), and, terms);
  }

  private static boolean leadsToLateral(RelNode node) {
    return node instanceof LogicalJoin join
        && !join.getJoinType().generatesNullsOnLeft()
        && (isCorrelated(join) || leadsToLateral(join.getLeft()));
  }

  /** The type of a column of USING is not known before its join. */
  private static boolean waitsForJoin(Meaning meaning) {
    return meaning instanceof Meaning.Subquery
        || meaning instanceof Meaning.Merged
        || (meaning instanceof Meaning.Function function && function.isVolatile());
  }

  private static List<RexNode> readByRight(LogicalJoin join) {
    return isLateral(join)
        ? Calls.operands(Calls.operands(join.getCondition()).getLast())
        : List.of();
  }

  private static boolean isLateral(LogicalJoin join) {
    return Calls.meaning(join.getCondition()) instanceof Meaning.Lateral;
  }

  OrderedPlan translate(boolean ordered) {
    OrderedPlan left = relations.typed(node.getLeft(), ordered);
    // A lateral side numbers its captures for itself; any other shares those of this query.
    List<Expr> read =
        isLateral(node)
            ? new Expressions(relations, Row.over(left, relations.captured()))
                .translate(readByRight(node))
            : relations.captured();
    OrderedPlan right =
        relations.capturing(new Captures(read).references()).typed(node.getRight(), ordered);
    boolean lateral =
        isCorrelated(node)
            || (kind() != JoinKind.INNER && Calls.hasSubquery(on()))
            || (kind() == JoinKind.LEFT && Lateral.projectsAfterJoin(right.plan()));
    Plan pairs = lateral ? lateral(left, right, read) : plain(left, right);
    List<SortKey> rightOrder = Plans.shiftOrder(right.order(), Plans.width(left.plan()));
    List<SortKey> order =
        ordered && rightLeads()
            ? Plans.concat(rightOrder, left.order())
            : Plans.concat(left.order(), rightOrder);
    return OrderedPlan.project(pairs, columns(left, right), order);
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
    return isLateral(node) ? Calls.operands(node.getCondition()).getFirst() : node.getCondition();
  }

  /** The two relations' own columns, in a pair of their plans' rows. */
  private static List<Expr> columns(OrderedPlan left, OrderedPlan right) {
    int start = Plans.width(left.plan());
    return Plans.concat(
        left.columns(),
        right.columns().stream().map(column -> column.renumber(i -> start + i)).toList());
  }

  private Plan plain(OrderedPlan left, OrderedPlan right) {
    Plan product = new Join(JoinKind.INNER, left.plan(), right.plan(), Expr.TRUE);
    Row row = new Row(product, columns(left, right), relations.captured(), List.of());
    Expressions expressions = new Expressions(relations, row);
    if (!Calls.hasSubquery(on())) {
      return new Join(kind(), left.plan(), right.plan(), expressions.condition(on(), CLAUSE));
    }
    new Subqueries(expressions).filter(Calls.conjuncts(on()), CLAUSE);
    return row.plan();
  }

  /** ON becomes a filter of the right side, which captures whatever else that reads. */
  private Plan lateral(OrderedPlan left, OrderedPlan right, List<Expr> read) {
    if (kind() != JoinKind.INNER && kind() != JoinKind.LEFT) {
      throw SqlException.unsupported(
          "a " + kind() + " JOIN that is lateral or has a subquery in ON");
    }
    int leftEnd = read.size() + left.width();
    Captures captures =
        new Captures(Plans.concat(Plans.concat(read, left.columns()), relations.captured()));
    List<Expr> references = captures.references();
    Row row =
        new Row(
            right.plan(),
            Plans.concat(references.subList(read.size(), leftEnd), right.columns()),
            references.subList(leftEnd, references.size()),
            List.of());
    new Subqueries(new Expressions(relations, row)).filter(Calls.conjuncts(on()), CLAUSE);
    Plan partners = Plans.project(row.plan(), Plans.columns(right.plan()));
    return new Lateral(kind(), left.plan(), captures)
        .attach(partners)
        .beside(Plans.width(left.plan()));
  }
}
