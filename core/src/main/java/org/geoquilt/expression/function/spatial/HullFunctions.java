package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.expression.function.spatial.DimensionRule.FLAT;
import static org.geoquilt.expression.function.spatial.DimensionRule.KEEP_Z;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.expression.function.spatial.algorithm.HullHoles;
import org.geoquilt.expression.function.spatial.algorithm.PreparedPair;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Irregularities;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.algorithm.MinimumBoundingCircle;
import org.locationtech.jts.algorithm.MinimumDiameter;
import org.locationtech.jts.algorithm.construct.LargestEmptyCircle;
import org.locationtech.jts.algorithm.construct.MaximumInscribedCircle;
import org.locationtech.jts.algorithm.hull.ConcaveHull;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.triangulate.DelaunayTriangulationBuilder;
import org.locationtech.jts.triangulate.VoronoiDiagramBuilder;

/** Shapes that are drawn around, or between, the vertices of another. */
public final class HullFunctions {
  private static final int CIRCLE_SEGMENTS = 192;

  /** Roughly what a triangulation takes for each vertex. */
  private static final long SITE_BYTES = 1000;

  private HullFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_convexhull", GEOMETRY)
        .returns(GEOMETRY, KEEP_Z.on(empty -> empty, row -> convexHull(row.shape(0))));
    registry
        .define("st_orientedenvelope", GEOMETRY)
        .returns(GEOMETRY, FLAT.on(row -> orientedEnvelope(row.shape(0))));
    registry
        .define("st_minimumboundingcircle", GEOMETRY)
        .returns(GEOMETRY, FLAT.on(row -> circle(row.shape(0))));
    registry
        .define("st_minimumboundingradius", GEOMETRY)
        .returns(
            Type.RECORD,
            row -> {
              MinimumBoundingCircle circle = smallestCircle(row.shape(0));
              return RecordFields.BOUNDING_CIRCLE.of(
                  row.shape(0).getFactory().createPoint(circle.getCentre()), circle.getRadius());
            });
    registry
        .define("st_maximuminscribedcircle", GEOMETRY)
        .returns(Type.RECORD, row -> inscribedCircle(Dimensions.XY.force(row.shape(0))));
    registry
        .define("st_concavehull", GEOMETRY, DOUBLE)
        .optional(BOOLEAN)
        .returns(GEOMETRY, KEEP_Z.on(HullFunctions::concaveHull));
    registry
        .define("st_voronoipolygons", GEOMETRY)
        .optional(DOUBLE, GEOMETRY)
        .returns(GEOMETRY, FLAT.on(HullFunctions::voronoi));
    registry
        .define("st_delaunaytriangles", GEOMETRY)
        .optional(DOUBLE)
        .returns(GEOMETRY, KEEP_Z.on(HullFunctions::delaunay));
    registry
        .define("st_maxdistance", GEOMETRY, GEOMETRY)
        .remembers(
            DOUBLE,
            PreparedPair.bodies(
                (_, row) -> longestLine(row).map(Geometry::getLength).orElse(null)));
    registry
        .define("st_longestline", GEOMETRY, GEOMETRY)
        .remembers(GEOMETRY, PreparedPair.bodies((_, row) -> longestLine(row).orElse(null)));
    registry
        .define("st_dfullywithin", GEOMETRY, GEOMETRY, DOUBLE)
        .remembers(
            BOOLEAN,
            PreparedPair.bodies(
                (_, row) ->
                    longestLine(row).filter(line -> line.getLength() <= row.real(2)).isPresent()));
  }

  /** That of just two places runs from the first of them. */
  private static Geometry convexHull(Geometry shape) {
    return inOrderOf(shape, shape.convexHull());
  }

  private static Geometry inOrderOf(Geometry shape, Geometry hull) {
    boolean backwards =
        hull instanceof LineString line
            && line.getCoordinateN(1).equals2D(shape.getCoordinate())
            && Stream.of(shape.getCoordinates()).distinct().count() == 2;
    return backwards ? hull.reverse() : hull;
  }

  private static Geometry orientedEnvelope(Geometry shape) {
    return shape.isEmpty()
        ? shape.getFactory().createPolygon()
        : new MinimumDiameter(shape).getMinimumRectangle();
  }

  /** Of the hull, since JTS finds no centre for a place that is given twice. */
  private static MinimumBoundingCircle smallestCircle(Geometry shape) {
    return new MinimumBoundingCircle(Dimensions.XY.force(shape).convexHull());
  }

  /**
   * Clockwise from the top. Its edges touch the circle from outside, so that it covers the shape.
   */
  private static Geometry circle(Geometry shape) {
    MinimumBoundingCircle circle = smallestCircle(shape);
    Coordinate centre = circle.getCentre();
    double step = 2 * Math.PI / CIRCLE_SEGMENTS;
    double radius = circle.getRadius() / StrictMath.cos(step / 2);
    if (radius == 0) {
      return shape.getFactory().createPoint(centre);
    }
    return shape
        .getFactory()
        .createPolygon(
            IntStream.rangeClosed(0, CIRCLE_SEGMENTS)
                .mapToDouble(i -> i % CIRCLE_SEGMENTS * step)
                .mapToObj(
                    angle ->
                        new Coordinate(
                            centre.x + radius * StrictMath.sin(angle),
                            centre.y + radius * StrictMath.cos(angle)))
                .toArray(Coordinate[]::new));
  }

  /** Among points and lines it is the largest empty circle whose centre is in their hull. */
  private static Object inscribedCircle(Geometry shape) {
    if (!Irregularities.isFinite(shape)) {
      throw Arguments.invalid("Geometry contains invalid coordinates");
    }
    double tolerance = shape.getEnvelopeInternal().maxExtent() / 1000;
    if (tolerance == 0) {
      Point only = shape.getFactory().createPoint(shape.getCoordinate());
      return RecordFields.INSCRIBED_CIRCLE.of(only, only, 0.0);
    }
    LineString found =
        shape instanceof Polygonal
            ? MaximumInscribedCircle.getRadiusLine(shape, tolerance)
            : LargestEmptyCircle.getRadiusLine(shape, tolerance);
    LineString radius = (LineString) Dimensions.XY.force(found);
    return RecordFields.INSCRIBED_CIRCLE.of(
        radius.getStartPoint(), radius.getEndPoint(), radius.getLength());
  }

  private static double tolerance(Arguments row) {
    if (!(row.real(1, 0) >= 0)) {
      throw Arguments.invalid("Tolerance must be a positive number.");
    }
    return row.real(1, 0);
  }

  private static Geometry sites(Arguments row) {
    HeapGuard.require(row.shape(0).getNumPoints() * SITE_BYTES);
    return row.shape(0);
  }

  private static Geometry concaveHull(Arguments row) {
    if (row.shape(0).getDimension() == 2) {
      throw SqlException.unsupported("ST_ConcaveHull of polygons");
    }
    if (!(row.real(1) >= 0 && row.real(1) <= 1)) {
      throw Arguments.invalid("ST_ConcaveHull: the ratio must be within [0,1]");
    }
    Geometry hull = ConcaveHull.concaveHullByLengthRatio(sites(row), row.real(1), false);
    return inOrderOf(
        row.shape(0),
        row.truth(2, false) && hull instanceof Polygon area && !area.isEmpty()
            ? HullHoles.cut(area, sites(row), row.real(1))
            : hull);
  }

  /** It reaches as far beyond the sites' box as that is long, or to the third argument. */
  private static Geometry voronoi(Arguments row) {
    Envelope reach = row.shape(0).getEnvelopeInternal();
    reach.expandBy(reach.maxExtent());
    if (row.size() > 2) {
      if (row.shape(2).isEmpty()) {
        throw Arguments.invalid("Could not determine envelope of clipping geometry.");
      }
      Box least = Box.of(row.shape(2)).inSinglePrecision();
      reach.expandToInclude(new Envelope(least.minX(), least.maxX(), least.minY(), least.maxY()));
    }
    VoronoiDiagramBuilder diagram = new VoronoiDiagramBuilder();
    diagram.setSites(sites(row));
    diagram.setTolerance(tolerance(row));
    diagram.setClipEnvelope(reach);
    GeometryFactory factory = row.shape(0).getFactory();
    // Rebuilt, since JTS leaves each cell's site where a shape's dimensions are marked.
    return factory.createGeometryCollection(
        row.shape(0).getNumPoints() < 2
            ? new Geometry[0]
            : Geometries.parts(diagram.getDiagram(factory)).stream()
                .filter(Polygon.class::isInstance)
                .map(cell -> Geometries.polygon(factory, Geometries.rings((Polygon) cell)))
                .toArray(Geometry[]::new));
  }

  private static Geometry delaunay(Arguments row) {
    DelaunayTriangulationBuilder triangulation = new DelaunayTriangulationBuilder();
    triangulation.setSites(sites(row));
    triangulation.setTolerance(row.real(1, 0));
    return triangulation.getTriangles(row.shape(0).getFactory());
  }

  /** None if either is empty. Its ends are corners of the two convex hulls. */
  private static Optional<Geometry> longestLine(Arguments row) {
    Coordinate[] targets = row.shape(1).convexHull().getCoordinates();
    Coordinate[] longest = null;
    for (Coordinate from : row.shape(0).convexHull().getCoordinates()) {
      for (Coordinate to : targets) {
        if (longest == null || from.distance(to) > longest[0].distance(longest[1])) {
          longest = new Coordinate[] {from, to};
        }
      }
    }
    return Optional.ofNullable(longest)
        .map(
            ends ->
                row.shape(0)
                    .getFactory()
                    .createLineString(Geometries.vertices(List.of(ends), Dimensions.XY)));
  }
}
