package org.geoquilt.optimizer.adaptive;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate;
import org.geoquilt.plan.Values;

/**
 * Makes the errors of a spatial join independent of hidden rows. Workers evaluate one table's
 * expressions only where the other table has rows, be those hidden or not. So an expression that
 * always fails would tell its author where hidden rows lie. Before such a join runs, this evaluates
 * those expressions for all rows of their table, and so raises any error wherever that is.
 *
 * <p>An edge also spares the steps before it the rows that cannot match. It goes by the boxes of
 * neighbouring rows and by the widest shape, hidden or not. So those steps are first run alone.
 *
 * @param gateway distributes a plan and runs it
 */
public record EagerErrors(Function<Plan, BatchSource> gateway) {
  private static final double HALF_CIRCLE = 180;

  /** It runs nothing unless the plan joins a {@linkplain Scan#CONCEALED concealed} table. */
  public void raiseIn(Plan plan) {
    List<JoinEdge> edges = new ArrayList<>();
    Plan probes = plan;
    while (probes instanceof SpatialJoin
        || probes instanceof NearestSearch
        || (!edges.isEmpty() && isRowWise(probes))) {
      if (probes instanceof SpatialJoin join) {
        edges.add(join.edge());
      } else if (probes instanceof NearestSearch search) {
        edges.add(search.edge());
      }
      probes = probes.inputs().getFirst();
    }
    List<JoinSide> sides = edges.stream().flatMap(edge -> edge.side().withNested()).toList();
    long concealed = sides.stream().filter(EagerErrors::isConcealed).count();
    concealed += isConcealed(probes) ? 1 : 0;
    if (concealed > 0 && probes instanceof Scan && !edges.isEmpty()) {
      raiseInSteps(plan.inputs().getFirst());
    }
    for (JoinSide side : sides) {
      switch (side) {
        case JoinSide.BroadcastSide broadcast -> raiseIn(broadcast.rows());
        case JoinSide.IndexedSide indexed -> {
          Plan rows = PlanBuilder.spatialJoins(indexed.scan(), indexed.edges());
          if (indexed.withNested().anyMatch(EagerErrors::isConcealed)) {
            raiseInSteps(rows);
          }
          if (concealed > (isConcealed(indexed.scan()) ? 1 : 0) && mayFail(indexed)) {
            evaluate(new Filter(rows, indexed.filter()), indexed.outputs());
          }
        }
      }
    }
    probes.inputs().forEach(this::raiseIn);
  }

  /** Runs each beginning of a pipeline over a scan whose last step may fail, the shortest first. */
  private void raiseInSteps(Plan steps) {
    if (!(steps instanceof Scan)) {
      raiseInSteps(steps.inputs().getFirst());
    }
    boolean mayFail =
        switch (steps) {
          case Scan scan -> scan.readersTerms().stream().anyMatch(Expressions::mayFail);
          case SpatialJoin(_, JoinEdge edge) ->
              edge.predicate().reach() == SpatialPredicate.Reach.GEODESIC
                  || expressionsOf(edge).anyMatch(Expressions::mayFail);
          default -> false;
        };
    if (mayFail) {
      evaluate(steps, List.of());
    }
  }

  private static boolean isRowWise(Plan step) {
    return step instanceof Filter || step instanceof Project;
  }

  private static boolean isConcealed(JoinSide side) {
    return side instanceof JoinSide.IndexedSide indexed && isConcealed(indexed.scan());
  }

  private static boolean isConcealed(Plan plan) {
    return plan instanceof Scan scan
        ? scan.name().equals(Scan.CONCEALED)
        : plan.inputs().stream().anyMatch(EagerErrors::isConcealed);
  }

  private static boolean mayFail(JoinSide.IndexedSide side) {
    return expressionsOf(side).anyMatch(Expressions::mayFail)
        || !side.edges().stream().allMatch(edge -> canCompareShapes(side.geometry(), edge));
  }

  /** Whether the predicate of one of a side's own edges is sure to accept all the shapes. */
  private static boolean canCompareShapes(GeometrySummary probes, JoinEdge edge) {
    SpatialPredicate.Reach reach = edge.predicate().reach();
    if (!edge.probesWith(0) || !isValidFor(reach, probes)) {
      return false;
    }
    return switch (edge.side()) {
      case JoinSide.IndexedSide other ->
          isValidFor(reach, other.geometry())
              && new SridCheck(reach, other.geometry().srids()).accepts(probes.srids());
      case JoinSide.BroadcastSide other ->
          reach != SpatialPredicate.Reach.GEODESIC
              && (other.rows() instanceof Broadcast broadcast ? broadcast.input() : other.rows())
                  instanceof Values values
              && other.operand().geometry() instanceof Expr.Input(int column, _)
              && new SridCheck(reach, SridCheck.sridsOf(values.rows().column(column)))
                  .accepts(probes.srids());
    };
  }

  /** A geography needs longitudes and latitudes, and no edge between antipodes. */
  private static boolean isValidFor(SpatialPredicate.Reach reach, GeometrySummary shapes) {
    return reach != SpatialPredicate.Reach.GEODESIC
        || (Set.of(0, Geometries.WGS_84).containsAll(shapes.srids())
            && shapes.span() < HALF_CIRCLE
            && EnvelopeExpansion.isFaithful(reach, shapes.extent()));
  }

  private static Stream<Expr> expressionsOf(JoinSide.IndexedSide side) {
    return Streams.concat(
        Stream.of(side.scan().filter(), side.filter()),
        side.outputs().stream(),
        side.edges().stream().flatMap(EagerErrors::expressionsOf));
  }

  private static Stream<Expr> expressionsOf(JoinEdge edge) {
    return Stream.of(edge.residual(), edge.probe().geometry(), edge.probe().distance())
        .filter(Objects::nonNull);
  }

  /** Computes the values for all the rows. Only a few groups reach the gateway. */
  private void evaluate(Plan rows, List<Expr> values) {
    List<Expr> flags =
        Stream.concat(
                Stream.of(Expr.TRUE),
                values.stream()
                    .filter(Expressions::mayFail)
                    .map(value -> Expressions.call("is_null", value)))
            .toList();
    try (BatchSource groups =
        gateway.apply(
            new Aggregate(
                new Project(rows, flags), PlanBuilder.positions(0, flags.size()), List.of()))) {
      while (groups.next() != null) {}
    }
  }
}
