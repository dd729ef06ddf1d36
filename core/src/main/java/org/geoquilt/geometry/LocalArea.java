package org.geoquilt.geometry;

import net.sf.geographiclib.Geodesic;
import org.locationtech.jts.geom.CoordinateSequence;

/**
 * The area of a small ring of short geodesics, by a series in place of an inverse problem for each
 * edge. With A the area between a latitude and that of the first vertex, for each radian of
 * longitude, an edge adds Δλ (mean of A at its ends + sin φ (3 M² Δφ² + r² Δλ²) / 12). The last
 * term is the geodesic's bend, with M the radius of the meridian and r that of the parallel. What
 * is left out is of fifth order: under a thousandth of a square metre for the longest edge.
 */
final class LocalArea {
  /** In degrees of longitude and of latitude. */
  private static final double LONGEST_EDGE = 0.05;

  private static final double FARTHEST_VERTEX = 1;
  private static final double HIGHEST_LATITUDE = 85;

  private LocalArea() {}

  /**
   * Returns square metres, positive for a ring that runs anticlockwise, or NaN if it is too large.
   */
  static double of(CoordinateSequence ring, Geodesic earth) {
    if (ring.size() == 0 || !(Math.abs(ring.getY(0)) < HIGHEST_LATITUDE)) {
      return Double.NaN;
    }
    double squaredRadius = earth.EquatorialRadius() * earth.EquatorialRadius();
    double e2 = earth.Flattening() * (2 - earth.Flattening());
    double firstSine = StrictMath.sin(Math.toRadians(ring.getY(0)));
    double firstCosine = StrictMath.cos(Math.toRadians(ring.getY(0)));
    double area = 0;
    double lastZone = 0;
    double lastRise = 0;
    for (int at = 1; at < ring.size(); at++) {
      double east = ring.getX(at) - ring.getX(at - 1);
      double north = ring.getY(at) - ring.getY(at - 1);
      double away = ring.getY(at) - ring.getY(0);
      if (!(Math.max(Math.abs(east), Math.abs(north)) <= LONGEST_EDGE
          && Math.abs(away) <= FARTHEST_VERTEX)) {
        return Double.NaN;
      }
      double rise = riseOfSine(firstSine, firstCosine, Math.toRadians(away));
      // Simpson's rule integrates over the sine of the latitude.
      double densities =
          density(firstSine, e2)
              + 4 * density(firstSine + rise / 2, e2)
              + density(firstSine + rise, e2);
      double zone = (1 - e2) * rise * densities / 6;
      double bend =
          bend(firstSine + (lastRise + rise) / 2, Math.toRadians(east), Math.toRadians(north), e2);
      area -= Math.toRadians(east) * ((lastZone + zone) / 2 + bend);
      lastZone = zone;
      lastRise = rise;
    }
    return squaredRadius * area;
  }

  /** Returns sin(φ + angle) - sin φ, for a small angle. */
  private static double riseOfSine(double sine, double cosine, double angle) {
    double square = angle * angle;
    return cosine * angle * (1 - square / 6 * (1 - square / 20))
        - sine * square / 2 * (1 - square / 12 * (1 - square / 30));
  }

  private static double density(double sine, double e2) {
    double w2 = 1 - e2 * sine * sine;
    return 1 / (w2 * w2);
  }

  private static double bend(double sine, double east, double north, double e2) {
    double w2 = 1 - e2 * sine * sine;
    double meridian = (1 - e2) * north / w2;
    return sine * (3 * meridian * meridian + (1 - sine * sine) * east * east) / (12 * w2);
  }
}
