package org.geoquilt.operator.order;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.runtime.HeapGuard;

/** Sort-based window functions. The sort may spill, but each partition must then fit in memory. */
public final class WindowOperator extends ConcatenatedSource {
  /** For each row: one result while it is boxed, or its place among its peers. */
  private static final int BOXED_BYTES = 32;

  private final Window plan;
  private final List<Type> types;
  private final RowComparator partitionOrder;
  private final RowComparator peerOrder;
  private final BatchSource sorted;
  private final OperatorContext context;
  private final MemoryReservation memory;

  /** The rows so far of the last partition seen. */
  private final BufferedRows open;

  private Batch previous;

  public WindowOperator(Window plan, BatchSource input, OperatorContext context) {
    this.plan = plan;
    this.types = plan.input().types();
    this.partitionOrder = new RowComparator(SortKey.ascending(plan.partition()), types);
    this.peerOrder = new RowComparator(plan.order(), types);
    this.sorted =
        new ExternalSort(new Sort(plan.input(), plan.sortKeys(), Long.MAX_VALUE), input, context);
    this.context = context;
    this.memory = context.memory().reserve("a window function's partition");
    this.open = new BufferedRows(types);
  }

  @Override
  protected BatchSource nextPhase() {
    for (Batch next = sorted.next(); next != null; next = sorted.next()) {
      Batch batch = next.flat();
      int cut = lastPartitionStart(batch);
      memory.resize(2 * open.bytes() + open.rows() * BOXED_BYTES * (1 + plan.calls().size()));
      open.add(cut < 0 ? batch : batch.slice(0, cut));
      previous = batch.size() == 0 ? previous : batch;
      if (cut >= 0) {
        Batch complete = open.drain();
        open.add(batch.slice(cut, batch.size()));
        return evaluate(complete);
      }
    }
    return open.rows() == 0 ? null : evaluate(open.drain());
  }

  /** The last row that follows one of another partition, or -1. */
  private int lastPartitionStart(Batch batch) {
    for (int row = batch.size() - 1; row > 0; row--) {
      if (partitionOrder.compare(batch, row - 1, batch, row) != 0) {
        return row;
      }
    }
    boolean follows = previous != null && batch.size() > 0;
    return follows && partitionOrder.compare(previous, previous.size() - 1, batch, 0) != 0 ? 0 : -1;
  }

  /** Some whole partitions, with the calls' columns. */
  private BatchSource evaluate(Batch rows) {
    Object[][] results = new Object[plan.calls().size()][rows.size()];
    HeapGuard guard = new HeapGuard();
    int from = 0;
    for (int to = 1; to <= rows.size(); to++) {
      if (to == rows.size() || partitionOrder.compare(rows, from, rows, to) != 0) {
        WindowPartition partition =
            new WindowPartition(rows.slice(from, to), peerOrder, plan.order());
        for (int call = 0; call < results.length; call++) {
          IntFunction<Object> valueAt =
              WindowFunctions.of(plan.calls().get(call), partition, types, context::checkpoint);
          for (int row = from; row < to; row++) {
            if (row % 256 == 0) {
              context.checkpoint();
            }
            results[call][row] = valueAt.apply(row - from);
            guard.took(HeapSize.ofValue(results[call][row]));
          }
        }
        from = to;
      }
    }
    List<Vector> columns = new ArrayList<>(rows.columns());
    for (int call = 0; call < results.length; call++) {
      columns.add(Vector.of(plan.calls().get(call).function().type(), results[call]));
    }
    return BatchSource.inSlices(new Batch(rows.size(), columns));
  }

  @Override
  protected void release() {
    memory.close();
    sorted.close();
  }
}
