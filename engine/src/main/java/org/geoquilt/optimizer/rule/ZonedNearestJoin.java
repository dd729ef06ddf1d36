package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.DistanceFunction;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Union;

/**
 * A nearest-neighbour join whose equality may keep SRIDs apart measures shapes that are given one
 * SRID, beside a {@link SridGuard}.
 */
record ZonedNearestJoin(CardinalityEstimator estimates) {
  Plan rewrite(NearestJoin nearest) {
    Join pairs = new Join(JoinKind.INNER, nearest.left(), nearest.right(), nearest.condition());
    DistanceFunction function = DistanceFunction.of(nearest.distance());
    if (function == null) {
      return nearest;
    }
    List<Expr> shapes = ((Expr.Call) nearest.distance()).arguments().subList(0, 2);
    SridEstimator srids = new SridEstimator(estimates);
    if (!SridGuard.hasKeys(pairs, shapes)) {
      return nearest;
    } else if ((function.metric().isGeodesic() && shapes.getFirst().type() != Type.GEOGRAPHY)
        || !srids.mayDiffer(pairs, shapes)) {
      // Its condition may compare other shapes than those that it measures.
      List<Expr> terms =
          nearest.condition().conjuncts().stream()
              .map(term -> srids.mayDifferIn(pairs, term) ? SridGuard.afterKeys(pairs, term) : term)
              .toList();
      return with(nearest, terms, nearest.distance());
    }
    Map<Expr, Expr> alike = inOneSrid(pairs, shapes);
    List<Expr> terms = new ArrayList<>();
    for (Expr term : nearest.condition().conjuncts()) {
      Expr changed = comparing(alike, term);
      terms.add(changed.equals(term) ? SridGuard.afterKeys(pairs, term) : changed);
    }
    Plan search = with(nearest, terms, comparing(alike, nearest.distance()));
    return new Union(PlanBuilder.concat(SridGuard.of(pairs, shapes), List.of(search)));
  }

  private static Plan with(NearestJoin nearest, List<Expr> terms, Expr distance) {
    return new NearestJoin(
        nearest.kind(),
        nearest.left(),
        nearest.right(),
        Expr.and(terms),
        distance,
        nearest.tieBreaks(),
        nearest.count());
  }

  /** A placing column with one SRID stays as it is, so that it is searched where it lies. */
  private Map<Expr, Expr> inOneSrid(Join pairs, List<Expr> shapes) {
    for (Expr kept : shapes) {
      Set<Integer> srids =
          new ImpliedConditions(estimates)
              .summary(pairs, kept)
              .map(GeometrySummary::srids)
              .orElse(Set.of());
      if (srids.size() == 1) {
        Expr other = shapes.get(1 - shapes.indexOf(kept));
        return Map.of(kept, kept, other, withSrid(other, srids.iterator().next()));
      }
    }
    return shapes.stream()
        .collect(Collectors.toMap(shape -> shape, shape -> withSrid(shape, Geometries.WGS_84)));
  }

  private static Expr withSrid(Expr shape, long srid) {
    return Expressions.call("st_setsrid", shape, new Expr.Constant(srid, Type.INTEGER));
  }

  /** With the two shapes replaced in each distance or spatial condition on them. */
  private static Expr comparing(Map<Expr, Expr> alike, Expr expression) {
    if (!(expression instanceof Expr.Call(String function, List<Expr> arguments, Type type))) {
      return expression;
    }
    DistanceFunction distance = DistanceFunction.of(expression);
    boolean ofBoth =
        arguments.containsAll(alike.keySet())
            && (distance != null
                ? !distance.metric().isGeodesic() || arguments.getFirst().type() == Type.GEOGRAPHY
                : !SpatialCondition.of(expression).isEmpty());
    return new Expr.Call(
        function,
        arguments.stream()
            .map(each -> ofBoth ? alike.getOrDefault(each, each) : comparing(alike, each))
            .toList(),
        type);
  }
}
