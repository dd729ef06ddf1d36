package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicMask;
import net.sf.geographiclib.PolygonArea;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/**
 * Metres on WGS 84, for geometries in degrees of longitude and latitude, as PostGIS's geography has
 * them. Lengths and areas follow the ellipsoid's geodesics. For a distance, an edge is the shorter
 * great-circle arc between its ends, the nearest two places are found on that sphere, and the
 * geodesic between them is measured on the ellipsoid.
 */
public final class Geodesy {
  /** The sphere that PostGIS uses when told not to use the spheroid. */
  public static final Geodesic SPHERE = new Geodesic(6_371_008.771415059, 0);

  /** The {@link #bulge} of a shape whose planar form says nothing about where it lies. */
  public static final double UNBOUNDED = 360;

  /** Bounds of the ellipsoid's radius of curvature: metres per radian. */
  static final double LEAST_RADIUS = 6_335_439;

  static final double GREATEST_RADIUS = 6_399_594;

  private static final Box WORLD = new Box(-180, -90, 180, 90);

  /** In degrees, a tenth of a millimetre: more than rounding, or the tolerance of coincidence. */
  private static final double SLACK = 1e-9;

  /** In square metres. A smaller area would show that the series rounds otherwise than PostGIS. */
  private static final double LEAST_LOCAL_AREA = 1000;

  private Geodesy() {}

  public static GeodesicShape prepare(Geometry geometry) {
    return prepare(geometry, Geodesic.WGS84);
  }

  /** On {@link #SPHERE} or on WGS 84. */
  public static GeodesicShape prepare(Geometry geometry, Geodesic earth) {
    return new GeodesicShape(geometry, earth);
  }

  /** Fails if an edge is between antipodes. */
  public static void requireArcs(Geometry geometry) {
    if (hasAntipodalEdge(geometry)) {
      throw UnitVector.antipodalEdge();
    }
  }

  /** Such an edge has no arc. */
  public static boolean hasAntipodalEdge(Geometry geometry) {
    for (Geometry part : simpleParts(geometry)) {
      for (CoordinateSequence path : paths(part)) {
        for (int i = 1; i < path.size(); i++) {
          if (Math.abs(path.getY(i - 1) + path.getY(i)) < SLACK
              && UnitVector.of(path.getX(i - 1), path.getY(i - 1))
                  .isOpposite(UnitVector.of(path.getX(i), path.getY(i)))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** The square metres of all polygons. */
  public static double area(Geometry geometry, Geodesic earth) {
    double area = 0;
    for (Geometry part : simpleParts(geometry)) {
      List<CoordinateSequence> rings = part instanceof Polygon ? paths(part) : List.of();
      if (!rings.isEmpty()) {
        requireArcs(part);
      }
      for (int ring = 0; ring < rings.size(); ring++) {
        area += (ring == 0 ? 1 : -1) * Math.abs(signedArea(rings.get(ring), earth));
      }
    }
    return area;
  }

  /** Whether the smaller side of some polygon's outer ring lies to its right. */
  public static boolean hasClockwiseShell(Geometry geometry) {
    return simpleParts(geometry).stream()
        .filter(part -> part instanceof Polygon && !part.isEmpty())
        // The sign of less than a square metre may be that of a rounding error.
        .anyMatch(part -> signedArea(paths(part).getFirst(), Geodesic.WGS84) < -1);
  }

  private static double signedArea(CoordinateSequence ring, Geodesic earth) {
    double local = LocalArea.of(ring, earth);
    if (Math.abs(local) > LEAST_LOCAL_AREA) {
      return local;
    }
    PolygonArea polygon = new PolygonArea(earth, false);
    for (int i = 0; i < ring.size() - 1; i++) {
      polygon.AddPoint(ring.getY(i), ring.getX(i));
    }
    return polygon.Compute(false, true).area;
  }

  /** The metres of all lines and rings. Where they have Z, it is a height in metres and counts. */
  public static double length(Geometry geometry, Geodesic earth) {
    double length = 0;
    for (Geometry part : simpleParts(geometry)) {
      for (CoordinateSequence path : paths(part)) {
        for (int i = 1; i < path.size(); i++) {
          double level =
              earth.Inverse(
                      path.getY(i - 1),
                      path.getX(i - 1),
                      path.getY(i),
                      path.getX(i),
                      GeodesicMask.DISTANCE)
                  .s12;
          double rise = path.getZ(i) - path.getZ(i - 1);
          length += Double.isNaN(rise) ? level : Math.sqrt(level * level + rise * rise);
        }
      }
    }
    return length;
  }

  /**
   * A bound, in degrees, on how far a place of the geodesic shape can be from the planar shape with
   * the same vertices, and the reverse. It is 0 for points, and {@link #UNBOUNDED} for a shape that
   * wraps, may hold a pole, or has coordinates out of range.
   *
   * <p>Along a great circle of length L, traversed in unit time, neither coordinate accelerates by
   * more than L² tan(latitude) / cos(latitude); and a curve strays from its chord by at most an
   * eighth of its acceleration.
   */
  public static double bulge(Geometry geometry) {
    Box box = Box.of(geometry);
    if (!WORLD.contains(box)) {
      return UNBOUNDED;
    }
    return bulge(box, longestEdge(geometry));
  }

  /** The same for a shape as it is stored: a giant's fragments lack the overlaps of its parts. */
  public static double storedBulge(Geometry geometry, SpatialForm form) {
    double bulge = bulge(geometry);
    return form == SpatialForm.GIANT
            && bulge < UNBOUNDED
            && Irregularities.partsMayOverlap(geometry)
        ? UNBOUNDED
        : bulge;
  }

  /** The same for the edge that starts at this offset, among coordinates that are in range. */
  static double bulge(double[] xy, int edge) {
    double across = xy[edge + 2] - xy[edge];
    double up = xy[edge + 3] - xy[edge + 1];
    return bulge(EdgePredicates.box(xy, edge), Math.sqrt(across * across + up * up));
  }

  /** The same for edges in a box that are at most so many degrees long. */
  public static double bulge(Box box, double longestEdge) {
    double longest = Math.toRadians(longestEdge);
    if (longest == 0) {
      return 0;
    }
    double latitude = Math.toRadians(Math.max(-box.minY(), box.maxY())) + longest / 2;
    if (latitude >= Math.PI / 2) {
      return UNBOUNDED;
    }
    double cosine = Math.cos(latitude);
    double perAxis = longest * longest * Math.sin(latitude) / (cosine * cosine) / 8;
    return Math.min(Math.toDegrees(perAxis) * Math.sqrt(2), UNBOUNDED);
  }

  /** On the globe, what only such a hole surrounds is inside, as in PostGIS. */
  private static boolean hasHoleBeyondItsBox(Polygon polygon) {
    for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
      Box box = Box.of(polygon.getInteriorRingN(hole));
      if (!box.isEmpty() && !Box.of(polygon).contains(box)) {
        return true;
      }
    }
    return false;
  }

  /**
   * In degrees. A polygon as wide as a hemisphere may have either side inside, so it counts too.
   */
  private static double longestEdge(Geometry geometry) {
    double squared = 0;
    for (Geometry part : simpleParts(geometry)) {
      if (part instanceof Polygon polygon
          && (part.getEnvelopeInternal().getWidth() >= 180 || hasHoleBeyondItsBox(polygon))) {
        return UNBOUNDED;
      }
      for (CoordinateSequence path : paths(part)) {
        for (int i = 1; i < path.size(); i++) {
          double across = path.getX(i) - path.getX(i - 1);
          double up = path.getY(i) - path.getY(i - 1);
          squared = Math.max(squared, across * across + up * up);
        }
      }
    }
    return Math.sqrt(squared);
  }

  /**
   * Disjoint boxes that hold every place within a distance of a shape, under each longitude in
   * [-180, 180] that names it.
   *
   * @param planarBox the box of the shape's vertices
   * @param bulge at least the shape's {@link #bulge}
   */
  public static List<Box> reach(Box planarBox, double bulge, double metres) {
    if (planarBox.isEmpty() || metres < 0) {
      return List.of();
    }
    if (!WORLD.contains(planarBox) || bulge >= UNBOUNDED || Double.isNaN(metres)) {
      return List.of(Box.EVERYWHERE);
    }
    double angle = metres / LEAST_RADIUS + Math.toRadians(SLACK);
    double latitude = Math.toRadians(Math.max(-planarBox.minY(), planarBox.maxY()) + bulge);
    double sideways =
        latitude + angle >= Math.PI / 2
            ? UNBOUNDED
            : Math.toDegrees(Math.asin(Math.min(1, Math.sin(angle) / Math.cos(latitude))));
    Box wide = planarBox.widen(bulge + sideways, bulge + Math.toDegrees(angle));
    if (wide.maxX() - wide.minX() >= 360 - SLACK) {
      return List.of(new Box(-180, wide.minY(), 180, wide.maxY()).intersection(WORLD));
    }
    return Stream.of(0, -360, 360)
        .map(turn -> new Box(wide.minX() + turn, wide.minY(), wide.maxX() + turn, wide.maxY()))
        .map(WORLD::intersection)
        .filter(box -> !box.isEmpty())
        .toList();
  }

  /** The points, lines and polygons that a geometry consists of, without the empty ones. */
  public static List<Geometry> simpleParts(Geometry geometry) {
    if (!(geometry instanceof GeometryCollection)) {
      return geometry.isEmpty() ? List.of() : List.of(geometry);
    }
    List<Geometry> parts = new ArrayList<>();
    for (int part = 0; part < geometry.getNumGeometries(); part++) {
      parts.addAll(simpleParts(geometry.getGeometryN(part)));
    }
    return parts;
  }

  /** A point's or a line's vertices, or a polygon's shell and then its holes. */
  public static List<CoordinateSequence> paths(Geometry simple) {
    if (!(simple instanceof Polygon polygon)) {
      return List.of(
          simple instanceof Point point
              ? point.getCoordinateSequence()
              : ((LineString) simple).getCoordinateSequence());
    }
    List<CoordinateSequence> rings = new ArrayList<>();
    rings.add(polygon.getExteriorRing().getCoordinateSequence());
    for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
      rings.add(polygon.getInteriorRingN(hole).getCoordinateSequence());
    }
    return rings;
  }
}
