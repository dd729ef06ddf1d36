package org.geoquilt.geometry;

import java.math.BigDecimal;
import java.math.MathContext;
import org.locationtech.jts.geom.Coordinate;

/**
 * A vertex, or the crossing of two edges in homogeneous coordinates, compared without error:
 * doubles decide where they can. Points sort by x and then by y, which is also their order along
 * any line.
 */
final class ExactPoint implements Comparable<ExactPoint> {
  /** Several times the rounding error of a determinant, relative to its two products. */
  private static final double ERROR = 0x1p-50;

  /** The nearest doubles. Rounding keeps the order, so only ties need the exact values. */
  private final double[] rounded;

  /** X, y, and the positive number that they are to be divided by; null for a vertex. */
  private final BigDecimal[] homogeneous;

  ExactPoint(Coordinate vertex) {
    rounded = new double[] {vertex.x, vertex.y};
    homogeneous = null;
  }

  private ExactPoint(BigDecimal x, BigDecimal y, BigDecimal divisor) {
    rounded = new double[] {quotient(x, divisor), quotient(y, divisor)};
    homogeneous = new BigDecimal[] {x, y, divisor};
  }

  /** Where the edge from a to b crosses that from c to d, in the middle of both. */
  static ExactPoint crossing(Coordinate a, Coordinate b, Coordinate c, Coordinate d) {
    BigDecimal ofA = determinant(c, d, b).abs();
    BigDecimal ofB = determinant(c, d, a).abs();
    return new ExactPoint(
        ofA.multiply(new BigDecimal(a.x)).add(ofB.multiply(new BigDecimal(b.x))),
        ofA.multiply(new BigDecimal(a.y)).add(ofB.multiply(new BigDecimal(b.y))),
        ofA.add(ofB));
  }

  /** 1 if the point is left of the line from a to b, -1 if it is right of it, and 0 if on it. */
  static int side(Coordinate a, Coordinate b, Coordinate point) {
    double left = (b.x - a.x) * (point.y - a.y);
    double right = (b.y - a.y) * (point.x - a.x);
    if (Math.abs(left - right) > ERROR * (Math.abs(left) + Math.abs(right)) + Double.MIN_NORMAL) {
      return left > right ? 1 : -1;
    }
    return point.equals2D(a) || point.equals2D(b) ? 0 : determinant(a, b, point).signum();
  }

  private static BigDecimal determinant(Coordinate a, Coordinate b, Coordinate point) {
    return difference(b.x, a.x)
        .multiply(difference(point.y, a.y))
        .subtract(difference(b.y, a.y).multiply(difference(point.x, a.x)));
  }

  private static BigDecimal difference(double one, double other) {
    return new BigDecimal(one).subtract(new BigDecimal(other));
  }

  private static double quotient(BigDecimal dividend, BigDecimal divisor) {
    return dividend.divide(divisor, MathContext.DECIMAL128).doubleValue();
  }

  @Override
  public int compareTo(ExactPoint other) {
    int byX = compare(other, 0);
    return byX != 0 ? byX : compare(other, 1);
  }

  private int compare(ExactPoint other, int axis) {
    if (rounded[axis] != other.rounded[axis]) {
      return rounded[axis] < other.rounded[axis] ? -1 : 1;
    }
    return homogeneous == null && other.homogeneous == null
        ? 0
        : dividend(axis)
            .multiply(other.divisor())
            .compareTo(other.dividend(axis).multiply(divisor()));
  }

  private BigDecimal dividend(int axis) {
    return homogeneous == null ? new BigDecimal(rounded[axis]) : homogeneous[axis];
  }

  private BigDecimal divisor() {
    return homogeneous == null ? BigDecimal.ONE : homogeneous[2];
  }
}
