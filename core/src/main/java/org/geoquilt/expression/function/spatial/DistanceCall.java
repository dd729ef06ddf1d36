package org.geoquilt.expression.function.spatial;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.MeasurableShapes;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.ColumnValue;
import org.geoquilt.expression.eval.ConstantValue;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/**
 * A distance between columns, with late materialisation: {@link MeasurableShapes} give it from
 * their coordinates and indexes, and only the rows that they leave open become geometries.
 */
public final class DistanceCall extends Evaluator {
  private final DistanceFunction function;
  private final List<Evaluator> shapes;
  private final Evaluator ofGeometries;

  /** An argument that is a constant with a place; else null. */
  private final Geometry constant;

  private final boolean constantIsFirst;
  private final Supplier<IndexedShape> indexed;

  private DistanceCall(Expr.Call call, List<Evaluator> shapes, Evaluator ofGeometries) {
    this.shapes = shapes;
    this.ofGeometries = ofGeometries;
    function = DistanceFunction.of(call);
    constantIsFirst = call.arguments().getFirst() instanceof Expr.Constant;
    constant =
        call.arguments().get(constantIsFirst ? 0 : 1) instanceof Expr.Constant(Geometry shape, _)
                && !shape.isEmpty()
                && function.metric().suits(Box.of(shape))
            ? shape
            : null;
    indexed = Suppliers.memoize(() -> IndexedShape.of(constant, function.metric()));
  }

  /** The plain evaluator of a call, unless that is a distance between columns or constants. */
  public static Evaluator around(Expr.Call call, Evaluator plain) {
    DistanceFunction function = DistanceFunction.of(call);
    if (function == null) {
      return plain;
    }
    Evaluator first = unread(call.arguments().get(0));
    Evaluator second = unread(call.arguments().get(1));
    return first == null || second == null
        ? plain
        : new DistanceCall(call, List.of(first, second), plain);
  }

  private static Evaluator unread(Expr shape) {
    return switch (DistanceFunction.uncast(shape)) {
      case Expr.Input input -> new ColumnValue(input.index());
      case Expr.Constant constant -> new ConstantValue(constant);
      case Expr.Call _ -> null;
    };
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    Vector first = shapes.getFirst().evaluate(batch, rows);
    Vector second = shapes.getLast().evaluate(batch, rows);
    double[] distances = measure(first, second);
    distances = distances == null ? measure(second, first) : distances;
    distances = distances == null ? ofPoints(first, second) : distances;
    if (distances == null) {
      return ofGeometries.evaluate(batch, rows);
    }
    IntArrayList open = new IntArrayList();
    for (int i = 0; i < distances.length; i++) {
      distances[i] = function.valueOf(distances[i]);
      if (Double.isNaN(distances[i])) {
        open.add(i);
      }
    }
    return open.isEmpty()
        ? new DoubleVector(distances)
        : complete(distances, open.toIntArray(), batch, rows);
  }

  private double[] measure(Vector some, Vector others) {
    MeasurableShapes measurable = MeasurableShapes.behind(some);
    return measurable == null ? null : measurable.distancesTo(others, function.metric());
  }

  /** Between columns of points, or one and a constant. Null for any others. */
  private double[] ofPoints(Vector first, Vector second) {
    Metric metric = function.metric();
    PointColumn points = pointsOf(constantIsFirst ? second : first);
    PointColumn others =
        points == null || constant != null || constantIsFirst ? null : pointsOf(second);
    if (points == null
        || (constant == null && others == null)
        || points.srid() != (constant == null ? others.srid() : constant.getSRID())
        || (metric.isGeodesic() && !Geometries.canBeGeography(points.srid()))) {
      return null;
    }
    double[] distances = new double[first.size()];
    for (int row = 0; row < distances.length; row++) {
      distances[row] =
          constant == null
              ? between(points, row, others.x()[row], others.y()[row])
              : toConstant(points, row);
    }
    return distances;
  }

  /** Points that are objects already, as after a hash join, are worth copying into columns. */
  private static PointColumn pointsOf(Vector shapes) {
    Vector entries = shapes instanceof DictionaryVector(Vector few, _) ? few : shapes;
    return entries instanceof ObjectVector
            && shapes.size() > 0
            && shapes.get(0) instanceof Point point
        ? PointColumn.concat(List.of(shapes), point.getSRID())
        : PointColumn.of(shapes);
  }

  private double toConstant(PointColumn points, int row) {
    Metric metric = function.metric();
    if (constant instanceof Point point) {
      return between(points, row, point.getX(), point.getY());
    }
    return indexed.get() != null && metric.suits(points.x()[row], points.y()[row])
        ? indexed.get().distance(points.x()[row], points.y()[row], metric)
        : Double.NaN;
  }

  private double between(PointColumn points, int row, double x, double y) {
    Metric metric = function.metric();
    return metric.suits(points.x()[row], points.y()[row]) && metric.suits(x, y)
        ? metric.between(points.x()[row], points.y()[row], x, y)
        : Double.NaN;
  }

  private Vector complete(double[] distances, int[] open, Batch batch, int[] rows) {
    Vector rest = ofGeometries.evaluate(batch, rows == null ? open : RowNumbers.take(rows, open));
    boolean[] nulls = new boolean[distances.length];
    for (int i = 0; i < open.length; i++) {
      nulls[open[i]] = rest.isNull(i);
      distances[open[i]] = nulls[open[i]] ? 0 : (Double) rest.get(i);
    }
    return new DoubleVector(distances, nulls);
  }
}
