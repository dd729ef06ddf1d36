package org.geoquilt.operator.order;

import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.plan.RowBudget;

/** Skips some rows and passes some on. It closes its input as soon as it has enough. */
public final class LimitOperator implements BatchSource {
  private final BatchSource input;
  private long toSkip;
  private long wanted;

  public LimitOperator(BatchSource input, long offset, long count) {
    this.input = input;
    this.toSkip = offset;
    this.wanted = count;
  }

  /** Returns all the input's rows, and fails once they exceed the budget. */
  public static BatchSource within(RowBudget budget, BatchSource input) {
    long[] made = {0};
    return input.map(
        batch -> {
          made[0] += batch.size();
          budget.check(made[0]);
          return batch;
        });
  }

  @Override
  public Batch next() {
    Batch batch = wanted == 0 ? null : input.next();
    if (batch == null) {
      close();
      return null;
    }
    int from = (int) Math.min(toSkip, batch.size());
    int count = (int) Math.min(wanted, batch.size() - from);
    toSkip -= from;
    wanted -= count;
    return batch.slice(from, from + count);
  }

  @Override
  public void close() {
    wanted = 0;
    input.close();
  }
}
