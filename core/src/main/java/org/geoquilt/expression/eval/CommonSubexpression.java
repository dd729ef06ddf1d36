package org.geoquilt.expression.eval;

import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;

/**
 * A subexpression that occurs several times in one expression. Once it has been evaluated for all
 * of a batch, its other occurrences read that result. It is never evaluated for a row ahead of
 * need.
 */
public final class CommonSubexpression extends Evaluator {
  private final Evaluator operand;
  private Batch evaluated;
  private Vector results;

  public CommonSubexpression(Evaluator operand) {
    this.operand = operand;
  }

  /** Wraps the whole expression, so that no result outlives one evaluation of it. */
  public static Evaluator scope(Evaluator whole, List<CommonSubexpression> parts) {
    return new Evaluator() {
      @Override
      public Vector evaluate(Batch batch, int[] rows) {
        try {
          return whole.evaluate(batch, rows);
        } finally {
          parts.forEach(CommonSubexpression::forget);
        }
      }

      @Override
      public int[] select(Batch batch, int[] rows) {
        try {
          return whole.select(batch, rows);
        } finally {
          parts.forEach(CommonSubexpression::forget);
        }
      }
    };
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The very same batch, not an equal one.
  public Vector evaluate(Batch batch, int[] rows) {
    boolean all = count(batch, rows) == batch.size();
    if (batch == evaluated) {
      return all ? results : results.take(rows);
    } else if (!all) {
      return operand.evaluate(batch, rows);
    }
    results = operand.evaluate(batch, rows);
    evaluated = batch;
    return results;
  }

  private void forget() {
    evaluated = null;
    results = null;
  }
}
