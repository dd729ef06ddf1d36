package org.geoquilt.geometry;

import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;

/**
 * Nested loops over vertices and edges, for coordinates so large that their products overflow. The
 * distance is right but for its last few bits.
 */
public final class VastDistance {
  /** An edge that can only be nearer by rounding is passed over, since measuring is slow. */
  private static final double NEARER = 1 - 1e-15;

  private VastDistance() {}

  /** For finite shapes that do not meet. */
  public static double apart(Geometry one, Geometry other) {
    return toEdges(one, other, toEdges(other, one, Double.POSITIVE_INFINITY));
  }

  private static double toEdges(Geometry from, Geometry to, double limit) {
    Coordinate[] vertices = from.getCoordinates();
    double least = limit;
    for (Geometry part : Geodesy.simpleParts(to)) {
      for (CoordinateSequence path : Geodesy.paths(part)) {
        for (int end = Math.min(1, path.size() - 1); end < path.size(); end++) {
          int start = Math.max(0, end - 1);
          double[] edge = {path.getX(start), path.getY(start), path.getX(end), path.getY(end)};
          least = toEdge(vertices, edge, least);
        }
      }
    }
    return least;
  }

  private static double toEdge(Coordinate[] vertices, double[] edge, double limit) {
    Box box = EdgePredicates.box(edge, 0);
    double least = limit;
    for (Coordinate at : vertices) {
      double across = at.x - Math.clamp(at.x, box.minX(), box.maxX());
      double up = at.y - Math.clamp(at.y, box.minY(), box.maxY());
      if (StrictMath.hypot(across, up) < least * NEARER) {
        least = Math.min(least, RoundedDistance.toEdge(edge, 0, at.x, at.y));
      }
    }
    return least;
  }
}
