package org.geoquilt.geometry;

import java.util.List;
import net.sf.geographiclib.Geodesic;

/**
 * A way to measure distances. Searches work with <em>gaps</em>, which are cheap and obey the
 * triangle inequality: lengths on the plane, and degrees of arc on the globe. A gap bounds a
 * distance from both sides, and only what those bounds leave open is measured.
 */
public enum Metric {
  PLANE(null, 1, 1),
  SPHERE(Geodesy.SPHERE, Geodesy.SPHERE.EquatorialRadius(), Geodesy.SPHERE.EquatorialRadius()),
  SPHEROID(Geodesic.WGS84, Geodesy.LEAST_RADIUS, Geodesy.GREATEST_RADIUS);

  /** Beyond this, squares of distances could overflow. */
  private static final double GREATEST = 1e100;

  private static final Box PLANE_DOMAIN = new Box(-GREATEST, -GREATEST, GREATEST, GREATEST);
  private static final Box GLOBE = new Box(-180, -90, 180, 90);

  @SuppressWarnings("ImmutableEnumChecker") // It has no setters.
  final Geodesic earth;

  private final double leastPerGap;
  private final double mostPerGap;

  Metric(Geodesic earth, double leastRadius, double greatestRadius) {
    this.earth = earth;
    leastPerGap = earth == null ? 1 : Math.toRadians(leastRadius);
    mostPerGap = earth == null ? 1 : Math.toRadians(greatestRadius);
  }

  public boolean isGeodesic() {
    return earth != null;
  }

  /** Whether gaps and boxes can be trusted for shapes in this box. */
  public boolean suits(Box box) {
    return (isGeodesic() ? GLOBE : PLANE_DOMAIN).contains(box);
  }

  public boolean suits(double x, double y) {
    return (isGeodesic() ? GLOBE : PLANE_DOMAIN).contains(x, y);
  }

  /** The least gap between two places at this distance, but for rounding. */
  public double leastGap(double distance) {
    return distance / mostPerGap;
  }

  public double greatestGap(double distance) {
    return distance / leastPerGap;
  }

  /** The greatest distance between two places with this gap, but for rounding. */
  public double greatestDistance(double gap) {
    return gap * mostPerGap;
  }

  /** At least the gap from the centre of a box that this {@link #suits} to any place in it. */
  public double radius(Box box) {
    double across = box.maxX() - box.minX();
    double up = box.maxY() - box.minY();
    if (isGeodesic() && across > 0) {
      across *= Math.cos(Math.toRadians(Math.max(0, Math.max(box.minY(), -box.maxY()))));
    }
    return Math.sqrt(across * across + up * up) / 2;
  }

  /** More than the rounding error of a gap of this size, between places in the box. */
  public double error(double gap, Box around) {
    return error(gap, isGeodesic() ? 0 : around.magnitude());
  }

  double error(double gap, double magnitude) {
    return isGeodesic() ? 1e-7 * gap + 1e-10 : 0x1p-40 * (gap + magnitude) + 0x1p-511;
  }

  /** The distance between two points, to the bit as SQL's functions give it. */
  public double between(double x, double y, double otherX, double otherY) {
    return isGeodesic()
        ? GeodesicShape.metres(UnitVector.of(x, y), UnitVector.of(otherX, otherY), earth)
        : RoundedDistance.between(x, y, otherX, otherY);
  }

  /**
   * Boxes that the box of every shape within a distance of this box meets.
   *
   * @param bulge at least the two shapes' {@link Geodesy#bulge}s added up
   */
  public List<Box> reach(Box box, double bulge, double distance) {
    if (isGeodesic()) {
      return Geodesy.reach(box, bulge, distance * (1 + 1e-6));
    }
    double margin = distance + 2 * error(distance, box);
    return box.isEmpty() ? List.of() : List.of(box.widen(margin, margin));
  }
}
