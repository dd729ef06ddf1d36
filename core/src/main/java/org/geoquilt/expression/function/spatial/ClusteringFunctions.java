package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY_ARRAY;
import static org.geoquilt.expression.function.spatial.DimensionRule.KEEP_Z;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.spatial.algorithm.Dbscan;
import org.geoquilt.expression.function.spatial.algorithm.ShapeBuilders;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.locationtech.jts.geom.Geometry;

/**
 * PostGIS's functions that gather shapes into clusters. The window functions use {@link Dbscan}
 * themselves.
 */
public final class ClusteringFunctions {
  private ClusteringFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_clusterwithin", GEOMETRY_ARRAY, DOUBLE)
        .returns(GEOMETRY_ARRAY, row -> collections(row.shapes(), row.real(1)));
    registry
        .define("st_clusterintersecting", GEOMETRY_ARRAY)
        .returns(
            GEOMETRY_ARRAY,
            row ->
                collections(row.shapes().stream().map(ClusteringFunctions::withoutM).toList(), 0));
  }

  private static Geometry withoutM(Geometry shape) {
    return KEEP_Z.apply(shape, shape, (plain, _) -> plain.copy());
  }

  private static List<Geometry> collections(List<Geometry> shapes, double distance) {
    int[] cluster = Dbscan.of(ShapeChecks.shapes(shapes), new int[shapes.size()], distance, 1);
    Map<Integer, List<Geometry>> groups = new LinkedHashMap<>();
    for (int i = 0; i < cluster.length; i++) {
      groups
          .computeIfAbsent(cluster[i] == Dbscan.NOISE ? -1 - i : cluster[i], _ -> new ArrayList<>())
          .add(shapes.get(i));
    }
    return groups.isEmpty()
        ? null
        : groups.values().stream()
            .map(group -> ShapeBuilders.collect(GeometryType.GEOMETRYCOLLECTION, group))
            .toList();
  }
}
