package org.geoquilt.crs.operation;

import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.sin;

/**
 * The function x + Σ c<sub>k</sub> sin 2kx, by Clenshaw summation. Row k of each table gives
 * c<sub>k</sub> as a polynomial that begins with the k-th power. The tables are Karney's ("On
 * auxiliary latitudes", 2023; "Transverse Mercator with an accuracy of a few nanometers", 2011), in
 * the third flattening, except the authalic one, which is Snyder's, in the squared eccentricity.
 */
public final class SineSeries {
  static final double[][] TO_CONFORMAL = {
    {-2, 2 / 3., 4 / 3., -82 / 45., 32 / 45., 4642 / 4725.},
    {5 / 3., -16 / 15., -13 / 9., 904 / 315., -1522 / 945.},
    {-26 / 15., 34 / 21., 8 / 5., -12686 / 2835.},
    {1237 / 630., -12 / 5., -24832 / 14175.},
    {-734 / 315., 109598 / 31185.},
    {444337 / 155925.}
  };
  static final double[][] FROM_CONFORMAL = {
    {2, -2 / 3., -2, 116 / 45., 26 / 45., -2854 / 675.},
    {7 / 3., -8 / 5., -227 / 45., 2704 / 315., 2323 / 945.},
    {56 / 15., -136 / 35., -1262 / 105., 73814 / 2835.},
    {4279 / 630., -332 / 35., -399572 / 14175.},
    {4174 / 315., -144838 / 6237.},
    {601676 / 22275.}
  };
  static final double[][] TO_RECTIFYING = {
    {-3 / 2., 0, 9 / 16.}, {15 / 16., 0, -15 / 32.}, {-35 / 48.}, {315 / 512.}
  };
  static final double[][] FROM_RECTIFYING = {
    {3 / 2., 0, -27 / 32.}, {21 / 16., 0, -55 / 32.}, {151 / 96.}, {1097 / 512.}
  };
  private static final double[][] CONFORMAL_TO_RECTIFYING = {
    {1 / 2., -2 / 3., 5 / 16., 41 / 180., -127 / 288., 7891 / 37800.},
    {13 / 48., -3 / 5., 557 / 1440., 281 / 630., -1983433 / 1935360.},
    {61 / 240., -103 / 140., 15061 / 26880., 167603 / 181440.},
    {49561 / 161280., -179 / 168., 6601661 / 7257600.},
    {34729 / 80640., -3418889 / 1995840.},
    {212378941 / 319334400.}
  };
  private static final double[][] RECTIFYING_TO_CONFORMAL = {
    {-1 / 2., 2 / 3., -37 / 96., 1 / 360., 81 / 512., -96199 / 604800.},
    {-1 / 48., -1 / 15., 437 / 1440., -46 / 105., 1118711 / 3870720.},
    {-17 / 480., 37 / 840., 209 / 4480., -5569 / 90720.},
    {-4397 / 161280., 11 / 504., 830251 / 7257600.},
    {-4583 / 161280., 108847 / 3991680.},
    {-20648693 / 638668800.}
  };
  static final double[][] FROM_AUTHALIC = {
    {1 / 3., 31 / 180., 517 / 5040.}, {23 / 360., 251 / 3780.}, {761 / 45360.}
  };

  private final double[] coefficients;

  private SineSeries(double[] coefficients) {
    this.coefficients = coefficients;
  }

  static SineSeries of(double[][] table, double parameter) {
    double[] coefficients = new double[parameter == 0 ? 0 : table.length];
    double power = 1;
    for (int k = 0; k < coefficients.length; k++) {
      power *= parameter;
      coefficients[k] = power * polynomial(table[k], parameter);
    }
    return new SineSeries(coefficients);
  }

  public static SineSeries conformalToRectifying(double n) {
    return of(CONFORMAL_TO_RECTIFYING, n);
  }

  public static SineSeries rectifyingToConformal(double n) {
    return of(RECTIFYING_TO_CONFORMAL, n);
  }

  /** By Horner's rule; the constant term comes first. */
  public static double polynomial(double[] coefficients, double x) {
    double sum = 0;
    for (int i = coefficients.length - 1; i >= 0; i--) {
      sum = sum * x + coefficients[i];
    }
    return sum;
  }

  public double apply(double x) {
    if (coefficients.length == 0) {
      return x;
    }
    double factor = 2 * cos(2 * x);
    double sum = 0;
    double previous = 0;
    for (int k = coefficients.length - 1; k >= 0; k--) {
      double next = factor * sum - previous + coefficients[k];
      previous = sum;
      sum = next;
    }
    return x + sum * sin(2 * x);
  }

  /** Of the complex number {@code point[1] + i point[0]}, in place. */
  public void applyComplex(double[] point) {
    double sine = sin(2 * point[1]);
    double cosine = cos(2 * point[1]);
    double growth = exp(2 * point[0]);
    double sinh = (growth - 1 / growth) / 2;
    double cosh = (growth + 1 / growth) / 2;
    double factorReal = 2 * cosine * cosh;
    double factorImaginary = -2 * sine * sinh;
    double real = 0;
    double imaginary = 0;
    double previousReal = 0;
    double previousImaginary = 0;
    for (int k = coefficients.length - 1; k >= 0; k--) {
      double nextReal =
          factorReal * real - factorImaginary * imaginary - previousReal + coefficients[k];
      double nextImaginary = factorReal * imaginary + factorImaginary * real - previousImaginary;
      previousReal = real;
      previousImaginary = imaginary;
      real = nextReal;
      imaginary = nextImaginary;
    }
    point[1] += sine * cosh * real - cosine * sinh * imaginary;
    point[0] += sine * cosh * imaginary + cosine * sinh * real;
  }
}
