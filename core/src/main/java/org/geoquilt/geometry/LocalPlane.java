package org.geoquilt.geometry;

import org.geoquilt.geometry.EdgeDistance.Verdict;

/**
 * A floating-point filter for one distance in one neighbourhood: a plane on which differences in x
 * are multiplied by a scale. On the globe it is an equirectangular projection, in which straight
 * edges stand for arcs, so it needs no trigonometry for a place or an edge.
 *
 * <p>Law: shapes that meet on this plane, or come closer than {@code near}, are within the distance
 * by the true metric. Those that do not meet and stay farther apart than {@code far} are not.
 */
record LocalPlane(double scale, double near, double far) {
  /** Where the scale of the latitudes varies more, too many places would be left in doubt. */
  private static final double MOST_DISTORTION = 1.05;

  /** The distance must be so many times the bulge, which then cannot make a near place seem far. */
  private static final double LEAST_BULGES = 20;

  /**
   * Returns null if no plane will do.
   *
   * @param around holds one place of each pair that is compared, and on the plane both
   * @param bulge at least the two shapes' {@link Geodesy#bulge}s added up
   */
  static LocalPlane of(Metric metric, double distance, Box around, double bulge) {
    double farthest = metric.greatestGap(distance) + 2 * bulge;
    Gauge gauge = Gauge.of(metric, around, farthest);
    double slack = bulge + gauge.error();
    double distortion = gauge.greatestScale() / gauge.leastScale();
    return metric.leastGap(distance) > LEAST_BULGES * slack
            && distortion < MOST_DISTORTION
            && metric.suits(gauge.widen(around, farthest + slack))
        ? new LocalPlane(
            gauge.greatestScale(),
            metric.leastGap(distance) - slack,
            (metric.greatestGap(distance) + slack) * distortion)
        : null;
  }

  /** The second shape is whole. Most near pairs show it by a vertex, so that is tried first. */
  Verdict compare(PreparedShape one, PreparedShape other) {
    if (one.holdsFirstVertexOf(other) || other.holdsFirstVertexOf(one)) {
      return Verdict.NEARER;
    }
    double gap = one.edgeTree().gap(other.edgeTree(), scale, near, 2 * far - near);
    if (gap < near || one.meets(other)) {
      return Verdict.NEARER;
    }
    return gap > far ? Verdict.FARTHER : Verdict.TOO_CLOSE_TO_CALL;
  }
}
