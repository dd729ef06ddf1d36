package org.geoquilt.expression.function;

import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.runtime.HeapGuard;

/**
 * Row-at-a-time evaluation: calls a function on the boxed arguments of each row, and turns Java's
 * exceptions into SQL's errors.
 */
public final class BoxedCall extends Evaluator {
  /** A function's work for one row. */
  public interface Body {
    /** The boxed result or null. A Boolean or an Integer will do for a type held in a long. */
    Object apply(Arguments row);
  }

  private final Expr.Call call;
  private final Evaluator[] arguments;
  private final Body body;
  private final Kernel kernel;
  private final boolean strict;
  private final Arguments row;

  private BoxedCall(
      Expr.Call call, List<Evaluator> arguments, Body body, Kernel kernel, boolean strict) {
    this.kernel = kernel;
    this.call = call;
    this.arguments = arguments.toArray(Evaluator[]::new);
    this.body = body;
    this.strict = strict;
    this.row = new Arguments(call.argumentTypes(), new Object[arguments.size()]);
  }

  /** The result is NULL, without a call, if any argument is. */
  public static Evaluator strict(Expr.Call call, List<Evaluator> arguments, Body body) {
    return strict(call, arguments, body, Kernel.NONE);
  }

  /** The same, but each batch is offered to a kernel first. */
  public static Evaluator strict(
      Expr.Call call, List<Evaluator> arguments, Body body, Kernel kernel) {
    return new BoxedCall(call, arguments, body, kernel, true);
  }

  public static Evaluator total(Expr.Call call, List<Evaluator> arguments, Body body) {
    return new BoxedCall(call, arguments, body, Kernel.NONE, false);
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    Vector[] columns = new Vector[arguments.length];
    Arrays.setAll(columns, i -> arguments[i].evaluate(batch, rows));
    Vector whole = count(batch, rows) == 0 ? null : kernel.apply(columns);
    if (whole != null) {
      return whole;
    } else if (columns.length > 0
        && columns[0] instanceof ComputedPoints points
        && points.loaded() instanceof DictionaryVector(Vector runs, int[] ids)
        && dependsOnFirstArgumentAlone()) {
      // Points that were snapped to a grid come in long runs.
      columns[0] = runs;
      return new DictionaryVector(rowByRow(columns, runs.size()), ids);
    }
    return rowByRow(columns, count(batch, rows));
  }

  private boolean dependsOnFirstArgumentAlone() {
    // The only volatile function of a shape makes a shape.
    return !call.type().isSpatial()
        && call.arguments().stream().skip(1).allMatch(Expr.Constant.class::isInstance);
  }

  private Vector rowByRow(Vector[] columns, int count) {
    Object[] results = new Object[count];
    boolean makesObjects = call.type().storage() == Type.Storage.OBJECT;
    HeapGuard guard = new HeapGuard();
    try {
      for (int i = 0; i < results.length; i++) {
        results[i] = load(columns, i) ? box(body.apply(row)) : null;
        if (makesObjects) {
          guard.took(HeapSize.ofValue(results[i]));
        }
      }
    } catch (ArithmeticException e) {
      throw Numerics.outOfRange(call.type());
    } catch (DateTimeException e) {
      throw new SqlException(
          SqlState.DATETIME_OVERFLOW, "date/time field value out of range", e.getMessage(), e);
    } catch (RuntimeException | StackOverflowError e) {
      // The row that failed is still loaded.
      if (GeometryErrors.isFromLibrary(e) && !row.shapes().isEmpty()) {
        throw GeometryErrors.explain(call.function(), row.shapes(), e);
      }
      if (e instanceof IllegalArgumentException) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, call.function() + ": " + e.getMessage(), null, e);
      }
      throw e;
    }
    if (makesObjects) {
      guard.handOver();
    }
    return Vector.of(call.type(), results);
  }

  /** Whether the body is to be called. */
  private boolean load(Vector[] columns, int index) {
    Object[] values = row.values();
    for (int i = 0; i < columns.length; i++) {
      values[i] = columns[i].get(index);
      if (strict && values[i] == null) {
        return false;
      }
    }
    return true;
  }

  private static Object box(Object result) {
    if (result instanceof Boolean truth) {
      return truth ? 1L : 0L;
    }
    return result instanceof Integer number ? (Object) number.longValue() : result;
  }
}
