package org.geoquilt.geometry;

import org.geoquilt.geometry.EdgeDistance.Verdict;
import org.geoquilt.geometry.IndexedShape.Side;

/**
 * The places of one neighbourhood that are within a distance of a shape. By the triangle inequality
 * it tells whether all of a box is inside, outside or in doubt, from the gap at the box's centre.
 * On the globe it measures gaps on a {@link LocalPlane} where it can.
 */
public final class Vicinity {
  /** Gaps below the one are surely within the distance, and those above the other are not. */
  final double near;

  final double far;
  final IndexedShape shape;

  private final boolean holdsInside;
  private final Gauge gauge;
  private final double error;

  /** What stands for the shape on the plane; null if its arcs are searched. */
  private final PreparedShape flat;

  /**
   * For a distance that is not negative, and places that the metric {@link Metric#suits}.
   *
   * @param shapeBox holds the shape as the metric sees it
   * @param holdsInside whether a distance of zero is within the distance
   * @param around holds the places that will be asked about, or those that may be near
   */
  public Vicinity(
      IndexedShape shape,
      Box shapeBox,
      Metric metric,
      double distance,
      boolean holdsInside,
      Box around) {
    this.shape = shape;
    this.holdsInside = holdsInside;
    double farthest = metric.greatestGap(distance);
    error = 2 * metric.error(farthest + around.margin(), around.union(shapeBox));
    LocalPlane plane =
        shape instanceof GlobeShape globe ? globe.planeFor(metric, distance, around, 0) : null;
    if (plane != null) {
      flat = ((GlobeShape) shape).flat();
      gauge = new Gauge(plane.scale(), plane.scale(), Double.POSITIVE_INFINITY, error);
      near = plane.near() - error;
      far = plane.far() + error;
    } else {
      flat = shape instanceof PlanarShape planar ? planar.shape() : null;
      gauge = Gauge.of(metric, around, farthest);
      near = metric.leastGap(distance) - error;
      far = farthest + error;
    }
  }

  /** Decides all the places in a box, throughout which the shape is known. */
  public Verdict of(Box box) {
    return verdict(box, Side.UNKNOWN).verdict;
  }

  /** The same for any box. Of a giant that is at hand in part, some may be left in doubt. */
  public Verdict ofAny(Box box) {
    return shape.isKnownIn(box) ? of(box) : Verdict.TOO_CLOSE_TO_CALL;
  }

  /** A box's verdict, and the side of the shape on which all of it lies, if that was found. */
  record Finding(Verdict verdict, Side side) {}

  Finding verdict(Box box, Side inherited) {
    double x = (box.minX() + box.maxX()) / 2;
    double y = (box.minY() + box.maxY()) / 2;
    double radius = apart(box.maxX() - x, box.maxY() - y) * (1 + 1e-6) + error;
    double gap = gap(x, y, near - radius, (radius + far) * (1 + 1e-6) + error);
    if (gap + radius < near) {
      return new Finding(Verdict.NEARER, inherited);
    }
    Side side = inherited == Side.UNKNOWN && gap > radius ? sideOf(x, y) : inherited;
    return new Finding(verdict(gap, radius, side), side);
  }

  /** Decides the places on one side of the shape that lie within a radius of one with this gap. */
  Verdict verdict(double gap, double radius, Side side) {
    if (gap + radius < near || (side == Side.INSIDE && holdsInside)) {
      return Verdict.NEARER;
    }
    return side == Side.OUTSIDE && gap - radius > far ? Verdict.FARTHER : Verdict.TOO_CLOSE_TO_CALL;
  }

  /** Returns at least the gap between two places whose coordinates differ by so much. */
  double apart(double acrossX, double acrossY) {
    return gauge.most(acrossX, acrossY);
  }

  /** Returns the gap to the edges, or the limit. One below {@code enough} may be too great. */
  double gap(double x, double y, double enough, double limit) {
    return flat == null
        ? shape.gapToEdges(x, y, limit)
        : flat.edgeTree().gap(x, y, gauge.greatestScale(), enough, limit);
  }

  Side sideOf(double x, double y) {
    if (flat == null) {
      return shape.sideOf(x, y);
    }
    return flat.holds(x, y) ? Side.INSIDE : Side.OUTSIDE;
  }
}
