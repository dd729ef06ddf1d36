package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.ProjectionChain;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.Union;

/**
 * Outer join decomposition: rewrites spatial outer joins into the kinds that an edge has. An outer
 * join is its inner join plus its unmatched rows, and the two can be found in different places: the
 * pairs where the many rows are, and the unmatched rows at their homes, which need only one match
 * to be sure.
 */
public record OuterJoinRewrite(CardinalityEstimator estimates) {
  /** With this many times more rows on the right, a left join's pairs are found there. */
  private static final double LOPSIDED = 2;

  public Plan rewrite(Plan plan) {
    if (plan instanceof Aggregate grouping && needsNoAntiJoin(grouping)) {
      return grouping.mapInputs(this::paddingAll);
    }
    Plan rewritten = plan.mapInputs(this::rewrite);
    return rewritten instanceof Join join && !searchable(join).isEmpty()
        ? rewrite(join)
        : rewritten;
  }

  private Plan rewrite(Join join) {
    return switch (join.kind()) {
      case INNER -> join;
      case SEMI, ANTI -> new SemiJoinReversal(estimates).rewrite(join, searchable(join));
      case LEFT -> left(join);
      case RIGHT -> join.unswap(left(join.swap(JoinKind.LEFT)));
      case FULL ->
          Determinism.isRepeatable(join)
              ? new Union(
                  List.of(
                      left(as(JoinKind.LEFT, join)),
                      join.unswap(unmatched(join.swap(JoinKind.LEFT)))))
              : join;
    };
  }

  private Plan left(Join join) {
    return isWorthSplitting(join)
        ? new Union(List.of(PredicatePushdown.apply(as(JoinKind.INNER, join)), unmatched(join)))
        : PredicatePushdown.apply(join);
  }

  private boolean isWorthSplitting(Join join) {
    return estimates.largestTable(join.right()) > LOPSIDED * estimates.largestTable(join.left())
        && (searchable(join).stream().anyMatch(condition -> condition.reach() == Reach.INTERSECTION)
            || hasGiants(join.left()))
        && Determinism.isRepeatable(join);
  }

  /** By a distance, ordinary shapes find their matches nearby. A giant's would all come to it. */
  private boolean hasGiants(Plan plan) {
    return plan instanceof Scan scan
        ? estimates.table(scan).geometry().hasFarFlungGiants()
        : plan.inputs().stream().anyMatch(this::hasGiants);
  }

  private boolean needsNoAntiJoin(Aggregate grouping) {
    ProjectionChain read = ProjectionChain.of(grouping.input());
    return read.input() instanceof Join join
        && join.kind() == JoinKind.LEFT
        && isWorthSplitting(join)
        && new GroupedLeftJoin(read.columns(), PlanBuilder.range(0, join.left().types().size()))
            .ignoresSurplusPadding(grouping);
  }

  /** For projections of a left join: its pairs, and every left row once more with no match. */
  private Plan paddingAll(Plan plan) {
    if (!(plan instanceof Join written)) {
      return plan.mapInputs(this::paddingAll);
    }
    Join join = (Join) written.mapInputs(this::rewrite);
    return new Union(
        List.of(PredicatePushdown.apply(as(JoinKind.INNER, join)), padded(join.left(), join)));
  }

  private Plan unmatched(Join join) {
    return padded(PredicatePushdown.apply(rewrite(as(JoinKind.ANTI, join))), join);
  }

  /** Some of the join's left rows, with NULLs for its right columns. */
  static Plan padded(Plan rows, Join join) {
    List<Expr> columns = new ArrayList<>(PlanBuilder.columns(join.left()));
    join.right().types().forEach(type -> columns.add(new Expr.Constant(null, type)));
    return new Project(rows, columns);
  }

  private static Join as(JoinKind kind, Join join) {
    return new Join(kind, join.left(), join.right(), join.condition());
  }

  /** The conditions on one geometry from the left and one from the right. */
  private static List<SpatialCondition> searchable(Join join) {
    int width = join.left().types().size();
    BitSet right = PlanBuilder.range(width, width + join.right().types().size());
    return SpatialCondition.between(
            join.condition().conjuncts(), PlanBuilder.range(0, width), right)
        .toList();
  }
}
