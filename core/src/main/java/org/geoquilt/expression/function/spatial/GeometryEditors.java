package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.expression.function.spatial.DimensionRule.AS_FIRST;
import static org.geoquilt.expression.function.spatial.DimensionRule.KEEP_Z;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.PointKernels;
import org.geoquilt.expression.function.spatial.algorithm.Segmentize;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;

/** Functions that move, reorder or add to a shape's vertices, and keep its structure. */
public final class GeometryEditors {

  private GeometryEditors() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_force2d st_force_2d", GEOMETRY)
        .returns(GEOMETRY, row -> withDimensions(row.shape(0), Dimensions.XY));
    registry
        .define("st_force3d st_force3dz", GEOMETRY)
        .returns(GEOMETRY, row -> withDimensions(row.shape(0), Dimensions.XYZ));
    registry.define("st_curvetoline", GEOMETRY).returns(GEOMETRY, row -> stroked(row.shape(0)));
    define(registry, "st_reverse", GeometryEditors::reverse);
    registry
        .define("st_normalize", GEOMETRY)
        .returns(GEOMETRY, KEEP_Z.on(row -> normalize(row.shape(0))));
    define(registry, "st_forcerhr st_forcepolygoncw", shape -> clockwise(shape));
    define(registry, "st_forcepolygonccw", shape -> reverse(clockwise(shape)));
    registry
        .define("st_ispolygoncw", GEOMETRY)
        .returns(BOOLEAN, row -> row.shape(0).equalsExact(clockwise(row.shape(0))));
    registry
        .define("st_ispolygonccw", GEOMETRY)
        .returns(
            BOOLEAN, row -> reverse(row.shape(0)).equalsExact(clockwise(reverse(row.shape(0)))));
    define(
        registry,
        "st_forcecollection",
        shape ->
            GeometryType.GEOMETRYCOLLECTION.collect(shape.getFactory(), Geometries.parts(shape)));
    define(
        registry,
        "st_flipcoordinates",
        shape -> Geometries.move(shape, shape.getSRID(), at -> Doubles.reverse(at, 0, 2)));
    define(
        registry,
        "st_shiftlongitude",
        shape ->
            Geometries.move(
                shape, shape.getSRID(), at -> at[0] += at[0] < 0 ? 360 : at[0] > 180 ? -360 : 0));
    defineMovement(
        registry.define("st_translate", GEOMETRY, DOUBLE, DOUBLE),
        row -> affine(1, 0, 0, 1, row.real(1), row.real(2)));
    defineMovement(
        registry.define("st_scale", GEOMETRY, DOUBLE, DOUBLE),
        row -> affine(row.real(1), 0, 0, row.real(2), 0, 0));
    registry
        .define("st_rotate", GEOMETRY, DOUBLE)
        .returns(GEOMETRY, row -> rotate(row.shape(0), row.real(1)));
    registry
        .define("st_rotate", GEOMETRY, DOUBLE, DOUBLE, DOUBLE)
        .returns(GEOMETRY, row -> rotate(row, new Coordinate(row.real(2), row.real(3))));
    registry
        .define("st_rotate", GEOMETRY, DOUBLE, GEOMETRY)
        .returns(
            GEOMETRY,
            row ->
                ShapeChecks.point(row.shape(2)).isEmpty()
                    ? null
                    : rotate(row, row.shape(2).getCoordinate()));
    registry
        .define("st_segmentize", GEOGRAPHY, DOUBLE)
        .returns(GEOGRAPHY, row -> Segmentize.of(row.shape(0), row.real(1), true));
    defineMovement(
        registry.define("st_affine", GEOMETRY, DOUBLE, DOUBLE, DOUBLE, DOUBLE, DOUBLE, DOUBLE),
        row -> affine(IntStream.rangeClosed(1, 6).mapToDouble(row::real).toArray()));
    registry
        .define("st_segmentize", GEOMETRY, DOUBLE)
        .returns(GEOMETRY, row -> Segmentize.of(row.shape(0), row.real(1), false));
  }

  /** No shape here is curved. But in PostGIS a collection of nothing comes out flat. */
  private static Geometry stroked(Geometry shape) {
    return GeometryType.of(shape) == GeometryType.GEOMETRYCOLLECTION
            && shape.getNumGeometries() == 0
        ? withDimensions(shape, Dimensions.XY)
        : shape;
  }

  private static void define(
      FunctionRegistry registry, String names, UnaryOperator<Geometry> function) {
    registry
        .define(names, GEOMETRY)
        .returns(GEOMETRY, AS_FIRST.on(row -> function.apply(row.shape(0))));
  }

  private static void defineMovement(
      FunctionRegistry.Definition definition, Function<Arguments, Consumer<double[]>> movement) {
    definition
        .kernel(PointKernels.moving(movement))
        .returns(
            GEOMETRY,
            row -> Geometries.move(row.shape(0), row.shape(0).getSRID(), movement.apply(row)));
  }

  private static Geometry withDimensions(Geometry shape, Dimensions dimensions) {
    return Dimensions.of(shape) == dimensions ? shape : dimensions.force(shape);
  }

  /** JTS's normal form, but with parts and holes in descending order of size, as in GEOS. */
  private static Geometry normalize(Geometry shape) {
    if (shape instanceof GeometryCollection) {
      return withParts(
          shape,
          Geometries.parts(shape).stream()
              .map(GeometryEditors::normalize)
              .sorted(GeometryEditors::descending)
              .toList());
    }
    if (shape instanceof LineString line && line.isClosed() && line.getNumPoints() >= 4) {
      Polygon inside =
          (Polygon) shape.getFactory().createPolygon(line.getCoordinateSequence()).norm();
      return shape.getFactory().createLineString(inside.getExteriorRing().getCoordinateSequence());
    }
    Geometry normal = shape.norm();
    if (!(normal instanceof Polygon polygon) || polygon.isEmpty()) {
      return normal;
    }
    LinearRing[] holes = new LinearRing[polygon.getNumInteriorRing()];
    Arrays.setAll(holes, polygon::getInteriorRingN);
    Arrays.sort(holes, GeometryEditors::descending);
    return shape.getFactory().createPolygon(polygon.getExteriorRing(), holes);
  }

  private static int descending(Geometry one, Geometry other) {
    if (one instanceof GeometryCollection && GeometryType.of(one) == GeometryType.of(other)) {
      return Comparators.lexicographical((Geometry a, Geometry b) -> descending(b, a))
          .compare(Geometries.parts(other), Geometries.parts(one));
    }
    int bySize =
        GeometryType.of(one) == GeometryType.of(other)
            ? exteriorVertexCount(other) - exteriorVertexCount(one)
            : 0;
    return bySize != 0 ? bySize : other.compareTo(one);
  }

  private static int exteriorVertexCount(Geometry shape) {
    return (shape instanceof Polygon polygon ? polygon.getExteriorRing() : shape).getNumPoints();
  }

  private static Geometry reverse(Geometry shape) {
    return shape.isEmpty() ? shape : shape.reverse();
  }

  /** Shells run clockwise, and holes the other way. */
  private static Geometry clockwise(Geometry shape) {
    if (shape instanceof GeometryCollection) {
      return withParts(
          shape, Geometries.parts(shape).stream().map(GeometryEditors::clockwise).toList());
    }
    if (!(shape instanceof Polygon polygon) || shape.isEmpty()) {
      return shape;
    }
    List<CoordinateSequence> rings = new ArrayList<>();
    for (CoordinateSequence ring : Geometries.rings(polygon)) {
      boolean stays = Orientation.isCCW(ring) != rings.isEmpty();
      rings.add(
          stays
              ? ring
              : Geometries.vertices(
                  Geometries.verticesAsGiven(ring).reversed(), Dimensions.of(shape)));
    }
    return Geometries.polygon(shape.getFactory(), rings);
  }

  private static Geometry withParts(Geometry collection, List<Geometry> parts) {
    return Dimensions.of(collection)
        .mark(GeometryType.of(collection).collect(collection.getFactory(), parts));
  }

  private static Geometry rotate(Arguments row, Coordinate centre) {
    Geometry turned = rotate(affine(row.shape(0), 1, 0, 0, 1, -centre.x, -centre.y), row.real(1));
    return affine(turned, 1, 0, 0, 1, centre.x, centre.y);
  }

  private static Geometry rotate(Geometry shape, double angle) {
    return affine(
        shape,
        StrictMath.cos(angle),
        -StrictMath.sin(angle),
        StrictMath.sin(angle),
        StrictMath.cos(angle),
        0,
        0);
  }

  /** The matrix by rows, then the offset. */
  private static Geometry affine(Geometry shape, double... terms) {
    return Geometries.move(shape, shape.getSRID(), affine(terms));
  }

  private static Consumer<double[]> affine(double... terms) {
    return at -> {
      double x = at[0];
      at[0] = terms[0] * x + terms[1] * at[1] + terms[4];
      at[1] = terms[2] * x + terms[3] * at[1] + terms[5];
    };
  }
}
