package org.geoquilt.expression;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.spatial.TransformFunctions;
import org.geoquilt.expression.ir.Expr;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/** SQL's functions on a single shape, for callers that have no batch. For one thread. */
public final class GeometryConversions {
  /** More decimals than any ordinate needs to be read back exactly. */
  public static final int ALL_DECIMALS = 330;

  private final Evaluator transform =
      compile(TransformFunctions.WITH_ADDED_SYSTEMS, Type.GEOMETRY, Type.TEXT_ARRAY, Type.INTEGER);
  private final Evaluator makeValid = compile("st_makevalid", Type.GEOMETRY);
  private final Evaluator fromGeoJson = compile("st_geomfromgeojson", Type.TEXT);
  private final Evaluator asGeoJson = compile("st_asgeojson", Type.GEOMETRY, Type.INTEGER);

  private final Vector addedSystems;

  /** Knows only the built-in reference systems. */
  public GeometryConversions() {
    this(AddedDefinitions.NONE);
  }

  public GeometryConversions(AddedDefinitions added) {
    addedSystems = Vector.of(Type.TEXT_ARRAY, (Object) added.pairs());
  }

  /** From or to SRID 0, which is no system at all, the coordinates stay as they are. */
  public Geometry transform(Geometry shape, int srid) {
    if (shape.getSRID() == 0 || srid == 0 || shape.getSRID() == srid) {
      return Geometries.withSrid(shape, srid);
    }
    return (Geometry)
        call(
            transform,
            Vector.of(Type.GEOMETRY, shape),
            addedSystems,
            Vector.of(Type.INTEGER, (long) srid));
  }

  /** Unlike {@code ST_MakeValid}, it keeps M, which a second repair carries in the place of Z. */
  public Geometry makeValid(Geometry shape) {
    if (shape.isValid()) {
      return shape;
    }
    Dimensions dimensions = Dimensions.of(shape);
    if (!dimensions.hasM()) {
      return repair(shape);
    }
    Geometry measuresAsZ =
        Geometries.rebuild(
            Dimensions.XYM.force(shape),
            shape.getSRID(),
            path -> {
              double[] ordinates = new double[path.size() * 3];
              Arrays.setAll(ordinates, i -> path.getOrdinate(i / 3, i % 3));
              return Dimensions.XYZ.vertices(ordinates);
            });
    Iterator<Coordinate> measures = List.of(repair(measuresAsZ).getCoordinates()).iterator();
    return Geometries.move(
        dimensions.force(repair(shape)),
        shape.getSRID(),
        vertex -> vertex[vertex.length - 1] = measures.next().getZ());
  }

  private Geometry repair(Geometry shape) {
    return (Geometry) call(makeValid, Vector.of(Type.GEOMETRY, shape));
  }

  public Geometry fromGeoJson(String text) {
    return (Geometry) call(fromGeoJson, Vector.of(Type.TEXT, text));
  }

  /** In longitude and latitude, as GeoJSON must be. */
  public String asGeoJson(Geometry shape) {
    Vector lonLat = Vector.of(Type.GEOMETRY, transform(shape, Geometries.WGS_84));
    return (String) call(asGeoJson, lonLat, Vector.of(Type.INTEGER, (long) ALL_DECIMALS));
  }

  private static Evaluator compile(String name, Type... types) {
    List<Expr> inputs =
        IntStream.range(0, types.length).<Expr>mapToObj(i -> new Expr.Input(i, types[i])).toList();
    return ExpressionCompiler.compile(Expressions.call(name, inputs));
  }

  private static Object call(Evaluator function, Vector... arguments) {
    return function.evaluate(new Batch(1, List.of(arguments))).get(0);
  }
}
