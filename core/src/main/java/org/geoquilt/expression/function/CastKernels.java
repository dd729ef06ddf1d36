package org.geoquilt.expression.function;

import org.geoquilt.data.type.Numerics;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;

/** Kernels for the casts that grids and measures are written with. */
public final class CastKernels {
  private CastKernels() {}

  public static Kernel of(Expr.Call cast) {
    Type from = cast.arguments().getFirst().type();
    Type to = cast.type();
    if (from.isInteger() && to == Type.DOUBLE) {
      return arguments -> toDoubles((LongVector) arguments[0].flat());
    } else if (from == Type.DOUBLE && to.isInteger()) {
      return arguments -> toIntegers((DoubleVector) arguments[0].flat(), to);
    } else if (from.isInteger() && to == Type.NUMERIC) {
      return arguments -> new DecimalVector((LongVector) arguments[0].flat(), 0);
    } else if (from == Type.NUMERIC && to == Type.DOUBLE) {
      return DecimalKernels::toDoubles;
    } else if (from == Type.GEOMETRY && to == Type.GEOGRAPHY) {
      return PointKernels.of(PointKernels::toGeography).of(cast);
    }
    return Kernel.NONE;
  }

  private static Vector toDoubles(LongVector integers) {
    double[] values = new double[integers.size()];
    for (int row = 0; row < values.length; row++) {
      values[row] = (double) integers.values()[row];
    }
    return new DoubleVector(values, integers.nulls());
  }

  private static Vector toIntegers(DoubleVector numbers, Type type) {
    long[] values = new long[numbers.size()];
    for (int row = 0; row < values.length; row++) {
      values[row] = numbers.isNull(row) ? 0 : Numerics.rounded(type, numbers.values()[row]);
    }
    return new LongVector(values, numbers.nulls());
  }
}
