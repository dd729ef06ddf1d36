package org.geoquilt.data.vector;

import java.util.Arrays;
import org.geoquilt.data.type.Geometries;

/**
 * Points that a function made, or a node sent, as coordinates. They become geometries only if
 * somebody looks.
 */
public final class ComputedPoints extends LazyVector {
  private final PointColumn points;

  public ComputedPoints(PointColumn points) {
    this.points = points;
  }

  @Override
  public int size() {
    return points.x().length;
  }

  @Override
  public boolean isPoints() {
    return true;
  }

  @Override
  public DoubleVector ordinates(int axis) {
    return new DoubleVector(axis == 0 ? points.x() : points.y());
  }

  @Override
  public PointColumn asPoints() {
    return points;
  }

  @Override
  public Vector take(int[] rows) {
    DoubleVector x = ordinates(0).take(rows);
    return x.nulls() != null
        ? loaded().take(rows)
        : new ComputedPoints(
            new PointColumn(x.values(), ordinates(1).take(rows).values(), points.srid()));
  }

  /** One object for each run of equal points, which are long once points are snapped to a grid. */
  @Override
  protected Vector load() {
    double[] x = points.x();
    double[] y = points.y();
    Object[] runs = new Object[x.length];
    int[] ids = new int[x.length];
    int count = 0;
    for (int row = 0; row < ids.length; row++) {
      if (row == 0 || differ(x[row], x[row - 1]) || differ(y[row], y[row - 1])) {
        runs[count++] = Geometries.point(x[row], y[row], points.srid());
      }
      ids[row] = count - 1;
    }
    return count == ids.length
        ? new ObjectVector(runs)
        : new DictionaryVector(new ObjectVector(Arrays.copyOf(runs, count)), ids);
  }

  private static boolean differ(double one, double other) {
    return Double.doubleToRawLongBits(one) != Double.doubleToRawLongBits(other);
  }
}
