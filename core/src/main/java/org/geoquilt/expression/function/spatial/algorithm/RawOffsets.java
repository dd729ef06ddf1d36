package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.math.Vector2D;
import org.locationtech.jts.operation.buffer.BufferParameters;

/**
 * Raw offset curves, to the left of paths without repeated vertices. Such a curve may cross itself.
 * It has PostGIS's vertices, where JTS's has one for the two of a gentle outer corner.
 *
 * @param distance positive
 * @param returnShare of the distance: how far the curve goes back towards an inner corner whose
 *     edges' offsets do not meet. At less than 1 it is simpler, but may wind around false holes
 */
record RawOffsets(double distance, BufferParameters style, double returnShare) {
  /** In radians. A corner that turns by less has a single vertex. */
  private static final double STRAIGHT = 0.001;

  /** With PostGIS's shortcuts at inner corners. */
  RawOffsets(double distance, BufferParameters style) {
    this(
        distance,
        style,
        style.getJoinStyle() == BufferParameters.JOIN_ROUND && style.getQuadrantSegments() >= 8
            ? 1.0 / 81
            : 0.5);
  }

  /** From beside the first vertex to beside the last. */
  List<Coordinate> along(List<Coordinate> path) {
    List<Coordinate> curve = new ArrayList<>(List.of(beside(path.getFirst(), path.get(1)).p0));
    for (int at = 1; at < path.size() - 1; at++) {
      curve.addAll(corner(path.get(at - 1), path.get(at), path.get(at + 1)));
    }
    curve.add(beside(path.get(path.size() - 2), path.getLast()).p1);
    return curve;
  }

  /** Of a closed path. The curve is not yet closed. */
  List<Coordinate> around(List<Coordinate> ring) {
    List<Coordinate> curve = new ArrayList<>();
    for (int at = 0; at < ring.size() - 1; at++) {
      curve.addAll(
          corner(ring.get(at == 0 ? ring.size() - 2 : at - 1), ring.get(at), ring.get(at + 1)));
    }
    return curve;
  }

  /** From the left of a path's last edge to its right. */
  List<Coordinate> cap(Coordinate from, Coordinate end) {
    Coordinate left = beside(from, end).p1;
    Coordinate right = beside(end, from).p0;
    Vector2D ahead = new Vector2D(from, end).normalize().multiply(distance);
    return switch (style.getEndCapStyle()) {
      case BufferParameters.CAP_ROUND -> arc(end, left, right, Math.PI);
      case BufferParameters.CAP_SQUARE -> List.of(ahead.translate(left), ahead.translate(right));
      default -> List.of(left, right);
    };
  }

  private LineSegment beside(Coordinate from, Coordinate to) {
    return new LineSegment(from, to).offset(distance);
  }

  private List<Coordinate> corner(Coordinate from, Coordinate corner, Coordinate to) {
    LineSegment before = beside(from, corner);
    LineSegment after = beside(corner, to);
    Vector2D in = new Vector2D(from, corner).normalize();
    Vector2D out = new Vector2D(corner, to).normalize();
    double turn = Math.abs(in.angleTo(out));
    int orientation = Orientation.index(from, corner, to);
    if (orientation == Orientation.STRAIGHT && turn < STRAIGHT) {
      return List.of();
    }
    Coordinate meeting =
        orientation == Orientation.LEFT && returnShare < 1 ? before.intersection(after) : null;
    if (meeting != null) {
      return List.of(meeting);
    } else if (turn < STRAIGHT) {
      return List.of(before.p1);
    } else if (orientation == Orientation.LEFT) {
      return List.of(before.p1, back(before.p1, corner), back(after.p0, corner), after.p0);
    } else if (style.getJoinStyle() == BufferParameters.JOIN_ROUND) {
      return arc(corner, before.p1, after.p0, turn);
    } else if (style.getJoinStyle() == BufferParameters.JOIN_BEVEL
        || orientation == Orientation.STRAIGHT) {
      return List.of(before.p1, after.p0);
    }
    // A mitre prolongs both offsets until they meet, or until they reach its limit.
    double toTip = distance * Math.tan(turn / 2);
    double toLimit = distance * (style.getMitreLimit() - Math.cos(turn / 2)) / Math.sin(turn / 2);
    double length = toLimit > 0 ? Math.min(toTip, toLimit) : 0;
    Coordinate first = in.multiply(length).translate(before.p1);
    return length == toTip
        ? List.of(first)
        : List.of(first, out.multiply(-length).translate(after.p0));
  }

  private Coordinate back(Coordinate offset, Coordinate corner) {
    return new LineSegment(corner, offset).pointAlong(1 - returnShare);
  }

  /** Clockwise, by so many radians. */
  private List<Coordinate> arc(Coordinate centre, Coordinate first, Coordinate last, double sweep) {
    long chords = Math.round(sweep / (Math.PI / 2) * style.getQuadrantSegments());
    Vector2D radius = new Vector2D(centre, first);
    List<Coordinate> arc = new ArrayList<>(List.of(first));
    for (int chord = 1; chord < chords; chord++) {
      arc.add(radius.rotate(-sweep * chord / chords).translate(centre));
    }
    arc.add(last);
    return arc;
  }
}
