package org.geoquilt.data.format.copy;

import org.locationtech.jts.algorithm.CGAlgorithmsDD;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/**
 * Proves in one pass that most parcels and buildings are valid. If every edge of a ring turns the
 * same way about some point, and the ring goes round that point once, then each ray from the point
 * meets the ring once. So it neither crosses nor touches itself.
 */
final class StarShapes {
  /** Within these sizes the products of a test of orientation neither overflow nor underflow. */
  private static final double LARGEST = 1e100;

  private static final double SMALLEST = 1e-100;

  private StarShapes() {}

  /** Returns true only for a valid polygon, or a collection of just one. False proves nothing. */
  static boolean isSurelyValid(Geometry polygonal) {
    if (polygonal.getNumGeometries() != 1
        || !(polygonal.getGeometryN(0) instanceof Polygon polygon)
        || polygon.getNumInteriorRing() > 0
        || polygon.isEmpty()) {
      return false;
    }
    Envelope box = polygon.getEnvelopeInternal();
    if (!(box.maxExtent() < LARGEST && box.minExtent() > SMALLEST)) {
      return false;
    }
    double x = box.getMinX() + box.getWidth() / 2;
    double y = box.getMinY() + box.getHeight() / 2;
    return goesRoundOnce(polygon.getExteriorRing().getCoordinateSequence(), x, y);
  }

  private static boolean goesRoundOnce(CoordinateSequence ring, double x, double y) {
    int turns = 0;
    int rises = 0;
    for (int to = 1; to < ring.size(); to++) {
      double fromY = ring.getY(to - 1);
      double toY = ring.getY(to);
      if (!Double.isFinite(ring.getX(to) + toY)) {
        return false;
      }
      turns += CGAlgorithmsDD.orientationIndex(ring.getX(to - 1), fromY, ring.getX(to), toY, x, y);
      rises += fromY < y && toY >= y ? 1 : 0;
    }
    return Math.abs(turns) == ring.size() - 1 && rises == 1;
  }
}
