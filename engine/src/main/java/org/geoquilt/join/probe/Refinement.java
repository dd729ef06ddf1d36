package org.geoquilt.join.probe;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.plan.SpatialPredicate;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.StoredColumn;

/**
 * The refinement step of filter and refine. Whether two shapes intersect is found on their edges,
 * with no geometry decoded, and this tells when that settles the predicate. For the other
 * candidates it is evaluated like any other expression.
 */
public final class Refinement {
  private static final Set<String> FIRST_HOLDS_SECOND =
      Set.of("st_contains", "st_containsproperly", "st_covers");
  private static final Set<String> SECOND_HOLDS_FIRST = Set.of("st_within", "st_coveredby");

  private final SpatialPredicate predicate;
  private final String function;
  private final boolean probeFirst;
  private Evaluator evaluator;

  /** Null unless the predicate only compares a distance. */
  final DistanceTest distanceTest;

  public Refinement(SpatialPredicate predicate) {
    this.predicate = predicate;
    function = predicate.test().function();
    distanceTest = DistanceTest.of(predicate);
    probeFirst = predicate.test().arguments().getFirst().inputs().get(SpatialPredicate.PROBE);
  }

  public boolean needsIntersection() {
    return predicate.reach() == Reach.INTERSECTION;
  }

  /** Whether the predicate is {@code &&} on the plane. */
  boolean isOverlapOfBoxes() {
    return predicate.reach() == Reach.BOXES;
  }

  boolean isPlanarDistance() {
    return predicate.reach() == Reach.PLANAR;
  }

  /** Whether the edges near a probe nearly always settle the predicate, however large the shape. */
  boolean isLocal() {
    return isIntersects() || isPlanarDistance();
  }

  /** Whether intersection is all that the predicate asks. */
  public boolean isIntersects() {
    return needsIntersection() && function.equals("st_intersects");
  }

  /**
   * Where in an area a point must be for the predicate to hold; null if that does not settle it.
   */
  public Where wherePointMustBeInArea(boolean pointIsProbe) {
    boolean shapeFirst = probeFirst != pointIsProbe;
    boolean holdsPoint = (shapeFirst ? FIRST_HOLDS_SECOND : SECOND_HOLDS_FIRST).contains(function);
    if (!needsIntersection()) {
      return null;
    } else if (isIntersects() || (holdsPoint && function.startsWith("st_cover"))) {
      return Where.ANYWHERE;
    }
    return holdsPoint ? Where.INTERIOR : function.equals("st_touches") ? Where.BOUNDARY : null;
  }

  /** Returns those of some pairs that intersect for which the predicate holds. */
  public Matches amongIntersecting(StoredColumn probes, Matches pairs) {
    if (isIntersects() || pairs.rows().length == 0) {
      return pairs;
    }
    Vector sideRows = pairs.side().geometries().geometry(pairs.rows());
    return pairs.take(select(probes.take(pairs.probes()), sideRows, null));
  }

  /** The positions of the pairs for which the predicate holds. The distance may be null. */
  public int[] select(Vector probes, Vector sideRows, Vector distance) {
    evaluator = evaluator == null ? ExpressionCompiler.compile(predicate.test()) : evaluator;
    List<Vector> columns = new ArrayList<>(List.of(probes, sideRows));
    if (distance != null) {
      columns.add(distance);
    }
    return evaluator.select(new Batch(probes.size(), columns));
  }
}
