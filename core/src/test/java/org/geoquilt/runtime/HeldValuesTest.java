package org.geoquilt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;

/** Each in a process of its own, whose heap it fills. */
class HeldValuesTest {
  @Test
  void resultsTooSmallForALookAtTheHeapAddUp() throws IOException {
    assertThat(outputOf(Hoarder.class)).contains("refused 53200");
  }

  @Test
  void soDoThoseOfManyComputations() throws IOException {
    assertThat(outputOf(Crowd.class)).contains("refused 53200");
  }

  @Test
  void resultsThatAreLetGoDoNotMakeAComputationGreedy() throws IOException {
    assertThat(outputOf(Streamer.class)).contains("finished");
  }

  private static String outputOf(Class<?> main) throws IOException {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classPath = System.getProperty("java.class.path");
    Process node =
        new ProcessBuilder(java, "-Xmx128m", "-cp", classPath, main.getName())
            .redirectErrorStream(true)
            .start();
    return new String(node.getInputStream().readAllBytes(), UTF_8);
  }

  /** As a task does that passes its checkpoints, and so is never polled. */
  private static void compute(int texts, Consumer<Vector> taker) {
    Expr text =
        Expressions.call(
            "repeat", new Expr.Constant("x", Type.TEXT), new Expr.Input(0, Type.INTEGER));
    Batch row = new Batch(1, List.of(Vector.of(Type.INTEGER, 50_000L)));
    Checkpoint.during(
        () -> {},
        () -> {
          for (int made = 0; made < texts; made++) {
            Checkpoint.reached();
            taker.accept(ExpressionCompiler.compile(text).evaluate(row));
          }
          return null;
        });
  }

  private static void hoard(int computations, int textsOfEach) {
    List<Vector> held = new ArrayList<>();
    try {
      for (int done = 0; done < computations; done++) {
        compute(textsOfEach, held::add);
      }
    } catch (SqlException refused) {
      System.out.println("refused " + refused.state().code());
    }
  }

  static final class Hoarder {
    private Hoarder() {}

    static void main() {
      hoard(1, 100_000);
    }
  }

  static final class Crowd {
    private Crowd() {}

    static void main() {
      hoard(100_000, 5);
    }
  }

  /** Beside others, who leave a fifth of the heap. */
  static final class Streamer {
    private Streamer() {}

    static void main() {
      compute(1, _ -> {});
      Runtime jvm = Runtime.getRuntime();
      System.gc();
      long room = jvm.maxMemory() / 5 * 4 - (jvm.totalMemory() - jvm.freeMemory());
      byte[][] ofOthers = new byte[(int) (room / 10_016)][10_000];
      try {
        compute(400, _ -> {});
      } finally {
        Reference.reachabilityFence(ofOthers);
      }
      System.out.println("finished");
    }
  }
}
