package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;

/**
 * Liang and Barsky's clipping, of a line edge by edge. Unlike an overlay it does not cut the line
 * where that crosses itself, and it keeps a stretch as often as the line runs along it.
 */
public final class LineClip {
  private LineClip() {}

  /** The pieces in the order of the line, without those on the box's rim. Z is interpolated. */
  public static List<Geometry> inside(LineString line, Box box) {
    List<CoordinateList> pieces = new ArrayList<>();
    Coordinate[] path = line.getCoordinates();
    boolean continues = false;
    for (int end = 1; end < path.length; end++) {
      if (path[end - 1].equals2D(path[end])) {
        if (continues) {
          pieces.getLast().add(path[end], true);
        }
        continue;
      }
      Coordinate from = entry(path[end - 1], path[end], box);
      Coordinate to = entry(path[end], path[end - 1], box);
      boolean kept = from != null && to != null && !from.equals2D(to) && !isOnRim(from, to, box);
      if (kept && !continues) {
        pieces.add(new CoordinateList(new Coordinate[] {from}));
      }
      if (kept) {
        pieces.getLast().add(to, true);
      }
      continues = kept && box.contains(path[end].x, path[end].y);
    }
    return pieces.stream()
        .<Geometry>map(piece -> line.getFactory().createLineString(piece.toCoordinateArray()))
        .toList();
  }

  /** The first place of an edge that is in the box; null if it misses it. */
  private static Coordinate entry(Coordinate from, Coordinate to, Box box) {
    if (box.contains(from.x, from.y)) {
      return from;
    }
    double[] lows = {box.minX(), box.minY()};
    double[] highs = {box.maxX(), box.maxY()};
    double[] sides = new double[2];
    double[] shares = new double[2];
    double leaves = 1;
    for (int axis = 0; axis < 2; axis++) {
      double start = from.getOrdinate(axis);
      double along = to.getOrdinate(axis) - start;
      sides[axis] = Math.clamp(start, lows[axis], highs[axis]);
      shares[axis] = sides[axis] == start ? 0 : (sides[axis] - start) / along;
      if (along != 0) {
        leaves = Math.min(leaves, ((along > 0 ? highs : lows)[axis] - start) / along);
      }
    }
    int axis = shares[0] > shares[1] ? 0 : 1;
    if (!(Math.min(shares[0], shares[1]) >= 0 && shares[axis] <= leaves)) {
      return null;
    }
    Coordinate near = Vertices.between(from, to, shares[axis]);
    return new Coordinate(
        axis == 0 ? sides[0] : Math.clamp(near.x, lows[0], highs[0]),
        axis == 1 ? sides[1] : Math.clamp(near.y, lows[1], highs[1]),
        near.getZ());
  }

  private static boolean isOnRim(Coordinate from, Coordinate to, Box box) {
    return (from.x == to.x && (from.x == box.minX() || from.x == box.maxX()))
        || (from.y == to.y && (from.y == box.minY() || from.y == box.maxY()));
  }
}
