package org.geoquilt.operator;

import java.util.function.UnaryOperator;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.expression.Stride;
import org.geoquilt.operator.memory.Workspace;

/** Applies a costly step to a {@link Stride} of rows at a time, and hands each result on. */
final class Pacing implements BatchSource {
  private final BatchSource input;
  private final UnaryOperator<Batch> step;
  private final Workspace workspace;
  private final Stride stride = new Stride();
  private Batch batch;
  private int position;

  Pacing(BatchSource input, UnaryOperator<Batch> step, Workspace workspace) {
    this.input = input;
    this.step = step;
    this.workspace = workspace;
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
    workspace.checkpoint();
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
