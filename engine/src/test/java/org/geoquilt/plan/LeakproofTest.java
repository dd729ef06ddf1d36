package org.geoquilt.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;

/** Tries every cast and comparison that the list allows on the extreme values of its types. */
class LeakproofTest {
  private static final List<String> EXTREMES =
      List.of(
          "0",
          "-32768",
          "2147483647",
          "-9223372036854775808",
          "9223372036854775807",
          "1e300",
          "NaN",
          "-Infinity",
          "0001-01-01",
          "9999-12-31",
          "24:00:00",
          "178000000 years",
          "");

  @Test
  void testNothingOnTheListFails() {
    List<Expr> listed = new ArrayList<>();
    for (Type left : Type.values()) {
      for (Type right : Type.values()) {
        Expr one = new Expr.Input(0, left);
        Expr other = new Expr.Input(1, right);
        List<Expr> calls = new ArrayList<>();
        addIfValid(calls, () -> Expressions.cast(one, right));
        for (String comparison : List.of("=", "<", "is_not_distinct_from")) {
          addIfValid(calls, () -> Expressions.call(comparison, one, other));
        }
        calls.removeIf(call -> !Leakproof.is(call));
        calls.forEach(call -> assertNeverFails(call, left, right));
        listed.addAll(calls);
      }
    }
    Expr number = new Expr.Input(0, Type.INTEGER);
    assertThat(listed).contains(Expressions.call("<", number, new Expr.Input(1, Type.NUMERIC)));
  }

  private static void assertNeverFails(Expr call, Type left, Type right) {
    for (Object one : extremesOf(left)) {
      for (Object other : extremesOf(right)) {
        Batch row =
            new Batch(1, List.of(Vector.constant(left, one, 1), Vector.constant(right, other, 1)));
        assertThatCode(() -> ExpressionCompiler.compile(call).evaluate(row).flat())
            .as("%s of %s and %s", call, one, other)
            .doesNotThrowAnyException();
      }
    }
  }

  private static List<Object> extremesOf(Type type) {
    List<Object> values = new ArrayList<>();
    EXTREMES.forEach(text -> addIfValid(values, () -> TextFormat.parse(type, text)));
    return values;
  }

  private static <T> void addIfValid(List<T> all, Supplier<T> made) {
    try {
      all.add(made.get());
    } catch (SqlException _) {
      // The type has no such value, or the two types have no such operator.
    }
  }
}
