package org.geoquilt.optimizer.adaptive;

import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Leakproof;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.Values;
import org.locationtech.jts.geom.Geometry;

/**
 * The allow-list of spatial joins that are {@link Leakproof}: a listed predicate, with no distance
 * or a constant one that is valid, of shapes that are known to be comparable.
 */
record LeakproofEdges(Snapshot snapshot) {
  /** It speaks of the join's last edge alone, and not of the steps that make its two inputs. */
  boolean includes(SpatialJoin join) {
    JoinEdge edge = join.edge();
    Reach reach = edge.predicate().reach();
    return Leakproof.is(edge.predicate(), edge.probe().distance())
        && Leakproof.is(edge.residual())
        && shapesOf(join.input(), edge.probe().geometry())
            .flatMap(
                probes ->
                    sridsOf(edge.side(), edge.predicate())
                        .filter(srids -> new SridCheck(reach, srids).accepts(probes.srids())))
            .isPresent();
  }

  /** Returns the summary of the table whose tiled column this is, if it is one. */
  private Optional<GeometrySummary> shapesOf(Plan rows, Expr shape) {
    if (!(shape instanceof Expr.Input(int column, _))) {
      return Optional.empty();
    } else if (rows instanceof Scan scan) {
      return snapshot
          .table(scan.table())
          .filter(table -> scan.columns().get(column) == Scan.placing(table.columns()))
          .map(Table::geometry);
    } else if (rows instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      int ofSide = column - PlanBuilder.width(input);
      if (ofSide < 0) {
        return shapesOf(input, shape);
      } else if (edge.side() instanceof JoinSide.IndexedSide side
          && side.geometryOutput() == ofSide) {
        return Optional.of(side.geometry());
      }
    }
    return Optional.empty();
  }

  /** Returns nothing unless all of the side's shapes are known to suit the predicate. */
  private static Optional<Set<Integer>> sridsOf(JoinSide side, SpatialPredicate predicate) {
    return switch (side) {
      case JoinSide.IndexedSide table -> Optional.of(table.geometry().srids());
      case JoinSide.BroadcastSide sent ->
          Leakproof.is(predicate, sent.operand().distance())
              ? sridsOfConstants(sent)
              : Optional.empty();
    };
  }

  private static Optional<Set<Integer>> sridsOfConstants(JoinSide.BroadcastSide side) {
    Plan rows = side.rows() instanceof Broadcast broadcast ? broadcast.input() : side.rows();
    return switch (side.operand().geometry()) {
      case Expr.Constant(Geometry window, _) -> Optional.of(Set.of(window.getSRID()));
      case Expr.Input(int column, _) when rows instanceof Values values ->
          Optional.of(SridCheck.sridsOf(values.rows().column(column)));
      default -> Optional.empty();
    };
  }
}
