package org.geoquilt.expression.eval;

import java.util.function.IntFunction;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ir.Expr;

/**
 * Adaptive batch sizing: how many rows a costly step gets through in about two milliseconds, learnt
 * as it goes. A whole batch of buffered polygons may not fit in memory, but little can be allocated
 * in so short a time.
 */
public final class AdaptiveBatchSize {
  private static final long STEP_NANOS = 2_000_000;

  private int size = 4;

  /** Whether an expression makes an object for each row, or reads the shapes of each. */
  public static boolean isNeededFor(Expr expression) {
    return expression instanceof Expr.Call call
        && (call.type().storage() == Type.Storage.OBJECT
            || call.arguments().stream()
                .anyMatch(argument -> argument.type().hasPlace() || isNeededFor(argument)));
  }

  /** Applies the step to that many rows, or to all that are left if they are fewer. */
  public <T> T take(int left, IntFunction<T> step) {
    int rows = Math.min(size, left);
    long start = System.nanoTime();
    T result = step.apply(rows);
    long elapsed = System.nanoTime() - start + 1;
    size = Math.clamp(rows * STEP_NANOS / elapsed, 1, Math.min(4 * size, 2 * Batch.TARGET_ROWS));
    return result;
  }
}
