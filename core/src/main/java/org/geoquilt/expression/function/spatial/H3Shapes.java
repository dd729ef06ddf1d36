package org.geoquilt.expression.function.spatial;

import com.google.common.collect.Iterables;
import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.spatial.algorithm.Overlays;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Irregularities;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/** Converts between shapes and the places that the H3 library takes and gives. */
final class H3Shapes {
  private static final GeometryFactory FACTORY = Geometries.factory(Geometries.WGS_84);
  private static final Box WORLD = new Box(-180, -90, 180, 90);
  private static final double KILOMETRES_PER_DEGREE = 111.2;

  private H3Shapes() {}

  /** Returns the shape, or fails if it cannot be in longitude and latitude. */
  static Geometry inDegrees(Geometry shape) {
    if (!shape.isEmpty()
        && !(Irregularities.isFinite(shape) && WORLD.widen(180, 0).contains(Box.of(shape)))) {
      throw Arguments.invalid("H3 takes longitude and latitude; use ST_Transform(geom, 4326)");
    }
    return shape;
  }

  static Point point(LatLng place) {
    return Geometries.point(place.lng, place.lat, Geometries.WGS_84);
  }

  static List<List<LatLng>> rings(Polygon polygon) {
    return Geometries.rings(polygon).stream()
        .map(
            ring ->
                IntStream.range(0, ring.size() - 1)
                    .mapToObj(at -> new LatLng(ring.getY(at), ring.getX(at)))
                    .toList())
        .toList();
  }

  /** Returns the area of the square around a polygon, for all of which the library makes room. */
  static double squareKilometresAround(Polygon polygon) {
    Envelope box = polygon.getEnvelopeInternal();
    // The library takes an edge of over 180 degrees for one that crosses the antimeridian.
    Coordinate[] shell = polygon.getExteriorRing().getCoordinates();
    if (IntStream.range(1, shell.length)
        .anyMatch(at -> Math.abs(shell[at].x - shell[at - 1].x) > 180)) {
      box =
          Geometries.move(polygon, 0, vertex -> vertex[0] += vertex[0] < 0 ? 360 : 0)
              .getEnvelopeInternal();
    }
    double widest = Math.cos(Math.toRadians(Math.clamp(0.0, box.getMinY(), box.getMaxY())));
    return Math.pow(KILOMETRES_PER_DEGREE * Math.max(widest * box.getWidth(), box.getHeight()), 2);
  }

  /**
   * Returns a cell's outline. As a geometry it is split at the antimeridian, and reaches a pole.
   */
  static Geometry polygon(List<LatLng> corners, Type type) {
    List<Coordinate> ring = new ArrayList<>();
    boolean crosses = false;
    for (LatLng corner : Iterables.concat(corners, corners.subList(0, 1))) {
      double turns =
          ring.isEmpty() || type == Type.GEOGRAPHY
              ? 0
              : Math.rint((ring.getLast().x - corner.lng) / 360);
      crosses |= turns != 0;
      ring.add(new Coordinate(corner.lng + 360 * turns, corner.lat));
    }
    Coordinate first = ring.getFirst();
    if (ring.getLast().x != first.x) {
      double pole = Math.copySign(90, first.y);
      ring.addAll(
          List.of(new Coordinate(ring.getLast().x, pole), new Coordinate(first.x, pole), first));
    }
    Geometry outline = FACTORY.createPolygon(Geometries.vertices(ring, Dimensions.XY));
    return crosses ? wrapped(outline) : outline;
  }

  private static Geometry wrapped(Geometry outline) {
    Geometry world = Geometries.rectangle(WORLD, Geometries.WGS_84);
    return Overlays.union(
        Stream.of(-360, 0, 360)
            .map(shift -> Geometries.move(outline, Geometries.WGS_84, vertex -> vertex[0] += shift))
            .map(moved -> Overlays.intersection(moved, world))
            .filter(piece -> piece.getArea() > 0)
            .toList(),
        FACTORY);
  }
}
