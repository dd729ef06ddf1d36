package org.geoquilt.crs.datum;

import static org.geoquilt.crs.operation.Angles.ARC_SECOND;

import java.util.Arrays;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.ProjParameters;

/**
 * Helmert's transformation of geocentric coordinates, for small angles: a turn and a scale about a
 * pivot, and a translation. With a pivot off the centre, it is Molodensky and Badekas's.
 */
public record Helmert(Triple translation, Triple rotation, double scale, Triple pivot)
    implements CoordinateOperation {
  record Triple(double x, double y, double z) {
    static Triple of(ProjParameters parameters, String prefix, double unit) {
      return new Triple(
          parameters.number(prefix + "x", 0) * unit,
          parameters.number(prefix + "y", 0) * unit,
          parameters.number(prefix + "z", 0) * unit);
    }
  }

  public static Helmert of(ProjParameters parameters) {
    boolean turnsFrame = parameters.text("convention", "").equals("coordinate_frame");
    return new Helmert(
        Triple.of(parameters, "", 1),
        Triple.of(parameters, "r", turnsFrame ? -ARC_SECOND : ARC_SECOND),
        1 + parameters.number("s", 0) * 1e-6,
        Triple.of(parameters, "p", 1));
  }

  /** From the three or seven numbers of {@code +towgs84}. */
  public static Helmert of(double[] numbers) {
    if (numbers.length != 3 && numbers.length != 7) {
      throw ProjParameters.invalid("towgs84 takes three or seven numbers");
    }
    double[] all = Arrays.copyOf(numbers, 7);
    return new Helmert(
        new Triple(all[0], all[1], all[2]),
        new Triple(all[3] * ARC_SECOND, all[4] * ARC_SECOND, all[5] * ARC_SECOND),
        1 + all[6] * 1e-6,
        new Triple(0, 0, 0));
  }

  @Override
  public void forward(double[] point) {
    turn(point, 1, scale);
    translate(point, 1);
  }

  @Override
  public void inverse(double[] point) {
    translate(point, -1);
    turn(point, -1, 1 / scale);
  }

  private void translate(double[] point, double sign) {
    point[0] += sign * translation.x;
    point[1] += sign * translation.y;
    point[2] += sign * translation.z;
  }

  private void turn(double[] point, double sign, double factor) {
    double x = point[0] - pivot.x;
    double y = point[1] - pivot.y;
    double z = point[2] - pivot.z;
    point[0] = pivot.x + factor * (x + sign * (rotation.y * z - rotation.z * y));
    point[1] = pivot.y + factor * (y + sign * (rotation.z * x - rotation.x * z));
    point[2] = pivot.z + factor * (z + sign * (rotation.x * y - rotation.y * x));
  }
}
