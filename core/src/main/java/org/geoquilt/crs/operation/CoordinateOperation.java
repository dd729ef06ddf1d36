package org.geoquilt.crs.operation;

/**
 * One step of a pipeline. It moves a point, {@code {x, y, z}}, in place. Angles are radians,
 * longitude first. A point outside the step's domain is left with an X or Y that is not finite.
 */
public interface CoordinateOperation {
  void forward(double[] point);

  void inverse(double[] point);

  default CoordinateOperation inverted() {
    return new Inverted(this);
  }

  static void set(double[] point, double x, double y) {
    point[0] = x;
    point[1] = y;
  }

  static void fail(double[] point) {
    set(point, Double.NaN, Double.NaN);
  }

  static boolean failed(double[] point) {
    return !Double.isFinite(point[0]) || !Double.isFinite(point[1]);
  }

  /** A step run backwards. */
  record Inverted(CoordinateOperation step) implements CoordinateOperation {
    @Override
    public void forward(double[] point) {
      step.inverse(point);
    }

    @Override
    public void inverse(double[] point) {
      step.forward(point);
    }

    @Override
    public CoordinateOperation inverted() {
      return step;
    }
  }
}
