package org.geoquilt.expression.function.spatial.algorithm;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.Point;

/** Shapes made from others, whose SRID and dimensions they keep. */
public final class ShapeBuilders {
  private ShapeBuilders() {}

  /** A point with the SRID and the dimensions of another shape. */
  public static Point pointAt(Coordinate at, Geometry like) {
    return like.getFactory().createPoint(Geometries.vertices(List.of(at), Dimensions.of(like)));
  }

  /** A line with the SRID and the dimensions of another shape. */
  public static Geometry lineLike(Geometry like, List<Coordinate> path) {
    Dimensions dimensions = Dimensions.of(like);
    return dimensions.mark(
        Geometries.path(like.getFactory(), Geometries.vertices(path, dimensions)));
  }

  /** Of the same kind and dimensions. */
  public static Geometry emptyLike(Geometry shape) {
    return Dimensions.of(shape)
        .mark(
            shape instanceof GeometryCollection
                ? GeometryType.of(shape).collect(shape.getFactory(), List.of())
                : shape.getFactory().createEmpty(shape.getDimension()));
  }

  public static Geometry multi(Geometry shape) {
    return shape instanceof GeometryCollection
        ? shape
        : Dimensions.of(shape)
            .mark(
                GeometryType.of(shape)
                    .multi()
                    .collect(shape.getFactory(), Geodesy.simpleParts(shape)));
  }

  /** As GEOS rebuilds a shape: without empty parts, and a multi-part shape of one as that part. */
  public static Geometry compact(Geometry shape) {
    if (!(shape instanceof GeometryCollection)) {
      return shape;
    }
    List<Geometry> parts =
        Geometries.parts(shape).stream()
            .filter(part -> !part.isEmpty())
            .map(ShapeBuilders::compact)
            .toList();
    return parts.size() == 1 && GeometryType.of(shape).part() != null
        ? parts.getFirst()
        : GeometryType.of(shape).collect(shape.getFactory(), parts);
  }

  /** All parts of one dimension, as a multi-part shape. */
  public static Geometry extract(Geometry shape, int dimension) {
    List<Geometry> parts =
        Geodesy.simpleParts(shape).stream()
            .filter(part -> part.getDimension() == dimension)
            .toList();
    return GeometryType.values()[dimension].multi().collect(shape.getFactory(), parts);
  }

  /** Of one or more shapes from anywhere, which must have the same dimensions. */
  public static Geometry collect(GeometryType kind, List<Geometry> parts) {
    return ShapeChecks.sharedDimensions(parts)
        .mark(kind.collect(parts.getFirst().getFactory(), parts));
  }

  public static Geometry collection(Geometry like, Stream<Geometry> parts) {
    return like.getFactory().createGeometryCollection(parts.toArray(Geometry[]::new));
  }
}
