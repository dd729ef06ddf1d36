package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.BYTEA;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.DeferredShapes;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.spatial.algorithm.PreparedPair;
import org.geoquilt.expression.function.spatial.algorithm.ShapePairs;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Contacts;
import org.geoquilt.geometry.GeocentricBox;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.Outline;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.operation.relateng.RelatePredicate;
import org.locationtech.jts.operation.relateng.TopologyPredicate;

/** PostGIS's predicates and box operators. */
public final class SpatialPredicates {
  private SpatialPredicates() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_intersects", GEOMETRY, GEOMETRY)
        .remembers(BOOLEAN, PreparedPair.bodies((pair, _) -> pair.intersects()));
    registry
        .define("st_disjoint", GEOMETRY, GEOMETRY)
        .remembers(BOOLEAN, PreparedPair.bodies((pair, _) -> !pair.intersects()));
    topological(registry, "st_contains", RelatePredicate::contains, RelatePredicate::within);
    topological(registry, "st_within", RelatePredicate::within, RelatePredicate::contains);
    topological(registry, "st_covers", RelatePredicate::covers, RelatePredicate::coveredBy);
    topological(registry, "st_coveredby", RelatePredicate::coveredBy, RelatePredicate::covers);
    topological(registry, "st_touches", RelatePredicate::touches, RelatePredicate::touches);
    topological(registry, "st_overlaps", RelatePredicate::overlaps, RelatePredicate::overlaps);
    topological(registry, "st_crosses", RelatePredicate::crosses, RelatePredicate::crosses);
    topological(
        registry,
        "st_containsproperly",
        () -> RelatePredicate.matches("T**FF*FF*"),
        () -> RelatePredicate.matches("TFF*FF***"));
    registry
        .define("st_equals", GEOMETRY, GEOMETRY)
        .remembers(BOOLEAN, PreparedPair.bodies(SpatialPredicates::areEqual));
    registry
        .define("st_orderingequals", GEOMETRY, GEOMETRY)
        .returns(BOOLEAN, row -> ValueOrder.equal(GEOMETRY, row.get(0), row.get(1)));
    ofMatrix(
        registry.define("st_relate", GEOMETRY, GEOMETRY), TEXT, (matrix, _) -> matrix.toString());
    ofMatrix(
        registry.define("st_relate", GEOMETRY, GEOMETRY, TEXT),
        BOOLEAN,
        (matrix, row) -> matrix.matches(nine(row.text(2).toUpperCase(Locale.ROOT))));
    registry
        .define("st_relatematch", TEXT, TEXT)
        .returns(BOOLEAN, row -> IntersectionMatrix.matches(nine(row.text(0)), nine(row.text(1))));
    registry
        .define("st_dwithin", GEOMETRY, GEOMETRY, DOUBLE)
        .remembers(BOOLEAN, PreparedPair.bodies(SpatialPredicates::isWithin));
    ofBoxes(registry, "&&", Box::intersects);
    ofBoxes(registry, "~", Box::contains);
    ofBoxes(registry, "@", (a, b) -> b.contains(a));
    ofBoxes(registry, "<<", (a, b) -> a.maxX() < b.minX());
    ofBoxes(registry, ">>", (a, b) -> a.minX() > b.maxX());
    ofBoxes(registry, "<<|", (a, b) -> a.maxY() < b.minY());
    ofBoxes(registry, "|>>", (a, b) -> a.minY() > b.maxY());
    registry
        .define("~=", GEOMETRY, GEOMETRY)
        .returns(BOOLEAN, row -> Arrays.equals(boxKey(row.shape(0)), boxKey(row.shape(1))));
    defineOnGeography(registry);
    defineForPlanner(registry);
  }

  private static void defineForPlanner(FunctionRegistry registry) {
    registry.define("box_key", GEOMETRY).returns(BYTEA, row -> boxKey(row.shape(0)));
    for (Type type : List.of(GEOMETRY, GEOGRAPHY)) {
      registry
          .define("curve_key", type)
          .returns(
              BIGINT,
              row -> row.shape(0).isEmpty() ? null : Grid.keyOfCentre(Box.of(row.shape(0))));
      registry
          .define("srid_unless_empty", type)
          .kernel(_ -> GeometryAccessors::knownSrid)
          .returns(
              INTEGER, row -> row.shape(0).isEmpty() ? null : Long.valueOf(row.shape(0).getSRID()));
    }
    registry
        .define("fail_on_mixed_srids", INTEGER, INTEGER)
        .returns(
            BOOLEAN,
            row -> {
              if (!row.get(0).equals(row.get(1))) {
                throw Geometries.mixedSrids(row.get(0).toString(), row.get(1).toString());
              }
              return false;
            });
  }

  private static void defineOnGeography(FunctionRegistry registry) {
    registry
        .define("geocentric_reach", GEOGRAPHY)
        .returns(DOUBLE, row -> new GeocentricBox(row.shape(0)).reach());
    registry
        .define("&&", GEOGRAPHY, GEOGRAPHY)
        .returns(
            BOOLEAN,
            row -> new GeocentricBox(row.shape(0)).intersects(new GeocentricBox(row.shape(1))));
    registry
        .define("st_dwithin", GEOGRAPHY, GEOGRAPHY, DOUBLE)
        .optional(BOOLEAN)
        .remembers(
            BOOLEAN,
            PreparedPair.bodies(
                (pair, row) -> pair.isWithinMetres(row.real(2), row.truth(3, true))));
    registry
        .define("st_intersects", GEOGRAPHY, GEOGRAPHY)
        .remembers(BOOLEAN, PreparedPair.bodies((pair, _) -> pair.isWithinMetres(0, true)));
    registry
        .define("st_covers", GEOGRAPHY, GEOGRAPHY)
        .remembers(BOOLEAN, PreparedPair.bodies((pair, _) -> pair.coversOnGlobe(false)));
    registry
        .define("st_coveredby", GEOGRAPHY, GEOGRAPHY)
        .remembers(BOOLEAN, PreparedPair.bodies((pair, _) -> pair.coversOnGlobe(true)));
  }

  private static void topological(
      FunctionRegistry registry,
      String name,
      Supplier<TopologyPredicate> predicate,
      Supplier<TopologyPredicate> converse) {
    registry
        .define(name, GEOMETRY, GEOMETRY)
        .compiles(
            BOOLEAN,
            (call, arguments) ->
                byMatrix(
                    call,
                    arguments,
                    (first, second) -> !PreparedPair.boxesLeaveOpen(predicate.get(), first, second),
                    (matrix, _) -> PreparedPair.holds(predicate.get(), matrix),
                    (pair, row) -> !eitherEmpty(row) && pair.relate(predicate, converse)));
  }

  /**
   * Compiles a function of the DE-9IM matrix. Most lines and areas get it from their {@link
   * Contacts}, for which a giant need not be fetched. The others take the exact body.
   *
   * @param isFalseOf says true of the boxes of shapes for which the function is false
   */
  private static Evaluator byMatrix(
      Expr.Call call,
      List<Evaluator> arguments,
      BiPredicate<Box, Box> isFalseOf,
      BiFunction<IntersectionMatrix, Arguments, Object> ofMatrix,
      BiFunction<PreparedPair, Arguments, Object> exact) {
    ShapePairs pairs = new ShapePairs();
    BoxedCall.Body ofWholes = PreparedPair.bodies(exact).get();
    return BoxedCall.strict(
        call,
        arguments.stream().<Evaluator>map(DeferredShapes::new).toList(),
        row -> {
          Object first = row.get(0);
          Object second = row.get(1);
          Box one = ShapePairs.box(first);
          Box other = ShapePairs.box(second);
          if (Outline.suits(one.union(other))
              && !one.isEmpty()
              && !other.isEmpty()
              && ShapePairs.srid(first) == ShapePairs.srid(second)
              && isFalseOf.test(one, other)) {
            return false;
          }
          IntersectionMatrix matrix = pairs.matrix(first, second);
          if (matrix != null) {
            return ofMatrix.apply(matrix, row);
          }
          row.values()[0] = ShapePairs.whole(first);
          row.values()[1] = ShapePairs.whole(second);
          return ofWholes.apply(row);
        });
  }

  /** Defines a function that asks for the whole matrix. */
  private static void ofMatrix(
      FunctionRegistry.Definition definition,
      Type result,
      BiFunction<IntersectionMatrix, Arguments, Object> function) {
    definition.compiles(
        result,
        (call, arguments) ->
            byMatrix(
                call,
                arguments,
                (_, _) -> false,
                function,
                (pair, row) -> function.apply(pair.matrix(), row)));
  }

  private static void ofBoxes(
      FunctionRegistry registry, String symbol, BiPredicate<Box, Box> test) {
    registry
        .define(symbol, GEOMETRY, GEOMETRY)
        .kernel(_ -> shapes -> compareBoxes(boxes(shapes[0]), boxes(shapes[1]), test))
        .returns(BOOLEAN, row -> compare(Box.of(row.shape(0)), Box.of(row.shape(1)), test));
  }

  private static boolean compare(Box one, Box other, BiPredicate<Box, Box> test) {
    return !one.isEmpty()
        && !other.isEmpty()
        && test.test(one.inSinglePrecision(), other.inSinglePrecision());
  }

  private static Vector compareBoxes(Box[] some, Box[] others, BiPredicate<Box, Box> test) {
    long[] truths = new long[some.length];
    boolean[] nulls = new boolean[some.length];
    for (int row = 0; row < truths.length; row++) {
      nulls[row] = some[row] == null || others[row] == null;
      truths[row] = !nulls[row] && compare(some[row], others[row], test) ? 1 : 0;
    }
    return new LongVector(truths, nulls);
  }

  /** Returns the box of each shape, or null for NULL, and reads no shape if that can be helped. */
  private static Box[] boxes(Vector shapes) {
    if (shapes instanceof DictionaryVector(Vector entries, int[] ids)
        && !(entries instanceof ObjectVector)) {
      return boxes(entries.take(ids));
    }
    Box[] boxes = shapes instanceof LazyVector lazy ? lazy.boxes() : null;
    if (boxes == null) {
      PointColumn points = PointColumn.of(shapes);
      boxes = new Box[shapes.size()];
      for (int row = 0; row < boxes.length; row++) {
        boxes[row] =
            points != null && !Double.isNaN(points.x()[row] + points.y()[row])
                ? new Box(points.x()[row], points.y()[row], points.x()[row], points.y()[row])
                : shapes.get(row) instanceof Geometry shape ? Box.of(shape) : null;
      }
    }
    return boxes;
  }

  /** The cells of a DE-9IM matrix or pattern. */
  private static String nine(String cells) {
    if (cells.length() != 9 || !cells.chars().allMatch(cell -> "TtFf*012".indexOf(cell) >= 0)) {
      throw Arguments.invalid(
          "\"" + cells + "\" is not nine of the characters T, F, *, 0, 1 and 2");
    }
    return cells;
  }

  private static boolean eitherEmpty(Arguments row) {
    return row.shape(0).isEmpty() || row.shape(1).isEmpty();
  }

  private static boolean areEqual(PreparedPair pair, Arguments row) {
    return eitherEmpty(row)
        ? row.shape(0).isEmpty() && row.shape(1).isEmpty()
        : pair.relate(RelatePredicate::equalsTopo, RelatePredicate::equalsTopo);
  }

  /** What {@code ~=} compares: the box in single precision, as bytes. Every empty shape has one. */
  private static byte[] boxKey(Geometry shape) {
    Box box = Box.of(shape).inSinglePrecision();
    ByteBuffer key = ByteBuffer.allocate(4 * Float.BYTES);
    for (double side : new double[] {box.minX(), box.minY(), box.maxX(), box.maxY()}) {
      key.putFloat((float) side + 0f);
    }
    return key.array();
  }

  private static boolean isWithin(PreparedPair pair, Arguments row) {
    double limit = row.real(2);
    if (limit < 0) {
      throw Arguments.invalid("Tolerance cannot be less than zero");
    }
    return pair.isWithin(limit);
  }
}
