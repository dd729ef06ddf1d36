package org.geoquilt.expression;

import static org.geoquilt.data.Type.BOOLEAN;
import static org.geoquilt.data.Type.BOX2D;
import static org.geoquilt.data.Type.DOUBLE;
import static org.geoquilt.data.Type.GEOGRAPHY;
import static org.geoquilt.data.Type.GEOMETRY;
import static org.geoquilt.data.Type.GEOMETRY_ARRAY;

import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.geoquilt.data.Dimensions;
import org.geoquilt.data.Headroom;
import org.geoquilt.data.ShapeKind;
import org.geoquilt.data.Shapes;
import org.geoquilt.data.Type;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeodesicCentroid;
import org.locationtech.jts.algorithm.MinimumDiameter;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.geom.Puntal;
import org.locationtech.jts.linearref.LengthIndexedLine;
import org.locationtech.jts.operation.distance.DistanceOp;
import org.locationtech.jts.operation.linemerge.LineMerger;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;
import org.locationtech.jts.precision.GeometryPrecisionReducer;

/** Functions that compute new shapes: overlays, hulls, and places along a line. */
final class ShapeProcessing {

  private static final long POINT_BYTES = 150;

  private ShapeProcessing() {}

  static void defineIn(Library library) {
    unary(library, "st_centroid", Geometry::getCentroid);
    unary(library, "st_pointonsurface", Geometry::getInteriorPoint);
    unary(library, "st_convexhull", shape -> shape.isEmpty() ? shape : shape.convexHull());
    unary(
        library, "st_orientedenvelope", shape -> new MinimumDiameter(shape).getMinimumRectangle());
    unary(
        library,
        "st_boundary",
        shape -> shape instanceof Puntal ? emptyLike(shape) : shape.getBoundary());

    unary(library, "st_makevalid", ShapeRepair::of);
    unary(library, "st_unaryunion", shape -> shape.isEmpty() ? shape : Overlays.union(shape));
    unary(library, "st_linemerge", ShapeProcessing::mergeLines);

    library
        .define("st_reduceprecision", GEOMETRY, DOUBLE)
        .returns(
            GEOMETRY,
            row ->
                GeometryPrecisionReducer.reduce(row.shape(0), new PrecisionModel(1 / row.real(1))));
    library
        .define("st_centroid", GEOGRAPHY)
        .optional(BOOLEAN)
        .returns(GEOGRAPHY, ShapeProcessing::geodesicCentroid);
    library
        .define("st_clipbybox2d", GEOMETRY, BOX2D)
        .returns(
            GEOMETRY,
            row ->
                intersection(
                    row.shape(0),
                    ShapeConstructors.ofBox((Box) row.get(1), row.shape(0).getSRID())));
    library
        .define("st_isvaliddetail", GEOMETRY)
        .returns(Type.RECORD, row -> validity(row.shape(0)));
    defineOverlays(library);
    Buffers.defineIn(library);
    defineAlongLines(library);
    Thinning.defineIn(library);
    Projections.defineIn(library);
  }

  private static void defineOverlays(Library library) {
    binary(library, "st_intersection", ShapeProcessing::intersection);
    binary(library, "st_difference", ShapeProcessing::difference);
    library
        .define("st_union", GEOMETRY_ARRAY)
        .returns(GEOMETRY, row -> unionOf(ShapeConstructors.shapes(row.array(0))));
    binary(
        library,
        "st_union",
        (a, b) ->
            a.isEmpty()
                ? b
                : b.isEmpty()
                    ? a
                    : isMixed(a) || isMixed(b)
                        ? union(List.of(a, b), a)
                        : Overlays.overlay(a, b, OverlayNG.UNION));
    binary(
        library,
        "st_symdifference",
        (a, b) ->
            isMixed(a) || isMixed(b)
                ? union(List.of(difference(a, b), difference(b, a)), a)
                : Overlays.overlay(a, b, OverlayNG.SYMDIFFERENCE));
    binary(
        library,
        "st_closestpoint",
        (a, b) ->
            a.isEmpty() || b.isEmpty()
                ? null
                : a.getFactory().createPoint(flat(DistanceOp.nearestPoints(a, b)[0])));
    binary(
        library,
        "st_shortestline",
        (a, b) ->
            a.isEmpty() || b.isEmpty()
                ? null
                : a.getFactory()
                    .createLineString(
                        ShapeConstructors.vertices(
                            List.of(DistanceOp.nearestPoints(a, b)), Dimensions.XY)));

    library
        .define("st_intersection", GEOGRAPHY, GEOGRAPHY)
        .remembers(
            GEOGRAPHY,
            () ->
                Projections.inMetres(
                    2, (shapes, _) -> intersection(shapes.getFirst(), shapes.getLast())));
  }

  private static void defineAlongLines(Library library) {
    library
        .define("st_lineinterpolatepoint", GEOMETRY, DOUBLE)
        .returns(
            GEOMETRY,
            row ->
                row.shape(0).isEmpty()
                    ? row.shape(0).getFactory().createPoint()
                    : ShapeConstructors.pointAt(
                        indexed(row).extractPoint(along(row, 1)), row.shape(0)));
    library
        .define("st_lineinterpolatepoints", GEOMETRY, DOUBLE)
        .returns(GEOMETRY, ShapeProcessing::pointsAlong);
    library
        .define("st_linesubstring", GEOMETRY, DOUBLE, DOUBLE)
        .returns(GEOMETRY, ShapeProcessing::substring);
    library
        .define("st_linelocatepoint", GEOMETRY, GEOMETRY)
        .remembers(DOUBLE, ShapePair.bodies((_, row) -> locate(row)));
  }

  private static void unary(Library library, String name, UnaryOperator<Geometry> function) {
    library.define(name, GEOMETRY).returns(GEOMETRY, row -> function.apply(row.shape(0)));
  }

  private static void binary(Library library, String name, BinaryOperator<Geometry> function) {
    library
        .define(name, GEOMETRY, GEOMETRY)
        .remembers(
            GEOMETRY, ShapePair.bodies((_, row) -> function.apply(row.shape(0), row.shape(1))));
  }

  private static Geometry emptyLike(Geometry points) {
    return points instanceof Point
        ? points.getFactory().createPoint()
        : points.getFactory().createMultiPoint();
  }

  private static Geometry geodesicCentroid(Arguments row) {
    Geometry shape = row.shape(0);
    return shape.isEmpty()
        ? shape.getFactory().createGeometryCollection()
        : shape
            .getFactory()
            .createPoint(GeodesicCentroid.of(shape, ShapePair.earth(row.truth(1, true))));
  }

  private static Coordinate flat(Coordinate at) {
    return new Coordinate(at.x, at.y);
  }

  /** JTS overlays no general collections, so they are taken part by part. */
  private static boolean isMixed(Geometry shape) {
    return ShapeKind.of(shape) == ShapeKind.GEOMETRYCOLLECTION;
  }

  static Geometry intersection(Geometry a, Geometry b) {
    if (a.isEmpty() || b.isEmpty()) {
      return b.isEmpty() ? b : a;
    }
    if (isMixed(a)) {
      return union(Shapes.parts(a).stream().map(part -> intersection(part, b)).toList(), a);
    }
    return isMixed(b) ? intersection(b, a) : Overlays.overlay(a, b, OverlayNG.INTERSECTION);
  }

  private static Geometry difference(Geometry a, Geometry b) {
    if (a.isEmpty() || b.isEmpty()) {
      return a;
    }
    if (isMixed(a)) {
      return union(Shapes.parts(a).stream().map(part -> difference(part, b)).toList(), a);
    }
    if (isMixed(b)) {
      Geometry rest = a;
      for (Geometry part : Shapes.parts(b)) {
        rest = difference(rest, part);
      }
      return rest;
    }
    return Overlays.overlay(a, b, OverlayNG.DIFFERENCE);
  }

  private static Geometry unionOf(List<Geometry> shapes) {
    return shapes.isEmpty() ? null : union(shapes, shapes.getFirst());
  }

  private static Geometry union(List<Geometry> shapes, Geometry like) {
    Geometry union = Overlays.union(shapes, like.getFactory());
    // PostGIS lists points in the order of their coordinates.
    return union.getDimension() == 0 ? union.norm() : union;
  }

  private static Geometry mergeLines(Geometry shape) {
    LineMerger merger = new LineMerger();
    merger.add(shape);
    return shape.isEmpty()
        ? shape
        : shape.getFactory().buildGeometry(merger.getMergedLineStrings());
  }

  private static LengthIndexedLine indexed(Arguments row) {
    return new LengthIndexedLine(ShapeAccessors.line(row.shape(0)));
  }

  /** The length along the line that an argument gives as a fraction. */
  private static double along(Arguments row, int argument) {
    if (!(row.real(argument) >= 0 && row.real(argument) <= 1)) {
      throw Arguments.invalid("a fraction of a line must be within [0,1]");
    }
    return row.real(argument) * row.shape(0).getLength();
  }

  private static Object validity(Geometry shape) {
    TopologyValidationError error = new IsValidOp(shape).getValidationError();
    return error == null
        ? RecordType.VALIDITY.of(1L, null, null)
        : RecordType.VALIDITY.of(
            0L,
            error.getMessage(),
            Shapes.point(error.getCoordinate().x, error.getCoordinate().y, 0));
  }

  private static Geometry pointsAlong(Arguments row) {
    double step = along(row, 1);
    long count = step == 0 ? 1 : (long) (1 / row.real(1));
    Headroom.require(Math.min(count, Integer.MAX_VALUE) * POINT_BYTES);
    LengthIndexedLine line = indexed(row);
    return row.shape(0).isEmpty()
        ? row.shape(0).getFactory().createPoint()
        : row.shape(0)
            .getFactory()
            .buildGeometry(
                LongStream.rangeClosed(1, count)
                    .mapToObj(
                        i -> ShapeConstructors.pointAt(line.extractPoint(i * step), row.shape(0)))
                    .toList());
  }

  private static Geometry substring(Arguments row) {
    if (row.real(1) > row.real(2)) {
      throw Arguments.invalid("2nd arg must be smaller than 3rd arg");
    }
    if (row.shape(0).isEmpty()) {
      return null;
    }
    return row.real(1) == row.real(2)
        ? ShapeConstructors.pointAt(indexed(row).extractPoint(along(row, 1)), row.shape(0))
        : indexed(row).extractLine(along(row, 1), along(row, 2));
  }

  private static Double locate(Arguments row) {
    Coordinate place = ShapeAccessors.point(row.shape(1)).getCoordinate();
    if (place == null || row.shape(0).isEmpty()) {
      return null;
    }
    double length = row.shape(0).getLength();
    return length == 0 ? 0 : indexed(row).project(place) / length;
  }
}
