package org.geoquilt.expression;

import static org.geoquilt.data.Type.BOOLEAN;
import static org.geoquilt.data.Type.DOUBLE;
import static org.geoquilt.data.Type.GEOMETRY;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.Dimensions;
import org.geoquilt.data.Headroom;
import org.geoquilt.data.Shapes;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.Type;
import org.locationtech.jts.algorithm.MinimumBoundingCircle;
import org.locationtech.jts.algorithm.hull.ConcaveHull;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.triangulate.DelaunayTriangulationBuilder;
import org.locationtech.jts.triangulate.VoronoiDiagramBuilder;

/** Shapes that are drawn around, or between, the vertices of another. */
final class ShapeEnclosures {
  private static final int CIRCLE_SEGMENTS_PER_QUARTER = 48;

  /** Roughly what a triangulation takes for each vertex. */
  private static final long SITE_BYTES = 1000;

  private ShapeEnclosures() {}

  static void defineIn(Library library) {
    library
        .define("st_minimumboundingcircle", GEOMETRY)
        .returns(GEOMETRY, row -> circle(row.shape(0)));
    library
        .define("st_minimumboundingradius", GEOMETRY)
        .returns(
            Type.RECORD,
            row -> {
              MinimumBoundingCircle circle = new MinimumBoundingCircle(row.shape(0));
              return RecordType.BOUNDING_CIRCLE.of(
                  row.shape(0).getFactory().createPoint(circle.getCentre()), circle.getRadius());
            });
    library
        .define("st_concavehull", GEOMETRY, DOUBLE)
        .optional(BOOLEAN)
        .returns(GEOMETRY, ShapeEnclosures::concaveHull);
    library
        .define("st_voronoipolygons", GEOMETRY)
        .optional(DOUBLE, GEOMETRY)
        .returns(GEOMETRY, ShapeEnclosures::voronoi);
    library
        .define("st_delaunaytriangles", GEOMETRY)
        .optional(DOUBLE)
        .returns(GEOMETRY, ShapeEnclosures::delaunay);
    library
        .define("st_maxdistance", GEOMETRY, GEOMETRY)
        .remembers(
            DOUBLE,
            ShapePair.bodies((_, row) -> longestLine(row).map(Geometry::getLength).orElse(null)));
    library
        .define("st_longestline", GEOMETRY, GEOMETRY)
        .remembers(GEOMETRY, ShapePair.bodies((_, row) -> longestLine(row).orElse(null)));
    library
        .define("st_dfullywithin", GEOMETRY, GEOMETRY, DOUBLE)
        .remembers(
            BOOLEAN,
            ShapePair.bodies(
                (_, row) ->
                    longestLine(row).filter(line -> line.getLength() <= row.real(2)).isPresent()));
  }

  /** Its edges touch the circle from outside, so that it covers the shape. */
  private static Geometry circle(Geometry shape) {
    MinimumBoundingCircle circle = new MinimumBoundingCircle(shape);
    double radius = circle.getRadius() / Math.cos(Math.PI / 4 / CIRCLE_SEGMENTS_PER_QUARTER);
    Point centre = shape.getFactory().createPoint(circle.getCentre());
    return radius == 0 ? centre : centre.buffer(radius, CIRCLE_SEGMENTS_PER_QUARTER);
  }

  private static Geometry sites(Arguments row) {
    Headroom.require(row.shape(0).getNumPoints() * SITE_BYTES);
    return row.shape(0);
  }

  private static Geometry concaveHull(Arguments row) {
    if (row.shape(0).getDimension() == 2) {
      throw SqlException.unsupported("ST_ConcaveHull of polygons");
    }
    return ConcaveHull.concaveHullByLengthRatio(sites(row), row.real(1), row.truth(2, false));
  }

  /** It reaches as far beyond the sites' box as that is long, or to the third argument. */
  private static Geometry voronoi(Arguments row) {
    Envelope reach = row.shape(0).getEnvelopeInternal();
    reach.expandBy(reach.maxExtent());
    if (row.size() > 2) {
      reach.expandToInclude(row.shape(2).getEnvelopeInternal());
    }
    VoronoiDiagramBuilder diagram = new VoronoiDiagramBuilder();
    diagram.setSites(sites(row));
    diagram.setTolerance(row.real(1, 0));
    diagram.setClipEnvelope(reach);
    GeometryFactory factory = row.shape(0).getFactory();
    // Rebuilt, since JTS leaves each cell's site where a shape's dimensions are marked.
    return factory.createGeometryCollection(
        row.shape(0).getNumPoints() < 2
            ? new Geometry[0]
            : Shapes.parts(diagram.getDiagram(factory)).stream()
                .map(cell -> Shapes.polygon(factory, Shapes.rings((Polygon) cell)))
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
      Checkpoint.pass();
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
                    .createLineString(ShapeConstructors.vertices(List.of(ends), Dimensions.XY)));
  }
}
