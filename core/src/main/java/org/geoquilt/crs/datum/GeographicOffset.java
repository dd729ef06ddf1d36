package org.geoquilt.crs.datum;

import static org.geoquilt.crs.operation.CoordinateOperation.set;

import org.geoquilt.crs.operation.Angles;
import org.geoquilt.crs.operation.ConcatenatedOperation;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.ProjParameters;

/** Adds constants to longitude and latitude, as a change of the prime meridian does. */
public record GeographicOffset(double east, double north) implements CoordinateOperation {

  public static CoordinateOperation of(ProjParameters parameters) {
    return new GeographicOffset(
        parameters.number("dlon", 0) * Angles.ARC_SECOND,
        parameters.number("dlat", 0) * Angles.ARC_SECOND);
  }

  public static CoordinateOperation rotation(double east) {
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
