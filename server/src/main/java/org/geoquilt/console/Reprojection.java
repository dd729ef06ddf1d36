package org.geoquilt.console;

import org.geoquilt.data.type.Geometries;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.GeometryConversions;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.densify.Densifier;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/** {@code ST_Transform}, with no SRID taken to mean longitude and latitude. For one thread. */
final class Reprojection {
  /** A box's edges bend, so each is followed in about so many steps. */
  private static final int STEPS = 32;

  private final GeometryConversions functions = new GeometryConversions();

  static boolean isLonLat(int srid) {
    return srid == 0 || srid == Geometries.WGS_84;
  }

  /** The box around what a box becomes in another system. */
  Box box(Box box, int from, int to) {
    if (isLonLat(from) && isLonLat(to)) {
      return box;
    }
    Envelope corners = new Envelope(box.minX(), box.maxX(), box.minY(), box.maxY());
    Geometry outline = Geometries.factory(from).toGeometry(corners);
    if (corners.getDiameter() > 0) {
      outline =
          Geometries.withSrid(Densifier.densify(outline, corners.getDiameter() / STEPS), from);
    }
    Box result = Box.of(functions.transform(outline, to));
    return isLonLat(to) ? withWhatOutlinesMiss(result, box, from) : result;
  }

  /** That is a pole within the box, and the date line between two steps. */
  private Box withWhatOutlinesMiss(Box degrees, Box box, int srid) {
    double south = holdsPole(box, srid, -90) ? -90 : degrees.minY();
    double north = holdsPole(box, srid, 90) ? 90 : degrees.maxY();
    return degrees.maxX() - degrees.minX() > 180
        ? new Box(-180, south, 180, north)
        : new Box(degrees.minX(), south, degrees.maxX(), north);
  }

  private boolean holdsPole(Box box, int srid, double latitude) {
    try {
      Geometry pole = Geometries.point(0, latitude, Geometries.WGS_84);
      return box.intersects(Box.of(functions.transform(pole, srid)));
    } catch (SqlException _) {
      // The system has no place for it.
      return false;
    }
  }
}
