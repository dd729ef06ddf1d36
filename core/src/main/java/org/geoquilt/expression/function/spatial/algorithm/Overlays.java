package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.Outline;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.operation.union.UnaryUnionOp;
import org.locationtech.jts.operation.union.UnionStrategy;

/** Intersection, union and difference by overlay: the results of {@link OverlayNGRobust}. */
public final class Overlays {
  private static final UnionStrategy PAIRWISE =
      new UnionStrategy() {
        @Override
        public Geometry union(Geometry one, Geometry other) {
          return overlay(one, other, OverlayNG.UNION);
        }

        @Override
        public boolean isFloatingPrecision() {
          return true;
        }
      };

  /** Fewer are united as by JTS, and so mostly begin each ring where PostGIS does. */
  public static final int MANY_SHAPES = 16;

  private Overlays() {}

  /** The operation is one of {@link OverlayNG}'s. */
  public static Geometry overlay(Geometry one, Geometry other, int operation) {
    return OverlayNGRobust.overlay(one, other, operation);
  }

  /**
   * As an overlay writes it: the shell clockwise and the holes not, each from its second vertex.
   */
  private static Polygon asOverlaid(Polygon polygon) {
    List<CoordinateSequence> rings = new ArrayList<>();
    for (CoordinateSequence ring : Geometries.rings(polygon)) {
      Coordinate[] vertices =
          CoordinateArrays.removeRepeatedPoints(ring.toCoordinateArray()).clone();
      if (Orientation.isCCW(vertices) == rings.isEmpty()) {
        CoordinateArrays.reverse(vertices);
      }
      if (vertices.length > 0) {
        CoordinateArrays.scroll(vertices, 1, /* ensureRing= */ true);
        rings.add(polygon.getFactory().getCoordinateSequenceFactory().create(vertices));
      }
    }
    return Geometries.polygon(polygon.getFactory(), rings);
  }

  public static Geometry union(Geometry shape) {
    return union(List.of(shape), shape.getFactory());
  }

  public static Geometry union(Collection<Geometry> shapes, GeometryFactory factory) {
    return union(shapes, factory, shapes.size() >= MANY_SHAPES && areFlatAndValid(shapes));
  }

  private static Geometry union(
      Collection<Geometry> shapes, GeometryFactory factory, boolean sparse) {
    UnaryUnionOp union = new UnaryUnionOp(sparse ? partsAsOverlaid(shapes) : shapes, factory);
    union.setUnionFunction(sparse ? new SparseUnion() : PAIRWISE);
    return union.union();
  }

  /** One step of a larger union, in which even a lone polygon comes out as an overlay writes it. */
  public static Geometry partOfUnion(List<Geometry> shapes) {
    GeometryFactory factory = shapes.getFirst().getFactory();
    boolean sparse = areFlatAndValid(shapes);
    return !sparse && shapes.size() == 1 && shapes.getFirst() instanceof Polygon lone
        ? overlay(lone, factory.createPolygon(), OverlayNG.UNION)
        : union(shapes, factory, sparse);
  }

  private static boolean areFlatAndValid(Collection<Geometry> shapes) {
    return shapes.stream()
        .allMatch(shape -> Dimensions.of(shape) == Dimensions.XY && isValid(shape));
  }

  /** A polygon of one simple ring is valid, which is several times quicker to see. */
  private static boolean isValid(Geometry shape) {
    Outline ring =
        shape instanceof Polygon polygon && polygon.getNumInteriorRing() == 0
            ? Outline.of(shape)
            : null;
    return (ring != null && ring.isSimple()) || shape.isValid();
  }

  /** So a polygon that is never overlaid runs the same way round as the others. */
  private static List<Geometry> partsAsOverlaid(Collection<Geometry> shapes) {
    return shapes.stream()
        .flatMap(shape -> Geodesy.simpleParts(shape).stream())
        .map(
            part -> part instanceof Polygon polygon && !part.isEmpty() ? asOverlaid(polygon) : part)
        .toList();
  }

  public static Geometry sortedUnion(List<Geometry> shapes, Geometry like) {
    Geometry union = union(shapes, like.getFactory());
    // PostGIS lists points in the order of their coordinates.
    return union.getDimension() == 0 ? union.norm() : union;
  }

  public static Geometry intersection(Geometry a, Geometry b) {
    if (a.isEmpty() || b.isEmpty()) {
      return b.isEmpty() ? b : a;
    }
    if (isMixed(a)) {
      return sortedUnion(
          Geodesy.simpleParts(a).stream().map(part -> intersection(part, b)).toList(), a);
    }
    return isMixed(b) ? intersection(b, a) : overlay(a, b, OverlayNG.INTERSECTION);
  }

  public static Geometry difference(Geometry a, Geometry b) {
    if (a.isEmpty() || b.isEmpty()) {
      return a;
    }
    if (isMixed(a)) {
      return sortedUnion(
          Geodesy.simpleParts(a).stream().map(part -> difference(part, b)).toList(), a);
    }
    if (isMixed(b)) {
      Geometry rest = a;
      for (Geometry part : Geodesy.simpleParts(b)) {
        rest = difference(rest, part);
      }
      return rest;
    }
    return overlay(a, b, OverlayNG.DIFFERENCE);
  }

  /** JTS overlays no general collections, so they are taken part by part. */
  public static boolean isMixed(Geometry shape) {
    return GeometryType.of(shape) == GeometryType.GEOMETRYCOLLECTION;
  }
}
