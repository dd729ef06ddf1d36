package org.geoquilt.operator;

import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.eval.AdaptiveBatchSize;
import org.geoquilt.operator.memory.OperatorContext;

/**
 * Adaptive batching: applies a costly step to an {@link AdaptiveBatchSize} of rows at a time, and
 * hands each result on.
 */
public final class PacedOperator implements BatchSource {
  private final BatchSource input;
  private final UnaryOperator<Batch> step;
  private final OperatorContext context;
  private final AdaptiveBatchSize stride = new AdaptiveBatchSize();
  private Batch batch;
  private int position;

  public PacedOperator(BatchSource input, UnaryOperator<Batch> step, OperatorContext context) {
    this.input = input;
    this.step = step;
    this.context = context;
  }

  @Override
  public Batch next() {
    if (batch == null || position == batch.size()) {
      batch = input.next();
      position = 0;
      if (batch == null) {
        return null;
      }
    }
    context.checkpoint();
    return stride.take(batch.size() - position, this::apply);
  }

  private Batch apply(int rows) {
    position += rows;
    return step.apply(batch.slice(position - rows, position));
  }

  @Override
  public void close() {
    input.close();
  }
}
