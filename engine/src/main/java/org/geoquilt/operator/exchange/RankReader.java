package org.geoquilt.operator.exchange;

import com.google.common.base.Preconditions;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Plan;

/**
 * Runs {@link Exchange.Ranked}: it puts one window of ranks at a time into the order of the rows.
 */
final class RankReader implements BatchSource {
  private final BatchSource rows;
  private final Iterator<Exchange.RankWindow> windows;
  private final Function<Plan, BatchSource> opener;
  private final TaskContext context;
  private final MemoryReservation memory;
  private long[] ranks = new long[0];
  private int used;

  RankReader(Exchange.Ranked plan, Function<Plan, BatchSource> opener, TaskContext context) {
    this.rows = opener.apply(plan.rows());
    this.windows = plan.windows().iterator();
    this.opener = opener;
    this.context = context;
    memory = context.memory().reserve("the numbers of new rows");
  }

  @Override
  public Batch next() {
    Batch batch = rows.next();
    if (batch == null) {
      Preconditions.checkState(used == ranks.length && !windows.hasNext(), "ranks are left over");
      return null;
    }
    long[] own = new long[batch.size()];
    for (int filled = 0, count; filled < own.length; filled += count) {
      if (used == ranks.length) {
        read(windows.next());
      }
      count = Math.min(own.length - filled, ranks.length - used);
      System.arraycopy(ranks, used, own, filled, count);
      used += count;
    }
    return batch.beside(new Batch(own.length, List.of(new LongVector(own))));
  }

  private void read(Exchange.RankWindow window) {
    memory.resize((long) Long.BYTES * window.rows());
    ranks = ranks.length == window.rows() ? ranks : new long[window.rows()];
    used = 0;
    long found = 0;
    try (BatchSource pairs = opener.apply(window.pairs())) {
      for (Batch batch = pairs.next(); batch != null; batch = pairs.next()) {
        long[] positions = ((LongVector) batch.column(0).flat()).values();
        long[] values = ((LongVector) batch.column(1).flat()).values();
        for (int row = 0; row < positions.length; row++) {
          ranks[Math.toIntExact(positions[row] - window.first())] = values[row];
        }
        found += positions.length;
        context.checkpoint();
      }
    }
    Preconditions.checkState(found == ranks.length, "%s ranks for %s rows", found, ranks.length);
  }

  @Override
  public void close() {
    memory.close();
    rows.close();
  }
}
