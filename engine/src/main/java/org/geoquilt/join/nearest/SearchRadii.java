package org.geoquilt.join.nearest;

import java.util.Arrays;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.Vector;

/**
 * How far each row of a batch looks for its nearest neighbours. The radii grow geometrically, and
 * change the cost of a search, not its answer.
 */
final class SearchRadii {
  private static final double GROWTH = 3;

  /** So that rounding cannot leave out the neighbour that a radius was measured to. */
  private static final double SLACK = 1 + 1e-9;

  private final double[] radii;
  private final double[] enough;
  private final double farthest;

  /** No radius need exceed {@code farthest}. */
  SearchRadii(int rows, double first, double farthest) {
    this.farthest = farthest;
    radii = new double[rows];
    enough = new double[rows];
    Arrays.fill(radii, first);
    Arrays.fill(enough, Double.POSITIVE_INFINITY);
  }

  Vector of(int[] rows) {
    return new DoubleVector(Arrays.stream(rows).mapToDouble(row -> radii[row]).toArray());
  }

  /** Widens a row's search, unless it held everything already. */
  boolean grow(int row) {
    double radius = radii[row];
    radii[row] = radius < enough[row] ? Math.min(GROWTH * radius, enough[row]) : GROWTH * radius;
    return radius < farthest;
  }

  /**
   * Takes a hint from another row's neighbours.
   *
   * @param itsOwn how far the last of them is from that row
   * @param reachesAll how far the farthest of them is from this one
   */
  void learn(int row, double itsOwn, double reachesAll) {
    if (reachesAll < Double.POSITIVE_INFINITY) {
      enough[row] = reachesAll * SLACK;
      radii[row] = Math.max(radii[row], Math.min(2 * itsOwn, enough[row]));
    }
  }
}
