package org.geoquilt.geometry;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoublePredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryComponentFilter;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.util.GeometryFixer;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/**
 * Finds the defects for which the parity of a shape's rings is not its area: parts that overlap,
 * holes that stray, and coordinates that are not finite. A ring that only crosses itself is not
 * one.
 */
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
    return !areApart(Geodesy.simpleParts(shape)) && !shape.isValid();
  }

  /** True only if no two of the polygons share a point. */
  private static boolean areApart(List<Geometry> polygons) {
    if (polygons.size() < 2) {
      return true;
    } else if (!polygons.stream().allMatch(Irregularities::isFinite)) {
      return false;
    }
    List<Geometry> sorted = new ArrayList<>(polygons);
    sorted.sort(Comparator.comparingLong(polygon -> Grid.keyOfCentre(Box.of(polygon))));
    Box[] boxes = sorted.stream().map(Box::of).toArray(Box[]::new);
    List<Supplier<PreparedShape>> edges =
        sorted.stream()
            .<Supplier<PreparedShape>>map(
                each -> Suppliers.memoize(() -> PreparedShape.ofValid(each)))
            .toList();
    PackedRTree tree = PackedRTree.over(boxes);
    return IntStream.range(0, boxes.length)
        .noneMatch(
            own ->
                tree.any(
                    boxes[own],
                    other -> other > own && edges.get(own).get().meets(edges.get(other).get())));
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
        && !holesAreApartAndInside(polygon)
        && !polygon.isValid();
  }

  private static boolean holesAreApartAndInside(Polygon polygon) {
    if (!isFinite(polygon)) {
      return false;
    }
    List<Geometry> rings = filledRings(polygon);
    List<Geometry> holes = rings.subList(1, rings.size());
    PreparedShape shell = PreparedShape.ofValid(rings.getFirst());
    for (Geometry hole : holes) {
      PreparedFragment edges = PreparedShape.uncut(hole).fragments().getFirst();
      if (!shell.holds(edges.xy[0], edges.xy[1]) || shell.any(edges.box, edges::crosses)) {
        return false;
      }
    }
    return areApart(holes);
  }

  /** A polygon for each ring that is not empty, with the shell first. */
  private static List<Geometry> filledRings(Geometry polygon) {
    return Geodesy.paths(polygon).stream()
        .filter(ring -> ring.size() > 0)
        .<Geometry>map(polygon.getFactory()::createPolygon)
        .toList();
  }

  /** Whether it has a ring whose vertices are all the same. */
  static boolean hasPointRing(Geometry shape) {
    boolean[] found = {false};
    shape.apply(
        (GeometryComponentFilter)
            part ->
                found[0] |=
                    part instanceof LinearRing && !part.isEmpty() && Box.of(part).margin() == 0);
    return found[0];
  }

  /**
   * With such holes cut out by an overlay. All of the shell stays a part of the shape. A polygon
   * with a ring that crosses itself is left as it is, unless a hole leaves its box.
   */
  public static Geometry withHolesCutOut(Geometry shape) {
    GeometryFactory factory = shape.getFactory();
    List<Geometry> kept = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(shape)) {
      List<Geometry> rings = hasStrayHoles(part) ? filledRings(part) : List.of();
      boolean staysInBox = rings.stream().allMatch(ring -> Box.of(part).contains(Box.of(ring)));
      if (rings.isEmpty() || (staysInBox && !rings.stream().allMatch(Geometry::isValid))) {
        kept.add(part);
      } else {
        List<Geometry> areas =
            rings.stream().map(ring -> ring.isValid() ? ring : GeometryFixer.fix(ring)).toList();
        Geometry holes = OverlayNGRobust.union(areas.subList(1, areas.size()));
        kept.add(OverlayNGRobust.overlay(areas.getFirst(), holes, OverlayNG.DIFFERENCE));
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
