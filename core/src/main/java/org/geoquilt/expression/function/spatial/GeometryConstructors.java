package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.GEOMETRY_ARRAY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.expression.function.spatial.DimensionRule.AS_FIRST;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Casts;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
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

  public static void defineIn(FunctionRegistry library) {
    defineFromNumbers(library);
    defineFromShapes(library);

    for (Type type : List.of(GEOMETRY, GEOGRAPHY)) {
      library
          .define("st_setsrid", type, INTEGER)
          .returns(
              type,
              row ->
                  Casts.convert(Geometries.withSrid(row.shape(0), row.integer(1)), GEOMETRY, type));
      library.define("geometry", type).returns(GEOMETRY, row -> row.get(0));
      library
          .define("geography", type)
          .returns(GEOGRAPHY, row -> Geometries.toGeography(row.shape(0)));
    }
  }

  private static void defineFromNumbers(FunctionRegistry library) {
    library
        .define("st_point", DOUBLE, DOUBLE)
        .optional(INTEGER)
        .returns(
            GEOMETRY, row -> Geometries.point(row.real(0), row.real(1), (int) row.integer(2, 0)));
    library
        .define("st_makepoint", DOUBLE, DOUBLE)
        .optional(DOUBLE, DOUBLE)
        .returns(GEOMETRY, row -> point(row, Dimensions.of(row.size() > 2, row.size() > 3)));
    library
        .define("st_pointz", DOUBLE, DOUBLE, DOUBLE)
        .optional(INTEGER)
        .returns(GEOMETRY, row -> point(row, Dimensions.XYZ));
    library
        .define("st_makepointm st_pointm", DOUBLE, DOUBLE, DOUBLE)
        .optional(INTEGER)
        .returns(GEOMETRY, row -> point(row, Dimensions.XYM));
    library
        .define("st_makeenvelope", DOUBLE, DOUBLE, DOUBLE, DOUBLE)
        .optional(INTEGER)
        .returns(
            GEOMETRY,
            row ->
                rectangle(
                    new Box(row.real(0), row.real(1), row.real(2), row.real(3)),
                    row.integer(4, 0)));
    library
        .define("st_tileenvelope", INTEGER, INTEGER, INTEGER)
        .returns(GEOMETRY, row -> mapTile(row.integer(0), row.integer(1), row.integer(2)));
  }

  private static void defineFromShapes(FunctionRegistry library) {
    library
        .define("st_collect", GEOMETRY, GEOMETRY)
        .returnsGivenNulls(
            GEOMETRY,
            row ->
                row.get(0) == null
                    ? row.get(1)
                    : row.get(1) == null
                        ? row.get(0)
                        : collect(List.of(row.shape(0), row.shape(1))));
    library
        .define("st_collect", GEOMETRY_ARRAY)
        .returns(GEOMETRY, row -> collect(shapes(row.array(0))));
    library.define("st_points", GEOMETRY).returns(GEOMETRY, row -> points(row.shape(0)));
    library
        .define("st_makeline", GEOMETRY, GEOMETRY)
        .returns(
            GEOMETRY,
            row ->
                line(
                    shapes(
                        Stream.of(row.shape(0), row.shape(1))
                            .map(GeometryConstructors::pointOrLine)
                            .toList())));
    library
        .define("st_makeline", GEOMETRY_ARRAY)
        .returns(GEOMETRY, row -> line(shapes(row.array(0))));
    library
        .define("st_makepolygon", GEOMETRY)
        .optional(GEOMETRY_ARRAY)
        .returns(GEOMETRY, GeometryConstructors::polygon);
    library.define("st_multi", GEOMETRY).returns(GEOMETRY, row -> multi(row.shape(0)));
    library
        .define("st_collectionextract", GEOMETRY)
        .optional(INTEGER)
        .returns(GEOMETRY, AS_FIRST.on(GeometryConstructors::collectionExtract));
    library
        .define("st_envelope", GEOMETRY)
        .returns(GEOMETRY, row -> row.shape(0).isEmpty() ? row.get(0) : envelope(row.shape(0)));
    library
        .define("box2d", GEOMETRY)
        .returns(BOX2D, row -> Casts.convert(row.get(0), GEOMETRY, BOX2D));
    library
        .define("st_makebox2d", GEOMETRY, GEOMETRY)
        .returns(
            BOX2D,
            row -> {
              PreparedPair.requireSameSrid(row.shape(0), row.shape(1));
              return Box.of(GeometryAccessors.fullPoint(row.shape(0)))
                  .union(Box.of(GeometryAccessors.fullPoint(row.shape(1))));
            });
    library
        .define("st_expand", BOX2D, DOUBLE)
        .optional(DOUBLE)
        .returns(BOX2D, row -> expand((Box) row.get(0), row));
    library
        .define("st_expand", GEOMETRY, DOUBLE)
        .optional(DOUBLE)
        .returns(GEOMETRY, row -> row.shape(0).isEmpty() ? row.get(0) : expand(row.shape(0), row));
  }

  /** The shapes of an array that are not NULL. They must share an SRID. */
  static List<Geometry> shapes(List<?> array) {
    List<Geometry> shapes =
        array.stream().filter(Objects::nonNull).map(Geometry.class::cast).toList();
    shapes.forEach(shape -> PreparedPair.requireSameSrid(shapes.getFirst(), shape));
    return shapes;
  }

  /** A point with the SRID and the dimensions of another shape. */
  static Point pointAt(Coordinate at, Geometry like) {
    return like.getFactory().createPoint(vertices(List.of(at), Dimensions.of(like)));
  }

  /** A line with the SRID and the dimensions of another shape. */
  static Geometry lineLike(Geometry like, List<Coordinate> path) {
    Dimensions dimensions = Dimensions.of(like);
    return dimensions.mark(Geometries.line(like.getFactory(), vertices(path, dimensions)));
  }

  static CoordinateSequence vertices(List<Coordinate> coordinates, Dimensions dimensions) {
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

  /** The simplest shape that fills a box: a point, a line along an axis, or a rectangle. */
  public static Geometry ofBox(Box box, int srid) {
    boolean narrow = box.minX() == box.maxX();
    boolean flat = box.minY() == box.maxY();
    if (narrow && flat) {
      return Geometries.point(box.minX(), box.minY(), srid);
    }
    return narrow || flat
        ? Geometries.line(
            Geometries.factory(srid),
            Dimensions.XY.vertices(box.minX(), box.minY(), box.maxX(), box.maxY()))
        : rectangle(box, srid);
  }

  /** All parts of one dimension, as a multi-part shape. */
  static Geometry extract(Geometry shape, int dimension) {
    List<Geometry> parts =
        Geodesy.simpleParts(shape).stream()
            .filter(part -> part.getDimension() == dimension)
            .toList();
    return GeometryType.values()[dimension].multi().collect(shape.getFactory(), parts);
  }

  private static Geometry envelope(Geometry shape) {
    return ofBox(Box.of(shape), shape.getSRID());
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
          : extract(shape, dimension);
    }
    return shape.getDimension() == dimension ? shape : shape.getFactory().createEmpty(dimension);
  }

  private static Point point(Arguments row, Dimensions dimensions) {
    double[] ordinates = IntStream.range(0, dimensions.count()).mapToDouble(row::real).toArray();
    return Geometries.factory(row.integer(ordinates.length, 0))
        .createPoint(dimensions.vertices(ordinates));
  }

  private static Polygon rectangle(Box box, long srid) {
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
    return Geometries.polygon(Geometries.factory(srid), List.of(ring));
  }

  private static Polygon mapTile(long zoom, long column, long row) {
    if (zoom < 0 || zoom >= Integer.SIZE || (column | row) >>> zoom != 0) {
      throw Arguments.invalid(
          "ST_TileEnvelope: there is no tile " + zoom + "/" + column + "/" + row);
    }
    double size = 2 * MERCATOR_EDGE / (double) (1L << zoom);
    // Each edge is found from its own number, so that neighbours share it to the bit.
    return rectangle(
        new Box(
            size * (double) column - MERCATOR_EDGE,
            MERCATOR_EDGE - size * (double) (row + 1),
            size * (double) (column + 1) - MERCATOR_EDGE,
            MERCATOR_EDGE - size * (double) row),
        WEB_MERCATOR);
  }

  private static Box expand(Box box, Arguments row) {
    double byX = row.real(1);
    double byY = row.real(2, byX);
    return new Box(box.minX() - byX, box.minY() - byY, box.maxX() + byX, box.maxY() + byY);
  }

  /** Z and M go from their least on the west side to their greatest on the east, as in PostGIS. */
  private static Geometry expand(Geometry shape, Arguments row) {
    double by = row.size() == 2 ? row.real(1) : 0;
    DoubleSummaryStatistics z =
        Stream.of(shape.getCoordinates()).mapToDouble(Coordinate::getZ).summaryStatistics();
    DoubleSummaryStatistics m =
        Stream.of(shape.getCoordinates()).mapToDouble(Coordinate::getM).summaryStatistics();
    List<Coordinate> ring = new ArrayList<>();
    for (Coordinate at : rectangle(expand(Box.of(shape), row), 0).getCoordinates()) {
      ring.add(
          ring.size() == 2 || ring.size() == 3
              ? new CoordinateXYZM(at.x, at.y, z.getMax() + by, m.getMax() + by)
              : new CoordinateXYZM(at.x, at.y, z.getMin() - by, m.getMin() - by));
    }
    return Geometries.polygon(shape.getFactory(), List.of(vertices(ring, Dimensions.of(shape))));
  }

  private static Geometry collect(List<Geometry> parts) {
    if (shapes(parts).isEmpty()) {
      return null;
    }
    GeometryType kind = GeometryType.of(parts.getFirst());
    boolean alike = parts.stream().allMatch(part -> GeometryType.of(part) == kind);
    return collect(alike ? kind.multi() : GeometryType.GEOMETRYCOLLECTION, parts);
  }

  /** Of one or more shapes from anywhere, which must have the same dimensions. */
  static Geometry collect(GeometryType kind, List<Geometry> parts) {
    return sharedDimensions(parts).mark(kind.collect(parts.getFirst().getFactory(), parts));
  }

  private static Dimensions sharedDimensions(List<Geometry> shapes) {
    Dimensions first = Dimensions.of(shapes.getFirst());
    for (Geometry shape : shapes) {
      if (Dimensions.of(shape) != first) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "can not mix dimensionality in a geometry: %s and %s"
                .formatted(first, Dimensions.of(shape)),
            "Use ST_Force2D or ST_Force3D.",
            null);
      }
    }
    return first;
  }

  /** Of the same kind and dimensions. */
  static Geometry emptyLike(Geometry shape) {
    return Dimensions.of(shape)
        .mark(
            shape instanceof GeometryCollection
                ? GeometryType.of(shape).collect(shape.getFactory(), List.of())
                : shape.getFactory().createEmpty(shape.getDimension()));
  }

  /** As GEOS rebuilds a shape: without empty parts, and a multi-part shape of one as that part. */
  static Geometry compact(Geometry shape) {
    if (!(shape instanceof GeometryCollection)) {
      return shape;
    }
    List<Geometry> parts =
        Geometries.parts(shape).stream()
            .filter(part -> !part.isEmpty())
            .map(GeometryConstructors::compact)
            .toList();
    return parts.size() == 1 && GeometryType.of(shape).part() != null
        ? parts.getFirst()
        : GeometryType.of(shape).collect(shape.getFactory(), parts);
  }

  private static Geometry points(Geometry shape) {
    List<Point> points =
        Geometries.verticesAsGiven(shape).stream().map(at -> pointAt(at, shape)).toList();
    return Dimensions.of(shape).mark(GeometryType.MULTIPOINT.collect(shape.getFactory(), points));
  }

  static Geometry multi(Geometry shape) {
    return shape instanceof GeometryCollection
        ? shape
        : Dimensions.of(shape)
            .mark(
                GeometryType.of(shape)
                    .multi()
                    .collect(shape.getFactory(), Geodesy.simpleParts(shape)));
  }

  private static Geometry pointOrLine(Geometry shape) {
    return shape instanceof Point ? shape : GeometryAccessors.line(shape);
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
            Geometries.line(pieces.getFirst().getFactory(), vertices(path, dimensions)));
  }

  private static Geometry polygon(Arguments row) {
    List<Object> rings = new ArrayList<>(List.of(row.get(0)));
    rings.addAll(row.size() > 1 ? row.array(1) : List.of());
    if (rings.contains(null)) {
      throw Arguments.invalid("a hole must not be NULL");
    }
    sharedDimensions(shapes(rings));
    return Geometries.polygon(
        row.shape(0).getFactory(),
        shapes(rings).stream()
            .map(ring -> GeometryAccessors.line(ring).getCoordinateSequence())
            .toList());
  }
}
