package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.algorithm.Angle;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.operation.buffer.BufferOp;
import org.locationtech.jts.operation.buffer.BufferParameters;
import org.locationtech.jts.operation.buffer.OffsetCurveBuilder;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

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

  /** In radians. JTS gives an outer corner that turns by less than this a single vertex. */
  private static final double GENTLE = 0.051;

  /** And PostGIS one that turns by less than this. */
  private static final double STRAIGHT = 0.001;

  /** On one side only, a negative distance is to the right. */
  public Geometry around(Geometry shape) {
    GeometryFactory factory = shape.getFactory();
    List<Geometry> parts = Geodesy.simpleParts(shape);
    if (parts.stream().noneMatch(part -> hasRim(part) || isLoop(part))) {
      return offset(gathered(parts.stream().map(this::smoothed).toList(), factory), distance);
    }
    List<Geometry> pieces = new ArrayList<>();
    for (Geometry part : parts) {
      pieces.add(
          hasRim(part)
              ? rightOf(factory.createLinearRing(rim(path(part))))
              : isLoop(part)
                  ? band(factory.createLinearRing(path(part)))
                  : offset(smoothed(part), distance));
    }
    return BufferOp.bufferOp(gathered(pieces, factory), 0);
  }

  private Geometry offset(Geometry shape, double by) {
    return BufferOp.bufferOp(shape, by, style);
  }

  /** Whether it is a closed line that does not cross itself, to be buffered on both sides. */
  private boolean isLoop(Geometry part) {
    return part instanceof LineString
        && distance > 0
        && CoordinateArrays.isRing(path(part))
        && part.isSimple();
  }

  /** As two areas, since an inner offset curve that turns inside out would leave a false hole. */
  private Geometry band(LinearRing loop) {
    GeometryFactory factory = loop.getFactory();
    return OverlayNGRobust.overlay(
        offset(factory.createPolygon(smoothed(loop, true)), distance),
        offset(factory.createPolygon(smoothed(loop, false)), -distance),
        OverlayNG.DIFFERENCE);
  }

  private static Geometry gathered(List<Geometry> parts, GeometryFactory factory) {
    return parts.size() == 1
        ? parts.getFirst()
        : factory.createGeometryCollection(parts.toArray(Geometry[]::new));
  }

  private static Coordinate[] path(Geometry line) {
    return CoordinateArrays.removeRepeatedOrInvalidPoints(line.getCoordinates());
  }

  /** Whether it is a line with a corner, whose buffer lies within one curve. */
  private boolean hasRim(Geometry part) {
    return part instanceof LineString
        && path(part).length > 2
        && (style.isSingleSided()
            ? distance != 0
            : distance > 0 && !CoordinateArrays.isRing(path(part)));
  }

  /** A polygon's rings are offset to one side only, so they can be smoothed beforehand. */
  private Geometry smoothed(Geometry part) {
    if (!(part instanceof Polygon polygon)) {
      return part;
    }
    LinearRing[] holes = new LinearRing[polygon.getNumInteriorRing()];
    Arrays.setAll(holes, hole -> smoothed(polygon.getInteriorRingN(hole), distance < 0));
    return part.getFactory()
        .createPolygon(smoothed(polygon.getExteriorRing(), distance > 0), holes);
  }

  private LinearRing smoothed(LinearRing ring, boolean outwards) {
    Coordinate[] path = path(ring);
    int side = Orientation.isCCWArea(path) == outwards ? Orientation.RIGHT : Orientation.LEFT;
    Coordinate[] kept =
        path.length < 4 ? path : withoutDents(path, side).toArray(Coordinate[]::new);
    return kept.length < 4
            || !CoordinateArrays.isRing(kept)
            || Orientation.isCCWArea(kept) != Orientation.isCCWArea(path)
        ? ring
        : ring.getFactory().createLinearRing(kept);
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

  /** With the buffer on its right. */
  private Coordinate[] rim(Coordinate[] path) {
    List<Coordinate> left = withoutDents(path, Orientation.LEFT);
    List<Coordinate> right = withoutDents(path, Orientation.RIGHT).reversed();
    CoordinateList rim = new CoordinateList();
    if (style.isSingleSided()) {
      rim.add(path, false, distance < 0);
      rim.addAll(leftOffset(distance > 0 ? left : right), false);
    } else {
      Coordinate beforeEnd = left.get(left.size() - 2);
      rim.addAll(leftOffset(left), false);
      rim.add(cap(beforeEnd, left.getLast()), false);
      // Where the sides have different last edges, the cap leads straight to the next corner.
      List<Coordinate> back = leftOffset(right);
      rim.addAll(back.subList(beforeEnd.equals2D(right.get(1)) ? 0 : 1, back.size()), false);
      rim.add(cap(path[1], path[0]), false);
    }
    rim.closeRing();
    return rim.toCoordinateArray();
  }

  /** In pieces that end at the gentle outer corners, so that each of those gets two vertices. */
  private List<Coordinate> leftOffset(List<Coordinate> path) {
    List<Coordinate> offset = new ArrayList<>();
    int start = 0;
    for (int at = 1; at < path.size(); at++) {
      if (at == path.size() - 1
          || turnsGentlyRight(path.get(at - 1), path.get(at), path.get(at + 1))) {
        Coordinate[] piece = path.subList(start, at + 1).toArray(Coordinate[]::new);
        Coordinate[] curve = curves().getOffsetCurve(piece, Math.abs(distance));
        if (start > 0 && style.getJoinStyle() == BufferParameters.JOIN_MITRE) {
          offset.add(mitre(piece[0], LineSegment.midPoint(offset.getLast(), curve[0])));
        }
        offset.addAll(List.of(curve));
        start = at;
      }
    }
    return offset;
  }

  /** Its tip, from the middle of the bevel that it stands on. */
  private Coordinate mitre(Coordinate corner, Coordinate middle) {
    double stretch = Math.pow(distance / corner.distance(middle), 2);
    return new LineSegment(corner, middle).pointAlong(stretch);
  }

  /** The first half of the rim of one edge is the cap at its end. */
  private Coordinate[] cap(Coordinate from, Coordinate to) {
    Coordinate[] both = curves().getLineCurve(new Coordinate[] {from, to}, distance);
    return Arrays.copyOf(both, both.length / 2);
  }

  private OffsetCurveBuilder curves() {
    return new OffsetCurveBuilder(new PrecisionModel(), style);
  }

  private static boolean turnsGentlyRight(Coordinate from, Coordinate corner, Coordinate to) {
    double turn = Angle.normalize(Angle.angle(from, corner) - Angle.angle(corner, to));
    return turn >= STRAIGHT && turn < GENTLE;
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
