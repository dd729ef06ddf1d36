package org.geoquilt.crs;

import static org.geoquilt.crs.CoordinateOperation.set;

/** Adds constants to longitude and latitude, as a change of the prime meridian does. */
record GeographicOffset(double east, double north) implements CoordinateOperation {

  static CoordinateOperation of(ProjParameters parameters) {
    return new GeographicOffset(
        parameters.number("dlon", 0) * Angles.ARC_SECOND,
        parameters.number("dlat", 0) * Angles.ARC_SECOND);
  }

  static CoordinateOperation rotation(double east) {
    return east == 0 ? ConcatenatedOperation.IDENTITY : new GeographicOffset(east, 0);
  }

  @Override
  public void forward(double[] point) {
    set(point, Angles.wrap(point[0] + east), point[1] + north);
  }

  @Override
  public void inverse(double[] point) {
    set(point, Angles.wrap(point[0] - east), point[1] - north);
  }
}
