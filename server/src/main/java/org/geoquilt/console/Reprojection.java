package org.geoquilt.console;

import org.geoquilt.data.type.Geometries;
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
    return Box.of(functions.transform(outline, to));
  }
}
