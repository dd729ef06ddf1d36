package org.geoquilt.data.type;

import java.util.Arrays;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.GeometryFilter;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/** Which ordinates a geometry's vertices have. All parts of one geometry have the same. */
public enum Dimensions {
  XY(""),
  XYZ("Z"),
  XYM("M"),
  XYZM("ZM");

  private final String suffix;

  Dimensions(String suffix) {
    this.suffix = suffix;
  }

  public static Dimensions of(boolean hasZ, boolean hasM) {
    return hasZ ? (hasM ? XYZM : XYZ) : (hasM ? XYM : XY);
  }

  /**
   * Those of the first vertex, since JTS computes flat results with a Z of NaN. A geometry without
   * vertices carries its dimensions as user data.
   */
  public static Dimensions of(Geometry geometry) {
    CoordinateSequence vertices = firstVertices(geometry);
    if (vertices == null) {
      return geometry.getUserData() instanceof Dimensions declared ? declared : XY;
    }
    return of(vertices.hasZ() && !Double.isNaN(vertices.getZ(0)), vertices.hasM());
  }

  private static CoordinateSequence firstVertices(Geometry geometry) {
    if (geometry.isEmpty()) {
      return null;
    }
    if (geometry instanceof GeometryCollection) {
      CoordinateSequence found = null;
      for (int part = 0; found == null; part++) {
        found = firstVertices(geometry.getGeometryN(part));
      }
      return found;
    }
    if (geometry instanceof Polygon polygon) {
      return polygon.getExteriorRing().getCoordinateSequence();
    }
    return geometry instanceof Point point
        ? point.getCoordinateSequence()
        : ((LineString) geometry).getCoordinateSequence();
  }

  public boolean hasZ() {
    return this == XYZ || this == XYZM;
  }

  public boolean hasM() {
    return this == XYM || this == XYZM;
  }

  /** Ordinates per vertex. */
  public int count() {
    return 2 + suffix.length();
  }

  /** What follows a type's name, as in {@code PointZM}. */
  public String suffix() {
    return suffix;
  }

  /** Vertices made of these interleaved ordinates, which are not copied. No Z or M may be NaN. */
  public CoordinateSequence vertices(double... ordinates) {
    for (int position = 2; position < count(); position++) {
      for (int at = position; at < ordinates.length; at += count()) {
        requireNumber(ordinates[at]);
      }
    }
    return verticesWithGaps(ordinates);
  }

  /** For what JTS has computed, in which NaN stands for a Z or M that a vertex lacks. */
  public CoordinateSequence verticesWithGaps(double... ordinates) {
    return new PackedVertices(ordinates, count(), hasM() ? 1 : 0);
  }

  /** Of a Z or an M. To JTS a NaN is none at all, so it could not be kept. */
  public static void requireNumber(double ordinate) {
    if (Double.isNaN(ordinate)) {
      throw SqlException.unsupported(
          "a Z or M of NaN", "Give it a number, or leave that dimension out.");
    }
  }

  /** A vertex's ordinate at a position below {@link #count}; 0 if it has no such Z or M. */
  public double ordinate(CoordinateSequence vertices, int vertex, int position) {
    if (position < 2) {
      return vertices.getOrdinate(vertex, position);
    }
    double value = position == 2 && hasZ() ? vertices.getZ(vertex) : vertices.getM(vertex);
    return Double.isNaN(value) ? 0 : value;
  }

  /** The geometry, which must be new, made to remember these dimensions if it is empty. */
  public <G extends Geometry> G mark(G geometry) {
    if (this != XY && geometry.isEmpty()) {
      geometry.setUserData(this);
    }
    return geometry;
  }

  /** The ordinates that either has. */
  public Dimensions union(Dimensions other) {
    return of(hasZ() || other.hasZ(), hasM() || other.hasM());
  }

  /** A copy of a shape with just these ordinates, in its empty parts too. A missing one is 0. */
  public Geometry force(Geometry shape) {
    Geometry copy =
        Geometries.rebuild(
            shape,
            shape.getSRID(),
            old -> {
              double[] ordinates = new double[old.size() * count()];
              Arrays.setAll(ordinates, i -> ordinate(old, i / count(), i % count()));
              return vertices(ordinates);
            });
    copy.apply(
        (GeometryFilter) part -> part.setUserData(this != XY && part.isEmpty() ? this : null));
    return copy;
  }
}
