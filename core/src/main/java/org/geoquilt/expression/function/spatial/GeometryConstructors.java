package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.GEOMETRY_ARRAY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.expression.function.spatial.DimensionRule.AS_FIRST;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.ComputedLines;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.Kernel;
import org.geoquilt.expression.function.PointKernels;
import org.geoquilt.expression.function.spatial.algorithm.ShapeBuilders;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Irregularities;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.CoordinateXYZM;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Puntal;

/** Functions that build a shape from numbers or from other shapes. */
public final class GeometryConstructors {
  private static final double MERCATOR_EDGE = 20_037_508.342789244;
  private static final int WEB_MERCATOR = 3857;

  private GeometryConstructors() {}

  public static void defineIn(FunctionRegistry registry) {
    defineFromNumbers(registry);
    defineFromShapes(registry);

    for (Type type : List.of(GEOMETRY, GEOGRAPHY)) {
      registry
          .define("st_setsrid", type, INTEGER)
          .kernel(
              type == GEOMETRY
                  ? PointKernels.of(
                      (points, row) -> PointKernels.vector(points.x(), points.y(), row.integer(1)))
                  : _ -> Kernel.NONE)
          .returns(
              type,
              row ->
                  Casts.convert(Geometries.withSrid(row.shape(0), row.integer(1)), GEOMETRY, type));
      registry.define("geometry", type).returns(GEOMETRY, row -> row.get(0));
      registry
          .define("geography", type)
          .kernel(PointKernels.of(PointKernels::toGeography))
          .returns(GEOGRAPHY, row -> Geometries.toGeography(row.shape(0)));
    }
  }

  private static void defineFromNumbers(FunctionRegistry registry) {
    registry
        .define("st_point", DOUBLE, DOUBLE)
        .optional(INTEGER)
        .kernel(PointKernels::construct)
        .returns(
            GEOMETRY, row -> Geometries.point(row.real(0), row.real(1), (int) row.integer(2, 0)));
    registry
        .define("st_makepoint", DOUBLE, DOUBLE)
        .optional(DOUBLE, DOUBLE)
        .kernel(call -> call.arguments().size() == 2 ? PointKernels.construct(call) : Kernel.NONE)
        .returns(GEOMETRY, row -> point(row, Dimensions.of(row.size() > 2, row.size() > 3)));
    registry
        .define("st_pointz", DOUBLE, DOUBLE, DOUBLE)
        .optional(INTEGER)
        .returns(GEOMETRY, row -> point(row, Dimensions.XYZ));
    registry
        .define("st_makepointm st_pointm", DOUBLE, DOUBLE, DOUBLE)
        .optional(INTEGER)
        .returns(GEOMETRY, row -> point(row, Dimensions.XYM));
    registry
        .define("st_makeenvelope", DOUBLE, DOUBLE, DOUBLE, DOUBLE)
        .optional(INTEGER)
        .returns(
            GEOMETRY,
            row ->
                Geometries.rectangle(
                    new Box(row.real(0), row.real(1), row.real(2), row.real(3)),
                    row.integer(4, 0)));
    registry
        .define("st_tileenvelope", INTEGER, INTEGER, INTEGER)
        .optional(GEOMETRY, DOUBLE)
        .returns(GEOMETRY, GeometryConstructors::mapTile);
  }

  private static void defineFromShapes(FunctionRegistry registry) {
    registry
        .define("st_collect", GEOMETRY, GEOMETRY)
        .returnsGivenNulls(
            GEOMETRY,
            row ->
                row.get(0) == null
                    ? row.get(1)
                    : row.get(1) == null
                        ? row.get(0)
                        : collect(List.of(row.shape(0), row.shape(1))));
    registry
        .define("st_collect", GEOMETRY_ARRAY)
        .returns(GEOMETRY, row -> collect(ShapeChecks.shapes(row.array(0))));
    registry.define("st_points", GEOMETRY).returns(GEOMETRY, row -> points(row.shape(0)));
    registry
        .define("st_makeline", GEOMETRY, GEOMETRY)
        .kernel(_ -> ends -> ComputedLines.between(ends[0], ends[1]))
        .returns(GEOMETRY, row -> line(row.shape(0), row.shape(1)));
    registry
        .define("st_makeline", GEOMETRY_ARRAY)
        .returns(GEOMETRY, row -> line(ShapeChecks.shapes(row.array(0))));
    registry
        .define("st_makepolygon", GEOMETRY)
        .optional(GEOMETRY_ARRAY)
        .returns(GEOMETRY, GeometryConstructors::polygon);
    registry
        .define("st_multi", GEOMETRY)
        .returns(GEOMETRY, row -> ShapeBuilders.multi(row.shape(0)));
    registry
        .define("st_collectionextract", GEOMETRY)
        .optional(INTEGER)
        .returns(GEOMETRY, AS_FIRST.on(GeometryConstructors::collectionExtract));
    registry
        .define("st_envelope", GEOMETRY)
        .returns(GEOMETRY, row -> row.shape(0).isEmpty() ? row.get(0) : envelope(row.shape(0)));
    registry
        .define("box2d", GEOMETRY)
        .returns(BOX2D, row -> Casts.convert(row.get(0), GEOMETRY, BOX2D));
    // A cast to box3d.
    registry.define("box_without_z", GEOMETRY).returns(BOX2D, row -> box3d(row.shape(0)));
    registry.define("box_without_z", BOX2D).returns(BOX2D, row -> row.get(0));
    registry
        .define("box_without_z", TEXT)
        .returns(BOX2D, row -> Casts.convert(row.get(0), TEXT, BOX2D));
    registry
        .define("st_makebox2d", GEOMETRY, GEOMETRY)
        .returns(
            BOX2D,
            row -> {
              ShapeChecks.requireSameSrid(row.shape(0), row.shape(1));
              return Box.of(ShapeChecks.fullPoint(row.shape(0)))
                  .union(Box.of(ShapeChecks.fullPoint(row.shape(1))));
            });
    registry
        .define("st_expand", BOX2D, DOUBLE)
        .optional(DOUBLE)
        .returns(BOX2D, row -> expand((Box) row.get(0), row));
    registry
        .define("st_expand", GEOMETRY, DOUBLE)
        .optional(DOUBLE)
        .returns(GEOMETRY, row -> row.shape(0).isEmpty() ? row.get(0) : expand(row.shape(0), row));
  }

  private static Object box3d(Geometry shape) {
    if (!shape.isEmpty() && Dimensions.of(shape).hasZ()) {
      throw SqlException.unsupported("a box3d with Z", "Use box2d, or ST_Z of its points.");
    }
    return Casts.convert(shape, GEOMETRY, BOX2D);
  }

  private static Geometry envelope(Geometry shape) {
    return Geometries.ofBox(Box.of(shape), shape.getSRID());
  }

  /** Type 0 stands for the highest dimension that the shape has. */
  private static Geometry collectionExtract(Arguments row) {
    Geometry shape = row.shape(0);
    long type = row.integer(1, 0);
    if (type < 0 || type > 3) {
      throw Arguments.invalid(
          "ST_CollectionExtract: only point, linestring and polygon may be extracted");
    }
    int dimension = type == 0 ? shape.getDimension() : (int) type - 1;
    if (shape instanceof GeometryCollection) {
      return shape.isEmpty() && type == 0
          ? shape.getFactory().createGeometryCollection()
          : ShapeBuilders.extract(shape, dimension);
    }
    return shape.getDimension() == dimension ? shape : shape.getFactory().createEmpty(dimension);
  }

  private static Point point(Arguments row, Dimensions dimensions) {
    double[] ordinates = IntStream.range(0, dimensions.count()).mapToDouble(row::real).toArray();
    return Geometries.factory(row.integer(ordinates.length, 0))
        .createPoint(dimensions.vertices(ordinates));
  }

  private static Polygon mapTile(Arguments call) {
    long zoom = call.integer(0);
    long column = call.integer(1);
    long row = call.integer(2);
    if (zoom < 0 || zoom >= Integer.SIZE || (column | row) >>> zoom != 0) {
      throw Arguments.invalid(
          "ST_TileEnvelope: there is no tile " + zoom + "/" + column + "/" + row);
    }
    Box world =
        call.size() > 3
            ? Box.of(call.shape(3))
            : new Box(-MERCATOR_EDGE, -MERCATOR_EDGE, MERCATOR_EDGE, MERCATOR_EDGE);
    double margin = call.real(4, 0);
    if (world.isEmpty() || !(world.area() > 0 && margin >= -0.5)) {
      throw Arguments.invalid(
          "ST_TileEnvelope needs bounds with an area, and a margin of at least -0.5");
    }
    double tiles = (double) (1L << zoom);
    double width = (world.maxX() - world.minX()) / tiles;
    double height = (world.maxY() - world.minY()) / tiles;
    boolean spansWorld = 1 + 2 * margin > tiles;
    // Each edge is found from its own number, so that neighbours share it to the bit.
    return Geometries.rectangle(
        new Box(
            spansWorld ? world.minX() : world.minX() + width * ((double) column - margin),
            Math.max(world.minY(), world.maxY() - height * ((double) row + 1 + margin)),
            spansWorld ? world.maxX() : world.minX() + width * ((double) column + 1 + margin),
            Math.min(world.maxY(), world.maxY() - height * ((double) row - margin))),
        call.size() > 3 ? call.shape(3).getSRID() : WEB_MERCATOR);
  }

  private static Box expand(Box box, Arguments row) {
    double byX = row.real(1);
    double byY = row.real(2, byX);
    return new Box(box.minX() - byX, box.minY() - byY, box.maxX() + byX, box.maxY() + byY);
  }

  /**
   * Z and M go from their least on the west side to their greatest on the east, as in PostGIS. A
   * shape that has no place stays as it is.
   */
  private static Geometry expand(Geometry shape, Arguments row) {
    double by = row.size() == 2 ? row.real(1) : 0;
    DoubleSummaryStatistics z =
        Stream.of(shape.getCoordinates()).mapToDouble(Coordinate::getZ).summaryStatistics();
    DoubleSummaryStatistics m =
        Stream.of(shape.getCoordinates()).mapToDouble(Coordinate::getM).summaryStatistics();
    Box box = Irregularities.box(shape);
    if (box.isEmpty()) {
      return shape;
    }
    List<Coordinate> ring = new ArrayList<>();
    for (Coordinate at : Geometries.rectangle(expand(box, row), 0).getCoordinates()) {
      ring.add(
          ring.size() == 2 || ring.size() == 3
              ? new CoordinateXYZM(at.x, at.y, z.getMax() + by, m.getMax() + by)
              : new CoordinateXYZM(at.x, at.y, z.getMin() - by, m.getMin() - by));
    }
    return Geometries.polygon(
        shape.getFactory(), List.of(Geometries.vertices(ring, Dimensions.of(shape))));
  }

  private static Geometry collect(List<Geometry> parts) {
    if (ShapeChecks.shapes(parts).isEmpty()) {
      return null;
    }
    GeometryType kind = GeometryType.of(parts.getFirst());
    boolean alike = parts.stream().allMatch(part -> GeometryType.of(part) == kind);
    return ShapeBuilders.collect(alike ? kind.multi() : GeometryType.GEOMETRYCOLLECTION, parts);
  }

  private static Geometry points(Geometry shape) {
    List<Point> points =
        Geometries.verticesAsGiven(shape).stream()
            .map(at -> ShapeBuilders.pointAt(at, shape))
            .toList();
    return Dimensions.of(shape).mark(GeometryType.MULTIPOINT.collect(shape.getFactory(), points));
  }

  private static Geometry line(Geometry from, Geometry to) {
    if (isPlainPoint(from) && isPlainPoint(to) && from.getSRID() == to.getSRID()) {
      CoordinateSequence start = ((Point) from).getCoordinateSequence();
      CoordinateSequence end = ((Point) to).getCoordinateSequence();
      return from.getFactory()
          .createLineString(
              Dimensions.XY.vertices(start.getX(0), start.getY(0), end.getX(0), end.getY(0)));
    }
    return line(ShapeChecks.shapes(List.of(pointOrLine(from), pointOrLine(to))));
  }

  private static boolean isPlainPoint(Geometry shape) {
    return shape instanceof Point && !shape.isEmpty() && Dimensions.of(shape) == Dimensions.XY;
  }

  private static Geometry pointOrLine(Geometry shape) {
    return shape instanceof Point ? shape : ShapeChecks.line(shape);
  }

  /**
   * Of the points and simple lines, with every ordinate that any has. A line that starts where the
   * one before it ended does not repeat that vertex.
   */
  private static Geometry line(List<Geometry> shapes) {
    List<Geometry> pieces =
        shapes.stream()
            .filter(shape -> shape instanceof Puntal || shape instanceof LineString)
            .toList();
    List<Coordinate> path = new ArrayList<>();
    Dimensions dimensions = Dimensions.XY;
    for (Geometry piece : pieces) {
      List<Coordinate> more = Geometries.verticesAsGiven(piece);
      boolean joins =
          piece instanceof LineString
              && !path.isEmpty()
              && !more.isEmpty()
              && path.getLast().equals2D(more.getFirst());
      path.addAll(more.subList(joins ? 1 : 0, more.size()));
      dimensions = dimensions.union(Dimensions.of(piece));
    }
    return pieces.isEmpty()
        ? null
        : dimensions.mark(
            Geometries.path(pieces.getFirst().getFactory(), Geometries.vertices(path, dimensions)));
  }

  private static Geometry polygon(Arguments row) {
    List<Object> rings = new ArrayList<>(List.of(row.get(0)));
    rings.addAll(row.size() > 1 ? row.array(1) : List.of());
    if (rings.contains(null)) {
      throw Arguments.invalid("a hole must not be NULL");
    }
    ShapeChecks.sharedDimensions(ShapeChecks.shapes(rings));
    return Geometries.polygon(
        row.shape(0).getFactory(),
        ShapeChecks.shapes(rings).stream()
            .map(ring -> ShapeChecks.line(ring).getCoordinateSequence())
            .toList());
  }
}
