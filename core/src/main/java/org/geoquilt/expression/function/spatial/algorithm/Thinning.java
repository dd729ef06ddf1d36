package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiPoint;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/** Drops vertices from each path of a shape by a rule, and then the paths that have collapsed. */
public final class Thinning {
  private static final int RING_VERTICES = 4;

  /** Thins one path, to no fewer than so many vertices if it can. */
  public interface Rule {
    List<Coordinate> apply(List<Coordinate> path, int fewest);
  }

  private Thinning() {}

  /** Null if all of it collapses. */
  public static Geometry thin(Geometry shape, boolean keepCollapsed, Rule rule) {
    if (shape.isEmpty()
        || shape instanceof Point
        || (shape instanceof LineString && Geometries.vertexCount(shape) == 1)) {
      return shape;
    }
    if (shape instanceof LineString) {
      List<Coordinate> kept = rule.apply(Geometries.verticesAsGiven(shape), 2);
      return !keepCollapsed
              && kept.size() < shape.getNumPoints()
              && withoutRepeats(kept, 1).size() < 2
          ? null
          : Geometries.line(shape.getFactory(), Geometries.vertices(kept, Dimensions.of(shape)));
    }
    if (shape instanceof Polygon polygon) {
      return thinRings(polygon, keepCollapsed, rule);
    }
    List<Geometry> parts =
        Geometries.parts(shape).stream()
            .map(part -> thin(part, keepCollapsed, rule))
            .filter(part -> part != null && !part.isEmpty())
            .toList();
    return parts.isEmpty() ? null : GeometryType.of(shape).collect(shape.getFactory(), parts);
  }

  /** Returns the same shape if it has no such line, and an empty one if it has nothing else. */
  public static Geometry withoutLinesOfOnePoint(Geometry shape) {
    if (Geometries.vertexCount(shape) == shape.getNumPoints()) {
      return shape;
    }
    List<Geometry> parts =
        shape instanceof LineString
            ? List.of()
            : Geometries.parts(shape).stream()
                .map(Thinning::withoutLinesOfOnePoint)
                .filter(part -> !part.isEmpty())
                .toList();
    return parts.isEmpty()
        ? ShapeBuilders.emptyLike(shape)
        : GeometryType.of(shape).collect(shape.getFactory(), parts);
  }

  private static Geometry thinRings(Polygon polygon, boolean keepCollapsed, Rule rule) {
    List<CoordinateSequence> rings = new ArrayList<>();
    for (CoordinateSequence ring : Geometries.rings(polygon)) {
      List<Coordinate> kept =
          rule.apply(
              Geometries.verticesAsGiven(ring),
              keepCollapsed && rings.isEmpty() ? RING_VERTICES : 0);
      if (kept.size() >= RING_VERTICES) {
        rings.add(Geometries.vertices(kept, Dimensions.of(polygon)));
      } else if (rings.isEmpty()) {
        return null;
      }
    }
    return Geometries.polygon(polygon.getFactory(), rings);
  }

  /** The points of a multipoint count by their place alone, and come out sorted, as in PostGIS. */
  public static Geometry withoutRepeats(Geometry shape) {
    if (!(shape instanceof GeometryCollection)) {
      return withoutRepeatsInPaths(shape);
    }
    return GeometryType.of(shape)
        .collect(
            shape.getFactory(),
            shape instanceof MultiPoint
                ? List.copyOf(new TreeSet<Geometry>(Geodesy.simpleParts(shape)))
                : Geometries.parts(shape).stream().map(Thinning::withoutRepeats).toList());
  }

  /** Drops repeats, or with a positive tolerance each vertex so near to the last that was kept. */
  public static Geometry withoutNear(Geometry shape, double tolerance) {
    if (tolerance == 0) {
      return withoutRepeats(shape);
    } else if (shape instanceof MultiPoint && shape.getNumPoints() > 1) {
      throw SqlException.unsupported("a tolerance for the repeated points of a multipoint");
    } else if (shape instanceof GeometryCollection) {
      return GeometryType.of(shape)
          .collect(
              shape.getFactory(),
              Geometries.parts(shape).stream().map(part -> withoutNear(part, tolerance)).toList());
    }
    int fewest = shape instanceof Polygon ? RING_VERTICES : 2;
    return tolerance > 0
        ? thin(shape, true, (path, _) -> withoutNear(path, tolerance, fewest))
        : withoutRepeats(shape);
  }

  /** Both ends stay. The last takes the place of an inner vertex that is near it. */
  private static List<Coordinate> withoutNear(List<Coordinate> path, double tolerance, int fewest) {
    List<Coordinate> kept = new ArrayList<>();
    for (int i = 0; i < path.size(); i++) {
      Coordinate vertex = path.get(i);
      boolean canLoseOne = i > 0 && kept.size() + path.size() - i > fewest;
      if (!canLoseOne || !isNear(vertex, kept.getLast(), tolerance)) {
        kept.add(vertex);
      } else if (i == path.size() - 1) {
        kept.set(kept.size() - 1, vertex);
      }
    }
    return kept;
  }

  private static boolean isNear(Coordinate one, Coordinate other, double tolerance) {
    double across = one.x - other.x;
    double up = one.y - other.y;
    return across * across + up * up <= tolerance * tolerance;
  }

  /** Drops each vertex that equals the one before it, in Z and M too, while enough remain. */
  public static List<Coordinate> withoutRepeats(List<Coordinate> path, int fewest) {
    List<Coordinate> kept = new ArrayList<>();
    for (int i = 0; i < path.size(); i++) {
      Coordinate vertex = path.get(i);
      boolean repeats =
          i > 0
              && vertex.equals2D(kept.getLast())
              && Vertices.ordinates(vertex).equals(Vertices.ordinates(kept.getLast()));
      if (!repeats || kept.size() + path.size() - i <= fewest) {
        kept.add(vertex);
      }
    }
    return kept;
  }

  /** No line or ring loses so many vertices that it ceases to be one. */
  public static Geometry withoutRepeatsInPaths(Geometry shape) {
    if (shape instanceof GeometryCollection && !shape.isEmpty()) {
      return GeometryType.of(shape)
          .collect(
              shape.getFactory(),
              Geometries.parts(shape).stream().map(Thinning::withoutRepeatsInPaths).toList());
    }
    return thin(
        shape,
        true,
        (path, _) -> withoutRepeats(path, shape instanceof Polygon ? RING_VERTICES : 2));
  }

  /** Returns the path without the vertices that lie on the way between their neighbours. */
  public static List<Coordinate> corners(List<Coordinate> path) {
    List<Coordinate> kept = new ArrayList<>(List.of(path.getFirst()));
    for (int at = 1; at < path.size(); at++) {
      if (at == path.size() - 1
          || !PointLocation.isOnSegment(path.get(at), kept.getLast(), path.get(at + 1))) {
        kept.add(path.get(at));
      }
    }
    return kept;
  }
}
