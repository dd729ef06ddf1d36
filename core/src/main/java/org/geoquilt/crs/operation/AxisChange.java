package org.geoquilt.crs.operation;

import static org.geoquilt.crs.operation.CoordinateOperation.set;

/** Other units or directions for X and Y: both are multiplied by a factor, and may trade places. */
public record AxisChange(double factor, boolean swapped) implements CoordinateOperation {
  public static CoordinateOperation scale(double factor) {
    return factor == 1 ? ConcatenatedOperation.IDENTITY : new AxisChange(factor, false);
  }

  public static CoordinateOperation order(ProjParameters parameters) {
    return switch (parameters.text("order", "")) {
      case "2,1" -> new AxisChange(1, true);
      case "-2,-1" -> new AxisChange(-1, true);
      default -> throw parameters.refusal("order");
    };
  }

  public static CoordinateOperation directions(ProjParameters parameters) {
    return switch (parameters.text("axis", "enu")) {
      case "enu" -> ConcatenatedOperation.IDENTITY;
      case "wsu" -> new AxisChange(-1, false);
      case "swu" -> new AxisChange(-1, true);
      default -> throw parameters.refusal("axis");
    };
  }

  @Override
  public void forward(double[] point) {
    set(point, point[swapped ? 1 : 0] * factor, point[swapped ? 0 : 1] * factor);
  }

  @Override
  public void inverse(double[] point) {
    set(point, point[swapped ? 1 : 0] / factor, point[swapped ? 0 : 1] / factor);
  }
}
