package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Location;

/**
 * The crossings of two outlines in general position: each vertex of one keeps clear of the other's
 * edges. A chain then changes sides at each crossing and nowhere else, which settles the DE-9IM
 * matrix and a {@link CrossingOverlay} without a topology graph. Shapes that touch or share a
 * border are not in general position, and take the exact algorithms. See journal/crossings.md.
 */
public final class Crossings {
  final Outline first;
  final Outline second;

  /** For each crossing, the offset of its edge in each outline. */
  final IntArrayList firstEdges = new IntArrayList();

  final IntArrayList secondEdges = new IntArrayList();

  /** Where the chains of one outline run, and end, as seen from the other. */
  private record Course(boolean inside, boolean outside, boolean endInside, boolean endOutside) {}

  private Crossings(Outline first, Outline second) {
    this.first = first;
    this.second = second;
  }

  /** Returns null unless the outlines are in general position, and their areas are simple. */
  public static Crossings of(Outline first, Outline second) {
    if ((first.isArea() && !first.isSimple()) || (second.isArea() && !second.isSimple())) {
      return null;
    }
    Crossings found = new Crossings(first, second);
    double clearance = Math.max(first.clearance, second.clearance);
    boolean isSure =
        first.vertices() <= second.vertices()
            ? find(first.chains, second.chains, clearance, found.firstEdges, found.secondEdges)
            : find(second.chains, first.chains, clearance, found.secondEdges, found.firstEdges);
    return isSure ? found : null;
  }

  private static boolean find(
      PreparedFragment few,
      PreparedFragment many,
      double clearance,
      IntArrayList fewEdges,
      IntArrayList manyEdges) {
    return !few.anyEdge(
        many.box.widen(clearance, clearance),
        edge ->
            many.anyEdge(
                EdgePredicates.box(few.xy, edge).widen(clearance, clearance),
                other -> {
                  EdgeContact contact = EdgeContact.of(few.xy, edge, many.xy, other, clearance);
                  if (contact == EdgeContact.CROSSING) {
                    fewEdges.add(edge);
                    manyEdges.add(other);
                  }
                  return contact == EdgeContact.DOUBTFUL;
                }));
  }

  int size() {
    return firstEdges.size();
  }

  public IntersectionMatrix matrix() {
    Course ofFirst = course(first, second);
    Course ofSecond = course(second, first);
    IntersectionMatrix matrix = new IntersectionMatrix();
    matrix.set(Location.EXTERIOR, Location.EXTERIOR, Dimension.A);
    if (size() > 0) {
      matrix.set(placeOfChains(first), placeOfChains(second), Dimension.P);
    }
    addCourse(ofSecond, second, matrix.transpose());
    addCourse(ofFirst, first, matrix.transpose());
    return matrix;
  }

  private static int placeOfChains(Outline outline) {
    return outline.isArea() ? Location.BOUNDARY : Location.INTERIOR;
  }

  /** Adds what follows from one outline's course to a matrix whose rows are that outline's. */
  private static void addCourse(Course course, Outline own, IntersectionMatrix matrix) {
    for (int side : new int[] {Location.INTERIOR, Location.EXTERIOR}) {
      boolean isInner = side == Location.INTERIOR;
      if (isInner ? course.inside : course.outside) {
        matrix.setAtLeast(placeOfChains(own), side, Dimension.L);
        if (own.isArea()) {
          // A ring has its area on one hand, and the rest of the plane on the other.
          matrix.setAtLeast(Location.INTERIOR, side, Dimension.A);
          matrix.setAtLeast(Location.EXTERIOR, side, Dimension.A);
        }
      }
      if (isInner ? course.endInside : course.endOutside) {
        matrix.setAtLeast(Location.BOUNDARY, side, Dimension.P);
      }
    }
  }

  private Course course(Outline own, Outline other) {
    boolean inside = size() > 0 && other.isArea();
    boolean outside = size() > 0 || own.isPartial();
    double[] xy = own.chains.xy;
    // The boundary of lines is the places where an odd number of them end.
    Map<Coordinate, Boolean> ends = new HashMap<>();
    int start = 0;
    for (int end : own.chains.chainEnds()) {
      if (!inside || !outside) {
        boolean isHeld = other.holds(xy[start], xy[start + 1]);
        inside |= isHeld;
        outside |= !isHeld;
      }
      for (int at : own.isArea() ? new int[0] : new int[] {start, 2 * end - 2}) {
        ends.merge(
            new Coordinate(xy[at], xy[at + 1]), other.holds(xy[at], xy[at + 1]), (_, _) -> null);
      }
      start = 2 * end;
    }
    return new Course(inside, outside, ends.containsValue(true), ends.containsValue(false));
  }
}
