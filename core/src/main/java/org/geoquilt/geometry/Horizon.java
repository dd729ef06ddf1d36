package org.geoquilt.geometry;

/**
 * The pruning bound of a branch-and-bound search: a place, and a gap around it beyond which nothing
 * is wanted. Whoever receives what is found draws the limit in. Gaps are a {@link Metric}'s.
 */
public final class Horizon {
  public final double x;
  public final double y;
  public double limit = Double.POSITIVE_INFINITY;
  private final boolean onGlobe;
  private final double cosine;

  /** For a place that the metric {@link Metric#suits}. */
  public Horizon(Metric metric, double x, double y) {
    this.x = x;
    this.y = y;
    onGlobe = metric.isGeodesic();
    cosine = onGlobe ? Math.cos(Math.toRadians(y)) : 1;
  }

  /** To another such place, within {@link Metric#error}. */
  public double gapTo(double otherX, double otherY) {
    double across = otherX - x;
    double up = otherY - y;
    return onGlobe
        ? arc(
            Math.sin(Math.toRadians(across / 2)),
            Math.sin(Math.toRadians(up / 2)),
            Math.cos(Math.toRadians(otherY)))
        : Math.sqrt(across * across + up * up);
  }

  public double leastGapTo(Box box) {
    return leastGapTo(box.minX(), box.minY(), box.maxX(), box.maxY());
  }

  /** No more than the gap to any place in a box, but for rounding. NaN if that is empty. */
  public double leastGapTo(double minX, double minY, double maxX, double maxY) {
    if (!(minX <= maxX)) {
      return Double.NaN;
    }
    double across = Box.outside(x, minX, maxX);
    double up = Box.outside(y, minY, maxY);
    if (!onGlobe) {
      return Math.sqrt(across * across + up * up);
    }
    across = Math.max(0, Math.min(across, 360 - (Math.max(maxX, x) - Math.min(minX, x))));
    double fromPole = Math.max(0, 90 - Math.max(-minY, maxY));
    return arc(sineAtMost(across / 2), sineAtMost(Math.min(90, up / 2)), sineAtMost(fromPole));
  }

  /** The haversine formula, from the sines of half the differences. */
  private double arc(double across, double up, double otherCosine) {
    double sine = Math.sqrt(up * up + cosine * otherCosine * across * across);
    return 2
        * Math.toDegrees(
            sine < 0.01 ? sine + sine * sine * sine / 6 : Math.asin(Math.min(1, sine)));
  }

  /** Four terms of the series, for up to 90 degrees. */
  private static double sineAtMost(double degrees) {
    double angle = Math.toRadians(degrees);
    double square = angle * angle;
    return angle * (1 - square * (1.0 / 6 - square * (1.0 / 120 - square * (1.0 / 5040))));
  }
}
