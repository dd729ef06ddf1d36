package org.geoquilt.optimizer.distribution;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.ComputedSideIndex;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.Values;

/**
 * Transitive predicate inference for places: where the rows of a table can be that have a match by
 * an edge. A row that meets a window lies within its table's span of it, and so a row that must
 * meet that row is near the window too, however long the chain.
 *
 * @param known a row's box meets some box of each of these
 * @param dynamic whether more will be known once the broadcasts have become values
 */
record Windows(List<Cover> known, boolean dynamic) {
  /** More shapes than this are likely to be everywhere. */
  private static final int MOST_WINDOWS = 64;

  private static final Windows ANYWHERE = new Windows(List.of(), false);

  /** The boxes are rough if each stands for the many shapes of a spatial exchange's file. */
  record Cover(List<Box> boxes, boolean isRough) {}

  /**
   * For the rows that pass all of some edges.
   *
   * @param column where the edges' input has the table's tiled column
   * @param bulge at least that of the rows which the caller asks about
   */
  static Windows of(List<JoinEdge> edges, int column, GeometrySummary probes, double bulge) {
    Windows all = ANYWHERE;
    for (JoinEdge edge : edges) {
      Reach reach = edge.predicate().reach();
      if (edge.needsMatch()
          && edge.probesWith(column)
          && EnvelopeExpansion.isFaithful(reach, probes.extent())) {
        Windows more =
            switch (edge.side()) {
              case JoinSide.BroadcastSide side -> of(edge, side, probes, bulge);
              case JoinSide.IndexedSide side -> of(edge, side, probes);
            };
        all = new Windows(PlanBuilder.concat(all.known, more.known), all.dynamic || more.dynamic);
      }
    }
    return all;
  }

  private static Windows of(JoinEdge edge, JoinSide.IndexedSide side, GeometrySummary probes) {
    Reach reach = edge.predicate().reach();
    GeometrySummary rows = side.geometry();
    double distance =
        switch (edge.probe().distance()) {
          case null -> 0;
          case Expr.Constant(Double constant, _) -> constant;
          default -> Double.NaN;
        };
    if (Double.isNaN(distance)
        || !EnvelopeExpansion.isFaithful(reach, rows.extent())
        || !new SridCheck(reach, rows.srids()).accepts(probes.srids())) {
      return ANYWHERE;
    }
    EnvelopeExpansion expansion = new EnvelopeExpansion(reach, probes);
    return of(side.edges(), 0, rows, rows.bulge())
        .map(window -> expansion.of(around(window, rows.span(), rows), rows.bulge(), distance));
  }

  /** Returns a box that holds each row of up to this span whose own box meets the window. */
  static Box around(Box window, double span, GeometrySummary rows) {
    return window.widen(span, span).intersection(rows.extent());
  }

  private static Windows of(
      JoinEdge edge, JoinSide.BroadcastSide side, GeometrySummary probes, double ofProbes) {
    Reach reach = edge.predicate().reach();
    // On the globe an edge may leave its shape's box.
    double bulge = reach == Reach.GEODESIC ? ofProbes : 0;
    if (edge.probe().distance() != null || bulge >= Geodesy.UNBOUNDED) {
      return ANYWHERE;
    }
    Plan rows = side.rows() instanceof Broadcast broadcast ? broadcast.input() : side.rows();
    List<SpatialExchange.File> kept =
        rows instanceof SpatialExchange.Pull pull ? pull.kept() : List.of();
    Batch sent =
        switch (rows) {
          case Values values -> values.rows();
          case SpatialExchange.Pull pull -> pull.sent();
          default -> null;
        };
    if (sent == null || sent.size() + kept.size() > MOST_WINDOWS) {
      return new Windows(List.of(), sent == null);
    }
    BatchIndex index = ComputedSideIndex.index(side.operand(), reach, sent);
    Set<Integer> srids = new HashSet<>(index.srids());
    List<Box> boxes = new ArrayList<>();
    IntStream.range(0, index.size()).mapToObj(index::reach).forEach(boxes::add);
    for (SpatialExchange.File file : kept) {
      srids.addAll(file.srids());
      boxes.addAll(file.cover().boxes());
    }
    return new SridCheck(reach, srids).accepts(probes.srids())
        ? new Windows(List.of(new Cover(boxes, !kept.isEmpty())), false)
            .map(box -> box.widen(bulge, bulge))
        : ANYWHERE;
  }

  private Windows map(UnaryOperator<Box> change) {
    return new Windows(
        known.stream()
            .map(cover -> new Cover(cover.boxes.stream().map(change).toList(), cover.isRough))
            .toList(),
        dynamic);
  }
}
