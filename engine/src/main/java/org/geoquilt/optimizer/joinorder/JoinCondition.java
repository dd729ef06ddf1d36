package org.geoquilt.optimizer.joinorder;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.rule.SpatialCondition;

/**
 * An equality or a spatial condition, by the ids that each of its two operands reads. An operand
 * that reads several relations can be joined by only when those have been joined with each other.
 */
record JoinCondition(BitSet near, BitSet far) {
  /** Each in both directions. */
  static Stream<JoinCondition> among(List<Expr> conditions) {
    return conditions.stream()
        .flatMap(JoinCondition::of)
        .filter(join -> !join.near.isEmpty() && !join.far.isEmpty());
  }

  private static Stream<JoinCondition> of(Expr condition) {
    if (CardinalityEstimator.isEquality(condition)) {
      List<Expr> sides = ((Expr.Call) condition).arguments();
      BitSet first = sides.getFirst().inputs();
      BitSet last = sides.getLast().inputs();
      return Stream.of(new JoinCondition(first, last), new JoinCondition(last, first));
    }
    return SpatialCondition.of(condition).stream()
        .map(spatial -> new JoinCondition(spatial.probe().inputs(), spatial.side().inputs()));
  }

  /** Whether it leads from these ids to those, which are others. */
  boolean leads(BitSet from, BitSet to) {
    return near.stream().allMatch(from::get) && far.stream().allMatch(to::get);
  }

  /** Whether joining these two would bring one operand nearer to being whole. */
  boolean wantsTogether(BitSet some, BitSet others) {
    return near.intersects(some) && near.intersects(others) && !far.intersects(some);
  }
}
