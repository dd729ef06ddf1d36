package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.GEOMETRY_ARRAY;
import static org.geoquilt.expression.function.spatial.DimensionRule.AS_FIRST;
import static org.geoquilt.expression.function.spatial.DimensionRule.FLAT;
import static org.geoquilt.expression.function.spatial.DimensionRule.KEEP_Z;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.eval.DeferredShapes;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.expression.function.Validity;
import org.geoquilt.expression.function.spatial.algorithm.Boundaries;
import org.geoquilt.expression.function.spatial.algorithm.ExactTotal;
import org.geoquilt.expression.function.spatial.algorithm.LineAssembly;
import org.geoquilt.expression.function.spatial.algorithm.LineClip;
import org.geoquilt.expression.function.spatial.algorithm.MakeValid;
import org.geoquilt.expression.function.spatial.algorithm.Overlays;
import org.geoquilt.expression.function.spatial.algorithm.PreparedPair;
import org.geoquilt.expression.function.spatial.algorithm.RandomPoints;
import org.geoquilt.expression.function.spatial.algorithm.ShapeBuilders;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.geoquilt.expression.function.spatial.algorithm.ShapeTransformer;
import org.geoquilt.expression.function.spatial.algorithm.WindowedOverlay;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeodesicCentroid;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiPoint;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.operation.distance.DistanceOp;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;
import org.locationtech.jts.precision.GeometryPrecisionReducer;

/** Functions that compute new shapes: overlays, centres and nearest places. */
public final class GeometryProcessing {
  private GeometryProcessing() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_centroid", GEOMETRY)
        .returns(GEOMETRY, FLAT.on(GeometryProcessing::noPoint, row -> centroid(row.shape(0))));
    registry
        .define("st_pointonsurface", GEOMETRY)
        .returns(
            GEOMETRY,
            KEEP_Z.on(GeometryProcessing::noPoint, row -> row.shape(0).getInteriorPoint()));
    registry
        .define("st_boundary", GEOMETRY)
        .returns(GEOMETRY, AS_FIRST.on(row -> Boundaries.of(row.shape(0))));
    registry
        .define("st_makevalid", GEOMETRY)
        .returns(GEOMETRY, KEEP_Z.on(row -> MakeValid.of(row.shape(0))));
    registry
        .define("st_makevalid", GEOMETRY, Type.TEXT)
        .returns(GEOMETRY, KEEP_Z.on(row -> MakeValid.of(row.shape(0), row.text(1))));
    registry
        .define("st_generatepoints", GEOMETRY, Type.INTEGER)
        .optional(Type.INTEGER)
        .returnsAnew(GEOMETRY, GeometryProcessing::randomPoints);
    unary(registry, "st_unaryunion", shape -> Overlays.sortedUnion(List.of(shape), shape));
    unary(registry, "st_linemerge", LineAssembly::mergeLines);
    registry
        .define("st_reduceprecision", GEOMETRY, DOUBLE)
        .returns(
            GEOMETRY, KEEP_Z.on(empty -> empty, row -> reducePrecision(row.shape(0), row.real(1))));
    registry
        .define("st_centroid", GEOGRAPHY)
        .optional(BOOLEAN)
        .returns(GEOGRAPHY, GeometryProcessing::geodesicCentroid);
    registry
        .define("st_clipbybox2d", GEOMETRY, BOX2D)
        .returns(GEOMETRY, row -> clip(row.shape(0), (Box) row.get(1)));
    registry
        .define("st_isvaliddetail", GEOMETRY)
        .returns(Type.RECORD, row -> validity(row.shape(0)));
    defineOverlays(registry);
  }

  private static void defineOverlays(FunctionRegistry registry) {
    windowed(registry, "st_intersection", OverlayNG.INTERSECTION, Overlays::intersection);
    windowed(registry, "st_difference", OverlayNG.DIFFERENCE, Overlays::difference);
    registry
        .define("st_union", GEOMETRY_ARRAY)
        .returns(
            GEOMETRY, row -> row.array(0).size() == 1 ? row.array(0).getFirst() : unionOf(row));
    // The aggregate dissolves even a single shape.
    registry.define("union_of_rows", GEOMETRY_ARRAY).returns(GEOMETRY, GeometryProcessing::unionOf);
    windowed(registry, "st_union", OverlayNG.UNION, (a, b) -> merge(a, b, OverlayNG.UNION));
    binary(registry, "st_symdifference", (a, b) -> merge(a, b, OverlayNG.SYMDIFFERENCE));
    binary(
        registry,
        "st_closestpoint",
        (a, b) ->
            a.isEmpty() || b.isEmpty()
                ? null
                : a.getFactory().createPoint(flat(DistanceOp.nearestPoints(a, b)[0])));
    binary(
        registry,
        "st_shortestline",
        (a, b) ->
            a.isEmpty() || b.isEmpty()
                ? null
                : a.getFactory()
                    .createLineString(
                        Geometries.vertices(
                            List.of(DistanceOp.nearestPoints(a, b)), Dimensions.XY)));

    registry
        .define("st_intersection", GEOGRAPHY, GEOGRAPHY)
        .remembers(
            GEOGRAPHY,
            () ->
                ShapeTransformer.inMetres(
                    2,
                    (shapes, _) ->
                        KEEP_Z.apply(shapes.getFirst(), shapes.getLast(), Overlays::intersection)));
  }

  /** An empty shape is its own result. */
  private static void unary(
      FunctionRegistry registry, String name, UnaryOperator<Geometry> function) {
    registry
        .define(name, GEOMETRY)
        .returns(GEOMETRY, KEEP_Z.on(empty -> empty, row -> function.apply(row.shape(0))));
  }

  private static void binary(
      FunctionRegistry registry, String name, BinaryOperator<Geometry> function) {
    registry
        .define(name, GEOMETRY, GEOMETRY)
        .remembers(
            GEOMETRY,
            PreparedPair.bodies((_, row) -> KEEP_Z.apply(row.shape(0), row.shape(1), function)));
  }

  private static void windowed(
      FunctionRegistry registry, String name, int operation, BinaryOperator<Geometry> function) {
    registry
        .define(name, GEOMETRY, GEOMETRY)
        .compiles(
            GEOMETRY,
            (call, arguments) -> {
              WindowedOverlay overlay =
                  new WindowedOverlay(operation, (a, b) -> KEEP_Z.apply(a, b, function));
              return BoxedCall.strict(
                  call,
                  arguments.stream().<Evaluator>map(DeferredShapes::new).toList(),
                  row -> overlay.apply(row.get(0), row.get(1)));
            });
  }

  private static Geometry randomPoints(Arguments row) {
    if (row.integer(2, 1) < 1) {
      throw Arguments.invalid("ST_GeneratePoints: seed must be greater than zero");
    }
    return RandomPoints.in(
        row.shape(0),
        row.integer(1),
        row.size() > 2 ? new SplittableRandom(row.integer(2)) : new SplittableRandom());
  }

  /** That of many points is the very mean that SQL's {@code avg} gives of their coordinates. */
  private static Geometry centroid(Geometry shape) {
    if (!(shape instanceof MultiPoint) || shape.getNumGeometries() < ExactTotal.LEAST_MEMBERS) {
      return shape.getCentroid();
    }
    Coordinate[] places = shape.getCoordinates();
    return Geometries.point(
        ExactTotal.sum(Stream.of(places).mapToDouble(Coordinate::getX).toArray()) / places.length,
        ExactTotal.sum(Stream.of(places).mapToDouble(Coordinate::getY).toArray()) / places.length,
        shape.getSRID());
  }

  private static Geometry noPoint(Geometry like) {
    return like.getFactory().createPoint();
  }

  /** A negative scale makes JTS divide by the grid, as GEOS does, and so round halves alike. */
  private static Geometry reducePrecision(Geometry shape, double grid) {
    return grid == 0
        ? shape.copy()
        : GeometryPrecisionReducer.reduce(shape, new PrecisionModel(-Math.abs(grid)));
  }

  /** What lies inside the box. As in PostGIS, a piece that lies wholly on its rim does not. */
  private static Geometry clip(Geometry shape, Box box) {
    if (shape.isEmpty() || box.contains(Box.of(shape))) {
      return shape;
    }
    if (!box.intersects(Box.of(shape))) {
      return Dimensions.XY.force(ShapeBuilders.emptyLike(shape));
    }
    if (box.area() == 0) {
      return null;
    }
    return KEEP_Z.apply(shape, Geometries.ofBox(box, shape.getSRID()), GeometryProcessing::inside);
  }

  private static Geometry inside(Geometry shape, Geometry window) {

    return shape
        .getFactory()
        .buildGeometry(
            Geodesy.simpleParts(shape).stream()
                .flatMap(part -> piecesInside(part, window).stream())
                .toList());
  }

  /** What lies only on the window's rim is left out. */
  private static List<Geometry> piecesInside(Geometry part, Geometry window) {
    if (part instanceof LineString line) {
      return LineClip.inside(line, Box.of(window));
    }
    List<Geometry> pieces =
        Geodesy.simpleParts(Overlays.intersection(part, window)).stream()
            .filter(piece -> piece instanceof Polygon || !window.getBoundary().covers(piece))
            .toList();
    boolean collapsed = pieces.stream().anyMatch(piece -> !(piece instanceof Polygon));
    if (part instanceof Polygon && collapsed && !part.isValid()) {
      throw SqlException.unsupported("ST_ClipByBox2D of an invalid polygon", "Use ST_MakeValid.");
    }
    return pieces;
  }

  private static Geometry geodesicCentroid(Arguments row) {
    Geometry shape = row.shape(0);
    if (shape.isEmpty()) {
      return shape.getFactory().createGeometryCollection();
    }
    Geodesy.requireArcs(shape);
    return shape instanceof Point
        ? shape
        : shape
            .getFactory()
            .createPoint(GeodesicCentroid.of(shape, PreparedPair.earth(row.truth(1, true))));
  }

  private static Coordinate flat(Coordinate at) {
    return new Coordinate(at.x, at.y);
  }

  /**
   * A union or a symmetric difference. Shapes whose boxes are apart are put together as they are.
   */
  private static Geometry merge(Geometry a, Geometry b, int operation) {
    if (a.isEmpty() || b.isEmpty()) {
      return (operation == OverlayNG.UNION ? a.isEmpty() : !b.isEmpty()) ? b : a;
    }
    if (!Box.of(a).intersects(Box.of(b))) {
      return a.getFactory()
          .buildGeometry(
              Stream.concat(Geometries.parts(a).stream(), Geometries.parts(b).stream()).toList());
    }
    if (!Overlays.isMixed(a) && !Overlays.isMixed(b)) {
      return Overlays.overlay(a, b, operation);
    }
    return Overlays.sortedUnion(
        operation == OverlayNG.UNION
            ? List.of(a, b)
            : List.of(Overlays.difference(a, b), Overlays.difference(b, a)),
        a);
  }

  private static Object unionOf(Arguments row) {
    List<Geometry> shapes = ShapeChecks.shapes(row.array(0));
    return CellwiseUnion.suits(shapes)
        ? CellwiseUnion.assemble(CellwiseUnion.unite(shapes, List.of()))
        : KEEP_Z.apply(row, GeometryProcessing::unionAtOnce);
  }

  private static Geometry unionAtOnce(Arguments row) {
    List<Geometry> shapes = ShapeChecks.shapes(row.array(0));
    if (shapes.stream().allMatch(Geometry::isEmpty)) {
      return shapes.stream().max(Comparator.comparing(GeometryType::of)).orElse(null);
    }
    return Overlays.sortedUnion(shapes, shapes.getFirst());
  }

  private static Object validity(Geometry shape) {
    TopologyValidationError error = new IsValidOp(shape).getValidationError();
    return error == null
        ? RecordFields.VALIDITY.of(1L, null, null)
        : RecordFields.VALIDITY.of(0L, Validity.reason(error), Validity.location(error));
  }
}
