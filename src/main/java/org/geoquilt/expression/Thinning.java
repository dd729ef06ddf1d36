package org.geoquilt.expression;

import static org.geoquilt.data.Type.BOOLEAN;
import static org.geoquilt.data.Type.DOUBLE;
import static org.geoquilt.data.Type.GEOMETRY;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.Dimensions;
import org.geoquilt.data.ShapeKind;
import org.geoquilt.data.Shapes;
import org.locationtech.jts.algorithm.Distance;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiPoint;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.util.LinearComponentExtracter;
import org.locationtech.jts.simplify.TopologyPreservingSimplifier;

/**
 * Functions that drop vertices. Unlike JTS's, and like PostGIS's, they keep a ring's first vertex,
 * drop what collapses, and do not repair the result.
 */
final class Thinning {
  private static final int RING_VERTICES = 4;

  /** Thins one path, to no fewer than so many vertices if it can. */
  private interface Rule {
    List<Coordinate> apply(List<Coordinate> path, int fewest);
  }

  private Thinning() {}

  static void defineIn(Library library) {
    library
        .define("st_simplify", GEOMETRY, DOUBLE)
        .optional(BOOLEAN)
        .returns(
            GEOMETRY,
            row ->
                thin(
                    row.shape(0),
                    row.truth(2, false),
                    (path, fewest) -> simplify(path, row.real(1), fewest)));
    library
        .define("st_simplifypreservetopology", GEOMETRY, DOUBLE)
        .returns(GEOMETRY, row -> simplifyTogether(row.shape(0), row.real(1)));
    library
        .define("st_removerepeatedpoints", GEOMETRY)
        .returns(
            GEOMETRY,
            row ->
                row.shape(0) instanceof MultiPoint points
                    ? ShapeKind.MULTIPOINT.collect(
                        points.getFactory(), Shapes.parts(points).stream().distinct().toList())
                    : thin(
                        row.shape(0),
                        true,
                        (path, least) ->
                            withoutRepeats(path).size() < least ? path : withoutRepeats(path)));
    library
        .define("st_snaptogrid", GEOMETRY, DOUBLE)
        .optional(DOUBLE)
        .returns(
            GEOMETRY,
            row -> snap(row.shape(0), new double[2], row.real(1), row.real(2, row.real(1))));
    library
        .define("st_snaptogrid", GEOMETRY, DOUBLE, DOUBLE, DOUBLE, DOUBLE)
        .returns(
            GEOMETRY,
            row ->
                snap(
                    row.shape(0),
                    new double[] {row.real(1), row.real(2)},
                    row.real(3),
                    row.real(4)));
  }

  /** JTS gets the rings as closed lines, since it would drop the first vertex of a ring. */
  private static Geometry simplifyTogether(Geometry shape, double tolerance) {
    List<LineString> paths = new ArrayList<>();
    for (Object line : LinearComponentExtracter.getLines(shape, true)) {
      paths.add((LineString) line);
    }
    paths.removeIf(Geometry::isEmpty);
    Geometry lines = ShapeKind.MULTILINESTRING.collect(shape.getFactory(), paths);
    Iterator<Geometry> simplified =
        Shapes.parts(TopologyPreservingSimplifier.simplify(lines, tolerance)).iterator();
    return Shapes.rebuild(
        shape,
        shape.getSRID(),
        old -> old.size() < 2 ? old : ((LineString) simplified.next()).getCoordinateSequence());
  }

  private static Geometry snap(Geometry shape, double[] origin, double... sizes) {
    // Adding the origin also turns -0 into 0, or one node of the grid would make two groups.
    Geometry snapped =
        Shapes.move(
            shape,
            shape.getSRID(),
            at -> {
              for (int axis = 0; axis < sizes.length; axis++) {
                at[axis] =
                    sizes[axis] > 0
                        ? Math.rint((at[axis] - origin[axis]) / sizes[axis]) * sizes[axis]
                            + origin[axis]
                        : at[axis];
              }
            });
    Geometry thinned = thin(snapped, false, (path, _) -> withoutRepeats(path));
    if (thinned != null) {
      return thinned;
    }
    return shape instanceof GeometryCollection
        ? ShapeKind.of(shape).collect(shape.getFactory(), List.of())
        : shape.getFactory().createEmpty(shape.getDimension());
  }

  /** Null if all of it collapses. */
  private static Geometry thin(Geometry shape, boolean keepCollapsed, Rule rule) {
    if (shape.isEmpty() || shape instanceof Point) {
      return shape;
    }
    if (shape instanceof LineString) {
      List<Coordinate> kept = rule.apply(List.of(shape.getCoordinates()), 2);
      return !keepCollapsed && withoutRepeats(kept).size() < 2
          ? null
          : Shapes.line(shape.getFactory(), ShapeConstructors.vertices(kept, Dimensions.of(shape)));
    }
    if (shape instanceof Polygon polygon) {
      return thinRings(polygon, keepCollapsed, rule);
    }
    List<Geometry> parts =
        Shapes.parts(shape).stream()
            .map(part -> thin(part, keepCollapsed, rule))
            .filter(part -> part != null && !part.isEmpty())
            .toList();
    return parts.isEmpty() ? null : ShapeKind.of(shape).collect(shape.getFactory(), parts);
  }

  private static Geometry thinRings(Polygon polygon, boolean keepCollapsed, Rule rule) {
    List<CoordinateSequence> rings = new ArrayList<>();
    for (CoordinateSequence ring : Shapes.rings(polygon)) {
      List<Coordinate> kept =
          rule.apply(
              List.of(ring.toCoordinateArray()),
              keepCollapsed && rings.isEmpty() ? RING_VERTICES : 0);
      if (kept.size() >= RING_VERTICES) {
        rings.add(ShapeConstructors.vertices(kept, Dimensions.of(polygon)));
      } else if (rings.isEmpty()) {
        return null;
      }
    }
    return Shapes.polygon(polygon.getFactory(), rings);
  }

  private static List<Coordinate> withoutRepeats(List<Coordinate> path) {
    return IntStream.range(0, path.size())
        .filter(i -> i == 0 || !path.get(i).equals2D(path.get(i - 1)))
        .mapToObj(path::get)
        .toList();
  }

  /** Douglas and Peucker's algorithm, from the start of the path on, without recursion. */
  private static List<Coordinate> simplify(List<Coordinate> path, double tolerance, int fewest) {
    BitSet kept = new BitSet();
    kept.set(0);
    kept.set(path.size() - 1);
    int count = 2;
    for (int from = 0; from < path.size() - 1; ) {
      int to = kept.nextSetBit(from + 1);
      int split = farthest(path, from, to, count < fewest ? -1 : Math.abs(tolerance));
      if (split < 0) {
        from = to;
      } else {
        kept.set(split);
        count++;
      }
    }
    return kept.stream().mapToObj(path::get).toList();
  }

  /** The vertex between two others that is farthest from their segment, beyond a limit; or -1. */
  private static int farthest(List<Coordinate> path, int from, int to, double limit) {
    int found = -1;
    double farthest = limit;
    for (int i = from + 1; i < to; i++) {
      double distance = Distance.pointToSegment(path.get(i), path.get(from), path.get(to));
      if (distance > farthest) {
        farthest = distance;
        found = i;
      }
    }
    return found;
  }
}
