package org.geoquilt.optimizer.rule;

import java.util.BitSet;
import java.util.List;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Determinism;

/**
 * Recognises a grouping of a left join that only needs each left row to be there, as in "the points
 * in each polygon, or zero". Padding a row that has matches too then changes nothing.
 *
 * @param columns what the grouping reads, in terms of the join's columns
 * @param left the columns of the join's left side
 */
record GroupedLeftJoin(List<Expr> columns, BitSet left) {
  boolean ignoresSurplusPadding(Aggregate grouping) {
    return grouping.keys().stream().allMatch(this::isOfLeft)
        && grouping.calls().stream().allMatch(call -> skipsPadding(call) || hasSeenIt(call));
  }

  private boolean skipsPadding(AggregateCall call) {
    return AggregateSignature.skipsNulls(call.function())
        && !call.arguments().isEmpty()
        && columns.get(call.arguments().getFirst()) instanceof Expr.Input(int column, _)
        && !left.get(column)
        && (call.filter() < 0
            || isOfLeft(call.filter())
            || !Expressions.mayFail(columns.get(call.filter())));
  }

  /** A padded row repeats what the row's pairs gave. */
  private boolean hasSeenIt(AggregateCall call) {
    return (call.distinct() || AggregateSignature.isDuplicateInsensitive(call.function()))
        && call.arguments().stream().allMatch(this::isOfLeft)
        && (call.filter() < 0 || isOfLeft(call.filter()));
  }

  private boolean isOfLeft(int column) {
    return Determinism.canPushTo(left, columns.get(column));
  }
}
