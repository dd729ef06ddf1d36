package org.geoquilt.client.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;

/** GeoParquet 1.1's native encodings, in which a shape is nested lists of x, y and perhaps z. */
final class GeoArrowShapes {
  private static final GeometryFactory FACTORY = Geometries.factory(0);
  private static final List<String> AXES = List.of("x", "y", "z", "m");

  private GeoArrowShapes() {}

  /** Returns the kind of all shapes in a column of this encoding, or null if it is not native. */
  static GeometryType kindOf(String encoding) {
    return GeometryType.ALL.stream()
        .filter(
            kind ->
                kind != GeometryType.GEOMETRYCOLLECTION && kind.title().equalsIgnoreCase(encoding))
        .findAny()
        .orElse(null);
  }

  /** Returns the shape of a value that {@link ParquetValues} has read. */
  static Geometry decode(GeometryType kind, Object value) {
    return switch (kind) {
      case POINT -> point(vertices(List.of(value)));
      case LINESTRING -> Geometries.line(FACTORY, vertices(value));
      case POLYGON ->
          Geometries.polygon(
              FACTORY, ((List<?>) value).stream().map(GeoArrowShapes::vertices).toList());
      default ->
          kind.collect(
              FACTORY, ((List<?>) value).stream().map(part -> decode(kind.part(), part)).toList());
    };
  }

  private static Point point(CoordinateSequence vertex) {
    return Double.isNaN(vertex.getX(0)) ? FACTORY.createPoint() : FACTORY.createPoint(vertex);
  }

  /** GeoArrow may also list a vertex's ordinates. Parquet loses whether a third is Z or M. */
  private static Object byAxis(Object vertex) {
    if (!(vertex instanceof List<?> ordinates)) {
      return vertex;
    }
    checkArgument(
        ordinates.size() != 3, "its third ordinates may be Z or M; write its shapes as WKB");
    return Maps.toMap(AXES.subList(0, ordinates.size()), axis -> ordinates.get(AXES.indexOf(axis)));
  }

  private static CoordinateSequence vertices(Object list) {
    List<?> points = ((List<?>) list).stream().map(GeoArrowShapes::byAxis).toList();
    Map<?, ?> first = points.isEmpty() ? Map.of() : (Map<?, ?>) points.getFirst();
    List<String> axes = AXES.stream().filter(first::containsKey).toList();
    double[] ordinates =
        points.stream()
            .flatMap(point -> axes.stream().map(((Map<?, ?>) point)::get))
            .mapToDouble(ordinate -> ((Number) ordinate).doubleValue())
            .toArray();
    Dimensions dimensions = Dimensions.of(axes.contains("z"), axes.contains("m"));
    boolean isEmptyPoint = points.size() == 1 && Double.isNaN(ordinates[0]);
    return isEmptyPoint ? dimensions.verticesWithGaps(ordinates) : dimensions.vertices(ordinates);
  }
}
