package org.geoquilt.geometry;

/**
 * Dual-tree branch and bound: visits the pairs of leaves of two {@link PackedRTree}s that are
 * within a limit of each other, roughly the nearest first. Each visit may lower the limit.
 */
final class NearestLeaves {
  /** Looks at a pair of leaves, and returns the new limit: the square of a gap, or -1 to stop. */
  interface Visitor {
    double visit(int leaf, int otherLeaf);
  }

  private final PackedRTree one;
  private final PackedRTree other;
  private final Visitor visitor;
  private final double scale;
  private double limit;

  private NearestLeaves(
      PackedRTree one, PackedRTree other, double scale, double limit, Visitor visitor) {
    this.one = one;
    this.other = other;
    this.scale = scale;
    this.limit = limit;
    this.visitor = visitor;
  }

  /** Differences in x are multiplied by the scale. */
  static void search(
      PackedRTree one, PackedRTree other, double scale, double limit, Visitor visitor) {
    new NearestLeaves(one, other, scale, limit, visitor)
        .visit(one.rootLevel(), 0, other.rootLevel(), 0);
  }

  /** Opens the larger of two nodes. */
  private void visit(int level, int node, int otherLevel, int otherNode) {
    if (level == 0 && otherLevel == 0) {
      limit = visitor.visit(node, otherNode);
      return;
    }
    boolean opensOne =
        otherLevel == 0
            || (level > 0
                && size(one.level(level), node) > size(other.level(otherLevel), otherNode));
    float[] children = opensOne ? one.level(level - 1) : other.level(otherLevel - 1);
    float[] closed = opensOne ? other.level(otherLevel) : one.level(level);
    int first = PackedRTree.FANOUT * (opensOne ? node : otherNode);
    double[] gaps = new double[Math.min(PackedRTree.FANOUT, children.length / 4 - first)];
    for (int child = 0; child < gaps.length; child++) {
      gaps[child] = squaredGap(children, first + child, closed, opensOne ? otherNode : node);
    }
    for (int child = takeLeast(gaps); child >= 0; child = takeLeast(gaps)) {
      if (opensOne) {
        visit(level - 1, first + child, otherLevel, otherNode);
      } else {
        visit(level, node, otherLevel - 1, first + child);
      }
    }
  }

  /** Returns the position of the least gap within the limit, and strikes it out; or -1. */
  private int takeLeast(double[] gaps) {
    int least = -1;
    for (int child = 0; child < gaps.length; child++) {
      least = gaps[child] <= (least < 0 ? limit : gaps[least]) ? child : least;
    }
    if (least >= 0) {
      gaps[least] = Double.NaN;
    }
    return least;
  }

  private static float size(float[] boxes, int node) {
    return boxes[4 * node + 2] - boxes[4 * node] + boxes[4 * node + 3] - boxes[4 * node + 1];
  }

  private double squaredGap(float[] boxes, int node, float[] others, int otherNode) {
    double across = scale * gap(boxes, 4 * node, others, 4 * otherNode);
    double up = gap(boxes, 4 * node + 1, others, 4 * otherNode + 1);
    return across * across + up * up;
  }

  private static double gap(float[] boxes, int at, float[] others, int other) {
    double after = (double) boxes[at] - others[other + 2];
    return Math.max(0, Math.max(after, (double) others[other] - boxes[at + 2]));
  }
}
