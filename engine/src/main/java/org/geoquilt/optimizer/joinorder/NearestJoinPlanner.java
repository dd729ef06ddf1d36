package org.geoquilt.optimizer.joinorder;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.rule.PredicatePushdown;
import org.geoquilt.optimizer.rule.SpatialCondition;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Values;

/**
 * Plans a k-nearest-neighbour join as a distance join whose distance is a column yet to be filled,
 * unless its own condition keeps the neighbours near.
 */
final class NearestJoinPlanner {
  private NearestJoinPlanner() {}

  static Plan plan(NearestJoin join, CardinalityEstimator estimates, UnaryOperator<Plan> reorder) {
    int width = join.left().types().size();
    List<Type> probeTypes =
        Stream.concat(join.left().types().stream(), NearestSearch.ADDED_COLUMNS.stream()).toList();
    List<Expr> expressions =
        join.expressions().stream()
            .map(
                expression ->
                    expression.renumber(
                        column -> column < width ? column : column - width + probeTypes.size()))
            .toList();
    Expr condition = expressions.getFirst();
    List<Expr> keys = expressions.subList(1, expressions.size());
    Expr within =
        Expressions.call("<=", keys.getFirst(), new Expr.Input(probeTypes.size() - 1, Type.DOUBLE));
    Values probes = new Values(probeTypes, Batch.ofRows(probeTypes, List.of()));
    BitSet left = PlanBuilder.range(0, probeTypes.size());
    BitSet right =
        PlanBuilder.range(probeTypes.size(), probeTypes.size() + PlanBuilder.width(join.right()));
    List<SpatialCondition> bounds =
        SpatialCondition.between(condition.conjuncts(), left, right).toList();
    SpatialCondition radius =
        SpatialCondition.between(List.of(within), left, right)
            .findFirst()
            .orElseThrow(
                () -> SqlException.unsupported("a nearest-neighbour join by this distance"));
    boolean byDistance =
        bounds.stream()
                .allMatch(
                    bound ->
                        bound.distance() != null
                            && bound.probe().equals(radius.probe())
                            && bound.side().equals(radius.side()))
            && (condition.equals(Expr.TRUE)
                || keys.stream().skip(1).noneMatch(Expressions::mayFail));
    Expr on = bounds.isEmpty() ? Expr.and(List.of(within, condition)) : condition;
    Plan search = PredicatePushdown.apply(new Join(JoinKind.LEFT, probes, join.right(), on));
    if (!(reorder.apply(search) instanceof SpatialJoin(Plan _, JoinEdge edge))) {
      throw SqlException.unsupported("a nearest-neighbour join by this distance");
    }
    List<SortKey> order = new ArrayList<>(List.of(new SortKey(0, false, false)));
    join.tieBreaks()
        .forEach(tie -> order.add(new SortKey(order.size(), tie.descending(), tie.nullsFirst())));
    return new NearestSearch(
        reorder.apply(join.left()),
        join.kind(),
        new JoinEdge(
            JoinKind.INNER,
            edge.probe(),
            edge.predicate(),
            edge.side(),
            edge.residual(),
            edge.strategy()),
        !bounds.isEmpty(),
        byDistance,
        condition,
        keys,
        order,
        join.count(),
        estimates.rows(search.inputs().getLast()));
  }
}
