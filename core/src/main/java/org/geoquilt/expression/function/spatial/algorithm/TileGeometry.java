package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.algorithm.Area;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.operation.overlayng.RingClipper;
import org.locationtech.jts.operation.polygonize.Polygonizer;

/**
 * Prepares a shape for a vector tile: snaps it to whole units, drops what collapses, clips it, and
 * makes polygons valid and oriented as the format demands. Its input is in the tile's units.
 */
public final class TileGeometry {
  private static final PrecisionModel WHOLE_UNITS = new PrecisionModel(1);

  private TileGeometry() {}

  /**
   * Returns null if nothing is left. Of a collection only the parts of the highest dimension stay.
   *
   * @param frame the box to clip to, or null for none
   */
  public static Geometry fit(Geometry shape, Box frame) {
    List<Geometry> parts = Geodesy.simpleParts(shape);
    int dimension = parts.stream().mapToInt(Geometry::getDimension).max().orElse(Dimension.P);
    Stream<Geometry> snapped =
        parts.stream()
            .filter(part -> part.getDimension() == dimension)
            .filter(part -> frame == null || frame.widen(1, 1).intersects(Box.of(part)))
            .flatMap(TileGeometry::snap);
    List<Geometry> kept =
        switch (dimension) {
          case Dimension.P ->
              snapped.filter(point -> isInside(point, frame)).sorted().distinct().toList();
          case Dimension.L -> clipLines(snapped.toList(), frame);
          default -> clipPolygons(snapped.toList(), frame, shape.getFactory());
        };
    return kept.isEmpty() ? null : shape.getFactory().buildGeometry(kept);
  }

  private static boolean isInside(Geometry shape, Box frame) {
    return frame == null || frame.contains(Box.of(shape));
  }

  private static Stream<Geometry> snap(Geometry part) {
    Geometry snapped =
        Geometries.move(
            part,
            part.getSRID(),
            vertex -> {
              // Adding zero turns -0 into 0.
              vertex[0] = Math.rint(vertex[0]) + 0.0;
              vertex[1] = Math.rint(vertex[1]) + 0.0;
            });
    return Stream.ofNullable(Thinning.thin(snapped, false, (path, _) -> Thinning.corners(path)))
        .filter(thinned -> thinned instanceof Point || thinned.getLength() > 0);
  }

  /** As in PostGIS, lines lose their Z and M if any is clipped. */
  private static List<Geometry> clipLines(List<Geometry> lines, Box frame) {
    return lines.stream().allMatch(line -> isInside(line, frame))
        ? lines
        : lines.stream()
            .flatMap(
                line -> LineClip.inside((LineString) Dimensions.XY.force(line), frame).stream())
            .flatMap(TileGeometry::snap)
            .toList();
  }

  private static List<Geometry> clipPolygons(
      List<Geometry> polygons, Box frame, GeometryFactory factory) {
    Geometry area =
        GeometryType.MULTIPOLYGON.collect(
            factory,
            polygons.stream()
                .map(Dimensions.XY::force)
                .map(polygon -> isInside(polygon, frame) ? polygon : clip(polygon, frame))
                .filter(Objects::nonNull)
                .map(part -> Thinning.thin(part, false, (ring, _) -> fromACorner(ring)))
                .filter(Objects::nonNull)
                .toList());
    area = HotPixels.snap(area);
    if (!area.isValid()) {
      area =
          OverlayNG.overlay(
              evenOddInterior(area), factory.createPolygon(), OverlayNG.UNION, WHOLE_UNITS);
    }
    return Geodesy.simpleParts(area).stream()
        .filter(Polygon.class::isInstance)
        .flatMap(TileGeometry::snap)
        .map(polygon -> oriented((Polygon) polygon))
        .toList();
  }

  /** Cuts each ring by itself. As in PostGIS, the new corners are truncated to whole units. */
  private static Geometry clip(Geometry polygon, Box frame) {
    RingClipper clipper =
        new RingClipper(new Envelope(frame.minX(), frame.maxX(), frame.minY(), frame.maxY()));
    return Thinning.thin(
        polygon,
        false,
        (ring, _) ->
            Stream.of(clipper.clip(ring.toArray(Coordinate[]::new)))
                .map(corner -> new Coordinate(corner.x - corner.x % 1, corner.y - corner.y % 1))
                .toList());
  }

  /**
   * Returns the faces that an odd number of rings surround. ST_MakeValid's rule would not do: it
   * counts a doubled edge once, and so would fill a bay that snapping or cutting has closed.
   */
  private static Geometry evenOddInterior(Geometry area) {
    Polygonizer faces = new Polygonizer();
    faces.add(
        OverlayNGRobust.overlay(
            area.getBoundary(), area.getFactory().createLineString(), OverlayNG.UNION));
    IndexedPointInAreaLocator crossings = new IndexedPointInAreaLocator(area);
    return Overlays.union(
        Geodesy.simpleParts(faces.getGeometry()).stream()
            .filter(
                face ->
                    crossings.locate(face.getInteriorPoint().getCoordinate()) == Location.INTERIOR)
            .toList(),
        area.getFactory());
  }

  /** The format tells a shell from a hole by its direction. Y runs downwards. */
  private static Geometry oriented(Polygon polygon) {
    List<CoordinateSequence> rings = new ArrayList<>();
    for (CoordinateSequence ring : Geometries.rings(polygon)) {
      List<Coordinate> path = fromACorner(Geometries.verticesAsGiven(ring));
      boolean isRight = (Area.ofRingSigned(ring) < 0) == rings.isEmpty();
      rings.add(Geometries.vertices(isRight ? path : path.reversed(), Dimensions.XY));
    }
    return Geometries.polygon(polygon.getFactory(), rings);
  }

  /** Returns a ring's corners. Its first vertex too may lie on the way between its neighbours. */
  private static List<Coordinate> fromACorner(List<Coordinate> path) {
    List<Coordinate> ring = Thinning.corners(path);
    if (ring.size() <= 4
        || !PointLocation.isOnSegment(ring.getFirst(), ring.get(ring.size() - 2), ring.get(1))) {
      return ring;
    }
    return Stream.concat(ring.subList(1, ring.size() - 1).stream(), Stream.of(ring.get(1)))
        .toList();
  }
}
