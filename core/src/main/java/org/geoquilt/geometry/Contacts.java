package org.geoquilt.geometry;

import static org.locationtech.jts.geom.Location.BOUNDARY;
import static org.locationtech.jts.geom.Location.EXTERIOR;
import static org.locationtech.jts.geom.Location.INTERIOR;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.IntersectionMatrix;

/**
 * The DE-9IM matrix of two outlines, from the places where their chains meet. Two edges either
 * cross inside both, or meet at a <em>node</em>, which is a vertex of one of them. The rays that
 * leave a node tell where each chain runs on from it. No place is ever computed, so exact
 * orientations settle everything, also for shapes that share a border. See journal/crossings.md.
 *
 * <p>Law: the matrix is that of {@link Arrangement}.
 */
public final class Contacts {
  private final Outline first;
  private final Outline second;
  private final IntersectionMatrix matrix = new IntersectionMatrix();

  /** The x and y of each node. */
  private final DoubleArrayList nodes = new DoubleArrayList(0);

  private boolean haveCrossed;

  private Contacts(Outline first, Outline second) {
    this.first = first;
    this.second = second;
  }

  /** Returns null if an area is not simple, or if a line's own contacts could hide a crossing. */
  public static IntersectionMatrix matrix(Outline first, Outline second) {
    return (first.isArea() && !first.isSimple()) || (second.isArea() && !second.isSimple())
        ? null
        : new Contacts(first, second).find();
  }

  /** Returns the matrix of a point and an area, or null if that is not simple. */
  public static IntersectionMatrix matrix(double x, double y, Outline area) {
    if (!area.isSimple()) {
      return null;
    }
    IntersectionMatrix matrix = new IntersectionMatrix("FFFFFF212");
    int place = area.isOnChains(x, y) ? BOUNDARY : area.holds(x, y) ? INTERIOR : EXTERIOR;
    matrix.set(INTERIOR, place, Dimension.P);
    return matrix;
  }

  private IntersectionMatrix find() {
    first.chains.anyPair(second.chains, 0, this::noteContact);
    matrix.set(EXTERIOR, EXTERIOR, Dimension.A);
    addChains(first, second);
    addChains(second, first);
    if (haveCrossed) {
      if (!nodes.isEmpty() && !(first.isSimple() && second.isSimple())) {
        return null;
      }
      matrix.setAtLeast(placeOfChains(first), placeOfChains(second), Dimension.P);
      addBothSides(first, second);
      addBothSides(second, first);
    }
    for (int at = 0; at < nodes.size(); at += 2) {
      addNode(nodes.getDouble(at), nodes.getDouble(at + 1));
    }
    return matrix;
  }

  /** A node is noted by the edges that it begins or lies within. It never stops the search. */
  private boolean noteContact(int edge, int other) {
    double[] one = first.chains.xy;
    double[] two = second.chains.xy;
    int start = EdgePredicates.orientation(one, edge, two[other], two[other + 1]);
    int end = EdgePredicates.orientation(one, edge, two[other + 2], two[other + 3]);
    if (start * end > 0) {
      return false;
    }
    int ownStart = EdgePredicates.orientation(two, other, one[edge], one[edge + 1]);
    int ownEnd = EdgePredicates.orientation(two, other, one[edge + 2], one[edge + 3]);
    haveCrossed |= start * end < 0 && ownStart * ownEnd < 0;
    if (ownStart == 0 && liesBeforeEnd(one, edge, two, other)) {
      nodes.addElements(nodes.size(), one, edge, 2);
    } else if (start == 0 && liesBeforeEnd(two, other, one, edge)) {
      nodes.addElements(nodes.size(), two, other, 2);
    }
    return false;
  }

  /** For a vertex on an edge's line: whether it is on the edge, and not at its end. */
  private static boolean liesBeforeEnd(double[] vertices, int at, double[] xy, int edge) {
    double x = vertices[at];
    double y = vertices[at + 1];
    return EdgePredicates.near(xy, edge, new Box(x, y, x, y))
        && (x != xy[edge + 2] || y != xy[edge + 3]);
  }

  /** Locates where each chain begins, which speaks for all of one that meets nothing, and ends. */
  private void addChains(Outline own, Outline other) {
    if (own.isPartial()) {
      addRun(own, EXTERIOR);
    }
    double[] xy = own.chains.xy;
    int start = 0;
    for (int end : own.chains.chainEnds()) {
      addVertex(own, other, xy[start], xy[start + 1]);
      if (!own.isArea()) {
        addVertex(own, other, xy[2 * end - 2], xy[2 * end - 1]);
      }
      start = 2 * end;
    }
  }

  private void addVertex(Outline own, Outline other, double x, double y) {
    if (!other.isOnChains(x, y)) {
      int side = other.holds(x, y) ? INTERIOR : EXTERIOR;
      addRun(own, side);
      add(own, own.placeOnChains(x, y), side, Dimension.P);
    } else if (!own.isArea()) {
      nodes.add(x);
      nodes.add(y);
    }
  }

  private void addBothSides(Outline own, Outline other) {
    addRun(own, EXTERIOR);
    addRun(own, other.isArea() ? INTERIOR : EXTERIOR);
  }

  /** Adds a piece of one outline's chains that runs on one side of the other outline. */
  private void addRun(Outline own, int side) {
    add(own, placeOfChains(own), side, Dimension.L);
    if (own.isArea()) {
      // A ring has its area on one hand, and the rest of the plane on the other.
      add(own, INTERIOR, side, Dimension.A);
      add(own, EXTERIOR, side, Dimension.A);
    }
  }

  private void add(Outline own, int ownPlace, int otherPlace, int dimension) {
    if (own.equals(first)) {
      matrix.setAtLeast(ownPlace, otherPlace, dimension);
    }
    if (own.equals(second)) {
      matrix.setAtLeast(otherPlace, ownPlace, dimension);
    }
  }

  private static int placeOfChains(Outline outline) {
    return outline.isArea() ? BOUNDARY : INTERIOR;
  }

  private void addNode(double x, double y) {
    matrix.setAtLeast(first.placeOnChains(x, y), second.placeOnChains(x, y), Dimension.P);
    Rays ofFirst = new Rays(first, x, y);
    Rays ofSecond = new Rays(second, x, y);
    addRays(ofFirst, ofSecond);
    addRays(ofSecond, ofFirst);
  }

  private void addRays(Rays own, Rays other) {
    for (int at = 0; at < own.towards.size(); at += 2) {
      double x = own.towards.getDouble(at);
      double y = own.towards.getDouble(at + 1);
      int side = other.placeLeftOf(x, y);
      if (!other.hasOneTowards(x, y)) {
        addRun(own.outline, side);
        continue;
      }
      int ownSide = own.placeLeftOf(x, y);
      add(own.outline, placeOfChains(own.outline), placeOfChains(other.outline), Dimension.L);
      add(own.outline, ownSide, side, Dimension.A);
      add(own.outline, own.beyond(ownSide), other.beyond(side), Dimension.A);
    }
  }

  /**
   * The directions in which one outline's edges leave a node. Their angles count anticlockwise from
   * just north of east, where {@link EdgePredicates} nudges the node, and end at due east.
   */
  private static final class Rays {
    final Outline outline;

    /** The x and y of a vertex in each direction. */
    final DoubleArrayList towards = new DoubleArrayList(4);

    private final double x;
    private final double y;
    private final boolean holdsNudgedNode;

    Rays(Outline outline, double x, double y) {
      this.outline = outline;
      this.x = x;
      this.y = y;
      holdsNudgedNode = outline.holds(x, y);
      outline.chains.anyEdge(new Box(x, y, x, y), this::addEdge);
    }

    private boolean addEdge(int edge) {
      double[] xy = outline.chains.xy;
      if (EdgePredicates.holds(xy, edge, x, y)) {
        for (int at = edge; at <= edge + 2; at += 2) {
          if (xy[at] != x || xy[at + 1] != y) {
            towards.addElements(towards.size(), xy, at, 2);
          }
        }
      }
      return false;
    }

    boolean hasOneTowards(double toX, double toY) {
      for (int at = 0; at < towards.size(); at += 2) {
        if (compareAngle(at, toX, toY) == 0) {
          return true;
        }
      }
      return false;
    }

    /** Returns where the plane just anticlockwise of a direction lies. Each ray changes sides. */
    int placeLeftOf(double toX, double toY) {
      boolean inside = holdsNudgedNode;
      for (int at = 0; outline.isArea() && at < towards.size(); at += 2) {
        inside ^= compareAngle(at, toX, toY) <= 0;
      }
      return inside ? INTERIOR : EXTERIOR;
    }

    /** Returns the place on the other hand of a ray. */
    int beyond(int place) {
      return outline.isArea() && place == EXTERIOR ? INTERIOR : EXTERIOR;
    }

    private int compareAngle(int at, double toX, double toY) {
      double ownX = towards.getDouble(at);
      double ownY = towards.getDouble(at + 1);
      int byHalves = Boolean.compare(isInSecondHalf(ownX, ownY), isInSecondHalf(toX, toY));
      return byHalves != 0 ? byHalves : ExactOrientation.of(x, y, toX, toY, ownX, ownY);
    }

    private boolean isInSecondHalf(double toX, double toY) {
      return toY < y || (toY == y && toX > x);
    }
  }
}
