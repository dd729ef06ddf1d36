package org.geoquilt.console;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.crs.CrsTables;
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

  private final GeometryConversions builtIn = new GeometryConversions();
  private final Supplier<GeometryConversions> withAdded;

  /** It asks for the added systems only when it meets one. */
  Reprojection(Supplier<AddedDefinitions> added) {
    withAdded = Suppliers.memoize(() -> new GeometryConversions(added.get()));
  }

  Geometry transform(Geometry shape, int srid) {
    return (isBuiltIn(shape.getSRID()) && isBuiltIn(srid) ? builtIn : withAdded.get())
        .transform(shape, srid);
  }

  private static boolean isBuiltIn(int srid) {
    return isLonLat(srid) || CrsTables.isBuiltIn(srid);
  }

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
    Box result = Box.of(transform(outline, to));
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
      return box.intersects(Box.of(transform(pole, srid)));
    } catch (SqlException _) {
      // The system has no place for it.
      return false;
    }
  }
}
