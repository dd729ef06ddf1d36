package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;

import java.util.List;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.crs.MapTracer;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.LastValueCache;
import org.geoquilt.expression.function.PointKernels;
import org.geoquilt.expression.function.spatial.algorithm.ShapeTransformer;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;

/** {@code ST_Transform}, between SRIDs or PROJ strings. */
public final class TransformFunctions {
  /** The same function with a second argument that lists SRIDs, each followed by its definition. */
  public static final String WITH_ADDED_SYSTEMS = "transform_with_systems";

  /**
   * A shape as a {@link MapTracer} traces it. The other arguments are the added systems, the
   * window's west, south, east and north, and whether edges are great circles.
   */
  public static final String ON_MAP = "geoquilt_shape_on_map";

  private TransformFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define(ON_MAP, GEOMETRY, Type.TEXT_ARRAY, DOUBLE, DOUBLE, DOUBLE, DOUBLE, Type.BOOLEAN)
        .kernel(call -> PointKernels.of(new OnMap()::placeAll).of(call))
        .remembers(GEOMETRY, () -> new OnMap()::trace);
    for (Type target : List.of(INTEGER, TEXT)) {
      registry
          .define(WITH_ADDED_SYSTEMS, GEOMETRY, Type.TEXT_ARRAY, target)
          .kernel(call -> PointKernels.of(new ShapeTransformer()::transformAllWithSystems).of(call))
          .remembers(GEOMETRY, () -> new ShapeTransformer()::transformWithSystems);
      registry
          .define(WITH_ADDED_SYSTEMS, GEOMETRY, Type.TEXT_ARRAY, TEXT, target)
          .remembers(GEOMETRY, () -> new ShapeTransformer()::transformWithSystems);
      registry
          .define("st_transform", GEOMETRY, target)
          .kernel(call -> PointKernels.of(new ShapeTransformer()::transformAll).of(call))
          .remembers(GEOMETRY, () -> new ShapeTransformer()::transform);
      registry
          .define("st_transform", GEOMETRY, TEXT, target)
          .kernel(call -> PointKernels.of(new ShapeTransformer()::transformAll).of(call))
          .remembers(GEOMETRY, () -> new ShapeTransformer()::transform);
    }
  }

  /** Keeps its latest tracer, for one thread. */
  private static final class OnMap {
    private final LastValueCache<List<Object>, MapTracer> tracer =
        new LastValueCache<>(
            key -> new MapTracer(key.getFirst(), (Boolean) key.get(1), (Box) key.getLast()));

    Geometry trace(Arguments row) {
      return tracerFor(row.shape(0).getSRID(), row).trace(row.shape(0));
    }

    Vector placeAll(PointColumn points, Arguments constants) {
      return PointKernels.move(
          points, Geometries.WGS_84, tracerFor(points.srid(), constants)::place);
    }

    private MapTracer tracerFor(int srid, Arguments row) {
      return tracer.of(
          List.of(
              AddedDefinitions.definitionAmong(row.array(1), srid),
              row.truth(6, false),
              new Box(row.real(2), row.real(3), row.real(4), row.real(5))));
    }
  }
}
