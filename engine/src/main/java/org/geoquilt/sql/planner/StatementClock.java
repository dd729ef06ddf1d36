package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;

/**
 * Lets {@code clock_timestamp()} stand still in one statement. A plan that computes something twice
 * must get the same rows twice, and so can have no volatile call there. Unlike {@code random()}, a
 * clock may rightly give one value to all its readers.
 */
final class StatementClock {
  /** What a call stands for, once there has been one. */
  private Expr reading;

  Optional<Expr> call(NameEnvironment environment, String function, List<Expr> arguments) {
    if (!function.equals("clock_timestamp") || !arguments.isEmpty()) {
      return environment.call(function, arguments);
    }
    if (reading == null) {
      reading = environment.call(function, arguments).orElse(null);
    }
    return Optional.ofNullable(reading);
  }

  /** False if that changes nothing. */
  boolean stop() {
    if (reading == null || reading instanceof Expr.Constant) {
      return false;
    }
    Object time = ExpressionCompiler.compile(reading).evaluate(new Batch(1, List.of())).get(0);
    reading = new Expr.Constant(time, reading.type());
    return true;
  }
}
