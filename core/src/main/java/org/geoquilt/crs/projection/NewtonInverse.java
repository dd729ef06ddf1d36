package org.geoquilt.crs.projection;

import static org.geoquilt.crs.operation.CoordinateOperation.fail;
import static org.geoquilt.crs.operation.CoordinateOperation.set;

import java.util.function.DoubleUnaryOperator;
import org.geoquilt.crs.operation.CoordinateOperation;

/** Inverts a projection by Newton's method, with finite differences for its derivatives. */
final class NewtonInverse {
  private static final int MAX_ROUNDS = 30;
  private static final double DIFFERENCE = 1e-7;
  private static final double CLOSE_ENOUGH = 1e-13;

  /** Far from their central meridian, the projections that need this fold over. */
  private static final double MAX_GUESS = 0.8;

  private static final int MAX_SCALAR_ROUNDS = 100;

  private NewtonInverse() {}

  /** Replaces a projected point by its longitude and latitude, from a guess; or fails it. */
  static void solve(
      CoordinateOperation projection, double[] point, double longitude, double latitude) {
    double x = point[0];
    double y = point[1];
    boolean near = Math.abs(longitude) < MAX_GUESS;
    for (int round = 0; near && round < MAX_ROUNDS; round++) {
      if (!(Math.abs(longitude) < Math.PI / 2 && Math.abs(latitude) <= Math.PI / 2)) {
        break;
      }
      project(projection, point, longitude, latitude);
      double missX = point[0] - x;
      double missY = point[1] - y;
      if (Math.abs(missX) + Math.abs(missY) < CLOSE_ENOUGH) {
        set(point, longitude, latitude);
        return;
      }
      project(projection, point, longitude + DIFFERENCE, latitude);
      double eastX = point[0] - x - missX;
      double eastY = point[1] - y - missY;
      project(projection, point, longitude, latitude + DIFFERENCE);
      double northX = point[0] - x - missX;
      double northY = point[1] - y - missY;
      double factor = DIFFERENCE / (eastX * northY - northX * eastY);
      longitude -= factor * (missX * northY - missY * northX);
      latitude -= factor * (missY * eastX - missX * eastY);
    }
    fail(point);
  }

  private static void project(
      CoordinateOperation projection, double[] point, double longitude, double latitude) {
    set(point, longitude, latitude);
    projection.forward(point);
  }

  /** Where a function has a value, by Newton's method. */
  static double root(
      DoubleUnaryOperator function, DoubleUnaryOperator derivative, double value, double guess) {
    for (int round = 0; round < MAX_SCALAR_ROUNDS; round++) {
      double correction = (function.applyAsDouble(guess) - value) / derivative.applyAsDouble(guess);
      guess -= correction;
      if (!(Math.abs(correction) > 1e-9)) {
        break;
      }
    }
    return guess;
  }
}
