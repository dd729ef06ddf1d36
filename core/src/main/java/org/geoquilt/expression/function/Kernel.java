package org.geoquilt.expression.function;

import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;

/**
 * A vectorised kernel: a function's loop over whole columns, for the batches that suit it. It gives
 * just what the function's {@link BoxedCall.Body} would, and leaves all other batches to that.
 */
public interface Kernel {
  Kernel NONE = _ -> null;

  /** The results for columns of at least one row; null to decline. */
  Vector apply(Vector[] arguments);

  /** Makes a kernel for one evaluator. */
  interface Factory {
    Kernel of(Expr.Call call);
  }
}
