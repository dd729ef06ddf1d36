package org.geoquilt.expression.function.spatial.algorithm;

import java.math.BigDecimal;
import java.util.function.ToDoubleFunction;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;

/**
 * Exact summation over the members of a large collection. The sum is rounded once, as SQL's {@code
 * sum} is, so it is the same in whatever order and on however many nodes the parts are added up.
 */
public final class ExactTotal {
  /** Fewer are added one after the other, which gives the very digits that PostGIS does. */
  public static final int LEAST_MEMBERS = 64;

  /** These stand for an infinity and for NaN. No sum of doubles comes near either. */
  private static final BigDecimal INFINITE = BigDecimal.TEN.pow(400);

  private static final BigDecimal UNDEFINED = INFINITE.pow(2);

  private ExactTotal() {}

  /** Returns the measure of a point, line or polygon, or the sum of a collection's members. */
  public static double of(Geometry shape, ToDoubleFunction<Geometry> ofSimple) {
    if (!(shape instanceof GeometryCollection)) {
      return ofSimple.applyAsDouble(shape);
    }
    double[] terms = new double[shape.getNumGeometries()];
    double inTurn = 0;
    for (int member = 0; member < terms.length; member++) {
      terms[member] = of(shape.getGeometryN(member), ofSimple);
      inTurn += terms[member];
    }
    return terms.length < LEAST_MEMBERS ? inTurn : sum(terms);
  }

  /** Two doubles nearly always hold the sum. */
  public static double sum(double[] terms) {
    double high = 0;
    double low = 0;
    double lost = 0;
    for (double term : terms) {
      double error = roundingError(high, term, high + term);
      lost += Math.abs(roundingError(low, error, low + error));
      high += term;
      low += error;
    }
    if (lost == 0) {
      return high + low;
    }
    BigDecimal total = BigDecimal.ZERO;
    double notFinite = 0;
    for (double term : terms) {
      if (Double.isFinite(term)) {
        total = total.add(new BigDecimal(term));
      } else {
        notFinite += term;
      }
    }
    return notFinite == 0 ? total.doubleValue() : notFinite;
  }

  /** Exactly {@code a + b - sum}, where the sum is their rounded one; NaN if that overflowed. */
  public static double roundingError(double a, double b, double sum) {
    double partOfB = sum - a;
    return (a - (sum - partOfB)) + (b - partOfB);
  }

  /** Returns a measure as a term of a sum of numerics, which {@link #rounded} turns back. */
  public static BigDecimal term(double measure) {
    return Double.isFinite(measure)
        ? new BigDecimal(measure)
        : Double.isNaN(measure) ? UNDEFINED : measure > 0 ? INFINITE : INFINITE.negate();
  }

  public static double rounded(BigDecimal total) {
    return total.add(total).compareTo(UNDEFINED) > 0 ? Double.NaN : total.doubleValue();
  }
}
