package org.geoquilt.geometry;

import java.math.BigInteger;

/** A rational number with a positive denominator. It is not reduced, so only its order counts. */
record Fraction(BigInteger top, BigInteger bottom) implements Comparable<Fraction> {
  static Fraction of(double value) {
    if (value == 0) {
      return new Fraction(BigInteger.ZERO, BigInteger.ONE);
    }
    int exponent = Math.getExponent(value) - 52;
    long digits = (long) Math.scalb(value, -exponent);
    int zeros = Long.numberOfTrailingZeros(digits);
    return new Fraction(
        BigInteger.valueOf(digits >> zeros).shiftLeft(Math.max(0, exponent + zeros)),
        BigInteger.ONE.shiftLeft(Math.max(0, -exponent - zeros)));
  }

  Fraction plus(Fraction other) {
    return new Fraction(
        top.multiply(other.bottom).add(other.top.multiply(bottom)), bottom.multiply(other.bottom));
  }

  Fraction minus(Fraction other) {
    return plus(new Fraction(other.top.negate(), other.bottom));
  }

  Fraction times(Fraction other) {
    return new Fraction(top.multiply(other.top), bottom.multiply(other.bottom));
  }

  Fraction over(Fraction other) {
    BigInteger signed = other.top.signum() < 0 ? other.bottom.negate() : other.bottom;
    return times(new Fraction(signed, other.top.abs()));
  }

  boolean isBetween(Fraction low, Fraction high) {
    return compareTo(low) >= 0 && compareTo(high) <= 0;
  }

  /** The double nearest to its square root. A last bit stands for all the digits that follow. */
  double root() {
    int shift = 64 - (top.bitLength() - bottom.bitLength()) / 2;
    BigInteger dividend = top.shiftLeft(Math.max(0, 2 * shift));
    BigInteger divisor = bottom.shiftLeft(Math.max(0, -2 * shift));
    BigInteger root = dividend.divide(divisor).sqrt();
    boolean isExact = root.pow(2).multiply(divisor).equals(dividend);
    return Math.scalb((isExact ? root : root.setBit(0)).doubleValue(), -shift);
  }

  @Override
  public int compareTo(Fraction other) {
    return top.multiply(other.bottom).compareTo(other.top.multiply(bottom));
  }
}
