package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.PointKernels;
import org.geoquilt.expression.function.spatial.algorithm.ShapeTransformer;

/** {@code ST_Transform}, between SRIDs or PROJ strings. */
public final class TransformFunctions {
  /** The same function with a second argument that lists SRIDs, each followed by its definition. */
  public static final String WITH_ADDED_SYSTEMS = "transform_with_systems";

  private TransformFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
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
}
