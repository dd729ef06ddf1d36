package org.geoquilt.expression.function;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.BuiltinFunctions;

/** An entry of the function library that is PostGIS's: an {@code ST_} name, or one on shapes. */
public record SpatialSignature(String name, List<Type> parameters) {
  /** Read from the library itself, so that no function can be left out. */
  public static List<SpatialSignature> all() {
    return of(false);
  }

  /** Returns those that take or give a raster, or else all the others. */
  public static List<SpatialSignature> of(boolean rasters) {
    List<SpatialSignature> all = new ArrayList<>();
    BuiltinFunctions.REGISTRY.forEach(
        (name, overload) -> {
          boolean onShapes =
              !overload.parameters().isEmpty()
                  && overload.parameters().stream().allMatch(Type::isSpatial);
          // The planner's own functions have an underscore, and no client knows them.
          if ((name.startsWith("st_") || (onShapes && !name.contains("_")))
              && rasters
                  == (overload.result() == Type.RASTER
                      || overload.parameters().contains(Type.RASTER))) {
            all.add(new SpatialSignature(name, overload.parameters()));
          }
        });
    all.sort(Comparator.comparing(SpatialSignature::toString));
    return all;
  }

  @Override
  public String toString() {
    return name + parameters;
  }
}
