package org.geoquilt.expression.function;

import com.google.common.base.Enums;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.eval.Try;

/** The function that raises again an error which {@link Try} has turned into a text. */
public final class RaiseError {
  public static final String NAME = "raise_error";

  private RaiseError() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .define(NAME, Type.TEXT)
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
        Try.catches(state) ? state : SqlState.INVALID_PARAMETER_VALUE, parts[parts.length - 1]);
  }
}
