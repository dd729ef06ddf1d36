package org.geoquilt.join.probe;

import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeodesicShape;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.plan.SpatialPredicate.Reach;

/**
 * Envelope expansion, which turns a distance join into a search for boxes that intersect: how far
 * from a geometry's box the boxes of its matches can lie. It may err only by being too wide.
 *
 * @param side what is known of the other side, if its boxes are searched as they are stored
 */
public record EnvelopeExpansion(Reach reach, GeometrySummary side) {
  /** Twice the relative error of a float, so that it covers the rounding of both boxes. */
  private static final double FLOAT_ERROR = 0x1p-21;

  /** Far more than the relative error of a planar distance. */
  private static final double DOUBLE_ERROR = 0x1p-40;

  /**
   * A distance may be asked for on the sphere, which differs from the spheroid by less than this.
   */
  private static final double SPHERE_ERROR = 1.01;

  /** Within this, the few needless pairs cost less than a test on the sphere for each box. */
  private static final double LOOSE_DEGREES = 0.1;

  private static final Box GLOBE = new Box(-180, -90, 180, 90);

  /** Whether stored boxes say where their shapes are: on the spheroid, stray coordinates wrap. */
  public static boolean isFaithful(Reach reach, Box extent) {
    return reach != Reach.GEODESIC || GLOBE.contains(extent);
  }

  /** Whether {@link #of} needs a shape's bulge and not only its box. */
  boolean needsGeometry() {
    return reach == Reach.GEODESIC;
  }

  /** The bulge matters only if the reach is geodesic. */
  public Box of(Box box, double bulge, double distance) {
    if (box.isEmpty()) {
      return box;
    }
    return switch (reach) {
      case INTERSECTION -> box;
      // A giant is not present in all of its box, but its home is in it.
      case BOXES -> widen(box, side.giants() > 0 ? side.span() : 0, FLOAT_ERROR);
      case PLANAR ->
          Double.isNaN(distance) ? Box.EVERYWHERE : widen(box, Math.max(0, distance), DOUBLE_ERROR);
      case GEODESIC -> onSpheroid(box, bulge, distance);
    };
  }

  /**
   * Whether a reach says little of where a geography's matches are: it is far wider than the
   * shape's box, or wraps around the antimeridian or a pole.
   */
  boolean isLoose(Box around, double margin) {
    return reach == Reach.GEODESIC
        && (margin > LOOSE_DEGREES || around.minX() <= -180 || around.maxX() >= 180);
  }

  /** Whether a match in the box may be within the distance of a shape on {@link Geodesy#SPHERE}. */
  boolean mayReach(GeodesicShape shape, double metres, Box box) {
    double nearestEquator = Math.max(0, Math.max(box.minY(), -box.maxY()));
    double across = (box.maxX() - box.minX()) * Math.cos(Math.toRadians(nearestEquator));
    double radius = Math.hypot(across, box.maxY() - box.minY()) / 2 + side.bulge();
    if (!(radius < 180) || Double.isNaN(metres) || !isFaithful(reach, side.extent())) {
      return true;
    }
    double limit = Math.max(0, metres) + Math.toRadians(radius) * Geodesy.SPHERE.EquatorialRadius();
    return shape.isWithin(
        (box.minX() + box.maxX()) / 2, (box.minY() + box.maxY()) / 2, limit * SPHERE_ERROR + 1);
  }

  private static Box widen(Box box, double by, double relativeError) {

    double margin = by + (box.magnitude() + by) * relativeError + Float.MIN_NORMAL;
    return box.widen(margin, margin);
  }

  /** A reach that wraps around the antimeridian becomes the whole band of its latitudes. */
  private Box onSpheroid(Box box, double ownBulge, double metres) {
    if (!isFaithful(reach, box.union(side.extent())) || Double.isNaN(metres)) {
      return Box.EVERYWHERE;
    }
    double bulge = ownBulge + side.bulge();
    return Geodesy.reach(box, bulge, Math.max(0, metres) * SPHERE_ERROR).stream()
        .reduce(box, Box::union);
  }
}
