package org.geoquilt.expression.function.spatial.algorithm;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiLineString;
import org.locationtech.jts.geom.MultiPoint;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/**
 * {@code ST_Boundary} by the mod-2 rule. Unlike JTS's, it keeps Z and M, takes ends that differ in
 * them for different ends, and has an answer for a collection: the boundaries of its parts.
 */
public final class Boundaries {
  private Boundaries() {}

  public static Geometry of(Geometry shape) {
    GeometryFactory factory = shape.getFactory();
    return switch (shape) {
      case Point _ -> factory.createPoint();
      case MultiPoint _ -> factory.createMultiPoint();
      case LineString line -> ends(shape, isClosed(line) ? List.of() : Geodesy.simpleParts(line));
      case MultiLineString _ -> ends(shape, Geodesy.simpleParts(shape));
      case Polygon polygon ->
          shape.isEmpty()
              ? factory.createMultiLineString()
              : factory.buildGeometry(
                  Geometries.rings(polygon).stream().map(factory::createLineString).toList());
      default ->
          byKind(
              factory,
              Geometries.parts(shape).stream()
                  .map(Boundaries::of)
                  .flatMap(Boundaries::members)
                  .toList());
    };
  }

  /** Those at which an odd number of these lines end. */
  private static Geometry ends(Geometry like, List<Geometry> lines) {
    Map<List<Double>, Point> odd = new LinkedHashMap<>();
    for (Geometry line : lines) {
      for (Coordinate end : endsOf((LineString) line)) {
        odd.compute(
            List.of(end.x, end.y, end.getZ(), end.getM()),
            (_, seen) -> seen == null ? ShapeBuilders.pointAt(end, like) : null);
      }
    }
    return GeometryType.MULTIPOINT.collect(like.getFactory(), List.copyOf(odd.values()));
  }

  private static Stream<Geometry> members(Geometry shape) {
    return shape instanceof GeometryCollection
        ? Geometries.parts(shape).stream().flatMap(Boundaries::members)
        : Stream.of(shape);
  }

  /** The points as one shape, and the lines as another. */
  private static Geometry byKind(GeometryFactory factory, List<Geometry> members) {
    if (members.stream().allMatch(Geometry::isEmpty)) {
      return factory.createGeometryCollection();
    }
    List<Geometry> kinds =
        members.stream()
            .collect(Collectors.groupingBy(GeometryType::of, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(factory::buildGeometry)
            .toList();
    return kinds.size() == 1
        ? kinds.getFirst()
        : GeometryType.GEOMETRYCOLLECTION.collect(factory, kinds);
  }

  private static List<Coordinate> endsOf(LineString line) {
    CoordinateSequence path = line.getCoordinateSequence();
    return List.of(
        Geometries.vertexAsGiven(path, 0), Geometries.vertexAsGiven(path, path.size() - 1));
  }

  /** A line with Z must also end at the height where it began. As in PostGIS, -0 is not 0 here. */
  public static boolean isClosed(Geometry shape) {
    return !shape.isEmpty()
        && switch (shape) {
          case GeometryCollection _ ->
              Geometries.parts(shape).stream().allMatch(Boundaries::isClosed);
          case LineString line ->
              endsOf(line).stream().map(end -> List.of(end.x, end.y, end.getZ())).distinct().count()
                  == 1;
          case Polygon polygon ->
              Geometries.rings(polygon).stream()
                  .map(shape.getFactory()::createLineString)
                  .allMatch(Boundaries::isClosed);
          default -> true;
        };
  }
}
