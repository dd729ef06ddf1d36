package org.geoquilt.console;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/**
 * One square of a web map, which has nothing to do with the quilt's tiles. Within it, places are
 * given in units that run from 0 to {@link VectorTile#EXTENT}, rightwards and downwards.
 */
record MapTile(int zoom, int column, int row) {
  private static final int MAX_ZOOM = 24;

  /** An edge that rises by no more is less than a pixel from straight, even in the world's tile. */
  private static final int STRAIGHT_UNITS = 128;

  /** What Web Mercator shows, in degrees. */
  static final Box WORLD = new MapTile(0, 0, 0).box(0);

  MapTile {
    if (zoom < 0 || zoom > MAX_ZOOM || (column | row) >>> zoom != 0) {
      throw ConsoleRequest.invalid("there is no map tile %d/%d/%d".formatted(zoom, column, row));
    }
  }

  /** In degrees, with a margin of so many units. */
  Box box(int margin) {
    int far = VectorTile.EXTENT + margin;
    return new Box(longitude(-margin), latitude(far), longitude(far), latitude(-margin));
  }

  double x(double longitude) {
    return (longitude + 180) / 360 * unitsAround() - left();
  }

  /** The poles lie infinitely far out, so latitudes stop a little short of them. */
  double y(double latitude) {
    double slope = Math.tan(Math.toRadians(45 + Math.clamp(latitude, -89, 89) / 2));
    return (0.5 - Math.log(slope) / Math.TAU) * unitsAround() - top();
  }

  /**
   * Moves a shape from degrees to units. An edge bends on the way, and gets vertices where it
   * shows.
   */
  Geometry project(Geometry degrees) {
    Box shown = box(VectorTile.MARGIN);
    return Geometries.rebuild(
        Dimensions.XY.force(degrees),
        0,
        vertices -> {
          List<Coordinate> path = new ArrayList<>();
          for (int at = 0; at < vertices.size(); at++) {
            if (at > 0) {
              addBetween(vertices.getCoordinate(at - 1), vertices.getCoordinate(at), shown, path);
            }
            path.add(new Coordinate(x(vertices.getX(at)), y(vertices.getY(at))));
          }
          return Geometries.vertices(path, Dimensions.XY);
        });
  }

  /** An edge stays within the box of its ends, whether it is drawn straight or not. */
  private void addBetween(Coordinate from, Coordinate to, Box shown, List<Coordinate> path) {
    Box around =
        new Box(
            Math.min(from.x, to.x),
            Math.min(from.y, to.y),
            Math.max(from.x, to.x),
            Math.max(from.y, to.y));
    if (from.x != to.x
        && around.intersects(shown)
        && Math.abs(y(from.y) - y(to.y)) > STRAIGHT_UNITS) {
      Coordinate middle = new Coordinate(from.x / 2 + to.x / 2, from.y / 2 + to.y / 2);
      addBetween(from, middle, shown, path);
      path.add(new Coordinate(x(middle.x), y(middle.y)));
      addBetween(middle, to, shown, path);
    }
  }

  /** {@link #x} in SQL. */
  String xSql(String longitude) {
    return "((%s + 180) / 360 * %d - %d)".formatted(longitude, unitsAround(), left());
  }

  /** {@link #y} in SQL. */
  String ySql(String latitude) {
    return "((0.5 - ln(tan(radians(45 + least(greatest(%s, -89), 89) / 2))) / (2 * pi())) * %d - %d)"
        .formatted(latitude, unitsAround(), top());
  }

  private double longitude(int x) {
    return (left() + x) * 360.0 / unitsAround() - 180;
  }

  private double latitude(int y) {
    return Math.toDegrees(Math.atan(Math.sinh(Math.PI - Math.TAU * (top() + y) / unitsAround())));
  }

  private long unitsAround() {
    return (long) VectorTile.EXTENT << zoom;
  }

  private long left() {
    return (long) column * VectorTile.EXTENT;
  }

  private long top() {
    return (long) row * VectorTile.EXTENT;
  }
}
