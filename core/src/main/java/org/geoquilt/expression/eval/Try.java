package org.geoquilt.expression.eval;

import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;

/**
 * Trino's {@code TRY}: gives for each row either its operand's value or the error that it raises,
 * as a text. A batch that fails is evaluated again row by row.
 */
public final class Try extends Evaluator {
  public static final String VALUE = "try";
  public static final String ERROR = "error_of";
  private static final String DATA_EXCEPTIONS = "22";

  private final Evaluator operand;
  private final Type type;
  private final boolean givesErrors;

  public Try(Expr.Call call, Evaluator operand) {
    this.operand = operand;
    type = call.type();
    givesErrors = call.function().equals(ERROR);
  }

  public static boolean catches(SqlState state) {
    return state.code().startsWith(DATA_EXCEPTIONS)
        || state == SqlState.CARDINALITY_VIOLATION
        || state == SqlState.FEATURE_NOT_SUPPORTED;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    int count = count(batch, rows);
    try {
      Vector values = operand.evaluate(batch, rows);
      return givesErrors ? Vector.constant(type, null, count) : values;
    } catch (SqlException failure) {
      if (!catches(failure.state())) {
        throw failure;
      } else if (count == 1) {
        return Vector.constant(
            type, givesErrors ? failure.state() + " " + failure.getMessage() : null, 1);
      }
    }
    Object[] results = new Object[count];
    for (int i = 0; i < count; i++) {
      results[i] = evaluate(batch.take(new int[] {rows == null ? i : rows[i]})).get(0);
    }
    return Vector.of(type, results);
  }
}
