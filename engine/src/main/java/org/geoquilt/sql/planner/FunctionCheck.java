package org.geoquilt.sql.planner;

import com.google.common.collect.Streams;
import java.util.List;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.sql.statement.Statement;

/**
 * Checks a function's body by itself: before it is inlined, and under {@code check_function_bodies}
 * when it is created.
 */
public final class FunctionCheck {
  private FunctionCheck() {}

  /** Fails if the body cannot be planned, or with 42P13 if it does not give the declared types. */
  public static void requireValid(UserFunction function, NameEnvironment environment) {
    FunctionBody body = new FunctionBody(function, environment.names());

    body.checkCanRun(StatementRights.unrestricted());
    List<Column> given = columnsOf(body, environment);
    List<Column> declared = body.results();
    if (given.size() != declared.size()
        || !Streams.zip(given.stream(), declared.stream(), FunctionCheck::fits)
            .allMatch(fit -> fit)) {
      throw new SqlException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "return type mismatch: the body of %s gives %s"
              .formatted(
                  function.name(), given.stream().map(column -> column.type().sqlName()).toList()));
    }
  }

  static List<Column> columnsOf(FunctionBody body, NameEnvironment environment) {
    return SessionZone.withLiterals(
        SessionZone.ofBodies(),
        () ->
            Planner.describe(
                    new Statement.Query(body.withNumberedParameters()),
                    new DescribingEnvironment(environment),
                    body.definition.parameterTypes())
                .columns());
  }

  /** Fails unless the body is one expression. */
  public static void requireUsableInPolicy(UserFunction function, NameEnvironment environment) {
    if (!new FunctionBody(function, environment.names()).isExpression()) {
      throw SqlException.unsupported(
          "a query as the body of " + function.name() + ", which a policy calls,");
    }
  }

  /** A literal is described as text, and may stand for a value of any type. */
  private static boolean fits(Column given, Column declared) {
    return given.type() == Type.TEXT
        || Casts.allows(given.type(), declared.type(), Casts.Context.ASSIGNMENT);
  }
}
