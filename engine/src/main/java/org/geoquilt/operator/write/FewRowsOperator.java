package org.geoquilt.operator.write;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.plan.FewRows;

/** Runs {@link FewRows}. Rows for which there is no memory are too many. */
public final class FewRowsOperator extends ConcatenatedSource {
  private final FewRows plan;
  private final BatchSource input;
  private final MemoryReservation memory;
  private boolean started;

  public FewRowsOperator(FewRows plan, BatchSource input, OperatorContext context) {
    this.plan = plan;
    this.input = input;
    memory = context.memory().reserve("the rows of a small write");
  }

  @Override
  protected BatchSource nextPhase() {
    if (started) {
      return null;
    }
    started = true;
    List<Batch> held = new ArrayList<>();
    long rows = 0;
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      rows += batch.size();
      if (rows > plan.mostRows() || FewRows.areTooMany(batch) || !hold(batch.flat(), held)) {
        Object[] marked = new Object[batch.columns().size()];
        marked[marked.length - 1] = 1L;
        return BatchSource.of(List.of(Batch.ofRows(plan.types(), List.<Object[]>of(marked))));
      }
    }
    return BatchSource.of(held);
  }

  private boolean hold(Batch batch, List<Batch> held) {
    held.add(batch);
    long bytes = memory.bytes() + HeapSize.of(batch);
    return bytes <= plan.mostBytes() && memory.tryResize(bytes);
  }

  @Override
  protected void release() {
    memory.close();
    input.close();
  }
}
