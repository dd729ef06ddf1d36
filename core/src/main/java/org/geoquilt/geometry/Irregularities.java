package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/** What a stored geometry never has, but a literal, a computed shape or a geography may. */
public final class Irregularities {
  private Irregularities() {}

  /**
   * Whether it is a multipolygon whose parts may overlap, as those of {@code ST_Collect} do. It
   * means their union, which the parity of all its rings does not give. False for any valid one.
   */
  public static boolean partsMayOverlap(Geometry shape) {
    if (!(shape instanceof MultiPolygon) || shape.getNumGeometries() < 2) {
      return false;
    }
    Box[] boxes = Geodesy.simpleParts(shape).stream().map(Box::of).toArray(Box[]::new);
    PackedRTree tree = PackedRTree.over(boxes);
    for (int part = 0; part < boxes.length; part++) {
      int own = part;
      if (tree.any(boxes[own], other -> other != own)) {
        return !shape.isValid();
      }
    }
    return false;
  }

  /**
   * Whether it has a polygon whose holes may overlap or leave the shell. That means the shell
   * without any of them, which parity does not give either. False for any valid one.
   */
  public static boolean holesMayStray(Geometry shape) {
    return Geodesy.simpleParts(shape).stream().anyMatch(Irregularities::hasStrayHoles);
  }

  private static boolean hasStrayHoles(Geometry part) {
    return part instanceof Polygon polygon
        && polygon.getNumInteriorRing() > 0
        && !polygon.isValid();
  }

  /**
   * With such holes cut out by an overlay. All of the shell stays a part of the shape. A polygon
   * with a ring that crosses itself is left as it is.
   */
  public static Geometry withHolesCutOut(Geometry shape) {
    GeometryFactory factory = shape.getFactory();
    List<Geometry> kept = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(shape)) {
      List<Geometry> rings =
          hasStrayHoles(part)
              ? Geodesy.paths(part).stream().<Geometry>map(factory::createPolygon).toList()
              : List.of();
      if (rings.isEmpty() || !rings.stream().allMatch(Geometry::isValid)) {
        kept.add(part);
      } else {
        Geometry holes = OverlayNGRobust.union(rings.subList(1, rings.size()));
        kept.add(OverlayNGRobust.overlay(rings.getFirst(), holes, OverlayNG.DIFFERENCE));
        kept.add(rings.getFirst().getBoundary());
      }
    }
    return factory.createGeometryCollection(kept.toArray(Geometry[]::new));
  }

  /** Whether every X and Y is. */
  public static boolean isFinite(Geometry shape) {
    return all(shape, Double::isFinite);
  }

  /**
   * What has a place. A vertex with a NaN has none, and nor have its edges, or the interior of its
   * polygon. Nor has a point at infinity. The same object if it is finite.
   */
  public static Geometry placed(Geometry shape) {
    if (isFinite(shape)) {
      return shape;
    }
    List<Geometry> kept = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(shape)) {
      if (part instanceof Point ? isFinite(part) : all(part, ordinate -> !Double.isNaN(ordinate))) {
        kept.add(part);
      } else if (!(part instanceof Point)) {
        Geodesy.paths(part).forEach(path -> addRuns(path, shape, kept));
      }
    }
    return shape.getFactory().buildGeometry(kept);
  }

  /** Its box, or if that has a NaN the box of what has a place. */
  public static Box box(Geometry shape) {
    Box box = Box.of(shape);
    return box.hasNaN() ? Box.of(placed(shape)) : box;
  }

  /** What has a place, with the greatest double for infinity, so that arithmetic can be exact. */
  public static Geometry bounded(Geometry shape) {
    Geometry bounded = placed(shape).copy();
    for (Geometry part : Geodesy.simpleParts(bounded)) {
      for (CoordinateSequence path : Geodesy.paths(part)) {
        for (int at = 0; at < 2 * path.size(); at++) {
          double ordinate = path.getOrdinate(at / 2, at % 2);
          path.setOrdinate(
              at / 2, at % 2, Math.clamp(ordinate, -Double.MAX_VALUE, Double.MAX_VALUE));
        }
      }
    }
    bounded.geometryChanged();
    return bounded;
  }

  private static void addRuns(CoordinateSequence path, Geometry like, List<Geometry> kept) {
    List<Coordinate> run = new ArrayList<>();
    for (int at = 0; at <= path.size(); at++) {
      if (at < path.size() && !Double.isNaN(path.getX(at)) && !Double.isNaN(path.getY(at))) {
        run.add(new Coordinate(path.getX(at), path.getY(at)));
      } else if (!run.isEmpty()) {
        kept.add(
            run.size() == 1
                ? like.getFactory().createPoint(run.getFirst())
                : like.getFactory().createLineString(run.toArray(Coordinate[]::new)));
        run.clear();
      }
    }
  }

  private static boolean all(Geometry shape, DoublePredicate test) {
    for (Geometry part : Geodesy.simpleParts(shape)) {
      for (CoordinateSequence path : Geodesy.paths(part)) {
        for (int at = 0; at < path.size(); at++) {
          if (!test.test(path.getX(at)) || !test.test(path.getY(at))) {
            return false;
          }
        }
      }
    }
    return true;
  }
}
