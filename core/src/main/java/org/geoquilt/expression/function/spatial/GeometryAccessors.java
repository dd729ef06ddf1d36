package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.SMALLINT;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.expression.function.spatial.DimensionRule.AS_FIRST;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.Validity;
import org.geoquilt.expression.function.spatial.algorithm.Boundaries;
import org.geoquilt.expression.function.spatial.algorithm.ShapeBuilders;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.geoquilt.expression.function.spatial.algorithm.Thinning;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;

/** Functions that tell what a shape is, or give one of its parts. */
public final class GeometryAccessors {
  private GeometryAccessors() {}

  public static void defineIn(FunctionRegistry registry) {
    for (Type type : List.of(GEOMETRY, GEOGRAPHY)) {
      registry
          .define("st_srid", type)
          .kernel(_ -> GeometryAccessors::knownSrid)
          .returns(INTEGER, row -> row.shape(0).getSRID());
      registry
          .define("geometrytype", type)
          .returns(
              TEXT,
              row ->
                  GeometryType.of(row.shape(0)).name()
                      + (Dimensions.of(row.shape(0)) == Dimensions.XYM ? "M" : ""));
    }
    define(registry, "st_geometrytype", TEXT, shape -> "ST_" + GeometryType.of(shape).title());
    define(registry, "st_dimension", INTEGER, shape -> Math.max(0, shape.getDimension()));
    define(registry, "st_ndims st_coorddim", SMALLINT, shape -> Dimensions.of(shape).count());
    define(
        registry,
        "st_zmflag",
        SMALLINT,
        shape -> (Dimensions.of(shape).hasZ() ? 2 : 0) + (Dimensions.of(shape).hasM() ? 1 : 0));
    define(registry, "st_isempty", BOOLEAN, Geometry::isEmpty);
    define(registry, "st_iscollection", BOOLEAN, GeometryCollection.class::isInstance);
    define(registry, "st_issimple", BOOLEAN, GeometryAccessors::isSimple);
    define(registry, "st_isvalid", BOOLEAN, Geometry::isValid);
    define(registry, "st_isvalidreason", TEXT, Validity::describe);
    define(registry, "st_isclosed", BOOLEAN, Boundaries::isClosed);
    define(
        registry,
        "st_isring",
        BOOLEAN,
        shape -> !shape.isEmpty() && ShapeChecks.line(shape).isClosed() && isSimple(shape));
    define(registry, "st_npoints", INTEGER, Geometries::vertexCount);
    define(
        registry,
        "st_nrings",
        INTEGER,
        shape ->
            Geodesy.simpleParts(shape).stream()
                .mapToInt(
                    part -> part instanceof Polygon polygon ? 1 + polygon.getNumInteriorRing() : 0)
                .sum());
    defineOrdinates(registry);
    defineParts(registry);
  }

  private static void defineOrdinates(FunctionRegistry registry) {
    definePlanarOrdinate(registry, "st_x", 0);
    definePlanarOrdinate(registry, "st_y", 1);
    define(registry, "st_z", DOUBLE, shape -> ordinate(shape, Dimensions.of(shape).hasZ(), 2));
    define(
        registry,
        "st_m",
        DOUBLE,
        shape -> ordinate(shape, Dimensions.of(shape).hasM(), Dimensions.of(shape).count() - 1));
    Map<String, ToDoubleFunction<Box>> sides =
        Map.of(
            "st_xmin", Box::minX, "st_ymin", Box::minY, "st_xmax", Box::maxX, "st_ymax", Box::maxY);
    sides.forEach(
        (name, side) -> {
          define(
              registry,
              name,
              DOUBLE,
              shape -> shape.isEmpty() ? null : side.applyAsDouble(Box.of(shape)));
          registry.define(name, BOX2D).returns(DOUBLE, row -> side.applyAsDouble((Box) row.get(0)));
        });
  }

  private static void defineParts(FunctionRegistry registry) {
    define(
        registry,
        "st_numgeometries",
        INTEGER,
        shape -> shape.isEmpty() ? 0 : shape.getNumGeometries());
    define(
        registry,
        "st_numpoints",
        INTEGER,
        shape -> shape instanceof LineString ? Geometries.vertexCount(shape) : null);
    define(
        registry,
        "st_numinteriorrings st_numinteriorring",
        INTEGER,
        shape -> shape instanceof Polygon polygon ? polygon.getNumInteriorRing() : null);
    define(registry, "st_startpoint", GEOMETRY, GeometryAccessors::firstVertex);
    define(registry, "st_endpoint", GEOMETRY, shape -> vertex(shape, -1));
    define(
        registry,
        "st_exteriorring",
        GEOMETRY,
        shape -> shape instanceof Polygon polygon ? asLine(polygon.getExteriorRing()) : null);
    registry
        .define("st_pointn", GEOMETRY, INTEGER)
        .returns(GEOMETRY, row -> vertex(row.shape(0), row.integer(1)));
    registry
        .define("st_geometryn", GEOMETRY, INTEGER)
        .returns(GEOMETRY, AS_FIRST.on(row -> part(row.shape(0), row.integer(1))));
    registry
        .define("st_interiorringn", GEOMETRY, INTEGER)
        .returns(GEOMETRY, row -> hole(row.shape(0), row.integer(1)));
  }

  /** A kernel for stored shapes, none of which it reads. */
  static Vector knownSrid(Vector[] arguments) {
    OptionalInt srid = arguments[0] instanceof LazyVector lazy ? lazy.srid() : OptionalInt.empty();
    return srid.isEmpty()
        ? null
        : Vector.constant(INTEGER, (long) srid.getAsInt(), arguments[0].size());
  }

  private static void definePlanarOrdinate(FunctionRegistry registry, String name, int axis) {
    registry
        .define(name, GEOMETRY)
        .kernel(
            _ ->
                arguments ->
                    arguments[0] instanceof LazyVector lazy && lazy.isPoints()
                        ? lazy.ordinates(axis)
                        : null)
        .returns(DOUBLE, row -> ordinate(row.shape(0), true, axis));
  }

  private static void define(
      FunctionRegistry registry, String names, Type result, Function<Geometry, Object> function) {
    BoxedCall.Body body = row -> function.apply(row.shape(0));
    registry.define(names, GEOMETRY).returns(result, result == GEOMETRY ? AS_FIRST.on(body) : body);
  }

  private static Double ordinate(Geometry shape, boolean present, int position) {
    CoordinateSequence vertices = ShapeChecks.point(shape).getCoordinateSequence();
    return shape.isEmpty() || !present
        ? null
        : Dimensions.of(shape).ordinate(vertices, 0, position);
  }

  /** JTS takes a vertex that repeats at the end of a line for a crossing. */
  private static boolean isSimple(Geometry shape) {
    return Thinning.withoutRepeatsInPaths(Dimensions.XY.force(shape)).isSimple();
  }

  private static Geometry firstVertex(Geometry shape) {
    if (shape.isEmpty()) {
      return null;
    }
    return shape instanceof GeometryCollection
        ? firstVertex(shape.getGeometryN(0))
        : ShapeBuilders.pointAt(
            Geometries.vertexAsGiven(Geodesy.paths(shape).getFirst(), 0), shape);
  }

  /** Counted from 1, or from -1 at the end. */
  private static Geometry vertex(Geometry shape, long number) {
    long index = number < 0 ? Geometries.vertexCount(shape) + number : number - 1;
    return shape instanceof LineString line && index >= 0 && index < Geometries.vertexCount(line)
        ? ShapeBuilders.pointAt(
            Geometries.vertexAsGiven(line.getCoordinateSequence(), (int) index), line)
        : null;
  }

  private static Geometry part(Geometry shape, long number) {
    return shape.isEmpty() || number < 1 || number > shape.getNumGeometries()
        ? null
        : Geometries.withSrid(shape.getGeometryN((int) number - 1), shape.getSRID());
  }

  private static Geometry hole(Geometry shape, long number) {
    return shape instanceof Polygon polygon && number >= 1 && number <= polygon.getNumInteriorRing()
        ? asLine(polygon.getInteriorRingN((int) number - 1))
        : null;
  }

  private static LineString asLine(LinearRing ring) {
    return ring.getFactory().createLineString(ring.getCoordinateSequence());
  }
}
