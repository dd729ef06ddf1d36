package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.expression.function.spatial.DimensionRule.KEEP_Z;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.PointKernels;
import org.geoquilt.expression.function.spatial.algorithm.ShapeBuilders;
import org.geoquilt.expression.function.spatial.algorithm.Thinning;
import org.locationtech.jts.algorithm.Distance;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.util.LinearComponentExtracter;
import org.locationtech.jts.simplify.TopologyPreservingSimplifier;

/**
 * Functions that drop vertices. Unlike JTS's, and like PostGIS's, they keep a ring's first vertex,
 * drop what collapses, and do not repair the result.
 */
public final class SimplificationFunctions {

  private SimplificationFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define("st_simplify", GEOMETRY, DOUBLE)
        .optional(BOOLEAN)
        .returns(
            GEOMETRY,
            row ->
                ifThinner(
                    row.shape(0),
                    Thinning.thin(
                        row.shape(0),
                        row.truth(2, false),
                        (path, fewest) -> simplify(path, row.real(1), fewest))));
    registry
        .define("st_simplifypreservetopology", GEOMETRY, DOUBLE)
        .returns(
            GEOMETRY,
            KEEP_Z.on(
                empty -> empty,
                row -> simplifyTogether(ShapeBuilders.compact(row.shape(0)), row.real(1))));
    registry
        .define("st_removerepeatedpoints", GEOMETRY)
        .optional(DOUBLE)
        .returns(
            GEOMETRY,
            row -> {
              Geometry shape = Thinning.withoutLinesOfOnePoint(row.shape(0));
              return ifThinner(shape, Thinning.withoutNear(shape, row.real(1, 0)));
            });
    for (FunctionRegistry.Definition snapping :
        List.of(
            registry.define("st_snaptogrid", GEOMETRY, DOUBLE).optional(DOUBLE),
            registry.define("st_snaptogrid", GEOMETRY, DOUBLE, DOUBLE, DOUBLE, DOUBLE))) {
      snapping
          .kernel(PointKernels.moving(Lattice::of))
          .returns(GEOMETRY, row -> snap(row.shape(0), Lattice.of(row)));
    }
  }

  /** The nodes that {@code ST_SnapToGrid} moves vertices to. */
  private record Lattice(double originX, double originY, double width, double height)
      implements Consumer<double[]> {
    static Lattice of(Arguments row) {
      return row.size() == 5
          ? new Lattice(row.real(1), row.real(2), row.real(3), row.real(4))
          : new Lattice(0, 0, row.real(1), row.real(2, row.real(1)));
    }

    @Override
    public void accept(double[] vertex) {
      vertex[0] = nearest(vertex[0], originX, width);
      vertex[1] = nearest(vertex[1], originY, height);
    }

    /** Adding the origin also turns -0 into 0, or one node would make two groups. */
    private static double nearest(double value, double origin, double size) {
      return size > 0 ? Math.rint((value - origin) / size) * size + origin : value;
    }
  }

  /** JTS gets the rings as closed lines, since it would drop the first vertex of a ring. */
  private static Geometry simplifyTogether(Geometry shape, double tolerance) {
    if (!(tolerance >= 0)) {
      throw Arguments.invalid("Tolerance must be non-negative");
    }
    List<LineString> paths = new ArrayList<>();
    for (Object line : LinearComponentExtracter.getLines(shape, true)) {
      paths.add((LineString) line);
    }
    paths.removeIf(path -> Geometries.vertexCount(path) < 2);
    Geometry lines = GeometryType.MULTILINESTRING.collect(shape.getFactory(), paths);
    Iterator<Geometry> simplified =
        Geometries.parts(TopologyPreservingSimplifier.simplify(lines, tolerance)).iterator();
    return Geometries.rebuild(
        shape,
        shape.getSRID(),
        old -> old.size() < 2 ? old : ((LineString) simplified.next()).getCoordinateSequence());
  }

  private static Geometry snap(Geometry shape, Lattice lattice) {
    if (lattice.width() == 0 && lattice.height() == 0) {
      return shape;
    }
    Geometry snapped =
        Geometries.move(Thinning.withoutLinesOfOnePoint(shape), shape.getSRID(), lattice);
    Geometry thinned = Thinning.thin(snapped, false, (path, _) -> Thinning.withoutRepeats(path, 1));
    return thinned == null ? ShapeBuilders.emptyLike(shape) : thinned;
  }

  /** A shape that has lost no vertex stays just as it was. */
  private static Geometry ifThinner(Geometry shape, Geometry thinned) {
    return thinned != null && thinned.getNumPoints() == shape.getNumPoints() ? shape : thinned;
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
