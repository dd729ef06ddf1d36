package org.geoquilt.expression.function;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;

/** Kernels for points that come, or can go, as columns of coordinates. */
public final class PointKernels {
  private PointKernels() {}

  /** For a call with points as its first argument, and constants as all the others. */
  public static Kernel.Factory of(BiFunction<PointColumn, Arguments, Vector> loop) {
    return call -> {
      Arguments constants = constantsFrom(1, call);
      return constants == null
          ? Kernel.NONE
          : arguments -> {
            PointColumn points = PointColumn.of(arguments[0]);
            return points == null ? null : loop.apply(points, constants);
          };
    };
  }

  /** For a function that moves each vertex, as in {@link Geometries#move}. */
  public static Kernel.Factory moving(Function<Arguments, Consumer<double[]>> movement) {
    return of((points, constants) -> move(points, points.srid(), movement.apply(constants)));
  }

  /** The consumer gets X, Y and a Z of zero. */
  public static Vector move(PointColumn points, int srid, Consumer<double[]> movement) {
    double[] x = new double[points.x().length];
    double[] y = new double[x.length];
    double[] vertex = new double[3];
    for (int row = 0; row < x.length; row++) {
      vertex[0] = points.x()[row];
      vertex[1] = points.y()[row];
      vertex[2] = 0;
      movement.accept(vertex);
      x[row] = vertex[0];
      y[row] = vertex[1];
    }
    return vector(x, y, srid);
  }

  /** For {@code ST_Point} and its like: two coordinates, and perhaps a constant SRID. */
  public static Kernel construct(Expr.Call call) {
    Arguments constants = constantsFrom(2, call);
    return constants == null
        ? Kernel.NONE
        : arguments ->
            arguments[0].flat() instanceof DoubleVector(double[] x, boolean[] noX)
                    && arguments[1].flat() instanceof DoubleVector(double[] y, boolean[] noY)
                    && noX == null
                    && noY == null
                ? vector(x, y, constants.integer(2, 0))
                : null;
  }

  /** As {@link Geometries#toGeography}, for points that are in range on WGS 84. */
  public static Vector toGeography(PointColumn points, Arguments unused) {
    return Geometries.geographySrid(points.srid()) == Geometries.WGS_84
            && isWithin(points.x(), 180)
            && isWithin(points.y(), 90)
        ? new ComputedPoints(new PointColumn(points.x(), points.y(), Geometries.WGS_84))
        : null;
  }

  /** Null unless all are finite, since other points are not plain. */
  public static Vector vector(double[] x, double[] y, long srid) {
    return isWithin(x, Double.MAX_VALUE) && isWithin(y, Double.MAX_VALUE)
        ? new ComputedPoints(new PointColumn(x, y, Geometries.factory(srid).getSRID()))
        : null;
  }

  private static boolean isWithin(double[] values, double limit) {
    boolean within = true;
    for (double value : values) {
      within &= Math.abs(value) <= limit;
    }
    return within;
  }

  /** The arguments from this one on, with nulls before; null unless each is a constant value. */
  private static Arguments constantsFrom(int first, Expr.Call call) {
    List<Expr> given = call.arguments();
    Object[] values = new Object[given.size()];
    Arrays.setAll(
        values, i -> i >= first && given.get(i) instanceof Expr.Constant it ? it.value() : null);
    return Arrays.asList(values).subList(first, values.length).contains(null)
        ? null
        : new Arguments(call.argumentTypes(), values);
  }
}
