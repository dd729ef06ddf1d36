package org.geoquilt.expression.function.spatial;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;

/**
 * Dimension propagation: which of Z and M the result of a function has, as in PostGIS. A function's
 * body is wrapped in its rule, and need not look at either.
 *
 * <p>JTS's algorithms are planar. They interpolate Z, but only on vertices of their own kind, and
 * know nothing of M. So {@link #FLAT} and {@link #KEEP_Z} convert the arguments first. A body that
 * returns an argument itself, as many do for an empty one, returns it with all that it had. Calls
 * without Z or M go straight to the body.
 */
enum DimensionRule {
  /** The result has neither: a centroid, a buffer. */
  FLAT,
  /**
   * The result loses M, and keeps Z: an overlay, a hull. A new vertex gets its Z from the edges
   * that meet there. If some part of the result has none at all, the whole is flat.
   */
  KEEP_Z,
  /**
   * The result has the dimensions of the first argument, even if it is empty: a part, an edited
   * shape. The body sees all ordinates, and makes new vertices with {@code Vertices.between}.
   */
  AS_FIRST;

  BoxedCall.Body on(BoxedCall.Body body) {
    return row -> apply(row, body);
  }

  /**
   * As {@link #on}, but an empty first argument gives {@code ofEmpty}'s shape, with its own Z and
   * M.
   */
  BoxedCall.Body on(UnaryOperator<Geometry> ofEmpty, BoxedCall.Body body) {
    return row ->
        row.shape(0).isEmpty()
            ? AS_FIRST.apply(row, _ -> ofEmpty.apply(row.shape(0)))
            : apply(row, body);
  }

  /** For a step inside a function. */
  Geometry apply(Geometry one, Geometry other, BinaryOperator<Geometry> operation) {
    Arguments pair =
        new Arguments(List.of(Type.GEOMETRY, Type.GEOMETRY), new Object[] {one, other});
    return (Geometry) apply(pair, row -> operation.apply(row.shape(0), row.shape(1)));
  }

  /** The body may return a shape, a list of shapes, or null. */
  Object apply(Arguments row, BoxedCall.Body body) {
    if (isPlanar(Arrays.asList(row.values()))) {
      return body.apply(row);
    }
    if (this == AS_FIRST) {
      Dimensions wanted = Dimensions.of(row.shape(0));
      return mapShapes(
          body.apply(row), shape -> Dimensions.of(shape) == wanted ? shape : wanted.force(shape));
    }
    IdentityHashMap<Geometry, Geometry> originals = new IdentityHashMap<>();
    Object[] converted = new Object[row.size()];
    for (int i = 0; i < converted.length; i++) {
      converted[i] =
          mapShapes(
              row.get(i),
              shape -> {
                Geometry plain =
                    this == FLAT ? Dimensions.XY.force(shape) : withPlainVertices(shape);
                originals.put(plain, shape);
                return plain;
              });
    }
    return mapShapes(
        body.apply(new Arguments(row.types(), converted)),
        shape -> originals.containsKey(shape) ? originals.get(shape) : restore(shape));
  }

  private Geometry restore(Geometry result) {
    Geometry filled =
        this == FLAT
            ? result
            : Geometries.rebuild(result, result.getSRID(), DimensionRule::withGapsFilled);
    boolean hasZ =
        this == KEEP_Z
            && !result.isEmpty()
            && Stream.of(filled.getCoordinates()).noneMatch(at -> Double.isNaN(at.getZ()));
    return Dimensions.of(hasZ, false).force(filled);
  }

  /** A vertex that JTS left without Z gets that of its neighbour, if any on the path has one. */
  private static CoordinateSequence withGapsFilled(CoordinateSequence path) {
    double z =
        IntStream.range(0, path.size())
            .mapToDouble(path::getZ)
            .filter(known -> !Double.isNaN(known))
            .findFirst()
            .orElse(Double.NaN);
    DoubleStream.Builder ordinates = DoubleStream.builder();
    for (int i = 0; i < path.size(); i++) {
      z = Double.isNaN(path.getZ(i)) ? z : path.getZ(i);
      ordinates.add(path.getX(i)).add(path.getY(i)).add(z);
    }
    return Dimensions.XYZ.verticesWithGaps(ordinates.build().toArray());
  }

  private static boolean isPlanar(Object value) {
    return value instanceof List<?> array
        ? array.stream().allMatch(DimensionRule::isPlanar)
        : !(value instanceof Geometry shape) || Dimensions.of(shape) == Dimensions.XY;
  }

  private static Object mapShapes(Object value, UnaryOperator<Geometry> change) {
    if (value instanceof List<?> array) {
      return array.stream().map(element -> mapShapes(element, change)).toList();
    }
    return value instanceof Geometry shape ? change.apply(shape) : value;
  }

  /** Vertices whose Z can be set, and is NaN where it is not known. */
  private static Geometry withPlainVertices(Geometry shape) {
    return Geometries.rebuild(
        shape,
        shape.getSRID(),
        path -> {
          Coordinate[] plain = new Coordinate[path.size()];
          Arrays.setAll(plain, i -> new Coordinate(path.getX(i), path.getY(i), path.getZ(i)));
          return shape.getFactory().getCoordinateSequenceFactory().create(plain);
        });
  }
}
