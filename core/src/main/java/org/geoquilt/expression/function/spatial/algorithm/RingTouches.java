package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.noding.IntersectionAdder;
import org.locationtech.jts.noding.MCIndexNoder;
import org.locationtech.jts.noding.NodedSegmentString;

/**
 * Works around RelateNG 1.20, which can find interiors that meet where they only touch: when one
 * ring of an area has a vertex in the middle of another's edge, and the other shape runs along it.
 */
final class RingTouches {
  private RingTouches() {}

  /** The same area, with each such vertex put into that edge too. No coordinate is computed. */
  static Geometry asVertices(Geometry shape) {
    if (!(shape instanceof Polygonal) || shape.isEmpty() || isOneRing(shape)) {
      return shape;
    }
    List<Polygon> polygons = new ArrayList<>();
    List<NodedSegmentString> rings = new ArrayList<>();
    for (int part = 0; part < shape.getNumGeometries(); part++) {
      Polygon polygon = (Polygon) shape.getGeometryN(part);
      polygons.add(polygon);
      rings.add(new NodedSegmentString(polygon.getExteriorRing().getCoordinates(), null));
      for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
        rings.add(new NodedSegmentString(polygon.getInteriorRingN(hole).getCoordinates(), null));
      }
    }
    IntersectionAdder touches = new IntersectionAdder(new RobustLineIntersector());
    new MCIndexNoder(touches).computeNodes(rings.stream().filter(ring -> ring.size() > 0).toList());
    if (!touches.hasInteriorIntersection() || touches.hasProperIntersection()) {
      return shape;
    }
    Iterator<NodedSegmentString> noded = rings.iterator();
    return shape
        .getFactory()
        .createMultiPolygon(
            polygons.stream().map(polygon -> rebuild(polygon, noded)).toArray(Polygon[]::new));
  }

  private static boolean isOneRing(Geometry shape) {
    return shape.getNumGeometries() == 1
        && ((Polygon) shape.getGeometryN(0)).getNumInteriorRing() == 0;
  }

  private static Polygon rebuild(Polygon polygon, Iterator<NodedSegmentString> noded) {
    LinearRing shell = ring(polygon, noded.next());
    LinearRing[] holes = new LinearRing[polygon.getNumInteriorRing()];
    for (int hole = 0; hole < holes.length; hole++) {
      holes[hole] = ring(polygon, noded.next());
    }
    return polygon.getFactory().createPolygon(shell, holes);
  }

  private static LinearRing ring(Polygon polygon, NodedSegmentString ring) {
    Coordinate[] vertices = ring.hasNodes() ? ring.getNodedCoordinates() : ring.getCoordinates();
    return polygon
        .getFactory()
        .createLinearRing(
            vertices.length < LinearRing.MINIMUM_VALID_SIZE ? ring.getCoordinates() : vertices);
  }
}
