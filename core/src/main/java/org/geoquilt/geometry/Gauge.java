package org.geoquilt.geometry;

/**
 * A floating-point filter for one neighbourhood: bounds a {@link Metric}'s gaps by plain arithmetic
 * on coordinates. On the globe it is an equirectangular projection, with the least and the greatest
 * scale of the latitudes around.
 *
 * <p>Laws, for a place in the box that it was made for and any other: if their gap is at most the
 * {@code farthest} that it was made for, {@link #least} is no more than the gap; and if {@link
 * #most} is at most that, it is no less than the gap.
 *
 * @param period after which x repeats; infinite on the plane
 * @param error more than the rounding error of any such gap, which callers must allow for
 */
public record Gauge(double leastScale, double greatestScale, double period, double error) {
  public static Gauge of(Metric metric, Box around, double farthest) {
    double error = metric.error(farthest, around);
    if (!metric.isGeodesic()) {
      return new Gauge(1, 1, Double.POSITIVE_INFINITY, error);
    }
    double south = around.minY() - farthest - error;
    double north = around.maxY() + farthest + error;
    double highest = Math.max(-south, north);
    double lowest = Math.max(0, Math.max(south, -north));
    return new Gauge(
        highest < 90 ? Math.cos(Math.toRadians(highest)) : 0,
        Math.cos(Math.toRadians(lowest)),
        360,
        error);
  }

  /** For two places whose coordinates differ by so much. */
  public double least(double acrossX, double acrossY) {
    double x = shorterWay(acrossX) * leastScale;
    return Math.sqrt(x * x + acrossY * acrossY);
  }

  public double most(double acrossX, double acrossY) {
    double x = shorterWay(acrossX) * greatestScale;
    return Math.sqrt(x * x + acrossY * acrossY);
  }

  private double shorterWay(double acrossX) {
    double direct = Math.abs(acrossX);
    return direct <= period / 2 ? direct : Math.abs(period - direct);
  }

  /** For any place of the one box and any of the other. Neither is empty. */
  public double least(Box one, Box other) {
    double direct = Math.max(one.minX() - other.maxX(), other.minX() - one.maxX());
    double width = Math.max(one.maxX(), other.maxX()) - Math.min(one.minX(), other.minX());
    double x = direct <= 0 ? 0 : Math.max(0, Math.min(direct, period - width)) * leastScale;
    double y = Math.max(0, Math.max(one.minY() - other.maxY(), other.minY() - one.maxY()));
    return Math.sqrt(x * x + y * y);
  }

  /** Holds the neighbourhood's places within a gap of the box. If it wraps it is a whole band. */
  public Box widen(Box box, double gap) {
    Box wide = box.widen(leastScale == 0 ? period : gap / leastScale, gap);
    return period < Double.POSITIVE_INFINITY
            && (wide.minX() <= -period / 2 || wide.maxX() >= period / 2)
        ? new Box(-period, wide.minY(), period, wide.maxY())
        : wide;
  }
}
