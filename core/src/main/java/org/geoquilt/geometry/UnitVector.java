package org.geoquilt.geometry;

import net.sf.geographiclib.Geodesic;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A vector from the centre of the unit sphere. A place on Earth is the direction of its vertical.
 */
record UnitVector(double x, double y, double z) {
  /** A separation that only rounding makes, of some micrometres on Earth. */
  private static final double OPPOSITE = 1e-24;

  static UnitVector of(double longitude, double latitude) {
    double lambda = Math.toRadians(longitude);
    double phi = Math.toRadians(latitude);
    double radius = Math.cos(phi);
    return new UnitVector(radius * Math.cos(lambda), radius * Math.sin(lambda), Math.sin(phi));
  }

  double longitude() {
    return Math.toDegrees(Math.atan2(y, x));
  }

  double latitude() {
    return Math.toDegrees(Math.atan2(z, Math.hypot(x, y)));
  }

  /** Returns the point of an ellipsoid, in metres from its centre, that has this vertical. */
  UnitVector onSurface(Geodesic earth) {
    double eccentricity = earth.Flattening() * (2 - earth.Flattening());
    double radius = earth.EquatorialRadius() / Math.sqrt(1 - eccentricity * z * z);
    return new UnitVector(radius * x, radius * y, radius * (1 - eccentricity) * z);
  }

  double dot(UnitVector other) {
    return x * other.x + y * other.y + z * other.z;
  }

  UnitVector cross(UnitVector other) {
    return new UnitVector(
        y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
  }

  /** This plus a multiple of the other. */
  UnitVector plus(double factor, UnitVector other) {
    return new UnitVector(x + factor * other.x, y + factor * other.y, z + factor * other.z);
  }

  UnitVector times(double factor) {
    return new UnitVector(x * factor, y * factor, z * factor);
  }

  UnitVector unit() {
    return times(1 / Math.sqrt(dot(this)));
  }

  /** The squared chord to another place. It grows with the distance along the sphere. */
  double separation(UnitVector other) {
    UnitVector chord = plus(-1, other);
    return chord.dot(chord);
  }

  /** Fails if the other is this place's antipode, to which every way is as short. */
  void requireArcTo(UnitVector other) {
    if (isOpposite(other)) {
      throw antipodalEdge();
    }
  }

  boolean isOpposite(UnitVector other) {
    return separation(other.times(-1)) < OPPOSITE;
  }

  static SqlException antipodalEdge() {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "Antipodal (180 degrees long) edge detected!",
        "Give the edge a vertex in its middle, or use geometry.",
        null);
  }

  /** The place nearest to this one on the shorter great-circle arc between two others. */
  UnitVector nearestOnArc(UnitVector from, UnitVector to) {
    UnitVector normal = normal(from, to);
    if (normal.cross(from).dot(this) > 0 && to.cross(normal).dot(this) > 0) {
      return plus(-dot(normal) / normal.dot(normal), normal).unit();
    }
    return separation(from) <= separation(to) ? from : to;
  }

  /** Whether two arcs cross at a place inside both. */
  static boolean arcsCross(UnitVector a, UnitVector b, UnitVector c, UnitVector d) {
    UnitVector first = normal(a, b);
    UnitVector second = normal(c, d);
    double side = first.dot(d);
    return side * first.dot(c) < 0 && side * second.dot(a) > 0 && side * second.dot(b) < 0;
  }

  /** The cross product, computed so that it keeps its digits when the two are close. */
  static UnitVector normal(UnitVector from, UnitVector to) {
    return from.cross(to.plus(-1, from));
  }
}
