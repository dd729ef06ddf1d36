package org.geoquilt.join.nearest;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.spatial.DistanceFunction;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Values;

/** The expressions of a {@link NearestSearch}, compiled for ranking the pairs of many probes. */
final class NearestOrder {
  final NearestSearch plan;
  final DistanceFunction function;
  final Evaluator distance;
  final Projection tieBreaks;
  final RowComparator byTieBreaks;

  /** Whether probes at one place rank the side's rows alike. */
  final boolean dependsOnPlaceAlone;

  /** Whether probes at one place, or without any, get the same neighbours if they get some. */
  final boolean treatsProbesAlike;

  /** What a probe must satisfy to have any neighbour. */
  final Evaluator ofProbe;

  /** What a pair must satisfy besides; null if nothing. */
  final Evaluator ofPair;

  /** The equalities of the condition between a probe and a row of the side that cannot fail. */
  final Expr equalities;

  NearestOrder(NearestSearch plan) {
    this.plan = plan;
    List<Expr> keys = plan.keys();
    List<Expr> ties = keys.subList(1, keys.size());
    function = DistanceFunction.of(keys.getFirst());
    distance = ExpressionCompiler.compile(keys.getFirst());
    tieBreaks = new Projection(ties);
    byTieBreaks =
        new RowComparator(
            PlanBuilder.shiftOrder(plan.order().subList(1, keys.size()), -1),
            ties.stream().map(Expr::type).toList());
    BitSet probe = PlanBuilder.range(0, PlanBuilder.width(plan.input()));
    dependsOnPlaceAlone = !PlanBuilder.inputs(ties).intersects(probe);
    List<Expr> conditions = new ArrayList<>(plan.edge().residual().conjuncts());
    for (Expr condition : plan.condition().conjuncts()) {
      if (condition.inputs().intersects(probe) && !conditions.contains(condition)) {
        conditions.add(condition);
      }
    }
    ofProbe =
        ExpressionCompiler.compile(
            Expr.and(
                PlanBuilder.extract(
                    conditions,
                    each -> Determinism.canPushTo(probe, each) && !Expressions.mayFail(each))));
    treatsProbesAlike = dependsOnPlaceAlone && !PlanBuilder.inputs(conditions).intersects(probe);
    equalities =
        Expr.and(
            conditions.stream()
                .filter(each -> !Expressions.mayFail(each) && !keysOf(each).left().isEmpty())
                .toList());
    ofPair = conditions.isEmpty() ? null : ExpressionCompiler.compile(Expr.and(conditions));
  }

  /** Returns the two sides of the equalities in a condition on a probe and a row of the side. */
  JoinKeys keysOf(Expr condition) {
    List<Type> probe = PlanBuilder.concat(plan.input().types(), NearestSearch.ADDED_COLUMNS);
    Plan probes = new Values(probe, Batch.ofRows(probe, List.of()));
    return JoinKeys.of(new Join(JoinKind.INNER, probes, plan.edge().side().asPlan(), condition));
  }

  /** Rows as the plan's expressions read them. None of those here reads the added columns. */
  static Batch pairs(Batch probes, int[] left, Batch side, int[] right) {
    List<Vector> columns = new ArrayList<>();
    probes.columns().forEach(column -> columns.add(new DictionaryVector(column, left)));
    NearestSearch.ADDED_COLUMNS.forEach(
        type -> columns.add(Vector.constant(type, null, left.length)));
    side.columns().forEach(column -> columns.add(new DictionaryVector(column, right)));
    return new Batch(left.length, columns);
  }
}
