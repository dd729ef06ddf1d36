package org.geoquilt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;

/** In a process of its own, whose heap it fills. */
class HeldValuesTest {
  @Test
  void resultsTooSmallForALookAtTheHeapAddUp() throws IOException {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classPath = System.getProperty("java.class.path");
    Process node =
        new ProcessBuilder(java, "-Xmx128m", "-cp", classPath, Hoarder.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(node.getInputStream().readAllBytes(), UTF_8)).contains("refused 53200");
  }

  static final class Hoarder {
    private Hoarder() {}

    static void main() {
      Expr text =
          Expressions.call(
              "repeat", new Expr.Constant("x", Type.TEXT), new Expr.Input(0, Type.INTEGER));
      Batch row = new Batch(1, List.of(Vector.of(Type.INTEGER, 50_000L)));
      List<Vector> held = new ArrayList<>();
      try {
        // As a task does that passes its checkpoints, and so is never polled.
        Checkpoint.during(
            () -> {},
            () -> {
              while (held.size() < 100_000) {
                Checkpoint.reached();
                held.add(ExpressionCompiler.compile(text).evaluate(row));
              }
              return held;
            });
      } catch (SqlException refused) {
        System.out.println("refused " + refused.state().code());
      }
    }
  }
}
