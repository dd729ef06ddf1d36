package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.DistanceFunction;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.Horizon;
import org.geoquilt.geometry.Metric;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.IterativeDeepening;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.ProjectionChain;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.locationtech.jts.geom.Point;

/**
 * Iterative deepening for {@code ORDER BY a <-> b LIMIT k}: once k rows lie within some radius, the
 * nearest k are among them. So the query is tried within growing radii, each of which reads only
 * the tiles that it reaches, and without any in the end. It serves the rows nearest to a constant
 * or to a subquery's shape, and the closest pairs of two tables.
 */
public record NearestRows(CardinalityEstimator estimates) {
  /** Each attempt searches 36 times the area of the one before, so those that fail cost little. */
  private static final double GROWTH = 6;

  /** Even in a table of billions of rows, so many attempts reach from its spacing to its extent. */
  private static final int MOST_ATTEMPTS = 8;

  /** Of the table's rows; with more wanted than this share, they may as well all be read. */
  private static final double GREATEST_SHARE = 0.25;

  private static final long MOST_ROWS = 100_000;

  /** For a plan whose predicates have been pushed down. */
  public Plan rewrite(Plan plan) {
    List<Plan> attempts = plan instanceof Sort sort ? attempts(sort) : List.of();
    Plan whole = plan.mapInputs(this::rewrite);
    return attempts.isEmpty()
        ? whole
        : new IterativeDeepening(
            PlanBuilder.concat(attempts, List.of(whole)), ((Sort) plan).limit());
  }

  private List<Plan> attempts(Sort sort) {
    if (sort.limit() == 0 || sort.limit() > MOST_ROWS || sort.keys().isEmpty()) {
      return List.of();
    }
    SortKey first = sort.keys().getFirst();
    ProjectionChain read = ProjectionChain.of(sort.input());
    Expr distance = read.columns().get(first.column());
    DistanceFunction function = DistanceFunction.of(distance);
    if (function == null
        || first.descending()
        || first.nullsFirst()
        || !Determinism.isDeterministic(sort)) {
      return List.of();
    }
    List<Plan> attempts = new ArrayList<>();
    for (double radius :
        radii(read.input(), (Expr.Call) distance, function.metric(), sort.limit())) {
      Expr within = Expressions.call("<=", distance, new Expr.Constant(radius, Type.DOUBLE));
      Plan near = PredicatePushdown.apply(new Filter(read.input(), within));
      if (!isSearched(near, radius)) {
        return List.of();
      }
      attempts.add(new Sort(PlanBuilder.project(near, read.columns()), sort.keys(), sort.limit()));
    }
    return attempts;
  }

  /** None unless one shape of the distance is a table's tiled column. */
  private List<Double> radii(Plan rows, Expr.Call distance, Metric metric, long wanted) {
    List<Expr> shapes =
        distance.arguments().stream().limit(2).map(DistanceFunction::uncast).toList();
    List<GeometrySummary> tiled =
        shapes.stream()
            .flatMap(shape -> new ImpliedConditions(estimates).summary(rows, shape).stream())
            .toList();
    double stored = estimates.largestTable(rows);
    if (tiled.isEmpty()
        || !metric.suits(tiled.getFirst().extent())
        || wanted > GREATEST_SHARE * stored) {
      return List.of();
    }
    Box extent = tiled.getFirst().extent();
    double outside =
        shapes.stream().mapToDouble(shape -> gapTo(extent, shape, metric)).max().orElseThrow();
    double share = Math.sqrt(wanted / stored) / (tiled.size() == 2 ? Math.sqrt(stored) : 1);
    List<Double> radii = new ArrayList<>();
    for (; share < 1 && extent.margin() > 0 && radii.size() < MOST_ATTEMPTS; share *= GROWTH) {
      radii.add(metric.greatestDistance(outside + share * extent.margin() / 4));
    }
    return radii;
  }

  /** From a constant point; 0 for any other shape. */
  private static double gapTo(Box extent, Expr shape, Metric metric) {
    return shape instanceof Expr.Constant(Point point, _)
            && !point.isEmpty()
            && !extent.isEmpty()
            && metric.suits(point.getX(), point.getY())
        ? new Horizon(metric, point.getX(), point.getY()).leastGapTo(extent)
        : 0;
  }

  /** Whether the radius limits what is read of every large table, so that an attempt is cheap. */
  private static boolean isSearched(Plan plan, double radius) {
    return switch (plan) {
      case Scan scan -> searchesWithin(scan.filter(), radius, true);
      case Filter _, Project _, Fence _ -> isSearched(plan.inputs().getFirst(), radius);
      case Join(JoinKind kind, Plan left, Plan right, Expr on) ->
          on.conjuncts().stream().noneMatch(CardinalityEstimator::isEquality)
              && (isSearched(left, radius)
                  || (kind == JoinKind.INNER
                      && (isSearched(right, radius) || searchesWithin(on, radius, false))));
      default -> false;
    };
  }

  private static boolean searchesWithin(Expr condition, double radius, boolean ofConstant) {
    return condition.conjuncts().stream()
        .flatMap(term -> SpatialCondition.of(term).stream())
        .filter(spatial -> !ofConstant || spatial.side() instanceof Expr.Constant)
        .anyMatch(spatial -> new Expr.Constant(radius, Type.DOUBLE).equals(spatial.distance()));
  }
}
