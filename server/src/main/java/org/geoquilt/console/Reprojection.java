package org.geoquilt.console;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.crs.MapTracer;
import org.geoquilt.crs.WindowPreimage;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.GeometryConversions;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.locationtech.jts.densify.Densifier;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/** {@code ST_Transform}, with no SRID taken to mean longitude and latitude. For one thread. */
final class Reprojection {
  /** A box's edges bend, so each is followed in about so many steps. */
  private static final int STEPS = 32;

  private final GeometryConversions builtIn = new GeometryConversions();
  private final Supplier<AddedDefinitions> added;
  private final Supplier<GeometryConversions> withAdded;

  /** It asks for the added systems only when it meets one. */
  Reprojection(Supplier<AddedDefinitions> added) {
    this.added = Suppliers.memoize(added::get);
    withAdded = Suppliers.memoize(() -> new GeometryConversions(this.added.get()));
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

  /** Returns a box around the places of an extent that may lie in a window of degrees. */
  Box preimage(Box window, Box extent, int srid) {
    return WindowPreimage.within(extent, definition(srid), window);
  }

  /** Returns a shape in degrees, with edges that cross the date line the short way; or null. */
  Geometry traced(Geometry shape, boolean isSpherical, Box window, double tolerance) {
    return new MapTracer(definition(shape.getSRID()), isSpherical, window, tolerance).trace(shape);
  }

  private Object definition(int srid) {
    if (isBuiltIn(srid)) {
      return srid == 0 ? Geometries.WGS_84 : srid;
    }
    return AddedDefinitions.definitionAmong(added.get().pairs(), srid);
  }

  /** Returns roughly where a box lies, for the map's first view. It fails for an unknown system. */
  Box inDegrees(Box box, int from) {
    if (isLonLat(from)) {
      return box;
    }
    if (from == GeometrySummary.OTHER_SRIDS) {
      return MapTile.WORLD;
    }
    // An empty shape can fail only for its system.
    transform(Geometries.factory(from).createPoint(), Geometries.WGS_84);
    Envelope corners = new Envelope(box.minX(), box.maxX(), box.minY(), box.maxY());
    Geometry outline = Geometries.factory(from).toGeometry(corners);
    if (corners.getDiameter() > 0) {
      outline =
          Geometries.withSrid(Densifier.densify(outline, corners.getDiameter() / STEPS), from);
    }
    try {
      return withWhatOutlinesMiss(Box.of(transform(outline, Geometries.WGS_84)), box, from);
    } catch (SqlException _) {
      // The corners of a box around an oval map of the world have no place.
      return MapTile.WORLD;
    }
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
