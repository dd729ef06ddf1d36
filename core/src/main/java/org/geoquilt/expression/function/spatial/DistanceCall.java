package org.geoquilt.expression.function.spatial;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.MeasurableShapes;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.ColumnValue;
import org.geoquilt.expression.eval.ConstantValue;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;

/**
 * A distance between columns, with late materialisation: {@link MeasurableShapes} give it from
 * their coordinates and indexes, and only the rows that they leave open become geometries.
 */
public final class DistanceCall extends Evaluator {
  private final DistanceFunction function;
  private final List<Evaluator> shapes;
  private final Evaluator ofGeometries;

  private DistanceCall(DistanceFunction function, List<Evaluator> shapes, Evaluator ofGeometries) {
    this.function = function;
    this.shapes = shapes;
    this.ofGeometries = ofGeometries;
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
        : new DistanceCall(function, List.of(first, second), plain);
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
