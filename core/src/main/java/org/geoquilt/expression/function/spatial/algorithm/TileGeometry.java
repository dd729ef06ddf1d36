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
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.operation.overlayng.OverlayNG;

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
                .map(part -> Thinning.thin(part, false, (ring, _) -> turns(ring)))
                .filter(Objects::nonNull)
                .toList());
    area = HotPixels.snap(area);
    if (!area.isValid()) {
      area = EvenOddFill.of(area);
      // Bent edges hardly ever cross, and a second rounding would collapse more slivers.
      if (!Stream.of(area.getCoordinates()).allMatch(at -> at.x % 1 == 0 && at.y % 1 == 0)) {
        area = OverlayNG.overlay(area, factory.createPolygon(), OverlayNG.UNION, WHOLE_UNITS);
      }
    }
    return Geodesy.simpleParts(area).stream()
        .filter(Polygon.class::isInstance)
        .map(polygon -> oriented((Polygon) polygon))
        .toList();
  }

  /** Cuts each ring by itself. As in PostGIS, the new corners are truncated to whole units. */
  private static Geometry clip(Geometry polygon, Box frame) {
    return Thinning.thin(
        polygon,
        false,
        (ring, _) -> {
          List<Coordinate> column = cut(ring, Coordinate.X, frame.minX(), frame.maxX());
          return cut(column, Coordinate.Y, frame.minY(), frame.maxY()).stream()
              .map(corner -> new Coordinate(corner.x - corner.x % 1, corner.y - corner.y % 1))
              .toList();
        });
  }

  /**
   * Sutherland and Hodgman's clipping, to a range on one axis. Truncation shows the last bit of a
   * corner, so the order of these operations matters.
   */
  private static List<Coordinate> cut(List<Coordinate> ring, int axis, double low, double high) {
    CoordinateList kept = new CoordinateList();
    for (int at = 1; at < ring.size(); at++) {
      Coordinate from = ring.get(at - 1);
      Coordinate to = ring.get(at);
      double start = from.getOrdinate(axis);
      double end = to.getOrdinate(axis);
      for (double limit : start < end ? new double[] {low, high} : new double[] {high, low}) {
        if (Math.min(start, end) < limit && limit < Math.max(start, end)) {
          double share = (limit - start) / (end - start);
          Coordinate corner =
              new Coordinate(from.x + share * (to.x - from.x), from.y + share * (to.y - from.y));
          corner.setOrdinate(axis, limit);
          kept.add(corner, false);
        }
      }
      if (low <= end && end <= high) {
        kept.add(to, false);
      }
    }
    kept.closeRing();
    return kept;
  }

  /** The format tells a shell from a hole by its direction. Y runs downwards. */
  private static Geometry oriented(Polygon polygon) {
    List<CoordinateSequence> rings = new ArrayList<>();
    for (CoordinateSequence ring : Geometries.rings(polygon)) {
      List<Coordinate> path = Geometries.verticesAsGiven(ring);
      boolean isRight = (Area.ofRingSigned(ring) < 0) == rings.isEmpty();
      rings.add(Geometries.vertices(isRight ? path : path.reversed(), Dimensions.XY));
    }
    return Geometries.polygon(polygon.getFactory(), rings);
  }

  /** Returns a ring without the vertices at which it runs straight on, or straight back. */
  private static List<Coordinate> turns(List<Coordinate> ring) {
    List<Coordinate> kept = new ArrayList<>();
    for (Coordinate next : ring.subList(1, ring.size())) {
      while (kept.size() > 1 && isStraight(kept.get(kept.size() - 2), kept.getLast(), next)) {
        kept.removeLast();
      }
      if (kept.isEmpty() || !kept.getLast().equals2D(next)) {
        kept.add(next);
      }
    }
    int first = 0;
    while (kept.size() - first > 2) {
      if (isStraight(kept.get(kept.size() - 2), kept.getLast(), kept.get(first))) {
        kept.removeLast();
      } else if (isStraight(kept.getLast(), kept.get(first), kept.get(first + 1))) {
        first++;
      } else {
        break;
      }
    }
    kept.add(kept.get(first));
    return kept.subList(first, kept.size());
  }

  private static boolean isStraight(Coordinate from, Coordinate through, Coordinate to) {
    return Orientation.index(from, through, to) == Orientation.COLLINEAR;
  }
}
