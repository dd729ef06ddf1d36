package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.algorithm.Area;
import org.locationtech.jts.algorithm.Distance;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.operation.buffer.BufferOp;
import org.locationtech.jts.operation.buffer.BufferParameters;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;

/**
 * A buffer in any style, from raw offset curves. A mitre or a flat end reaches far in the direction
 * of a single edge, so the area depends on which short edges count. They are chosen as PostGIS
 * chooses them, which JTS's own smoothing does not.
 *
 * @param style one that does not smooth
 */
public record StyledBuffer(double distance, BufferParameters style) {
  /**
   * An inner corner is left out if the edge before it is shorter than this share of the distance.
   */
  private static final double SHORT_EDGE = 0.01;

  /** A place that is nearer to a line than this share of the distance is not on its rim. */
  private static final double FAR = 0.99;

  /** Vertices of a curve that are nearer than this share of the distance are one. */
  private static final double SAME_PLACE = 1e-6;

  /** PostGIS leaves out a curve that is turned inside out only for a ring of fewer vertices. */
  private static final int FEW = 9;

  /** On one side only, a negative distance is to the right. */
  public Geometry around(Geometry shape) {
    GeometryFactory factory = shape.getFactory();
    List<Geometry> parts = Geodesy.simpleParts(shape);
    if (parts.stream().noneMatch(this::hasCurves)) {
      return BufferOp.bufferOp(gathered(parts, factory), distance, style);
    }
    Geometry buffer = within(parts, new RawOffsets(Math.abs(distance), style), factory);
    List<Geometry> loops =
        parts.stream()
            .filter(part -> part instanceof LineString && hasCurves(part) && isLoop(path(part)))
            .toList();
    return loops.isEmpty() ? buffer : withMiddles(buffer, gathered(loops, factory));
  }

  /**
   * Gives back what the inner curves of closed lines cancel where they are turned inside out:
   * holes, or a middle that is open to the outside. Curves without shortcuts at inner corners
   * cancel nothing.
   */
  private Geometry withMiddles(Geometry buffer, Geometry loops) {
    GeometryFactory factory = loops.getFactory();
    Geometry holes = BufferOp.bufferOp(factory.buildGeometry(holesNear(buffer, loops)), 0);
    Geometry filled =
        holes.isEmpty() ? buffer : BufferOp.bufferOp(gathered(List.of(buffer, holes), factory), 0);
    boolean open = !RelateNG.relate(filled, loops, RelatePredicate.covers());
    if (!open && holes.isEmpty()) {
      return buffer;
    }
    Geometry whole =
        within(Geodesy.simpleParts(loops), new RawOffsets(distance, style, 1), factory);
    Geometry lost = open ? whole : OverlayNGRobust.overlay(whole, holes, OverlayNG.INTERSECTION);
    return BufferOp.bufferOp(gathered(List.of(buffer, lost), factory), 0);
  }

  private List<Polygon> holesNear(Geometry buffer, Geometry lines) {
    List<Polygon> holes = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(buffer)) {
      Polygon polygon = (Polygon) part;
      for (int ring = 0; ring < polygon.getNumInteriorRing(); ring++) {
        Polygon hole = part.getFactory().createPolygon(polygon.getInteriorRingN(ring));
        if (lines.isWithinDistance(hole.getInteriorPoint(), FAR * distance)) {
          holes.add(hole);
        }
      }
    }
    return holes;
  }

  /**
   * Returns the untrimmed offset of a path that has a corner and no repeated vertices, in its
   * direction. A negative distance is to the right.
   */
  Coordinate[] rawOffset(Coordinate[] path) {
    RawOffsets offsets = new RawOffsets(Math.abs(distance), style);
    List<Coordinate> curve =
        distance > 0
            ? offsets.along(withoutDents(path, Orientation.LEFT))
            : offsets.along(withoutDents(path, Orientation.RIGHT).reversed()).reversed();
    return CoordinateArrays.removeRepeatedPoints(curve.toArray(Coordinate[]::new));
  }

  /** Whether it has a corner, and may have a buffer. */
  private boolean hasCurves(Geometry part) {
    return part instanceof Polygon polygon
        ? CoordinateArrays.isRing(path(polygon.getExteriorRing()))
        : path(part).length > 2 && (style.isSingleSided() || distance > 0);
  }

  private boolean isLoop(Coordinate[] path) {
    return !style.isSingleSided() && CoordinateArrays.isRing(path);
  }

  /** What the parts' curves wind around clockwise. */
  private Geometry within(List<Geometry> parts, RawOffsets offsets, GeometryFactory factory) {
    List<Geometry> areas = new ArrayList<>();
    for (Geometry part : parts) {
      if (!hasCurves(part)) {
        areas.add(BufferOp.bufferOp(part, distance, style));
        continue;
      }
      for (List<Coordinate> curve :
          part instanceof Polygon polygon
              ? curves(polygon, offsets)
              : curves(path(part), offsets)) {
        CoordinateList ring = new CoordinateList(curve.toArray(Coordinate[]::new), false);
        ring.closeRing();
        if (ring.size() > 3) {
          areas.add(rightOf(factory.createLinearRing(ring.toCoordinateArray())));
        }
      }
    }
    return BufferOp.bufferOp(gathered(areas, factory), 0);
  }

  private static Geometry gathered(List<Geometry> parts, GeometryFactory factory) {
    return parts.size() == 1
        ? parts.getFirst()
        : factory.createGeometryCollection(parts.toArray(Geometry[]::new));
  }

  static Coordinate[] path(Geometry line) {
    return CoordinateArrays.removeRepeatedOrInvalidPoints(line.getCoordinates());
  }

  /**
   * A polygon that has what lies to the right of a ring that crosses itself. JTS goes by the sign
   * of the area, so a ring that is mostly counterclockwise must be a hole, of a shell of no area.
   */
  private static Polygon rightOf(LinearRing ring) {
    Coordinate[] path = ring.getCoordinates();
    GeometryFactory factory = ring.getFactory();
    return Orientation.isCCWArea(path)
        ? factory.createPolygon(
            factory.createLinearRing(new Coordinate[] {path[0], path[1], path[0]}),
            new LinearRing[] {ring})
        : factory.createPolygon(ring);
  }

  /** With the buffer on their right. */
  private List<List<Coordinate>> curves(Coordinate[] path, RawOffsets offsets) {
    List<Coordinate> left = withoutDents(path, Orientation.LEFT);
    List<Coordinate> right = withoutDents(path, Orientation.RIGHT).reversed();
    if (isLoop(path)) {
      return Stream.of(offsets.around(left), offsets.around(right))
          .filter(curve -> offsets.returnShare() == 1 || !isInsideOut(curve, path))
          .toList();
    }
    List<Coordinate> rim = new ArrayList<>();
    if (style.isSingleSided()) {
      rim.addAll(distance < 0 ? List.of(path) : List.of(path).reversed());
      rim.addAll(offsets.along(distance > 0 ? left : right));
    } else {
      // The sides may have different last edges, so each cap leads straight to the next corner.
      for (List<Coordinate> side : List.of(left, right)) {
        List<Coordinate> curve = offsets.along(side);
        rim.addAll(curve.subList(1, curve.size()));
        rim.addAll(offsets.cap(side.get(side.size() - 2), side.getLast()));
      }
    }
    return List.of(rim);
  }

  private List<List<Coordinate>> curves(Polygon polygon, RawOffsets offsets) {
    List<List<Coordinate>> curves = new ArrayList<>();
    for (int number = -1; number < polygon.getNumInteriorRing(); number++) {
      LinearRing ring = number < 0 ? polygon.getExteriorRing() : polygon.getInteriorRingN(number);
      Coordinate[] path = path(ring);
      boolean inwards = (number < 0) == (distance < 0);
      if (path.length < 3 || (inwards && isEroded(ring))) {
        if (number < 0) {
          break;
        }
        continue;
      }
      List<Coordinate> curve =
          offsets.around(
              Orientation.isCCWArea(path) == inwards
                  ? withoutDents(path, Orientation.LEFT)
                  : withoutDents(path, Orientation.RIGHT).reversed());
      if (!isInsideOut(curve, path)) {
        curves.add(distance > 0 ? thinned(curve) : thinned(curve).reversed());
      }
    }
    return curves;
  }

  /** So a ring that shrinks to a point leaves no speck of rounding errors. */
  private List<Coordinate> thinned(List<Coordinate> curve) {
    List<Coordinate> kept = new ArrayList<>();
    for (Coordinate vertex : curve) {
      if (kept.isEmpty() || kept.getLast().distance(vertex) >= SAME_PLACE * Math.abs(distance)) {
        kept.add(vertex);
      }
    }
    return kept;
  }

  /** Whether a ring plainly has no room for a circle with the distance as its radius. */
  private boolean isEroded(LinearRing ring) {
    Coordinate[] corners = ring.getCoordinates();
    double room =
        corners.length == 4
            ? 2 * Area.ofRing(corners) / ring.getLength()
            : ring.getEnvelopeInternal().minExtent() / 2;
    return room < Math.abs(distance);
  }

  private boolean isInsideOut(List<Coordinate> curve, Coordinate[] ring) {
    return ring.length < FEW
        && curve.stream()
            .allMatch(
                vertex -> Distance.pointToSegmentString(vertex, ring) < FAR * Math.abs(distance));
  }

  /** The first edge stays. Each pass drops no two neighbours, and the last pass drops nothing. */
  private List<Coordinate> withoutDents(Coordinate[] path, int side) {
    List<Coordinate> kept = List.of(path);
    for (int before = path.length + 1; kept.size() < before; ) {
      before = kept.size();
      List<Coordinate> fewer = new ArrayList<>(kept.subList(0, 1));
      for (int at = 1; at < before; at++) {
        fewer.add(kept.get(at));
        if (at + 2 < before
            && kept.get(at).distance(kept.get(at + 1)) < SHORT_EDGE * Math.abs(distance)
            && Orientation.index(kept.get(at), kept.get(at + 1), kept.get(at + 2)) == side) {
          at++;
        }
      }
      kept = fewer;
    }
    return kept;
  }
}
