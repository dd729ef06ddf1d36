package org.geoquilt.console;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.crs.MapTracer;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.error.SqlException;
import org.geoquilt.export.GeoJsonOutput;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;

/**
 * A shape of a query's result as the page must get it. The page joins vertices by lines that are
 * straight in Web Mercator, so every edge that bends there is given vertices along its true course.
 */
final class ResultShape {
  private static final Box EARTH = new Box(-180, -90, 180, 90);

  /** A shape may run on across the date line, and its buffer a little beyond a pole. */
  private static final Box DEGREES = new Box(-360, -100, 360, 100);

  /** An edge strays by at most this share of its shape's size: a pixel at 16 screens across. */
  private static final double DETAIL = 1.0 / 16_384;

  /** In degrees. It is about a decimetre, and keeps small shapes as they are. */
  private static final double LEAST_TOLERANCE = 1e-6;

  private static final int MAX_ADDED_VERTICES = 1 << 18;

  private ResultShape() {}

  /** Returns the shape in longitude and latitude, or null if it has no place on the map. */
  static Geometry of(Geometry shape, boolean isSpherical, Reprojection reprojection) {
    if (shape.isEmpty() || !GeoJsonOutput.hasFiniteOrdinates(shape)) {
      return null;
    }
    try {
      Geometry degrees = reprojection.transform(shape, Geometries.WGS_84);
      Box box = Box.of(degrees);
      // As in a table's layer, a longitude of 200 is one of -160.
      boolean wraps =
          Reprojection.isLonLat(shape.getSRID()) && (box.minX() < -180 || box.maxX() > 180);
      if (!isOnEarth(box, shape.getSRID())) {
        return null;
      } else if (shape.getDimension() == 0 && !wraps) {
        return degrees;
      }
      double size = Math.max(box.maxX() - box.minX(), box.maxY() - box.minY());
      double tolerance = Math.max(LEAST_TOLERANCE, DETAIL * size);
      if (isSpherical || wraps || !Reprojection.isLonLat(shape.getSRID())) {
        degrees = reprojection.traced(shape, isSpherical, EARTH, tolerance);
      }
      return degrees == null ? null : bend(degrees, tolerance);
    } catch (SqlException _) {
      // The row is still right, and the page says how many rows are not on the map.
      return null;
    }
  }

  /** A shape without a reference system is taken for degrees only if all of it can be. */
  private static boolean isOnEarth(Box degrees, int srid) {
    boolean meets =
        Reprojection.isLonLat(srid)
            ? !MapTracer.turnsInto(EARTH, degrees, srid).isEmpty()
            : EARTH.intersects(degrees);
    return meets && (srid != 0 || DEGREES.contains(degrees));
  }

  /** Divides the edges, which are straight in degrees, until they are so in Web Mercator too. */
  private static Geometry bend(Geometry degrees, double tolerance) {
    int mostPieces = 1 + MAX_ADDED_VERTICES / degrees.getNumPoints();
    return Geometries.rebuild(
        Dimensions.XY.force(degrees),
        degrees.getSRID(),
        vertices -> bend(vertices, tolerance, mostPieces));
  }

  private static CoordinateSequence bend(
      CoordinateSequence vertices, double tolerance, int mostPieces) {
    List<Coordinate> path = new ArrayList<>();
    for (int at = 0; at < vertices.size(); at++) {
      Coordinate to = vertices.getCoordinate(at);
      if (at > 0) {
        Coordinate from = vertices.getCoordinate(at - 1);
        int pieces = Math.min(mostPieces, piecesOf(from, to, tolerance));
        for (int piece = 1; piece < pieces; piece++) {
          double share = (double) piece / pieces;
          path.add(
              new Coordinate(from.x + share * (to.x - from.x), from.y + share * (to.y - from.y)));
        }
      }
      path.add(to);
    }
    return Geometries.vertices(path, Dimensions.XY);
  }

  /** An edge that rises by r radians at latitude l strays by at most r * r * tan(l) / 8. */
  private static int piecesOf(Coordinate from, Coordinate to, double tolerance) {
    if (from.x == to.x) {
      return 1;
    }
    double latitude = Math.min(MapTile.WORLD.maxY(), Math.max(Math.abs(from.y), Math.abs(to.y)));
    double curvature = Math.tan(Math.toRadians(latitude)) / 8;
    double rise = Math.toRadians(Math.abs(to.y - from.y));
    return (int) Math.ceil(rise * Math.sqrt(curvature / Math.toRadians(tolerance)));
  }
}
