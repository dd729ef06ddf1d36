package org.geoquilt.geometry;

import java.math.BigDecimal;
import java.math.MathContext;
import org.locationtech.jts.math.DD;

/**
 * Correctly rounded distances on the plane: the double that is nearest to the true one. So equal
 * distances tie, and what is exactly at a limit is within it. Twice the precision of a double
 * nearly always decides, and exact arithmetic does the rest.
 */
final class RoundedDistance {
  /** Well above the relative error of a few steps in twice the precision. */
  private static final double FINE_ERROR = 0x1p-90;

  /** Well above the relative rounding error of a sum of products of differences. */
  private static final double ROUGH_ERROR = 1e-15;

  /** Between these, neither a product of lengths nor its rounding error leaves the range. */
  private static final double LEAST = 0x1p-400;

  private static final double GREATEST = 0x1p400;
  private static final MathContext DIGITS = new MathContext(25);

  private RoundedDistance() {}

  static double between(double x, double y, double otherX, double otherY) {
    double across = x - otherX;
    double up = y - otherY;
    double extent = Math.abs(across) + Math.abs(up);
    if (across == 0 || up == 0 || !Double.isFinite(across * 0 + up * 0)) {
      return extent;
    }
    if (extent > LEAST && extent < GREATEST) {
      double first = across * across;
      double second = up * up;
      double square = first + second;
      double rest =
          lostBySum(first, second)
              + Math.fma(across, across, -first)
              + Math.fma(up, up, -second)
              + 2 * (across * lostBySum(x, -otherX) + up * lostBySum(y, -otherY));
      double root = Math.sqrt(square);
      double step = (Math.fma(-root, root, square) + rest) / (2 * root);
      double least = root + (step - root * FINE_ERROR);
      if (least == root + (step + root * FINE_ERROR)) {
        return least;
      }
    }
    return root(minus(x, otherX).pow(2).add(minus(y, otherY).pow(2)), BigDecimal.ONE);
  }

  /** From an edge, given as the offset of its first x, to a point. All ordinates are finite. */
  static double toEdge(double[] xy, int edge, double x, double y) {
    double ax = xy[edge];
    double ay = xy[edge + 1];
    double bx = xy[edge + 2];
    double by = xy[edge + 3];
    if (ax == bx || ay == by) {
      double footX = Math.clamp(x, Math.min(ax, bx), Math.max(ax, bx));
      return between(x, y, footX, Math.clamp(y, Math.min(ay, by), Math.max(ay, by)));
    } else if (!isAhead(ax, ay, bx, by, x, y)) {
      return between(x, y, ax, ay);
    } else if (!isAhead(bx, by, ax, ay, x, y)) {
      return between(x, y, bx, by);
    }
    return ExactOrientation.of(ax, ay, bx, by, x, y) == 0 ? 0 : toLine(ax, ay, bx, by, x, y);
  }

  /** Whether the angle at a, between b and the point, is acute. */
  private static boolean isAhead(double ax, double ay, double bx, double by, double x, double y) {
    double first = (bx - ax) * (x - ax);
    double second = (by - ay) * (y - ay);
    if (Math.abs(first + second)
        > ROUGH_ERROR * (Math.abs(first) + Math.abs(second)) + LEAST * LEAST) {
      return first + second > 0;
    }
    return minus(bx, ax).multiply(minus(x, ax)).add(minus(by, ay).multiply(minus(y, ay))).signum()
        > 0;
  }

  private static double toLine(double ax, double ay, double bx, double by, double x, double y) {
    DD across = new DD(bx).selfSubtract(ax);
    DD up = new DD(by).selfSubtract(ay);
    DD left = new DD(y).selfSubtract(ay).selfMultiply(across);
    DD right = new DD(x).selfSubtract(ax).selfMultiply(up);
    double products = Math.abs(left.doubleValue()) + Math.abs(right.doubleValue());
    DD squaredLength = across.sqr().selfAdd(up.sqr());
    if (Math.min(products, squaredLength.doubleValue()) > LEAST
        && Math.max(products, squaredLength.doubleValue()) < GREATEST) {
      DD length = squaredLength.sqrt();
      DD distance = left.selfSubtract(right).abs().divide(length);
      double error = FINE_ERROR * products / length.doubleValue();
      double least = distance.subtract(error).doubleValue();
      if (least == distance.add(error).doubleValue()) {
        return least;
      }
    }
    BigDecimal area =
        minus(bx, ax).multiply(minus(y, ay)).subtract(minus(by, ay).multiply(minus(x, ax)));
    return root(area.pow(2), minus(bx, ax).pow(2).add(minus(by, ay).pow(2)));
  }

  /** Of a quotient. The estimate is at most one double off. */
  private static double root(BigDecimal dividend, BigDecimal divisor) {
    double estimate = dividend.divide(divisor, DIGITS).sqrt(DIGITS).doubleValue();
    for (double other : new double[] {Math.nextDown(estimate), Math.nextUp(estimate)}) {
      if (other >= 0 && Double.isFinite(Math.max(other, estimate))) {
        BigDecimal middle = minus(estimate, -other).multiply(new BigDecimal("0.5"));
        int side = dividend.compareTo(middle.pow(2).multiply(divisor));
        if (side == 0 || (side > 0) == (other > estimate)) {
          return side == 0 ? middle.doubleValue() : other;
        }
      }
    }
    return estimate;
  }

  /** The error term of Knuth's two-sum. */
  private static double lostBySum(double one, double other) {
    double sum = one + other;
    double taken = sum - one;
    return (one - (sum - taken)) + (other - taken);
  }

  private static BigDecimal minus(double one, double other) {
    return new BigDecimal(one).subtract(new BigDecimal(other));
  }
}
