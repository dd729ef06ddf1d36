package org.geoquilt.geometry;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.CoordinateSequence;

/**
 * A bounding-volume hierarchy: great-circle arcs under a binary tree of boxes in space. Neighbours
 * along a line are neighbours on Earth, so the tree just halves the list. A lone point is an arc
 * from itself to itself.
 */
final class ArcTree {
  /** The nearest two places that a search has found so far, and when it may stop. */
  static final class Nearest {
    private final double enough;
    double separation;
    UnitVector first;
    UnitVector second;

    /** Looks for places closer than {@code limit}, until it has some within {@code enough}. */
    Nearest(double limit, double enough) {
      this.separation = limit;
      this.enough = enough;
    }

    boolean isSettled() {
      return first != null && separation <= enough;
    }

    void offer(UnitVector one, UnitVector other) {
      double candidate = one.separation(other);
      if (candidate < separation
          || (candidate == separation && first != null && precedes(one, other))) {
        separation = candidate;
        first = one;
        second = other;
      }
    }

    /**
     * Pairs that tie on the sphere may differ on the ellipsoid, so the order in which arcs are
     * searched must not choose among them.
     */
    private boolean precedes(UnitVector one, UnitVector other) {
      UnitVector mine = one.plus(1, other);
      UnitVector theirs = first.plus(1, second);
      return mine.z() != theirs.z()
          ? mine.z() < theirs.z()
          : mine.y() != theirs.y() ? mine.y() < theirs.y() : mine.x() < theirs.x();
    }
  }

  /** Arcs {@code from} up to, and without, {@code to}. The root has index 1. */
  private record Node(int index, int from, int to) {
    boolean isLeaf() {
      return to - from <= LEAF_ARCS;
    }

    Node lower() {
      return new Node(2 * index, from, (from + to) >>> 1);
    }

    Node upper() {
      return new Node(2 * index + 1, (from + to) >>> 1, to);
    }
  }

  private static final int LEAF_ARCS = 4;
  private static final int AXES = 3;

  /** More than the rounding error of any coordinate or product here. */
  private static final double SLACK = 1e-14;

  private final double[] vertices;

  /** Each arc runs from this vertex to the next one. */
  private final int[] starts;

  private final double[] lows;
  private final double[] highs;
  private final Node root;

  /** The paths are not empty, and in degrees. It fails on an edge between antipodes. */
  ArcTree(List<CoordinateSequence> paths) {
    int arcs = paths.stream().mapToInt(path -> Math.max(1, path.size() - 1)).sum();
    starts = new int[arcs];
    vertices = new double[AXES * (arcs + paths.size())];
    int vertex = 0;
    int arc = 0;
    for (CoordinateSequence path : paths) {
      for (int i = 0; i < Math.max(2, path.size()); i++, vertex++) {
        UnitVector place = UnitVector.of(path.getX(i % path.size()), path.getY(i % path.size()));
        vertices[AXES * vertex] = place.x();
        vertices[AXES * vertex + 1] = place.y();
        vertices[AXES * vertex + 2] = place.z();
        if (i > 0) {
          vertex(vertex - 1).requireArcTo(place);
          starts[arc++] = vertex - 1;
        }
      }
    }
    root = new Node(1, 0, arcs);
    lows = new double[AXES * 4 * Integer.highestOneBit(Math.ceilDiv(arcs, LEAF_ARCS))];
    highs = new double[lows.length];
    Arrays.fill(lows, Double.POSITIVE_INFINITY);
    Arrays.fill(highs, Double.NEGATIVE_INFINITY);
    bound(root);
  }

  int size() {
    return starts.length;
  }

  UnitVector start(int arc) {
    return vertex(starts[arc]);
  }

  UnitVector end(int arc) {
    return vertex(starts[arc] + 1);
  }

  private UnitVector vertex(int index) {
    return new UnitVector(
        vertices[AXES * index], vertices[AXES * index + 1], vertices[AXES * index + 2]);
  }

  private void bound(Node node) {
    if (!node.isLeaf()) {
      bound(node.lower());
      bound(node.upper());
      for (int axis = 0, child = 2 * AXES * node.index; axis < AXES; axis++, child++) {
        include(
            node,
            axis,
            Math.min(lows[child], lows[child + AXES]),
            Math.max(highs[child], highs[child + AXES]));
      }
      return;
    }
    for (int arc = node.from; arc < node.to; arc++) {
      // An arc rises above its chord by at most a quarter of the chord's square.
      double rise = start(arc).separation(end(arc)) / 4 + SLACK;
      for (int axis = 0, at = AXES * starts[arc]; axis < AXES; axis++, at++) {
        include(
            node,
            axis,
            Math.min(vertices[at], vertices[at + AXES]) - rise,
            Math.max(vertices[at], vertices[at + AXES]) + rise);
      }
    }
  }

  private void include(Node node, int axis, double low, double high) {
    int at = AXES * node.index + axis;
    lows[at] = Math.min(lows[at], low);
    highs[at] = Math.max(highs[at], high);
  }

  void search(UnitVector place, Nearest nearest) {
    if (gap(root.index, place) < nearest.separation) {
      search(root.index, root.from, root.to, place, nearest);
    }
  }

  /** A {@link Node} in its three parts, since this runs for many points. */
  private void search(int index, int from, int to, UnitVector place, Nearest nearest) {
    if (to - from <= LEAF_ARCS) {
      for (int arc = from; arc < to; arc++) {
        if (mayBeWithin(arc, place, nearest.separation)) {
          nearest.offer(place, place.nearestOnArc(start(arc), end(arc)));
        }
      }
      return;
    }
    int middle = (from + to) >>> 1;
    double lower = gap(2 * index, place);
    double upper = gap(2 * index + 1, place);
    for (int turn = 0; turn < 2; turn++) {
      boolean isLower = (lower <= upper) == (turn == 0);
      if ((isLower ? lower : upper) >= nearest.separation || nearest.isSettled()) {
        return;
      }
      search(
          isLower ? 2 * index : 2 * index + 1,
          isLower ? from : middle,
          isLower ? middle : to,
          place,
          nearest);
    }
  }

  /** By its chord, above which an arc rises by at most a quarter of the chord's square. */
  private boolean mayBeWithin(int arc, UnitVector place, double separation) {
    int at = AXES * starts[arc];
    double alongX = vertices[at + AXES] - vertices[at];
    double alongY = vertices[at + AXES + 1] - vertices[at + 1];
    double alongZ = vertices[at + AXES + 2] - vertices[at + 2];
    double toX = place.x() - vertices[at];
    double toY = place.y() - vertices[at + 1];
    double toZ = place.z() - vertices[at + 2];
    double chord = alongX * alongX + alongY * alongY + alongZ * alongZ;
    double ahead = toX * alongX + toY * alongY + toZ * alongZ;
    double share = ahead <= 0 ? 0 : ahead >= chord ? 1 : ahead / chord;
    toX -= share * alongX;
    toY -= share * alongY;
    toZ -= share * alongZ;
    double gap = Math.sqrt(toX * toX + toY * toY + toZ * toZ) - chord / 4 - SLACK;
    return gap <= 0 || gap * gap <= separation;
  }

  void search(ArcTree other, Nearest nearest) {
    search(root, other, other.root, nearest);
  }

  /** Visits all the arcs that may meet the given one, and some more. */
  void forEachNear(UnitVector from, UnitVector to, IntConsumer action) {
    UnitVector middle = from.plus(1, to).unit();
    forEachNear(
        root, middle, Math.pow(Math.sqrt(middle.separation(from)) + 100 * SLACK, 2), action);
  }

  private void forEachNear(Node node, UnitVector place, double separation, IntConsumer action) {
    if (gap(node.index, place) > separation) {
      return;
    }
    if (node.isLeaf()) {
      IntStream.range(node.from, node.to).forEach(action);
    } else {
      forEachNear(node.lower(), place, separation, action);
      forEachNear(node.upper(), place, separation, action);
    }
  }

  private void search(Node node, ArcTree other, Node theirs, Nearest nearest) {
    if (nearest.isSettled() || gap(node, other, theirs) >= nearest.separation) {
      return;
    }
    if (node.to - node.from < theirs.to - theirs.from) {
      other.search(theirs, this, node, nearest);
    } else if (node.isLeaf()) {
      for (int arc = node.from; arc < node.to; arc++) {
        for (int their = theirs.from; their < theirs.to; their++) {
          compare(start(arc), end(arc), other.start(their), other.end(their), nearest);
        }
      }
    } else {
      boolean lowerFirst = gap(node.lower(), other, theirs) <= gap(node.upper(), other, theirs);
      search(lowerFirst ? node.lower() : node.upper(), other, theirs, nearest);
      search(lowerFirst ? node.upper() : node.lower(), other, theirs, nearest);
    }
  }

  private static void compare(
      UnitVector a, UnitVector b, UnitVector c, UnitVector d, Nearest nearest) {
    if (c.equals(d) && !a.equals(b)) {
      compare(c, d, a, b, nearest);
      return;
    }
    nearest.offer(a, a.nearestOnArc(c, d));
    if (a.equals(b)) {
      return;
    }
    nearest.offer(b, b.nearestOnArc(c, d));
    nearest.offer(c, c.nearestOnArc(a, b));
    nearest.offer(d, d.nearestOnArc(a, b));
    if (UnitVector.arcsCross(a, b, c, d) && overlapAlong(a, b, c, d)) {
      nearest.offer(a, a);
    }
  }

  /** Rounding can make arcs on one great circle seem to cross, however far apart they lie. */
  private static boolean overlapAlong(UnitVector a, UnitVector b, UnitVector c, UnitVector d) {
    double lengths = Math.sqrt(a.separation(b)) + Math.sqrt(c.separation(d));
    double apart = a.plus(1, b).unit().separation(c.plus(1, d).unit());
    return lengths > 1 || 2 * Math.sqrt(apart) <= lengths * (1 + lengths * lengths);
  }

  /** A lower bound of the separation between a place and a node's arcs. */
  private double gap(int index, UnitVector place) {
    int at = AXES * index;
    return squaredGap(at, place.x(), place.x())
        + squaredGap(at + 1, place.y(), place.y())
        + squaredGap(at + 2, place.z(), place.z());
  }

  private double gap(Node node, ArcTree other, Node theirs) {
    double sum = 0;
    for (int axis = 0, their = AXES * theirs.index; axis < AXES; axis++, their++) {
      sum += squaredGap(AXES * node.index + axis, other.lows[their], other.highs[their]);
    }
    return sum;
  }

  private double squaredGap(int at, double low, double high) {
    double gap = low > highs[at] ? low - highs[at] : high < lows[at] ? lows[at] - high : 0;
    return gap * gap;
  }

  /** How many arcs the way from one place to another crosses. The way's plane has this normal. */
  int crossings(UnitVector from, UnitVector to, UnitVector normal) {
    return crossings(root, normal, normal.cross(from), to.cross(normal));
  }

  private int crossings(Node node, UnitVector normal, UnitVector afterStart, UnitVector beforeEnd) {
    if (extreme(node, normal) < -SLACK
        || extreme(node, normal.times(-1)) < -SLACK
        || extreme(node, afterStart) < -SLACK) {
      return 0;
    }
    if (!node.isLeaf()) {
      return crossings(node.lower(), normal, afterStart, beforeEnd)
          + crossings(node.upper(), normal, afterStart, beforeEnd);
    }
    int count = 0;
    for (int arc = node.from; arc < node.to; arc++) {
      double startSide = normal.dot(start(arc));
      double endSide = normal.dot(end(arc));
      if ((startSide > 0) != (endSide > 0)) {
        UnitVector crossing =
            start(arc).times(Math.abs(endSide)).plus(Math.abs(startSide), end(arc));
        count += crossing.dot(afterStart) > 0 && crossing.dot(beforeEnd) > 0 ? 1 : 0;
      }
    }
    return count;
  }

  /** The greatest product of a direction with any corner of a node's box. */
  private double extreme(Node node, UnitVector along) {
    int at = AXES * node.index;
    return along.x() * (along.x() > 0 ? highs : lows)[at]
        + along.y() * (along.y() > 0 ? highs : lows)[at + 1]
        + along.z() * (along.z() > 0 ? highs : lows)[at + 2];
  }
}
