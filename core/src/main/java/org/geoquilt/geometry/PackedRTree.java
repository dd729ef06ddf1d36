package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.geoquilt.geometry.EdgeDistance.Verdict;

/**
 * A packed R-tree over boxes in the order given, which is good when that is curve order. Boxes are
 * held as floats, rounded outwards: a search may find a little too much, never too little.
 */
public final class PackedRTree {
  public static final int FANOUT = 4;

  private static final float FAR = Float.POSITIVE_INFINITY;

  /** The leaves first, the root last; minX, minY, maxX and maxY for each node. */
  private final float[][] levels;

  /** Over leaves of four floats each. The array is kept, not copied. */
  public PackedRTree(float[] leaves) {
    List<float[]> built = new ArrayList<>();
    built.add(leaves.length == 0 ? new float[] {FAR, FAR, -FAR, -FAR} : leaves);
    while (built.getLast().length > 4) {
      built.add(parents(built.getLast()));
    }
    levels = built.toArray(float[][]::new);
  }

  public static PackedRTree over(Box[] boxes) {
    float[] leaves = new float[4 * boxes.length];
    for (int leaf = 0; leaf < boxes.length; leaf++) {
      Box box = boxes[leaf];
      setLeaf(leaves, leaf, box.minX(), box.minY(), box.maxX(), box.maxY());
    }
    return new PackedRTree(leaves);
  }

  /** A side that is NaN becomes unbounded, or it would hide all the other leaves. */
  public static void setLeaf(
      float[] leaves, int leaf, double minX, double minY, double maxX, double maxY) {
    leaves[4 * leaf] = roundDown(minX);
    leaves[4 * leaf + 1] = roundDown(minY);
    leaves[4 * leaf + 2] = -roundDown(-maxX);
    leaves[4 * leaf + 3] = -roundDown(-maxY);
  }

  private static float roundDown(double value) {
    return Double.isNaN(value) ? -FAR : Math.nextDown((float) value);
  }

  private static float[] parents(float[] children) {
    float[] parents = new float[4 * Math.ceilDiv(children.length / 4, FANOUT)];
    for (int at = 0; at < parents.length; at += 4) {
      float minX = FAR;
      float minY = FAR;
      float maxX = -FAR;
      float maxY = -FAR;
      int end = Math.min(children.length, (at + 4) * FANOUT);
      for (int child = at * FANOUT; child < end; child += 4) {
        minX = Math.min(minX, children[child]);
        minY = Math.min(minY, children[child + 1]);
        maxX = Math.max(maxX, children[child + 2]);
        maxY = Math.max(maxY, children[child + 3]);
      }
      parents[at] = minX;
      parents[at + 1] = minY;
      parents[at + 2] = maxX;
      parents[at + 3] = maxY;
    }
    return parents;
  }

  int rootLevel() {
    return levels.length - 1;
  }

  float[] level(int level) {
    return levels[level];
  }

  /** One more than the last child of a node above the leaves. */
  int childrenEnd(int level, int node) {
    return Math.min((node + 1) * FANOUT, levels[level - 1].length / 4);
  }

  public Box bounds() {
    return box(rootLevel(), 0);
  }

  public Box leaf(int leaf) {
    return box(0, leaf);
  }

  /** Returns the box around the leaves [from, to), from the fewest nodes that have just those. */
  public Box boundsOfLeaves(int from, int to) {
    Box bounds = Box.EMPTY;
    for (int leaf = from; leaf < to; ) {
      int level = 0;
      while (level < rootLevel()
          && leaf % (FANOUT << (2 * level)) == 0
          && (FANOUT << (2 * level)) <= to - leaf) {
        level++;
      }
      bounds = bounds.union(box(level, leaf >> (2 * level)));
      leaf += 1 << (2 * level);
    }
    return bounds;
  }

  /** The square of the distance from a place to a node's box, with differences in x scaled. */
  double squaredGap(int level, int node, double x, double y, double scale) {
    float[] boxes = levels[level];
    double across = scale * Math.max(0, Math.max(boxes[4 * node] - x, x - boxes[4 * node + 2]));
    double up = Math.max(0, Math.max(boxes[4 * node + 1] - y, y - boxes[4 * node + 3]));
    return across * across + up * up;
  }

  Box box(int level, int node) {
    float[] boxes = levels[level];
    return new Box(boxes[4 * node], boxes[4 * node + 1], boxes[4 * node + 2], boxes[4 * node + 3]);
  }

  /**
   * Branch and bound: visits the leaves within the horizon, the nearer child of each node first.
   *
   * @param margin by which things may lie outside their leaves' boxes
   */
  public void searchNearestFirst(Horizon horizon, double margin, IntConsumer visitor) {
    searchNearestFirst(horizon, margin, 0, visitor);
  }

  /** The same for the nodes of so many levels above the leaves, which are numbered in order. */
  public void searchNearestFirst(Horizon horizon, double margin, int lowest, IntConsumer visitor) {
    if (horizon.leastGapTo(bounds()) - margin <= horizon.limit) {
      new Descent(horizon, margin, lowest, visitor).visit(rootLevel(), 0);
    }
  }

  private final class Descent {
    private final Horizon horizon;
    private final double margin;
    private final int lowest;
    private final IntConsumer visitor;

    /** Of the children that are still to be visited, at each level; NaN for the others. */
    private final double[] gaps = new double[FANOUT * levels.length];

    Descent(Horizon horizon, double margin, int lowest, IntConsumer visitor) {
      this.horizon = horizon;
      this.margin = margin;
      this.lowest = lowest;
      this.visitor = visitor;
    }

    void visit(int level, int node) {
      if (level <= lowest) {
        visitor.accept(node);
        return;
      }
      float[] boxes = levels[level - 1];
      int first = node * FANOUT;
      int count = childrenEnd(level, node) - first;
      int own = level * FANOUT;
      for (int child = 0, at = 4 * first; child < count; child++, at += 4) {
        gaps[own + child] =
            horizon.leastGapTo(boxes[at], boxes[at + 1], boxes[at + 2], boxes[at + 3]) - margin;
      }
      while (true) {
        int nearest = -1;
        double least = horizon.limit;
        for (int child = 0; child < count; child++) {
          if (gaps[own + child] <= least) {
            nearest = child;
            least = gaps[own + child];
          }
        }
        if (nearest < 0) {
          return;
        }
        gaps[own + nearest] = Double.NaN;
        visit(level - 1, first + nearest);
      }
    }
  }

  /** Whether any leaf meets the box. */
  public boolean touches(Box box) {
    return any(box, leaf -> true);
  }

  /** Visits the leaves that meet the box, in order. */
  public void search(Box box, IntConsumer visitor) {
    any(
        box,
        leaf -> {
          visitor.accept(leaf);
          return false;
        });
  }

  /** Whether a leaf that meets the box passes the test. It stops at the first. */
  public boolean any(Box box, IntPredicate test) {
    return any(rootLevel(), 0, 1, box, test);
  }

  @SuppressWarnings("ShortCircuitBoolean") // One branch that is hard to predict, instead of four.
  private boolean any(int level, int from, int to, Box box, IntPredicate test) {
    float[] boxes = levels[level];
    for (int node = from; node < to; node++) {
      boolean meets =
          boxes[4 * node] <= box.maxX()
              & boxes[4 * node + 1] <= box.maxY()
              & boxes[4 * node + 2] >= box.minX()
              & boxes[4 * node + 3] >= box.minY();
      if (meets
          && (level == 0
              ? test.test(node)
              : any(level - 1, node * FANOUT, childrenEnd(level, node), box, test))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Of the groups of {@link #FANOUT} consecutive leaves whose bits are set, clears those that meet
   * a leaf of the other tree. It walks both trees at once, opening the larger node of each pair.
   */
  public void clearGroupsMeeting(PackedRTree other, BitSet groups) {
    new PairWalk(other, groups).visit(rootLevel(), 0, other.rootLevel(), 0);
  }

  private final class PairWalk {
    private final PackedRTree other;
    private final BitSet groups;

    PairWalk(PackedRTree other, BitSet groups) {
      this.other = other;
      this.groups = groups;
    }

    void visit(int level, int node, int otherLevel, int otherNode) {
      Box mine = box(level, node);
      Box theirs = other.box(otherLevel, otherNode);
      if (!mine.intersects(theirs)) {
        return;
      }
      int shift = 2 * Math.max(0, level - 1);
      if (level <= 1) {
        if (groups.get(node) && other.any(otherLevel, otherNode, otherNode + 1, mine, _ -> true)) {
          groups.clear(node);
        }
      } else if (otherLevel == 0 && theirs.contains(mine)) {
        groups.clear(node << shift, (node + 1) << shift);
      } else if (otherLevel > 0 && margin(theirs) > margin(mine)) {
        for (int child = otherNode * FANOUT;
            child < other.childrenEnd(otherLevel, otherNode);
            child++) {
          visit(level, node, otherLevel - 1, child);
        }
      } else if (Integer.compareUnsigned(groups.nextSetBit(node << shift), (node + 1) << shift)
          < 0) {
        for (int child = node * FANOUT; child < childrenEnd(level, node); child++) {
          visit(level - 1, child, otherLevel, otherNode);
        }
      }
    }

    private static double margin(Box box) {
      return box.maxX() - box.minX() + box.maxY() - box.minY();
    }
  }

  /** Receives the leaves [from, to). */
  public interface LeafRuns {
    void accept(int from, int to);
  }

  /**
   * Visits, in order, those of the leaves [from, to) that lie under nodes that pass the test. Nodes
   * of up to {@code grain} leaves are not looked into.
   */
  public void search(int from, int to, int grain, Predicate<Box> test, LeafRuns visitor) {
    new Walk(from, to, grain, test, visitor).visit(rootLevel(), 0);
  }

  /**
   * Visits the leaves that pass a test which also holds of any larger box. The leaves under a node
   * that {@code encloses} accepts are given as one run, untested; the others one at a time.
   */
  public void search(
      Predicate<Box> test, Predicate<Box> encloses, LeafRuns enclosed, IntConsumer others) {
    search(rootLevel(), 0, test, encloses, enclosed, others);
  }

  private void search(
      int level,
      int node,
      Predicate<Box> test,
      Predicate<Box> encloses,
      LeafRuns enclosed,
      IntConsumer others) {
    Box box = box(level, node);
    if (!test.test(box)) {
      return;
    }
    if (encloses.test(box)) {
      long end = Math.min(levels[0].length / 4, (node + 1L) << (2 * level));
      enclosed.accept(node << (2 * level), (int) end);
    } else if (level == 0) {
      others.accept(node);
    } else {
      for (int child = node * FANOUT; child < childrenEnd(level, node); child++) {
        search(level - 1, child, test, encloses, enclosed, others);
      }
    }
  }

  /**
   * Decides whole nodes where it can. It gives the leaves under those that are {@code NEARER}, and
   * apart from them the leaves that stay in doubt.
   */
  public void sort(Function<Box, Verdict> test, IntConsumer nearer, IntConsumer doubtful) {
    sort(rootLevel(), 0, test, nearer, doubtful);
  }

  private void sort(
      int level, int node, Function<Box, Verdict> test, IntConsumer nearer, IntConsumer doubtful) {
    Verdict verdict = test.apply(box(level, node));
    if (verdict == Verdict.NEARER) {
      long end = Math.min(levels[0].length / 4, (node + 1L) << (2 * level));
      for (int leaf = node << (2 * level); leaf < end; leaf++) {
        nearer.accept(leaf);
      }
    } else if (verdict == Verdict.TOO_CLOSE_TO_CALL && level == 0) {
      doubtful.accept(node);
    } else if (verdict == Verdict.TOO_CLOSE_TO_CALL) {
      for (int child = node * FANOUT; child < childrenEnd(level, node); child++) {
        sort(level - 1, child, test, nearer, doubtful);
      }
    }
  }

  private final class Walk {
    private final int from;
    private final int to;
    private final int grain;
    private final Predicate<Box> test;
    private final LeafRuns visitor;

    Walk(int from, int to, int grain, Predicate<Box> test, LeafRuns visitor) {
      this.from = from;
      this.to = to;
      this.grain = grain;
      this.test = test;
      this.visitor = visitor;
    }

    void visit(int level, int node) {
      long leaves = 1L << (2 * level);
      int first = (int) Math.max(from, node * leaves);
      int end = (int) Math.min(to, (node + 1) * leaves);
      if (first >= end || !test.test(box(level, node))) {
        return;
      }
      if (leaves <= grain) {
        visitor.accept(first, end);
        return;
      }
      for (int child = node * FANOUT; child < childrenEnd(level, node); child++) {
        visit(level - 1, child);
      }
    }
  }
}
