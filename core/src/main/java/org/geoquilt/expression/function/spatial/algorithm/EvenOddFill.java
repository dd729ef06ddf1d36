package org.geoquilt.expression.function.spatial.algorithm;

import java.util.LinkedHashSet;
import java.util.Set;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.algorithm.RayCrossingCounter;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.index.intervalrtree.SortedPackedIntervalRTree;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.operation.polygonize.Polygonizer;

/**
 * The even-odd rule: makes polygons valid by keeping the faces that an odd number of rings
 * surround. ST_MakeValid's rule would not do for a vector tile: it counts a doubled edge once, and
 * so would fill a bay that snapping or cutting has closed.
 */
final class EvenOddFill {
  private EvenOddFill() {}

  static Geometry of(Geometry area) {
    GeometryFactory factory = area.getFactory();
    Set<LineSegment> edges = oddEdges(area);
    SortedPackedIntervalRTree byHeight = new SortedPackedIntervalRTree();
    edges.forEach(edge -> byHeight.insert(edge.minY(), edge.maxY(), edge));
    Geometry lines =
        factory.createMultiLineString(
            edges.stream().map(edge -> edge.toGeometry(factory)).toArray(LineString[]::new));
    Polygonizer faces = new Polygonizer();
    faces.add(OverlayNGRobust.overlay(lines, factory.createLineString(), OverlayNG.UNION));
    return Overlays.union(
        Geodesy.simpleParts(faces.getGeometry()).stream()
            .filter(face -> isInside(face.getInteriorPoint().getCoordinate(), byHeight))
            .toList(),
        factory);
  }

  /**
   * A doubled edge bounds nothing. If it stayed, the point that stands for a face might lie on it.
   */
  private static Set<LineSegment> oddEdges(Geometry area) {
    Set<LineSegment> odd = new LinkedHashSet<>();
    for (Geometry polygon : Geodesy.simpleParts(area)) {
      for (CoordinateSequence ring : Geometries.rings((Polygon) polygon)) {
        for (int at = 1; at < ring.size(); at++) {
          LineSegment edge = new LineSegment(ring.getCoordinate(at - 1), ring.getCoordinate(at));
          edge.normalize();
          if (!odd.remove(edge)) {
            odd.add(edge);
          }
        }
      }
    }
    return odd;
  }

  private static boolean isInside(Coordinate point, SortedPackedIntervalRTree edges) {
    RayCrossingCounter crossings = new RayCrossingCounter(point);
    edges.query(
        point.y,
        point.y,
        edge -> crossings.countSegment(((LineSegment) edge).p0, ((LineSegment) edge).p1));
    return crossings.getLocation() == Location.INTERIOR;
  }
}
