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
  private TransformFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    for (Type target : List.of(INTEGER, TEXT)) {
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
