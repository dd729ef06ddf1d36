package org.geoquilt.expression;

import com.google.common.base.Enums;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.runtime.Checkpoint;

/**
 * Errors as values, after Trino's {@code TRY}. A plan that evaluates an expression for more rows
 * than the query asks about keeps each row's error, and raises it only if that row proves to count.
 */
public final class DeferredErrors extends Evaluator {
  static final String VALUE = "try";
  static final String ERROR = "error_of";
  private static final String RAISE = "raise_error";
  private static final String DATA_EXCEPTIONS = "22";

  private final Evaluator operand;
  private final Type type;
  private final boolean givesErrors;

  DeferredErrors(Expr.Call call, Evaluator operand) {
    this.operand = operand;
    type = call.type();
    givesErrors = call.function().equals(ERROR);
  }

  /** NULL where the expression fails. */
  public static Expr valueOf(Expr expression) {
    return new Expr.Call(VALUE, List.of(expression), expression.type());
  }

  /** A text, which is NULL where the expression does not fail. */
  public static Expr errorOf(Expr expression) {
    return new Expr.Call(ERROR, List.of(expression), Type.TEXT);
  }

  /** The value; but if there is an error, that is raised. */
  public static Expr unless(Expr error, Expr value) {
    return Functions.call("case", Functions.call("is_null", Functions.call(RAISE, error)), value);
  }

  public static void defineIn(FunctionRegistry library) {
    library
        .define(RAISE, Type.TEXT)
        .returns(
            Type.BOOLEAN,
            row -> {
              throw parse((String) row.get(0));
            });
  }

  private static SqlException parse(String error) {
    String[] parts = error.split(" ", 2);
    SqlState state =
        Enums.getIfPresent(SqlState.class, parts[0]).or(SqlState.INVALID_PARAMETER_VALUE);
    return new SqlException(
        isDeferred(state) ? state : SqlState.INVALID_PARAMETER_VALUE, parts[parts.length - 1]);
  }

  private static boolean isDeferred(SqlState state) {
    return state.code().startsWith(DATA_EXCEPTIONS) || state == SqlState.CARDINALITY_VIOLATION;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    int count = count(batch, rows);
    try {
      Vector values = operand.evaluate(batch, rows);
      return givesErrors ? Vector.constant(type, null, count) : values;
    } catch (SqlException failure) {
      if (!isDeferred(failure.state())) {
        throw failure;
      } else if (count == 1) {
        return Vector.constant(
            type, givesErrors ? failure.state() + " " + failure.getMessage() : null, 1);
      }
    }
    Object[] results = new Object[count];
    for (int i = 0; i < count; i++) {
      Checkpoint.pass();
      results[i] = evaluate(batch.take(new int[] {rows == null ? i : rows[i]})).get(0);
    }
    return Vector.of(type, results);
  }
}
