package org.geoquilt.bench.atlas;

import java.util.List;

/** A SplitMix64 sequence. It is spelled out here so that no JDK release can change the data. */
final class SplitMix64 {
  private long state;

  SplitMix64(long seed) {
    state = seed;
    state = next();
  }

  long next() {
    state += 0x9E3779B97F4A7C15L;
    long mixed = (state ^ (state >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  /** From 0 up to, and without, 1. */
  double unit() {
    return (next() >>> 11) * 0x1p-53;
  }

  double between(double low, double high) {
    return low + (high - low) * unit();
  }

  long below(long bound) {
    return (long) (unit() * bound);
  }

  String oneOf(List<String> choices) {
    return choices.get((int) below(choices.size()));
  }

  /** 1 to most, rank k about 1/k as likely as rank 1. */
  long zipf(int most) {
    double exponent = unit();
    double rank = Math.pow(most + 1, exponent);
    // Math.pow is faster, but its last bit depends on the machine. That matters only near a whole
    // rank.
    boolean isNearWhole = Math.abs(rank - Math.rint(rank)) < 1e-9;
    return (long) (isNearWhole ? StrictMath.pow(most + 1, exponent) : rank);
  }

  double logNormal(double median, double sigma) {
    double normal =
        Math.sqrt(-2 * StrictMath.log(1 - unit())) * StrictMath.cos(2 * Math.PI * unit());
    return median * StrictMath.exp(sigma * normal);
  }
}
