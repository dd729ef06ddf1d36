package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.TEXT;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.ComputedLines;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.spatial.algorithm.ExactTotal;
import org.geoquilt.expression.function.spatial.algorithm.Overlays;
import org.geoquilt.expression.function.spatial.algorithm.PreparedPair;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.algorithm.distance.DistanceToPoint;
import org.locationtech.jts.algorithm.distance.PointPairDistance;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/** Areas, lengths, distances and directions: planar on geometry, in metres on geography. */
public final class GeometryMeasures {
  private static final Pattern SPHEROID =
      Pattern.compile("SPHEROID.\"[^\"]*\", *([1-9]\\d*\\.?\\d*), *([1-9]\\d+\\.?\\d*) *.");

  /** A share of the radius. Searches allow for several times as much. */
  private static final double UNLIKE_THE_EARTH = 0.002;

  private GeometryMeasures() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_area st_area2d", GEOMETRY)
        .returns(DOUBLE, row -> ExactTotal.of(row.shape(0), Geometry::getArea));
    registry
        .define("st_length st_length2d", GEOMETRY)
        .kernel(_ -> shapes -> shapes[0] instanceof ComputedLines lines ? lines.lengths() : null)
        .returns(DOUBLE, row -> length(row.shape(0), 1));
    registry
        .define("st_perimeter st_perimeter2d", GEOMETRY)
        .returns(DOUBLE, row -> length(row.shape(0), 2));
    registry
        .define("st_distance <->", GEOMETRY, GEOMETRY)
        .remembers(DOUBLE, PreparedPair.bodies((pair, _) -> pair.distance()));
    registry
        .define("<#>", GEOMETRY, GEOMETRY)
        .returns(
            DOUBLE,
            row ->
                row.shape(0).isEmpty() || row.shape(1).isEmpty()
                    ? Float.MAX_VALUE
                    : boxDistance(
                        Box.of(row.shape(0)).inSinglePrecision(),
                        Box.of(row.shape(1)).inSinglePrecision()));
    registry
        .define("st_lengthspheroid", GEOMETRY, TEXT)
        .returns(
            DOUBLE, row -> Geodesy.length(Geometries.folded(row.shape(0)), spheroid(row.text(1))));
    registry
        .define("st_azimuth", GEOMETRY, GEOMETRY)
        .remembers(DOUBLE, PreparedPair.bodies((_, row) -> azimuth(row, false)));
    registry
        .define("st_hausdorffdistance", GEOMETRY, GEOMETRY)
        .remembers(DOUBLE, PreparedPair.bodies((_, row) -> hausdorff(row.shape(0), row.shape(1))));
    registry
        .define("st_distancesphere", GEOMETRY, GEOMETRY)
        .remembers(
            DOUBLE,
            PreparedPair.bodies(
                GeometryMeasures::requireLikeGeographies, GeometryMeasures::onSphere));
    registry
        .define("st_distancespheroid", GEOMETRY, GEOMETRY)
        .remembers(DOUBLE, PreparedPair.bodies((pair, _) -> pair.metres(true)));
    registry
        .define("st_distancespheroid", GEOMETRY, GEOMETRY, TEXT)
        .remembers(
            DOUBLE,
            PreparedPair.bodies((pair, row) -> pair.metres(isWgs84(spheroid(row.text(2))))));
    defineOnGeography(registry);
  }

  private static void defineOnGeography(FunctionRegistry registry) {
    registry
        .define("st_area", GEOGRAPHY)
        .optional(BOOLEAN)
        .returns(DOUBLE, GeometryMeasures::squareMetres);
    registry
        .define("st_length", GEOGRAPHY)
        .optional(BOOLEAN)
        .returns(DOUBLE, row -> metres(row, 1));
    registry
        .define("st_perimeter", GEOGRAPHY)
        .optional(BOOLEAN)
        .returns(DOUBLE, row -> metres(row, 2));
    registry
        .define("st_distance", GEOGRAPHY, GEOGRAPHY)
        .optional(BOOLEAN)
        .remembers(
            DOUBLE, PreparedPair.bodies((pair, row) -> rounded(pair.metres(row.truth(2, true)))));
    registry
        .define("<->", GEOGRAPHY, GEOGRAPHY)
        .remembers(DOUBLE, PreparedPair.bodies((pair, _) -> pair.metres(false)));
    registry
        .define("st_azimuth", GEOGRAPHY, GEOGRAPHY)
        .remembers(DOUBLE, PreparedPair.bodies((_, row) -> azimuth(row, true)));
    registry
        .define("st_project", GEOGRAPHY, DOUBLE, DOUBLE)
        .returns(GEOGRAPHY, GeometryMeasures::project);
  }

  /** Fails unless both have one SRID once they are cast to geography. */
  private static void requireLikeGeographies(Geometry one, Geometry other) {
    if (Geometries.geographySrid(one.getSRID()) != Geometries.geographySrid(other.getSRID())) {
      ShapeChecks.requireSameSrid(one, other);
    }
  }

  /** The sphere is that of the system's own ellipsoid, which no geography need have. */
  private static Double onSphere(PreparedPair pair, Arguments row) {
    int srid = row.shape(0).getSRID();
    double scale =
        Geometries.canBeGeography(srid)
            ? 1
            : CrsTables.meanRadius(srid) / Geodesy.SPHERE.EquatorialRadius();
    if (!(Math.abs(scale - 1) < UNLIKE_THE_EARTH)) {
      throw Arguments.invalid(
          "Only lon/lat coordinate systems on Earth are supported on a sphere.");
    }
    Double metres = pair.metres(false);
    return metres == null ? null : DistanceFunction.round(scale * metres);
  }

  private static double boxDistance(Box one, Box other) {
    return Math.hypot(
        Math.max(0, Math.max(one.minX() - other.maxX(), other.minX() - one.maxX())),
        Math.max(0, Math.max(one.minY() - other.maxY(), other.minY() - one.maxY())));
  }

  /** Of the parts that have this dimension. */
  private static double length(Geometry shape, int dimension) {
    return ExactTotal.of(shape, part -> part.getDimension() == dimension ? part.getLength() : 0);
  }

  private static double squareMetres(Arguments row) {
    Geodesic earth = PreparedPair.earth(row.truth(1, true));
    return ExactTotal.of(row.shape(0), part -> Geodesy.area(part, earth));
  }

  /** As in PostGIS, the length and the perimeter of a general collection are of all its edges. */
  private static double metres(Arguments row, int dimension) {
    Geometry shape = row.shape(0);
    return Overlays.isMixed(shape) || shape.getDimension() == dimension
        ? Geodesy.length(shape, PreparedPair.earth(row.truth(1, true)))
        : 0;
  }

  private static Geodesic spheroid(String text) {
    Matcher axes = SPHEROID.matcher(text);
    if (!axes.matches()) {
      throw Arguments.invalid("a spheroid is written SPHEROID[\"name\",radius,inverse flattening]");
    }
    return new Geodesic(Double.parseDouble(axes.group(1)), 1 / Double.parseDouble(axes.group(2)));
  }

  /** True, or else an error. GRS 80 passes too: its axes differ by a tenth of a millimetre. */
  private static boolean isWgs84(Geodesic earth) {
    if (!isLikeWgs84(earth)) {
      throw SqlException.unsupported("a distance on another spheroid than WGS 84");
    }
    return true;
  }

  private static boolean isLikeWgs84(Geodesic earth) {
    return earth.EquatorialRadius() == Geodesic.WGS84.EquatorialRadius()
        && Math.abs(earth.Flattening() - Geodesic.WGS84.Flattening()) <= 1e-10;
  }

  static boolean namesWgs84(Expr spheroid) {
    return spheroid instanceof Expr.Constant(String text, _)
        && SPHEROID.matcher(text).matches()
        && isLikeWgs84(spheroid(text));
  }

  private static Double rounded(Double metres) {
    return metres == null ? null : DistanceFunction.round(metres);
  }

  private static Double hausdorff(Geometry one, Geometry other) {
    return one.isEmpty() || other.isEmpty()
        ? null
        : Math.max(farthestVertex(one, other), farthestVertex(other, one));
  }

  private static double farthestVertex(Geometry shape, Geometry from) {
    double farthest = 0;
    for (Coordinate vertex : shape.getCoordinates()) {
      PointPairDistance nearest = new PointPairDistance();
      DistanceToPoint.computeDistance(from, vertex, nearest);
      farthest = Math.max(farthest, nearest.getDistance());
    }
    return farthest;
  }

  /** Radians clockwise from north; null between equal points. */
  private static Double azimuth(Arguments row, boolean geodesic) {
    Coordinate from = ShapeChecks.point(row.shape(0)).getCoordinate();
    Coordinate to = ShapeChecks.point(row.shape(1)).getCoordinate();
    if (from == null || to == null || from.equals2D(to)) {
      return null;
    }
    double angle =
        geodesic
            ? Math.toRadians(Geodesic.WGS84.Inverse(from.y, from.x, to.y, to.x).azi1)
            : StrictMath.atan2(to.x - from.x, to.y - from.y);
    return (angle + 2 * Math.PI) % (2 * Math.PI);
  }

  private static Point project(Arguments row) {
    Point from = ShapeChecks.point(row.shape(0));
    if (from.isEmpty()) {
      return null;
    }
    if (row.real(1) == 0) {
      return from;
    }
    GeodesicData way =
        Geodesic.WGS84.Direct(from.getY(), from.getX(), Math.toDegrees(row.real(2)), row.real(1));
    return Geometries.point(way.lon2 == -180 ? 180 : way.lon2, way.lat2, from.getSRID());
  }
}
