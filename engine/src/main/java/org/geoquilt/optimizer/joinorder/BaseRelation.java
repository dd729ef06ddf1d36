package org.geoquilt.optimizer.joinorder;

import java.util.BitSet;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.optimizer.rule.SpatialCondition;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;

/**
 * A leaf of a {@link JoinGraph}.
 *
 * @param plan a scan with no filter but its guards, its tiled column first; or any plan whose joins
 *     are in order
 * @param firstId the graph's number for its first column
 * @param geometry of the tiled column; null unless this is a stored table that has one
 * @param rows after its own conditions
 * @param storedRows before them; for a computed relation, the same as {@code rows}
 */
record BaseRelation(
    Plan plan, String name, int firstId, GeometrySummary geometry, double rows, double storedRows) {
  BitSet ids() {
    return PlanBuilder.range(firstId, firstId + plan.types().size());
  }

  /** Whether this is the column by which the relation is stored. */
  boolean isTiledBy(Expr expression) {
    return geometry != null && expression instanceof Expr.Input input && input.index() == firstId;
  }

  /** Whether this is a column of a stored table. */
  boolean stores(Expr expression) {
    return plan instanceof Scan
        && expression instanceof Expr.Input input
        && ids().get(input.index());
  }

  /** Whether it can be the indexed side of a join on this condition, searched where it lies. */
  boolean isIndexedFor(SpatialCondition condition) {
    return isTiledBy(condition.side()) && !condition.hasDistanceFrom(ids());
  }

  /** But for a minority. */
  boolean isPoints() {
    return geometry != null && !geometry.isMostlyShapes();
  }

  boolean hasGiants() {
    return geometry != null && geometry.giants() > 0;
  }

  /** How many matches a typical place has here. */
  double matchesPerProbe() {
    return geometry == null ? 1 : geometry.cover() * rows / Math.max(1, storedRows);
  }
}
