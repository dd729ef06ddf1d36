package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.geoquilt.geometry.IndexedShape.Side;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.impl.PackedCoordinateSequence;

/**
 * What is known of a giant in one region: its fragments there.
 *
 * <p>Fragments are cut on the plane, but on the globe an edge is an arc. A place is inside the
 * geodesic area if it is inside the planar one, unless it lies between an edge and that edge's arc.
 * An arc that strays little has its edge in the fragments nearby. The few that stray far, the
 * {@link LongEdges}, must be known everywhere.
 *
 * @param bulge in degrees, the farthest that any edge but the long ones strays; 0 on the plane
 * @param holds whether all the fragments that meet a box are among these
 */
public record PartialGiant(
    PreparedShape fragments, LongEdges longEdges, double bulge, Predicate<Box> holds) {
  private static final GeometryFactory FACTORY = new GeometryFactory();

  /**
   * The edges of a shape that stray more than some bulge.
   *
   * @param ends four ordinates for each
   * @param ofOnePolygon the arcs of several polygons may overlap, which parity cannot tell
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record LongEdges(double[] ends, boolean isArea, boolean ofOnePolygon) {
    public static final LongEdges NONE = new LongEdges(new double[0], false, false);

    /** For a shape whose {@link Geodesy#bulge} is bounded. */
    public static LongEdges of(Geometry shape, double bulge) {
      DoubleArrayList ends = new DoubleArrayList();
      for (Geometry part : Geodesy.simpleParts(shape)) {
        for (var path : Geodesy.paths(part)) {
          for (int end = 1; end < path.size(); end++) {
            double[] edge = {
              path.getX(end - 1), path.getY(end - 1), path.getX(end), path.getY(end)
            };
            if (Geodesy.bulge(edge, 0) > bulge) {
              ends.addElements(ends.size(), edge);
            }
          }
        }
      }
      return new LongEdges(
          ends.toDoubleArray(), shape.getDimension() == 2, shape.getNumGeometries() == 1);
    }

    public boolean isEmpty() {
      return ends.length == 0;
    }

    /** Boxes that hold the arcs, and all that lies between them and their edges. */
    public List<Box> boxes() {
      List<Box> boxes = new ArrayList<>();
      for (int edge = 0; edge < ends.length; edge += 4) {
        double bulge = Geodesy.bulge(ends, edge);
        boxes.add(EdgePredicates.box(ends, edge).widen(bulge, bulge));
      }
      return boxes;
    }
  }

  /** Where a place lies to the strip between an edge and its arc. */
  private enum Lune {
    OUTSIDE,
    INSIDE,
    TOO_CLOSE_TO_CALL
  }

  boolean isKnownIn(Box box) {
    return holds.test(box.widen(bulge, bulge));
  }

  /** These edges, as lines. Some may be repeated. */
  static Geometry edges(PreparedShape fragments, double[] otherEdges) {
    List<LineString> lines = new ArrayList<>();
    for (PreparedFragment fragment : fragments.fragments()) {
      int start = 0;
      for (int end : fragment.chainEnds()) {
        lines.add(line(fragment.xy, 2 * start, 2 * end));
        start = end;
      }
    }
    for (int edge = 0; edge < otherEdges.length; edge += 4) {
      lines.add(line(otherEdges, edge, edge + 4));
    }
    return FACTORY.createMultiLineString(lines.toArray(LineString[]::new));
  }

  private static LineString line(double[] xy, int from, int to) {
    return FACTORY.createLineString(
        new PackedCoordinateSequence.Double(Arrays.copyOfRange(xy, from, to), 2, 0));
  }

  /** For a place in the known region. */
  Side sideOnGlobe(double x, double y) {
    Box near = new Box(x, y, x, y).widen(bulge, bulge);
    if (fragments.isArea()
        && fragments.any(near, each -> each.anyEdge(near, edge -> casts(each.xy, edge, x, y)))) {
      return Side.UNKNOWN;
    }
    boolean inside = fragments.holds(x, y);
    for (int edge = 0; longEdges.isArea && edge < longEdges.ends.length; edge += 4) {
      Lune lune = lune(longEdges.ends, edge, x, y);
      if (lune == Lune.TOO_CLOSE_TO_CALL || (lune == Lune.INSIDE && !longEdges.ofOnePolygon)) {
        return Side.UNKNOWN;
      }
      inside ^= lune == Lune.INSIDE;
    }
    return inside ? Side.INSIDE : Side.OUTSIDE;
  }

  /** Whether a short edge may put the place on another side than the plane does. */
  private boolean casts(double[] xy, int edge, double x, double y) {
    return lune(xy, edge, x, y) != Lune.OUTSIDE
        && (longEdges.isEmpty() || Geodesy.bulge(xy, edge) <= bulge);
  }

  /** A meridian is straight both on the plane and on the globe, so both count crossings of it. */
  private static Lune lune(double[] xy, int edge, double x, double y) {
    if ((xy[edge] > x) == (xy[edge + 2] > x)) {
      return Lune.OUTSIDE;
    }
    UnitVector place = UnitVector.of(x, y);
    UnitVector start = UnitVector.of(xy[edge], xy[edge + 1]);
    UnitVector normal = UnitVector.normal(start, UnitVector.of(xy[edge + 2], xy[edge + 3]));
    double left = normal.dot(place);
    double error = 1e-13 * (Math.sqrt(normal.dot(normal)) + Math.sqrt(start.separation(place)));
    if (Math.abs(left) <= error) {
      return Lune.TOO_CLOSE_TO_CALL;
    }
    boolean belowArc = (left < 0) == (xy[edge + 2] > xy[edge]);
    return belowArc == EdgePredicates.isBelow(xy, edge, x, y) ? Lune.OUTSIDE : Lune.INSIDE;
  }
}
