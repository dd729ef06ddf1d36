package org.geoquilt.plan;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/**
 * One edge of a spatial join: each input row <em>probes</em> the other side with its geometry. That
 * side's columns follow the input's, in the output and for the residual condition.
 *
 * @param kind INNER, LEFT, SEMI or ANTI
 * @param strategy BROADCAST exactly if the side is a {@link JoinSide.BroadcastSide}
 */
public record JoinEdge(
    JoinKind kind,
    JoinOperand probe,
    SpatialPredicate predicate,
    JoinSide side,
    Expr residual,
    JoinStrategy strategy) {
  /** Whether a task reports only the pairs that it owns. */
  public boolean atReferencePoint() {
    return strategy == JoinStrategy.REFERENCE_POINT;
  }

  /** The types of the columns that this adds to its input's. */
  public List<Type> addedTypes() {
    return kind.outputsRight() ? side.types() : List.of();
  }

  /** Whether a row with no match is dropped. */
  public boolean needsMatch() {
    return kind == JoinKind.INNER || kind == JoinKind.SEMI;
  }

  /** Whether the probe is this column of the input, as it is: a scan's tiled column, say. */
  public boolean probesWith(int column) {
    return probe.geometry() instanceof Expr.Input(int index, _) && index == column;
  }

  /**
   * Whether the side is indexed, and points had best look for their matches at their own keys. That
   * finds them all, except where {@code LookupSource} says.
   */
  public boolean findsIndexedMatchesAtPoints() {
    return side instanceof JoinSide.IndexedSide indexed
        && predicate.reach() == SpatialPredicate.Reach.INTERSECTION
        && !indexed.geometry().isMostlyPoints();
  }

  /** Whether shapes probe other shapes that they touch, which may lie just beyond the border. */
  public boolean readsRims() {
    return (strategy == JoinStrategy.REMOTE_PROBE || atReferencePoint())
        && findsIndexedMatchesAtPoints();
  }

  /** This edge, after its input's columns and the side's have moved. */
  public JoinEdge renumber(IntUnaryOperator position) {
    Expr distance = probe.distance() == null ? null : probe.distance().renumber(position);
    JoinOperand moved = new JoinOperand(probe.geometry().renumber(position), distance);
    return new JoinEdge(kind, moved, predicate, side, residual.renumber(position), strategy);
  }

  public JoinEdge withStrategy(JoinStrategy other) {
    return new JoinEdge(kind, probe, predicate, side, residual, other);
  }

  public JoinEdge withResidual(Expr other) {
    return new JoinEdge(kind, probe, predicate, side, other, strategy);
  }

  public JoinEdge withSide(JoinSide other) {
    return new JoinEdge(kind, probe, predicate, other, residual, strategy);
  }

  JoinEdge mapBroadcastSides(UnaryOperator<Plan> rewrite) {
    return withSide(side.mapBroadcastSides(rewrite));
  }
}
