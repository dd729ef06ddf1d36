package org.geoquilt.geometry;

import java.math.BigDecimal;
import org.locationtech.jts.algorithm.CGAlgorithmsDD;

/**
 * The orientation of three points, by a floating-point filter with an exact fallback. JTS's falls
 * back on 106 bits, which finds a point on an edge that it misses by 1e-33, and only if the edge
 * runs one way.
 */
final class ExactOrientation {
  /** Well above the relative rounding error of a determinant of differences, 3.4e-16. */
  private static final double RELATIVE_ERROR = 1e-15;

  /** Below this, a product's rounding error may itself be rounded. */
  private static final double LEAST_PRODUCT = 1e-280;

  private ExactOrientation() {}

  /** 1 if c is left of the line from a to b, -1 if right, 0 if on it. */
  static int of(double ax, double ay, double bx, double by, double cx, double cy) {
    double left = (ax - cx) * (by - cy);
    double right = (ay - cy) * (bx - cx);
    double determinant = left - right;
    if (Math.abs(determinant)
        > RELATIVE_ERROR * (Math.abs(left) + Math.abs(right)) + LEAST_PRODUCT) {
      return determinant > 0 ? 1 : -1;
    }
    return (ax == cx || by == cy) && (ay == cy || bx == cx) ? 0 : close(ax, ay, bx, by, cx, cy);
  }

  /** Points that are near each other have exact differences, and need no big numbers. */
  private static int close(double ax, double ay, double bx, double by, double cx, double cy) {
    double left = (ax - cx) * (by - cy);
    double right = (ay - cy) * (bx - cx);
    if (Math.min(Math.abs(left), Math.abs(right)) > LEAST_PRODUCT
        && Double.isFinite(left - right)
        && subtractsExactly(ax, cx)
        && subtractsExactly(by, cy)
        && subtractsExactly(ay, cy)
        && subtractsExactly(bx, cx)) {
      return (int)
          Math.signum(
              left != right
                  ? left - right
                  : Math.fma(ax - cx, by - cy, -left) - Math.fma(ay - cy, bx - cx, -right));
    } else if (!Double.isFinite(ax * 0 + ay * 0 + bx * 0 + by * 0 + cx * 0 + cy * 0)) {
      return CGAlgorithmsDD.orientationIndex(ax, ay, bx, by, cx, cy);
    }
    return minus(ax, cx).multiply(minus(by, cy)).compareTo(minus(ay, cy).multiply(minus(bx, cx)));
  }

  /** Whether the error term of Knuth's two-sum is zero. */
  private static boolean subtractsExactly(double one, double other) {
    double difference = one - other;
    double taken = one - difference;
    return (one - (difference + taken)) + (taken - other) == 0;
  }

  private static BigDecimal minus(double one, double other) {
    return new BigDecimal(one).subtract(new BigDecimal(other));
  }
}
