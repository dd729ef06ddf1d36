package org.geoquilt.expression;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.Dimensions;
import org.geoquilt.data.ShapeKind;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;

/** The DE-9IM model on the plane, by JTS's RelateNG, kept clear of the faults of version 1.20. */
final class Topology {
  private Topology() {}

  /** The same points of the plane, in the form that every call of RelateNG must be given. */
  static Geometry operand(Geometry shape) {
    return RingTouches.asVertices(withoutEmptyMembers(flat(shape)));
  }

  /** RelateNG can give a collection's interior the dimension of an empty member. */
  private static Geometry withoutEmptyMembers(Geometry shape) {
    return ShapeKind.of(shape) == ShapeKind.GEOMETRYCOLLECTION
        ? ShapeKind.GEOMETRYCOLLECTION.collect(shape.getFactory(), Geodesy.simpleParts(shape))
        : shape;
  }

  /** Without Z and M, which JTS would try to give to the other shape's vertices. */
  static Geometry flat(Geometry shape) {
    return Dimensions.of(shape) == Dimensions.XY ? shape : Dimensions.XY.force(shape);
  }

  /** Of two {@link #operand}s. */
  static IntersectionMatrix matrix(Geometry one, Geometry other) {
    IntersectionMatrix matrix = WatchedPredicate.matrix(orPoint(one), orPoint(other));
    if (matrix.get(Location.BOUNDARY, Location.EXTERIOR) == Dimension.FALSE
        && hasFarEnd(one, other)) {
      matrix.set(Location.BOUNDARY, Location.EXTERIOR, Dimension.P);
    }
    if (matrix.get(Location.EXTERIOR, Location.BOUNDARY) == Dimension.FALSE
        && hasFarEnd(other, one)) {
      matrix.set(Location.EXTERIOR, Location.BOUNDARY, Dimension.P);
    }
    return matrix;
  }

  /** RelateNG fails on an empty collection, which has no dimension. */
  private static Geometry orPoint(Geometry shape) {
    return shape.isEmpty() ? shape.getFactory().createPoint() : shape;
  }

  /**
   * Whether a line ends in the shape's boundary outside the other's box. Once RelateNG has seen any
   * end out there it skips the lines that are far away, even if that end was only a joint of two.
   */
  private static boolean hasFarEnd(Geometry shape, Geometry other) {
    Set<Coordinate> oddEnds = new HashSet<>();
    for (Geometry part : Geodesy.simpleParts(shape)) {
      if (part instanceof LineString line) {
        for (int vertex : List.of(0, line.getNumPoints() - 1)) {
          if (!oddEnds.remove(line.getCoordinateN(vertex))) {
            oddEnds.add(line.getCoordinateN(vertex));
          }
        }
      }
    }
    oddEnds.removeIf(other.getEnvelopeInternal()::intersects);
    if (oddEnds.isEmpty()) {
      return false;
    }
    Geometry ends =
        shape.getFactory().createMultiPointFromCoords(oddEnds.toArray(Coordinate[]::new));
    return RelateNG.relate(shape, ends, RelatePredicate.matches("***T*****"));
  }
}
