package org.geoquilt.operator.order;

import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.plan.IterativeDeepening;
import org.geoquilt.plan.Plan;

/**
 * Runs an {@link IterativeDeepening}. An attempt's rows are held until they are known to be enough.
 */
public final class DeepeningOperator extends ConcatenatedSource {
  private final IterativeDeepening plan;
  private final Function<Plan, BatchSource> opener;
  private final MemoryReservation memory;
  private boolean hasRun;

  public DeepeningOperator(
      IterativeDeepening plan, Function<Plan, BatchSource> opener, OperatorContext context) {
    this.plan = plan;
    this.opener = opener;
    memory = context.memory().reserve("the nearest rows");
  }

  @Override
  protected BatchSource nextPhase() {
    if (hasRun) {
      return null;
    }
    hasRun = true;
    for (Plan attempt : plan.inputs().subList(0, plan.inputs().size() - 1)) {
      BufferedRows held = new BufferedRows(plan.types());
      if (!hold(attempt, held)) {
        break;
      } else if (held.rows() >= plan.rows()) {
        return BatchSource.inSlices(held.drain());
      }
    }
    memory.close();
    return opener.apply(plan.inputs().getLast());
  }

  /** False if the rows do not fit. The last attempt needs no room. */
  private boolean hold(Plan attempt, BufferedRows held) {
    try (BatchSource rows = opener.apply(attempt)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        held.add(batch);
        if (!memory.tryResize(2 * held.bytes())) {
          return false;
        }
      }
    }
    return true;
  }

  @Override
  protected void release() {
    memory.close();
  }
}
