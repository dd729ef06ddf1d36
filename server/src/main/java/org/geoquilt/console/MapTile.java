package org.geoquilt.console;

import org.geoquilt.geometry.Box;

/**
 * One square of a web map, which has nothing to do with the quilt's tiles. Within it, places are
 * given in units that run from 0 to {@link VectorTile#EXTENT}, rightwards and downwards.
 */
record MapTile(int zoom, int column, int row) {
  private static final int MAX_ZOOM = 24;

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
