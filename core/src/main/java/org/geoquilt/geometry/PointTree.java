package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/**
 * Point-in-polygon in bulk, by divide and conquer: a batch of points, roughly in curve order, and
 * the test of all of them against one shape.
 *
 * <p>The test walks down runs of points and narrows the shape's edges to those near each run. A run
 * that no edge is near lies wholly inside or outside, and none of its points is looked at.
 */
public final class PointTree {
  /** Which points of a shape are wanted. Only an area tells its interior from its boundary. */
  public enum Where {
    ANYWHERE,
    INTERIOR,
    BOUNDARY
  }

  private static final int LEAF_POINTS = 8;

  /** So few edges are not worth narrowing, unless a whole run might then need no test. */
  private static final int FEW_EDGES = 12;

  /** If a node is near only so few edges, they may be long ones that pass it at a distance. */
  private static final int FEW_LONG_EDGES = 2;

  /** Under a node this low, testing each point against few edges is quicker than any walk. */
  private static final int PLAIN_LEVEL = 1;

  /**
   * A walk costs about as much as testing one point alone for each so many of the shape's edges.
   */
  private static final int EDGES_A_LONE_POINT = 8;

  private static final int MOST_LONE_POINTS = 64;

  private final double[] x;
  private final double[] y;
  final PackedRTree tree;

  // The walk in progress. Each level of it keeps its edges further up the stack.
  private int[] stack = new int[256];
  private final IntArrayList candidates = new IntArrayList();
  private PreparedFragment fragment;
  private Where where;
  private IntArrayList found;
  private boolean hasMetAnEdge;

  /** A point with a NaN coordinate is nowhere. */
  public PointTree(double[] x, double[] y) {
    this.x = x;
    this.y = y;
    float[] leaves = new float[4 * Math.ceilDiv(x.length, LEAF_POINTS)];
    for (int leaf = 0; leaf < leaves.length / 4; leaf++) {
      double minX = Double.POSITIVE_INFINITY;
      double minY = minX;
      double maxX = -minX;
      double maxY = -minX;
      for (int point = leaf * LEAF_POINTS; point < end(0, leaf); point++) {
        if (!Double.isNaN(x[point]) && !Double.isNaN(y[point])) {
          minX = Math.min(minX, x[point]);
          minY = Math.min(minY, y[point]);
          maxX = Math.max(maxX, x[point]);
          maxY = Math.max(maxY, y[point]);
        }
      }
      PackedRTree.setLeaf(leaves, leaf, minX, minY, maxX, maxY);
    }
    tree = new PackedRTree(leaves);
  }

  int first(int level, int node) {
    return (node * LEAF_POINTS) << (2 * level);
  }

  int end(int level, int node) {
    return Math.min(x.length, first(level, node + 1));
  }

  public int size() {
    return x.length;
  }

  /** A little more than the points' box. */
  public Box bounds() {
    return tree.bounds();
  }

  public double x(int point) {
    return x[point];
  }

  public double y(int point) {
    return y[point];
  }

  /** Whether any point is in the box. Where points are sparse, most of a leaf's box is empty. */
  public boolean mayTouch(Box box) {
    return tree.any(box, leaf -> anyIn(box, first(0, leaf), end(0, leaf)));
  }

  /** Returns a quicker {@link #mayTouch} for many boxes that all lie within this one. */
  public Predicate<Box> mayTouchWithin(Box bounds) {
    if (!gatherFew(bounds, 2 * LEAF_POINTS)) {
      return this::mayTouch;
    }
    int[] few = candidates.toIntArray();
    return box -> {
      for (int point : few) {
        if (box.contains(x[point], y[point])) {
          return true;
        }
      }
      return false;
    };
  }

  private boolean anyIn(Box box, int from, int to) {
    for (int point = from; point < to; point++) {
      if (box.contains(x[point], y[point])) {
        return true;
      }
    }
    return false;
  }

  /** Visits at least the points within the horizon, roughly the nearest first. */
  public void searchNearestFirst(Horizon horizon, IntConsumer visitor) {
    tree.searchNearestFirst(
        horizon,
        0,
        leaf -> {
          for (int point = first(0, leaf); point < end(0, leaf); point++) {
            if (horizon.leastGapTo(x[point], y[point], x[point], y[point]) <= horizon.limit) {
              visitor.accept(point);
            }
          }
        });
  }

  /** Adds the points in the box. */
  public void findIn(Box box, IntArrayList points) {
    tree.search(box, leaf -> addIn(box, first(0, leaf), end(0, leaf), points));
  }

  /** Adds the points in the box, less some of those whose surroundings fail the test. */
  public void findIn(Box box, Predicate<Box> test, IntArrayList points) {
    tree.search(
        0,
        Math.ceilDiv(x.length, LEAF_POINTS),
        1,
        bounds -> bounds.intersects(box) && test.test(bounds),
        (leaf, next) -> addIn(box, first(0, leaf), end(0, leaf), points));
  }

  /** Adds the points that lie in the wanted part of the shape, each once. */
  public void findIn(PreparedShape shape, Where wanted, IntArrayList points) {
    where = wanted;
    found = points;
    shape.forEachNear(
        this,
        next -> {
          fragment = next;
          int edges = fragment.edges.length;
          if (gatherFew(fragment.box, Math.min(MOST_LONE_POINTS, 2 + edges / EDGES_A_LONE_POINT))) {
            candidates.forEach(this::testAlone);
            return;
          }
          int depth = edges * (tree.rootLevel() + 2);
          stack = stack.length < depth ? new int[depth] : stack;
          System.arraycopy(fragment.edges, 0, stack, 0, edges);
          walk(
              tree.rootLevel(),
              0,
              1,
              0,
              edges,
              fragment.cornerX,
              fragment.cornerY,
              fragment.cornerInside);
        });
  }

  /** Whether any test so far has found a point on an edge, a line or a point of its shape. */
  public boolean hasMetAnEdge() {
    return hasMetAnEdge;
  }

  /** Makes the points in a box the candidates, and returns false if they are more than so many. */
  private boolean gatherFew(Box box, int most) {
    candidates.clear();
    return !tree.any(
        box,
        leaf -> {
          addIn(box, first(0, leaf), end(0, leaf), candidates);
          return candidates.size() > most;
        });
  }

  /** Where points are sparse, a leaf is larger than the shape, and a walk would narrow nothing. */
  private void testAlone(int point) {
    double pointX = x[point];
    double pointY = y[point];
    boolean onEdge =
        fragment.anyEdge(
            new Box(pointX, pointY, pointX, pointY),
            edge -> EdgePredicates.holds(fragment.xy, edge, pointX, pointY));
    hasMetAnEdge |= onEdge;
    if (onEdge
        ? where != Where.INTERIOR
        : fragment.isArea && where != Where.BOUNDARY && fragment.isInside(pointX, pointY)) {
      found.add(point);
    }
  }

  /**
   * Tests the points under some sibling nodes.
   *
   * @param from with {@code to}, where the stack has every edge near a box around those points
   * @param inside whether that box's corner is inside the shape
   */
  @SuppressWarnings("ShortCircuitBoolean") // One branch that is hard to predict, instead of four.
  private void walk(
      int level,
      int firstNode,
      int endNode,
      int from,
      int to,
      double cornerX,
      double cornerY,
      boolean inside) {
    float[] boxes = tree.level(level);
    Box box = fragment.box;
    for (int node = firstNode; node < endNode; node++) {
      float minX = boxes[4 * node];
      float minY = boxes[4 * node + 1];
      float maxX = boxes[4 * node + 2];
      float maxY = boxes[4 * node + 3];
      if (minX > box.maxX() | maxX < box.minX() | minY > box.maxY() | maxY < box.minY()) {
        continue;
      }
      boolean enclosed =
          minX >= box.minX() & maxX <= box.maxX() & minY >= box.minY() & maxY <= box.maxY();
      if (level <= PLAIN_LEVEL
          && to - from <= FEW_EDGES
          && cornerX == Double.NEGATIVE_INFINITY
          && fragment.isArea) {
        testPlainly(level, node, from, to, cornerY, inside);
      } else if (enclosed || to - from > FEW_EDGES || to == from) {
        narrow(level, node, from, to, cornerX, cornerY, inside);
      } else {
        descend(level, node, from, to, cornerX, cornerY, inside);
      }
    }
  }

  /** Tests some points against all the edges of an area, with few branches on the data. */
  private void testPlainly(int level, int node, int from, int to, double cornerY, boolean inside) {
    candidates.clear();
    addIn(fragment.box, first(level, node), end(level, node), candidates);
    if (candidates.isEmpty()) {
      return;
    }
    int end = keepAtHeightOf(level, node, from, to);
    int count = found.size();
    found.size(count + candidates.size());
    int[] added = found.elements();
    int wantsInside = where == Where.BOUNDARY ? 0 : 1;
    for (int i = 0; i < candidates.size(); i++) {
      int point = candidates.getInt(i);

      int crossings =
          EdgePredicates.roughCrossings(fragment.xy, stack, to, end, x[point], y[point]);
      added[count] = point;
      if (crossings >= 0) {
        count += crossings & wantsInside;
      } else if (isWanted(
          x[point], y[point], from, to, Double.NEGATIVE_INFINITY, cornerY, inside)) {
        count++;
      }
    }
    found.size(count);
  }

  /** Stacks those of the edges that a level ray from the node may meet, and returns their end. */
  @SuppressWarnings("ShortCircuitBoolean") // No branch on the data.
  private int keepAtHeightOf(int level, int node, int from, int to) {
    double low = tree.level(level)[4 * node + 1];
    double high = tree.level(level)[4 * node + 3];
    double[] xy = fragment.xy;
    int end = to;
    for (int i = from; i < to; i++) {
      int edge = stack[i];
      double one = xy[edge + 1];
      double other = xy[edge + 3];
      stack[end] = edge;
      end += (one < low & other < low) | (one > high & other > high) ? 0 : 1;
    }
    return end;
  }

  private void narrow(
      int level, int node, int from, int to, double cornerX, double cornerY, boolean cornerInside) {
    float[] boxes = tree.level(level);
    Box window =
        new Box(boxes[4 * node], boxes[4 * node + 1], boxes[4 * node + 2], boxes[4 * node + 3])
            .intersection(fragment.box);
    if (window.isEmpty()) {
      return;
    }
    double[] xy = fragment.xy;
    boolean inside = cornerInside;
    int end = to;
    for (int i = from; i < to; i++) {
      int edge = stack[i];
      inside ^= EdgePredicates.separates(xy, edge, cornerX, cornerY, window.minX(), window.minY());
      stack[end] = edge;
      end += EdgePredicates.near(xy, edge, window) ? 1 : 0;
    }
    if (level > 0 && end - to <= FEW_LONG_EDGES) {
      end = keepTouching(window, to, end);
    }
    if (end > to) {
      descend(level, node, to, end, window.minX(), window.minY(), inside);
    } else if (inside && fragment.isArea && where != Where.BOUNDARY) {
      addIn(window, first(level, node), end(level, node), found);
    }
  }

  /** Keeps those of the stack's edges [from, to) that meet the window, and returns their end. */
  private int keepTouching(Box window, int from, int to) {
    int end = from;
    for (int i = from; i < to; i++) {
      stack[end] = stack[i];
      end += EdgePredicates.touches(fragment.xy, stack[i], window) ? 1 : 0;
    }
    return end;
  }

  private void descend(
      int level, int node, int from, int to, double cornerX, double cornerY, boolean inside) {
    if (level > 0) {
      int firstChild = node * PackedRTree.FANOUT;
      walk(
          level - 1, firstChild, tree.childrenEnd(level, node), from, to, cornerX, cornerY, inside);
      return;
    }
    for (int point = first(0, node); point < end(0, node); point++) {
      if (fragment.box.contains(x[point], y[point])
          && isWanted(x[point], y[point], from, to, cornerX, cornerY, inside)) {
        found.add(point);
      }
    }
  }

  private boolean isWanted(
      double pointX,
      double pointY,
      int from,
      int to,
      double cornerX,
      double cornerY,
      boolean cornerInside) {
    double[] xy = fragment.xy;

    boolean inside = cornerInside;
    for (int i = from; i < to; i++) {
      if (EdgePredicates.holds(xy, stack[i], pointX, pointY)) {
        hasMetAnEdge = true;
        return where != Where.INTERIOR;
      }
      inside ^= EdgePredicates.separates(xy, stack[i], cornerX, cornerY, pointX, pointY);
    }
    return inside && fragment.isArea && where != Where.BOUNDARY;
  }

  @SuppressWarnings("ShortCircuitBoolean") // No branch on the data.
  void addIn(Box box, int from, int to, IntArrayList points) {
    int count = points.size();
    points.size(count + to - from);
    int[] added = points.elements();
    for (int point = from; point < to; point++) {
      added[count] = point;
      count +=
          box.minX() <= x[point]
                  & x[point] <= box.maxX()
                  & box.minY() <= y[point]
                  & y[point] <= box.maxY()
              ? 1
              : 0;
    }
    points.size(count);
  }
}
