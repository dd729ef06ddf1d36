package org.geoquilt.expression.function.raster;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.DOUBLE_ARRAY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.INTEGER_ARRAY;
import static org.geoquilt.data.type.Type.RASTER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.data.raster.Georeference;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.raster.RasterBand;
import org.geoquilt.data.raster.RasterWkb;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.ColumnValue;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.Overload;
import org.geoquilt.expression.ir.Expr;
import org.locationtech.jts.geom.Geometry;

/**
 * {@code ST_Clip}. The shape is cut to the tile by SQL's own functions, which know the quick ways
 * and need only the nearby edges of a giant. The pixels wait in {@link ClippedRasters}.
 */
public final class ClipCall extends Evaluator {
  private static final Georeference NOWHERE = new Georeference(0, 0, 1, -1, 0, 0);

  private final List<Type> types;
  private final List<Evaluator> arguments;

  /** These read a batch of the shape, the tile's hull and its envelope. */
  private final Evaluator contains;

  private final Evaluator srid;
  private final Evaluator intersection;

  private ClipCall(Expr.Call call, List<Evaluator> arguments, FunctionRegistry registry) {
    types = call.argumentTypes();
    this.arguments = RasterViews.first(arguments, false);
    contains = ofShapes(registry, "st_contains", 0, 2);
    srid = ofShapes(registry, "st_srid", 0);
    intersection = ofShapes(registry, "st_intersection", 1, 0);
  }

  public static void defineIn(FunctionRegistry registry) {
    List.of(
            registry.define("st_clip", RASTER, GEOMETRY).optional(DOUBLE_ARRAY, BOOLEAN),
            registry.define("st_clip", RASTER, GEOMETRY, DOUBLE).optional(BOOLEAN),
            registry.define("st_clip", RASTER, GEOMETRY, BOOLEAN),
            registry
                .define("st_clip", RASTER, INTEGER_ARRAY, GEOMETRY)
                .optional(DOUBLE_ARRAY, BOOLEAN),
            registry.define("st_clip", RASTER, INTEGER, GEOMETRY, DOUBLE).optional(BOOLEAN),
            registry.define("st_clip", RASTER, INTEGER, GEOMETRY, BOOLEAN))
        .forEach(
            definition ->
                definition.compilesGivenNulls(
                    RASTER, (call, arguments) -> new ClipCall(call, arguments, registry)));
  }

  private static Evaluator ofShapes(FunctionRegistry registry, String name, int... columns) {
    Overload overload = registry.resolve(name, Collections.nCopies(columns.length, GEOMETRY));
    List<Expr> inputs =
        Arrays.stream(columns).<Expr>mapToObj(column -> new Expr.Input(column, GEOMETRY)).toList();
    return overload
        .implementation()
        .compile(
            new Expr.Call(name, inputs, overload.result()),
            Arrays.stream(columns).<Evaluator>mapToObj(ColumnValue::new).toList());
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    List<Vector> given = arguments.stream().map(each -> each.evaluate(batch, rows)).toList();
    Object[] rasters = ((ObjectVector) given.getFirst()).values();
    Object[] hulls = new Object[rasters.length];
    Object[] envelopes = new Object[rasters.length];
    for (int row = 0; row < rasters.length; row++) {
      if (rasters[row] instanceof Raster raster) {
        hulls[row] = raster.hull();
        // Only then does PostGIS keep a tile that lies within the shape, and with all its bands.
        envelopes[row] =
            noData(given, row).isEmpty() ? RasterAccessors.envelope((Geometry) hulls[row]) : null;
      }
    }
    Batch shapes =
        new Batch(
            rasters.length,
            List.of(
                given.get(types.indexOf(GEOMETRY)),
                new ObjectVector(hulls),
                new ObjectVector(envelopes)));
    Object[] results = new Object[rasters.length];
    for (int row : contains.select(shapes)) {
      results[row] = rasters[row];
    }
    Vector srids = srid.evaluate(shapes);
    for (int row = 0; row < rasters.length; row++) {
      if (results[row] == null && rasters[row] instanceof Raster raster && !srids.isNull(row)) {
        results[row] = raster.isEmpty() || raster.bandCount == 0 ? empty() : null;
      }
    }
    int[] cut =
        IntStream.range(0, rasters.length)
            .filter(row -> results[row] == null && rasters[row] != null)
            .filter(row -> Objects.equals(srids.get(row), (long) ((Raster) rasters[row]).srid))
            .toArray();
    Vector parts = intersection.evaluate(shapes, cut);
    for (int i = 0; i < cut.length; i++) {
      results[cut[i]] = clip((Raster) rasters[cut[i]], (Geometry) parts.get(i), given, cut[i]);
    }
    return new ClippedRasters(results);
  }

  private static Raster empty() {
    return Raster.of(RasterWkb.allocate(RasterWkb.HEADER_BYTES, 0, NOWHERE, 0, 0, 0));
  }

  private Object clip(Raster raster, Geometry part, List<Vector> given, int row) {
    boolean crop = types.getLast() != BOOLEAN || !Objects.equals(given.getLast().get(row), 0L);
    if (part.isEmpty() && crop) {
      return empty();
    }
    List<?> numbers = list(given, row, INTEGER, INTEGER_ARRAY);
    List<RasterBand> bands = new ArrayList<>();
    for (Object number :
        numbers != null ? numbers : LongStream.rangeClosed(1, raster.bandCount).boxed().toList()) {
      if (number != null) {
        bands.add(raster.band((Long) number));
      }
    }
    return bands.contains(null) ? null : new Clip(raster, bands, noData(given, row), part, crop);
  }

  private List<?> noData(List<Vector> given, int row) {
    return Objects.requireNonNullElse(list(given, row, DOUBLE, DOUBLE_ARRAY), List.of());
  }

  /** Returns the argument of either type as a list; null if it is absent or a NULL array. */
  private List<?> list(List<Vector> given, int row, Type single, Type array) {
    if (types.contains(single)) {
      return Collections.singletonList(given.get(types.indexOf(single)).get(row));
    }
    return types.contains(array) ? (List<?>) given.get(types.indexOf(array)).get(row) : null;
  }
}
