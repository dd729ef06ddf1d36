package org.geoquilt.data.vector;

import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.geom.GeometryFactory;

/** Lines of two vertices, as their ends. They become geometries only if somebody looks. */
public final class ComputedLines extends LazyVector {
  private final PointColumn starts;
  private final PointColumn ends;

  private ComputedLines(PointColumn starts, PointColumn ends) {
    this.starts = starts;
    this.ends = ends;
  }

  /** Null unless both are columns of plain points with the same SRID. */
  public static Vector between(Vector from, Vector to) {
    PointColumn starts = PointColumn.of(from);
    PointColumn ends = starts == null ? null : PointColumn.of(to);
    return ends == null || starts.srid() != ends.srid() ? null : new ComputedLines(starts, ends);
  }

  /** On the plane. */
  public DoubleVector lengths() {
    double[] lengths = new double[size()];
    for (int row = 0; row < lengths.length; row++) {
      double across = ends.x()[row] - starts.x()[row];
      double up = ends.y()[row] - starts.y()[row];
      lengths[row] = Math.hypot(across, up);
    }
    return new DoubleVector(lengths);
  }

  @Override
  public int size() {
    return starts.x().length;
  }

  @Override
  public Vector take(int[] rows) {
    Vector taken =
        between(new ComputedPoints(starts).take(rows), new ComputedPoints(ends).take(rows));
    return taken == null ? loaded().take(rows) : taken;
  }

  @Override
  protected Vector load() {
    GeometryFactory factory = Geometries.factory(starts.srid());
    Object[] lines = new Object[size()];
    for (int row = 0; row < lines.length; row++) {
      lines[row] =
          factory.createLineString(
              Dimensions.XY.vertices(
                  starts.x()[row], starts.y()[row], ends.x()[row], ends.y()[row]));
    }
    return new ObjectVector(lines);
  }
}
