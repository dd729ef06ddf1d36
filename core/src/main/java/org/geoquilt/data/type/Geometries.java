package org.geoquilt.data.type;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;

/** Makes geometries that carry their SRID. A geometry is never changed once it is handed on. */
public final class Geometries {
  public static final int WGS_84 = 4326;

  /** How deep collections may nest in what a client sends, so that no input exhausts a stack. */
  public static final int MAX_NESTING = 64;

  private static final int MAX_SRID = 999_999;
  private static final GeometryFactory UNREFERENCED = new GeometryFactory(PackedVertices.FACTORY);
  private static final GeometryFactory LON_LAT =
      new GeometryFactory(new PrecisionModel(), WGS_84, PackedVertices.FACTORY);

  /** Lon/lat systems on WGS 84 or on GRS 80, whose axes differ by a tenth of a millimetre. */
  private static final Set<Integer> GEOGRAPHIC = Set.of(WGS_84, 4167, 4258, 4269, 4283, 4617, 4674);

  private static final double ROUNDING_DEGREES = 1e-10;

  private Geometries() {}

  /** A negative SRID means none, as 0 does. */
  public static GeometryFactory factory(long srid) {
    if (srid > MAX_SRID) {
      throw invalid("SRID " + srid + " is above the maximum of " + MAX_SRID);
    }
    if (srid == WGS_84) {
      return LON_LAT;
    }
    return srid <= 0
        ? UNREFERENCED
        : new GeometryFactory(UNREFERENCED.getPrecisionModel(), (int) srid, PackedVertices.FACTORY);
  }

  public static Point point(double x, double y, int srid) {
    return factory(srid).createPoint(Dimensions.XY.vertices(x, y));
  }

  /** The same vertices under another SRID. */
  public static Geometry withSrid(Geometry geometry, long srid) {
    return geometry.getSRID() == srid ? geometry : rebuild(geometry, srid, vertices -> vertices);
  }

  /** A geometry of the same structure, with each point's, line's and ring's vertices replaced. */
  public static Geometry rebuild(
      Geometry geometry, long srid, UnaryOperator<CoordinateSequence> change) {
    GeometryFactory factory = factory(srid);
    Geometry rebuilt =
        switch (geometry) {
          case Point point -> factory.createPoint(change.apply(point.getCoordinateSequence()));
          case LineString line ->
              line.getCoordinateSequence() instanceof PackedVertices.Lone lone
                  ? path(factory, change.apply(lone.once()))
                  : line(factory, change.apply(line.getCoordinateSequence()));
          case Polygon polygon -> polygon(factory, rings(polygon).stream().map(change).toList());
          default ->
              GeometryType.of(geometry)
                  .collect(
                      factory,
                      parts(geometry).stream().map(part -> rebuild(part, srid, change)).toList());
        };
    rebuilt.setUserData(geometry.getUserData());
    return rebuilt;
  }

  /** A geometry whose vertices have been moved: the consumer changes X and Y in the array. */
  public static Geometry move(Geometry geometry, long srid, Consumer<double[]> movement) {
    Dimensions dimensions = Dimensions.of(geometry);
    double[] vertex = new double[dimensions.count()];
    return rebuild(
        geometry,
        srid,
        vertices -> {
          double[] moved = new double[vertices.size() * vertex.length];
          for (int i = 0; i < vertices.size(); i++) {
            for (int position = 0; position < vertex.length; position++) {
              vertex[position] = dimensions.ordinate(vertices, i, position);
            }
            movement.accept(vertex);
            System.arraycopy(vertex, 0, moved, i * vertex.length, vertex.length);
          }
          return dimensions.vertices(moved);
        });
  }

  /** The members of a collection, or else the geometry itself. */
  public static List<Geometry> parts(Geometry geometry) {
    return IntStream.range(0, geometry.getNumGeometries())
        .mapToObj(geometry::getGeometryN)
        .toList();
  }

  /** For copying vertices bit for bit: unlike JTS's, they keep -0, so JTS must not get them. */
  public static List<Coordinate> verticesAsGiven(CoordinateSequence held) {
    CoordinateSequence vertices = asWritten(held);
    List<Coordinate> given = new ArrayList<>(vertices.size());
    for (int vertex = 0; vertex < vertices.size(); vertex++) {
      given.add(vertexAsGiven(vertices, vertex));
    }
    return given;
  }

  public static List<Coordinate> verticesAsGiven(Geometry geometry) {
    return Geodesy.simpleParts(geometry).stream()
        .flatMap(part -> Geodesy.paths(part).stream())
        .flatMap(path -> verticesAsGiven(path).stream())
        .toList();
  }

  public static Coordinate vertexAsGiven(CoordinateSequence vertices, int vertex) {
    Coordinate given = vertices.getCoordinateCopy(vertex);
    given.x = vertices.getX(vertex);
    given.y = vertices.getY(vertex);
    return given;
  }

  /** The shell, then the holes; none if the polygon is empty. */
  public static List<CoordinateSequence> rings(Polygon polygon) {
    List<CoordinateSequence> rings = new ArrayList<>(polygon.getNumInteriorRing() + 1);
    if (!polygon.isEmpty()) {
      rings.add(polygon.getExteriorRing().getCoordinateSequence());
    }
    for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
      rings.add(polygon.getInteriorRingN(hole).getCoordinateSequence());
    }
    return rings;
  }

  public static LineString line(GeometryFactory factory, CoordinateSequence vertices) {
    if (vertices.size() == 1) {
      throw invalid("geometry requires more points");
    }
    return factory.createLineString(vertices);
  }

  /** Returns a line that may have a single vertex, as the track of one fix has in PostGIS. */
  public static LineString path(GeometryFactory factory, CoordinateSequence vertices) {
    if (vertices.size() != 1) {
      return factory.createLineString(vertices);
    }
    double[] vertex = new double[vertices.getDimension()];
    Arrays.setAll(vertex, position -> vertices.getOrdinate(0, position));
    return factory.createLineString(new PackedVertices.Lone(vertex, vertices.getMeasures()));
  }

  /** Returns the vertices as users see them: JTS has the point of a line of one point twice. */
  public static CoordinateSequence asWritten(CoordinateSequence vertices) {
    return vertices instanceof PackedVertices.Lone lone ? lone.once() : vertices;
  }

  /** Returns the number of vertices that users see. */
  public static int vertexCount(Geometry geometry) {
    return switch (geometry) {
      case LineString line -> asWritten(line.getCoordinateSequence()).size();
      case GeometryCollection all -> parts(all).stream().mapToInt(Geometries::vertexCount).sum();
      default -> geometry.getNumPoints();
    };
  }

  /** A polygon of a shell and then its holes. */
  public static Polygon polygon(GeometryFactory factory, List<CoordinateSequence> rings) {
    if (rings.isEmpty()) {
      return factory.createPolygon();
    }
    LinearRing[] holes = new LinearRing[rings.size() - 1];
    Arrays.setAll(holes, hole -> ring(factory, rings.get(hole + 1)));
    return factory.createPolygon(ring(factory, rings.getFirst()), holes);
  }

  private static LinearRing ring(GeometryFactory factory, CoordinateSequence vertices) {
    int last = vertices.size() - 1;
    if (last < 3) {
      throw invalid("geometry requires more points");
    }
    if (vertices.getX(0) != vertices.getX(last) || vertices.getY(0) != vertices.getY(last)) {
      throw invalid("geometry contains non-closed rings");
    }
    return factory.createLinearRing(vertices);
  }

  /**
   * As PostGIS casts: WGS 84 by default, and folded into range. The same object if it all holds.
   */
  public static Geometry toGeography(Geometry geometry) {
    return withSrid(folded(geometry), sridAsGeography(geometry));
  }

  /** The SRID that a cast gives. It fails if the system is no geography's. */
  public static int sridAsGeography(Geometry geometry) {
    int srid = geographySrid(geometry.getSRID());
    if (!canBeGeography(srid)) {
      throw invalid(
          "Only lon/lat coordinate systems on WGS 84 or GRS 80 are supported in geography.");
    }
    return srid;
  }

  /** With its longitudes and latitudes in range. The same object if they are. */
  public static Geometry folded(Geometry geometry) {
    return new Box(-180, -90, 180, 90).contains(Box.of(geometry))
        ? geometry
        : move(geometry, geometry.getSRID(), Geometries::foldIntoRange);
  }

  public static boolean canBeGeography(int srid) {
    return srid == 0 || srid == WGS_84 || GEOGRAPHIC.contains(srid);
  }

  /** What is out of range only by rounding is moved to the edge of the map, not across it. */
  private static void foldIntoRange(double[] vertex) {
    for (int axis = 0; axis < 2; axis++) {
      double edge = axis == 0 ? 180 : 90;
      if (Math.abs(vertex[axis]) <= edge + ROUNDING_DEGREES) {
        vertex[axis] = Math.clamp(vertex[axis], -edge, edge);
      }
    }
    if (Math.abs(vertex[0]) > 180 || Math.abs(vertex[1]) > 90) {
      double longitude = Math.IEEEremainder(vertex[0], 360);
      double latitude = Math.IEEEremainder(vertex[1], 360);
      vertex[0] = longitude == -180 ? 180 : longitude;
      vertex[1] = Math.abs(latitude) > 90 ? Math.copySign(180, latitude) - latitude : latitude;
    }
  }

  /** The SRID that a geometry has once it is cast to geography. */
  public static int geographySrid(int srid) {
    return srid == 0 ? WGS_84 : srid;
  }

  /** PostGIS's error for two shapes, each described by its SRID at least. */
  public static SqlException mixedSrids(String one, String other) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "Operation on mixed SRID geometries (%s) != (%s)".formatted(one, other),
        "Use ST_Transform, or ST_SetSRID if the coordinates are already alike.",
        null);
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  /** The simplest shape that fills a box: a point, a line along an axis, or a rectangle. */
  public static Geometry ofBox(Box box, int srid) {
    boolean narrow = box.minX() == box.maxX();
    boolean flat = box.minY() == box.maxY();
    if (narrow && flat) {
      return point(box.minX(), box.minY(), srid);
    }
    return narrow || flat
        ? line(
            factory(srid), Dimensions.XY.vertices(box.minX(), box.minY(), box.maxX(), box.maxY()))
        : rectangle(box, srid);
  }

  public static Polygon rectangle(Box box, long srid) {
    double west = box.minX();
    double east = box.maxX();
    CoordinateSequence ring =
        Dimensions.XY.vertices(
            west,
            box.minY(),
            west,
            box.maxY(),
            east,
            box.maxY(),
            east,
            box.minY(),
            west,
            box.minY());
    return polygon(factory(srid), List.of(ring));
  }

  public static CoordinateSequence vertices(List<Coordinate> coordinates, Dimensions dimensions) {
    double[] ordinates = new double[coordinates.size() * dimensions.count()];
    int next = 0;
    for (Coordinate at : coordinates) {
      ordinates[next++] = at.x;
      ordinates[next++] = at.y;
      if (dimensions.hasZ()) {
        ordinates[next++] = Double.isNaN(at.getZ()) ? 0 : at.getZ();
      }
      if (dimensions.hasM()) {
        ordinates[next++] = Double.isNaN(at.getM()) ? 0 : at.getM();
      }
    }
    return dimensions.vertices(ordinates);
  }
}
