package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.plan.RelOptUtil.InputFinder;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.util.ImmutableBitSet;
import org.geoquilt.sql.tree.CallMeaning;

/**
 * Places the conditions with a call like {@code random()} as PostgreSQL does: one that reads only
 * one side of a join is asked once for each row of that side. This precedes decorrelation, after
 * which the values of an enclosing query look like a side of a join.
 */
final class VolatileTerms {
  /** The calls that change the session have rules of their own. */
  private static final Set<String> DRAWING = Set.of("random", "gen_random_uuid");

  private VolatileTerms() {}

  /** Takes such terms out of a WHERE, and returns the join with them as filters of its sides. */
  static LogicalJoin fromWhere(LogicalJoin join, List<RexNode> terms) {
    JoinRelType type = join.getJoinType();
    RelNode left = type.generatesNullsOnLeft() ? join.getLeft() : filtered(join, 0, terms);
    RelNode right = type.generatesNullsOnRight() ? join.getRight() : filtered(join, 1, terms);
    return with(join, left, right, join::getCondition);
  }

  /** Does the same for the join's ON, where a side's unmatched rows are dropped. */
  static LogicalJoin fromOn(LogicalJoin join) {
    JoinRelType type = join.getJoinType();
    List<RexNode> terms = new ArrayList<>(OpaqueCalls.conjuncts(JoinTranslator.on(join)));
    RelNode left = type.generatesNullsOnRight() ? join.getLeft() : filtered(join, 0, terms);
    RelNode right = type.generatesNullsOnLeft() ? join.getRight() : filtered(join, 1, terms);
    return with(
        join,
        left,
        right,
        () -> JoinTranslator.withOn(join, JoinTranslator.conjunction(terms, join)));
  }

  private static LogicalJoin with(
      LogicalJoin join, RelNode left, RelNode right, Supplier<RexNode> on) {
    return join.getInputs().equals(List.of(left, right))
        ? join
        : join.copy(join.getTraitSet(), on.get(), left, right, join.getJoinType(), false);
  }

  private static RelNode filtered(LogicalJoin join, int side, List<RexNode> terms) {
    RelNode rows = join.getInput(side);
    int first = side * join.getLeft().getRowType().getFieldCount();
    ImmutableBitSet columns =
        ImmutableBitSet.range(first, first + rows.getRowType().getFieldCount());
    List<RexNode> own = terms.stream().filter(term -> isVolatileOver(columns, term)).toList();
    if (own.isEmpty() || (side == 1 && JoinTranslator.isCorrelated(join))) {
      return rows;
    }
    terms.removeAll(own);
    return JoinTranslator.filter(
        rows, RexUtil.shift(JoinTranslator.conjunction(own, join), -first));
  }

  private static boolean isVolatileOver(ImmutableBitSet columns, RexNode term) {
    return OpaqueCalls.count(
                term,
                call ->
                    call instanceof CallMeaning.Function function
                        && DRAWING.contains(function.name()))
            > 0
        && !OpaqueCalls.hasSubquery(term)
        && OpaqueCalls.count(term, CallMeaning.Merged.class::isInstance) == 0
        && !InputFinder.bits(term).isEmpty()
        && columns.contains(InputFinder.bits(term));
  }
}
