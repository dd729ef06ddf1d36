package org.geoquilt.expression.function;

import static java.util.stream.Collectors.joining;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.BOX2D;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.RECORD;
import static org.geoquilt.data.type.Type.TEXT;

import com.google.common.collect.ImmutableListMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;

/**
 * The signatures that PostGIS 3.3 has and Geoquilt lacks, of functions that it has in another form.
 * A call of one is not a mistake, so it is "not supported" rather than "does not exist".
 */
final class MissingOverloads {
  private static final ImmutableListMultimap<String, List<Type>> SIGNATURES =
      ImmutableListMultimap.<String, List<Type>>builder()
          .put("st_affine", andDoubles(12, GEOMETRY))
          .put("st_asgeojson", List.of(RECORD, TEXT, INTEGER, BOOLEAN))
          .put("st_collect", List.of(GEOMETRY.array()))
          .put("st_delaunaytriangles", List.of(GEOMETRY, DOUBLE, INTEGER))
          .put("st_difference", List.of(GEOMETRY, GEOMETRY, DOUBLE))
          .put("st_distancesphere", List.of(GEOMETRY, GEOMETRY, DOUBLE))
          .put("st_expand", andDoubles(3, BOX2D))
          .put("st_expand", andDoubles(3, GEOMETRY))
          .put("st_expand", andDoubles(4, GEOMETRY))
          .put("st_force3d", List.of(GEOMETRY, DOUBLE))
          .put("st_force3dz", List.of(GEOMETRY, DOUBLE))
          .put("st_hausdorffdistance", List.of(GEOMETRY, GEOMETRY, DOUBLE))
          .put("st_intersection", List.of(GEOMETRY, GEOMETRY, DOUBLE))
          .put("st_isvalid", List.of(GEOMETRY, INTEGER))
          .put("st_isvaliddetail", List.of(GEOMETRY, INTEGER))
          .put("st_isvalidreason", List.of(GEOMETRY, INTEGER))
          .put("st_lineinterpolatepoints", List.of(GEOMETRY, DOUBLE, BOOLEAN))
          .put("st_linemerge", List.of(GEOMETRY, BOOLEAN))
          .put("st_makeline", List.of(GEOMETRY.array()))
          .put("st_minimumboundingcircle", List.of(GEOMETRY, INTEGER))
          .put("st_offsetcurve", List.of(GEOMETRY, DOUBLE, TEXT))
          .put("st_relate", List.of(GEOMETRY, GEOMETRY, INTEGER))
          .put("st_scale", andDoubles(3, GEOMETRY))
          .put("st_scale", List.of(GEOMETRY, GEOMETRY))
          .put("st_scale", List.of(GEOMETRY, GEOMETRY, GEOMETRY))
          .put("st_snaptogrid", andDoubles(4, GEOMETRY, GEOMETRY))
          .put(FunctionRegistry.allOf("st_subdivide"), List.of(GEOMETRY, INTEGER, DOUBLE))
          .put("st_symdifference", List.of(GEOMETRY, GEOMETRY, DOUBLE))
          .put("st_translate", andDoubles(3, GEOMETRY))
          .put("st_unaryunion", List.of(GEOMETRY, DOUBLE))
          .put("st_union", List.of(GEOMETRY, DOUBLE))
          .put("st_union", List.of(GEOMETRY, GEOMETRY, DOUBLE))
          .put("st_union", List.of(GEOMETRY.array()))
          .build();

  private MissingOverloads() {}

  /** For a call that no overload accepts. Fails with SQLSTATE 0A000 if one of these would. */
  static void refuse(String name, List<Type> given) {
    if (name.startsWith("st_") && given.contains(Type.RASTER)) {
      throw unsupported(name, given);
    }
    for (List<Type> parameters : SIGNATURES.get(name)) {
      if (OverloadResolver.accepts(parameters, given)) {
        throw unsupported(name, parameters);
      }
    }
  }

  private static SqlException unsupported(String name, List<Type> parameters) {
    return SqlException.unsupported(
        "the function %s(%s)"
            .formatted(
                name.replace(FunctionRegistry.allOf(""), ""),
                parameters.stream().map(Type::sqlName).collect(joining(", "))));
  }

  private static List<Type> andDoubles(int count, Type... first) {
    List<Type> parameters = new ArrayList<>(List.of(first));
    parameters.addAll(Collections.nCopies(count, DOUBLE));
    return parameters;
  }
}
