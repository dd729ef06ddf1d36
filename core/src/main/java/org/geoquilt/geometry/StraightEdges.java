package org.geoquilt.geometry;

import net.sf.geographiclib.GeodesicData;
import net.sf.geographiclib.GeodesicLine;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;

/** Compares edges that are straight in longitude and latitude with the geodesics of a geography. */
public final class StraightEdges {
  /**
   * Of an edge's length. At 45 degrees north, an edge along 6 degrees of a parallel stays within.
   */
  private static final double TOLERANCE = 0.01;

  /** An edge that spans fewer degrees each way is within the tolerance at any latitude. */
  private static final double SHORT_DEGREES = 1;

  private StraightEdges() {}

  /**
   * Whether each straight edge is near its geodesic. That is never so for an edge that goes the
   * other way round the world.
   */
  public static boolean followGeodesics(Geometry shape) {
    for (Geometry part : Geodesy.simpleParts(shape)) {
      for (CoordinateSequence path : Geodesy.paths(part)) {
        for (int end = 1; end < path.size(); end++) {
          if (!follows(path.getX(end - 1), path.getY(end - 1), path.getX(end), path.getY(end))) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private static boolean follows(double x1, double y1, double x2, double y2) {
    if (Math.abs(x2 - x1) < SHORT_DEGREES && Math.abs(y2 - y1) < SHORT_DEGREES) {
      return true;
    }
    GeodesicLine line = Geodesy.SPHERE.InverseLine(y1, x1, y2, x2);
    // The middle alone would not do: an edge across the equator may meet its geodesic there.
    for (double part = 0.25; part < 1; part += 0.25) {
      GeodesicData curved = line.Position(line.Distance() * part);
      double x = x1 + (x2 - x1) * part;
      double y = y1 + (y2 - y1) * part;
      // A metre covers the rounding of an edge along a pole, which has no length.
      if (Geodesy.SPHERE.Inverse(curved.lat2, curved.lon2, y, x).s12
          > TOLERANCE * line.Distance() + 1) {
        return false;
      }
    }
    return true;
  }
}
